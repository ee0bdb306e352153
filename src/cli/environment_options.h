#pragma once

#include <CLI/CLI.hpp>
#include <string>
#include <vector>

namespace chainps {

/// Adds each option of the selected subcommand that `arguments` omits and the environment sets. The variable of
/// `server --memory-limit` is CHAINPS_SERVER_MEMORY_LIMIT, and that of every required `--cluster` is CHAINPS_CLUSTER.
/// Returns the names of the variables that it has used.
///
/// CLI11's own support would ignore an invalid value.
std::vector<std::string> add_environment_options(CLI::App& app, std::vector<std::string>& arguments);

}  // namespace chainps
