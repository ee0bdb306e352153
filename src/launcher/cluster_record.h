#pragma once

#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "launcher/process.h"

namespace chainps {

struct LocalClusterOptions {
  uint32_t server_count = 3;
  uint32_t spare_count = 0;
  uint32_t range_count = 64;
  uint32_t replica_count = 3;
  uint32_t thread_count = 1;        // Per server.
  uint64_t memory_limit_bytes = 0;  // Per server. 0: the server's default.
  /// If not empty, servers and spares are pinned to `thread_count` of these CPUs each, taken in turn.
  std::vector<int> server_cpus;
  std::vector<std::string> server_arguments;  // Appended to each `chainps server` command.
  std::filesystem::path executable;           // The chainps binary. Empty: the running program.
  bool is_detached = false;
};

enum class NodeRole { kEtcd, kManager, kServer };

struct LocalNode {
  std::string name;  // etcd-N, manager-N or server-N (spares too). A server has this name in the cluster map.
  NodeRole role{};
  std::string address;          // The host:port that its clients connect to.
  std::vector<uint16_t> ports;  // Every port that it listens on.
  ProcessSpec spec;
  ProcessId process;  // The latest incarnation.
};

}  // namespace chainps
