#pragma once

#include <atomic>
#include <filesystem>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "base/time.h"

namespace chainps {

/// For the start of the other tasks.
inline constexpr Duration kRegistrationTimeout = 5min;

/// What rank 0 has done for the start.
enum class StartStage : uint32_t {
  kNone,
  kConfigured,     // The cluster file and the plan exist, so the managers may start.
  kCatalogStored,  // etcd lists the checkpoints of earlier attempts, so the servers may start.
  kOpen,           // The cluster serves the run's model, so the workers may start.
};

enum class TaskPhase : uint32_t {
  kRunning,
  kWorkerEnded,
  kReleased,  // The task needs no server any more.
  kSaved,     // Its servers have exited.
};

struct RunPlan {
  /// The lowest rank on each host. Manager or server N runs in the task at index N modulo the size.
  std::vector<uint32_t> host_ranks;
  uint32_t server_count = 0;
  std::vector<uint64_t> disk_limits;  // In bytes, of each server.
};

struct TaskRecord {
  std::string host;
  std::vector<uint16_t> control_ports;  // Reserved for the managers that it may be given.
  uint64_t heartbeat_count = 0;
  uint64_t read_bytes = 0;  // What its servers have read from files.
  TaskPhase phase = TaskPhase::kRunning;
  std::string start_error;  // Not empty if it has abandoned the start.
  StartStage stage = StartStage::kNone;
  RunPlan plan;
};

/// The tasks of one attempt coordinate through one file each in a shared directory. The cluster cannot serve for that,
/// because it does not exist at the start and at the end. No decision on the model's safety depends on a timeout here:
/// a task that is wrongly taken for dead only makes the others stop early.
class TaskBoard {
 public:
  /// Another task's silence is measured in the heartbeats that this one has written. A suspension of the job, or a full
  /// file system, therefore makes no task look dead.
  static constexpr uint64_t kMaxMissedHeartbeatCount = 30;

  /// Publishes `record`, and a heartbeat every second. Throws kConflict if an earlier task had this directory and rank.
  TaskBoard(std::filesystem::path directory, uint32_t rank, uint32_t task_count, TaskRecord record);

  /// If the write throws, the next heartbeat repeats it.
  void update_record(const std::function<void(TaskRecord&)>& edit);

  /// Reads the records that have appeared, except those of the tasks that have reached `final_phase`.
  void read_records(TaskPhase final_phase = TaskPhase::kSaved);
  /// Reads only the record of rank 0.
  void read_first_record();

  // As of the last read:
  /// Returns null unless the task has registered.
  [[nodiscard]] const TaskRecord* find_record(uint32_t rank) const;
  /// Whether its record has not changed for kMaxMissedHeartbeatCount, although it has not finished.
  [[nodiscard]] bool is_dead(uint32_t rank) const;
  /// Whether every other registered task has reached `phase` or is dead.
  [[nodiscard]] bool have_all_reached(TaskPhase phase) const;

 private:
  struct Observation {
    TaskRecord record;
    // Values of `written_heartbeat_count_`.
    uint64_t count_at_change = 0;
    uint64_t count_at_read = 0;
  };

  [[nodiscard]] std::filesystem::path get_path(uint32_t rank) const;
  void read_listed_records(const std::function<bool(uint32_t rank)>& is_selected);

  const std::filesystem::path directory_;
  const uint32_t rank_;
  const uint32_t task_count_;
  std::map<uint32_t, Observation> observations_;
  std::mutex mutex_;  // Protects `record_`, and orders its writes.
  TaskRecord record_;
  std::atomic<uint64_t> written_heartbeat_count_ = 0;
  std::jthread heartbeat_thread_;
};

}  // namespace chainps
