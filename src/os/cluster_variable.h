#pragma once

namespace chainps {

/// The environment variable with the default cluster file of clients and commands.
inline constexpr const char* kClusterVariable = "CHAINPS_CLUSTER";

}  // namespace chainps
