#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <thread>

#include "membership/manager_settings.h"
#include "net/cluster_file.h"

namespace chainps {

class EtcdClient;

struct ManagerOptions {
  ClusterFile cluster;
  uint32_t manager_index = 0;          // This manager's index among the cluster file's manager addresses.
  std::string listen_address;          // Empty: derived from its address in the cluster file.
  uint16_t metrics_port = 0;           // 0: the port after that of `listen_address`.
  bool allows_unsaved_model = false;   // See ManagerSettings.
  std::function<void()> on_ready;      // Runs, if set, on any thread whenever /ready begins to succeed.
  std::filesystem::path cluster_file;  // That of `cluster`, for the client that finishes a rollback.
};

inline ManagerSettings get_manager_settings(const ClusterFile& cluster, bool allows_unsaved_model = false) {
  return {.server_count = cluster.server_count,
          .range_count = cluster.range_count,
          .replica_count = cluster.replica_count,
          .durability = cluster.durability,
          .shuffles_tokens = cluster.shuffles_tokens,
          .min_failure_timeout = cluster.min_failure_timeout_ms * 1ms,
          .allows_unsaved_model = allows_unsaved_model};
}

/// Runs a manager on background threads until it is destroyed. etcd need not be up yet.
class ManagerProcess {
 public:
  /// Throws Error if `options` are invalid or the address cannot be bound.
  explicit ManagerProcess(const ManagerOptions& options);
  ~ManagerProcess();
  ManagerProcess(const ManagerProcess&) = delete;
  ManagerProcess& operator=(const ManagerProcess&) = delete;

 private:
  struct State;

  /// Discards all that the manager knows if etcd has another generation, and starts again.
  void follow_generation(const ManagerOptions& options, EtcdClient& etcd);

  std::unique_ptr<State> state_;  // Null after a failed start in a new generation.
  std::jthread restore_watcher_;
};

}  // namespace chainps
