#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/time.h"
#include "net/cluster_file.h"

namespace chainps {

inline constexpr uint32_t kRunManagerCount = 3;
/// In TaskRecord::control_ports, in this order for each manager.
enum ControlPort : uint8_t { kManagerPort, kManagerMetricsPort, kEtcdClientPort, kEtcdPeerPort, kControlPortCount };

struct RunOptions {
  std::filesystem::path run_directory;  // Absolute, and on a file system that all hosts share.
  std::string attempt;                  // The same in all tasks, and different for each start.
  uint32_t rank = 0;
  uint32_t task_count = 1;
  std::string host;
  std::vector<std::string> command;  // Of the worker.
  Duration grace_period = 30s;
  /// Continues from the latest checkpoint if the servers' files lack the model, which saves an operator's visit. It is
  /// off because that discards acknowledged pushes. Turn it on if the workers take their position from the cluster. See
  /// journal/scheduler-jobs.md.
  bool allows_rollback = false;
  /// Gives up the servers that have left no files, as `remove --accept-data-loss` does, which keeps the pushes that the
  /// others have saved. It is off because some ranges may then silently be older than others. Turn it on for one
  /// attempt, after a node has failed during a stop. See journal/scheduler-jobs.md.
  bool accepts_data_loss = false;
  ClusterFile cluster;  // Only its sizes, encryption, durability and checkpoint interval.
  // For each server. 0: its share of the host, or of the run directory's file system.
  uint32_t thread_count = 0;
  uint64_t memory_limit_bytes = 0;
  uint64_t disk_limit_bytes = 0;

  [[nodiscard]] std::filesystem::path get_attempt_directory() const { return run_directory / "attempts" / attempt; }
  [[nodiscard]] std::filesystem::path get_cluster_file() const { return get_attempt_directory() / kClusterFileName; }
};

}  // namespace chainps
