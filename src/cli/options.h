#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>
#include <functional>
#include <string>

#include "base/time.h"
#include "net/cluster_file.h"

// Options that several subcommands share. Each variable must outlive `command`.
namespace chainps {

CLI::Option* add_cluster_option(CLI::App& command, std::string& cluster_file);
CLI::Option* add_data_directory_option(CLI::App& command, std::string& data_directory);
/// The help shows the current value of `count` as the default.
CLI::Option* add_count_option(CLI::App& command, const std::string& name, uint32_t& count, uint32_t minimum,
                              uint32_t maximum, const std::string& description);
/// Adds --servers, --ranges and --replicas. --servers is required if `server_count` is 0.
void add_ring_options(CLI::App& command, uint32_t& server_count, uint32_t& range_count, uint32_t& replica_count);
/// Adds --threads and --memory-limit.
void add_server_resource_options(CLI::App& command, uint32_t& thread_count, uint64_t& memory_limit_bytes);
void add_disk_limit_option(CLI::App& command, uint64_t& disk_limit_bytes);
void add_encryption_option(CLI::App& command, Encryption& encryption);
void add_durability_option(CLI::App& command, Durability& durability);
void add_checkpoint_retention_option(CLI::App& command, std::vector<std::string>& rules);

struct ClusterArguments {
  std::string cluster_file;
  Duration timeout = 10s;
};

/// Adds a subcommand that acts on a running cluster, with --cluster and --timeout.
CLI::App& add_cluster_command(CLI::App& app, const std::string& name, const std::string& description,
                              const std::function<void(const ClusterArguments&)>& run,
                              Duration default_timeout = ClusterArguments{}.timeout);

}  // namespace chainps
