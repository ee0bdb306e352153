#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "chainps/client_options.h"
#include "chainps/table_spec.h"
#include "net/cluster_file.h"

// The contents of a workload file. docs/bench.md describes each key.
namespace chainps::bench {

enum class KeyLayout { kSequential, kHashed, kStrided };

/// A sparse table, or a dense tensor, whose `row_count`, `dim` and `rows_per_step` follow from its block size.
struct TableWorkload {
  std::string name;
  OptimizerKind optimizer = OptimizerKind::kSgd;
  uint64_t tensor_size = 0;  // 0 for a sparse table.
  uint32_t row_count = 0;
  uint32_t dim = 0;
  uint32_t rows_per_step = 0;
  double zipf_exponent = 0;  // 0 is the uniform distribution.
  KeyLayout key_layout = KeyLayout::kSequential;
  double hot_set_drift_s = 0;
  bool prefill = true;
  double ttl_s = 0;               // 0: rows never expire.
  uint32_t new_ids_per_step = 0;  // In addition to `rows_per_step`. Each is pushed only once.

  [[nodiscard]] size_t get_pushed_row_count() const { return size_t{rows_per_step} + new_ids_per_step; }
  [[nodiscard]] bool is_tensor() const { return tensor_size > 0; }
};

enum class FaultAction : uint8_t { kKill, kRestart, kPause, kIsolate };
enum class FaultTarget : uint8_t {
  kHead,
  kMiddle,
  kTail,
  kJoiner,
  kCopySource,
  kManager,
  kEtcdLeader,
  kWorkers,
  kDomain
};

std::string_view get_action_name(FaultAction action);
std::string_view get_target_name(FaultTarget target);

struct Fault {
  double at_s = 0;
  FaultAction action{};
  FaultTarget target{};
  uint32_t count = 1;  // Of processes, of sessions for kWorkers, or of failure domains for kDomain.
  double duration_s = 0;
  /// Selects the range and the manager, modulo their number. Without it: the busiest range and the first manager.
  std::optional<uint32_t> target_index;
  bool waits_for_repair = false;  // Postponed until earlier faults have ended and the cluster is healthy.

  [[nodiscard]] bool targets_servers() const {
    return target <= FaultTarget::kCopySource || target == FaultTarget::kDomain;
  }
  [[nodiscard]] bool is_permanent() const {
    return action == FaultAction::kKill || (action != FaultAction::kRestart && duration_s == 0);
  }
};

struct Workload {
  std::string text;  // The TOML document, which worker processes and history files carry.
  std::string name;
  uint64_t seed = 0;

  uint32_t server_count = 0;
  uint32_t spare_count = 0;
  uint32_t range_count = 64;
  uint32_t replica_count = 3;
  uint32_t failure_domain_count = 0;  // 0: all servers share one.
  uint32_t server_thread_count = 0;   // 0: the servers' default, or 1 if they are pinned.
  Encryption encryption = Encryption::kRemote;
  Durability durability = Durability::kMemory;
  uint32_t min_failure_timeout_ms = kDefaultMinFailureTimeoutMs;

  uint32_t worker_count = 0;
  uint32_t workers_per_process = 0;  // 0: chosen by the bench.
  uint32_t ranks_per_session = 1;    // Consecutive workers share a session, a schedule and a process.
  bool coalesce = false;
  Atomicity atomicity = Atomicity::kPush;
  bool bfloat16 = false;
  bool merge_pushes = false;
  bool group_ranges = true;

  double duration_s = 0;
  double step_interval_ms = 200;
  bool is_aligned = false;
  double straggler_fraction = 0;
  double straggler_factor = 1;
  double pull_delay_ms = 0;
  bool push_pull = false;

  std::vector<TableWorkload> tables;
  std::vector<Fault> faults;  // In order of time.

  [[nodiscard]] uint32_t get_session_count() const { return worker_count / ranks_per_session; }
  [[nodiscard]] double get_step_interval_s(uint32_t worker) const;
  /// The time from the start of the run at which step `slot` of the worker's schedule, counted from 0, is due.
  [[nodiscard]] double get_due_time_s(uint32_t worker, uint64_t slot) const;
  /// The number of the worker's steps that are due before `time_s` and before the end of the run.
  [[nodiscard]] uint64_t count_due_steps(uint32_t worker, double time_s) const;
  /// A bound on the steps of one worker.
  [[nodiscard]] uint64_t get_max_step_count() const {
    return static_cast<uint64_t>(duration_s * 1000 / step_interval_ms) + 1;
  }
};

/// Throws an Error that names `source_name`, the key and the value.
Workload parse_workload(const std::string& text, std::string_view source_name);

/// Returns the TOML document `text` with top-level keys replaced. Each assignment is TOML, such as "workers=8".
std::string override_keys(const std::string& text, const std::vector<std::string>& assignments);

}  // namespace chainps::bench
