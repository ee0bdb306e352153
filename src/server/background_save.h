#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "node/server_node.h"
#include "os/locked_directory.h"

namespace chainps {

/// The replicas of which a server is the first writer (see compute_snapshot_rank()), summed over its threads. It omits
/// those that a synced epoch or a repair would write in any case.
struct FirstCopyDemand {
  uint64_t total_bytes = 0;
  uint64_t unscheduled_bytes = 0;  // Without a background snapshot.
  uint64_t unsaved_bytes = 0;      // Without a complete one.
  bool has_write_error = false;

  /// Call it on the thread of `node`.
  void add_thread(const ServerNode& node, ServerId server);
};

/// Keeps as much of a server's save on disk during training as the grace period of a stop is too short for.
///
/// Invariant: the first copies without a background snapshot fit in the grace period, at the disk's measured rate.
/// Pushes to the others wait for the disk whenever it falls behind. A server whose first copies are small enough for
/// even the slowest disk measures and writes nothing. See journal/background-save.md.
///
/// A disk that is full or fails would block those pushes for good, so it suspends the save, which is then reported
/// late.
class BackgroundSave {
 public:
  using NodeTask = std::function<void(const ServerNode&)>;

  /// `run_on_threads` runs a task on each thread of `server` in turn.
  BackgroundSave(const ServerInfo& server, Duration grace_period, std::function<void(const NodeTask&)> run_on_threads)
      : server_(server), grace_period_(grace_period), run_on_threads_(std::move(run_on_threads)) {}

  /// Call it periodically until the stop or its drain begins. `server_count` servers share the disk of `directory`. It
  /// may block on that disk. Returns the bytes of the first copies that a stop could not write in time.
  uint64_t update_snapshots(LockedDirectory& directory, uint32_t server_count);

 private:
  [[nodiscard]] uint64_t compute_savable_bytes(double bytes_per_s) const;
  [[nodiscard]] uint64_t compute_measured_budget(uint32_t server_count) const;
  void measure_disk_if_due(LockedDirectory& directory, uint32_t server_count);
  /// Returns whether the save is suspended.
  bool update_suspension(const FirstCopyDemand& demand, uint64_t free_bytes);
  void discard_snapshots();
  void log_state(const FirstCopyDemand& demand, uint64_t budget_bytes);

  ServerInfo server_;
  Duration grace_period_;
  std::function<void(const NodeTask&)> run_on_threads_;
  double disk_bytes_per_s_ = 0;  // The highest measurement, since other writers can only lower one.
  int measurement_count_ = 0;
  TimePoint next_measurement_time_;
  std::optional<TimePoint> last_error_time_;
  std::optional<TimePoint> resumption_time_;  // The earliest end of a suspension.
  bool is_active_ = false;
  bool is_behind_ = false;
};

}  // namespace chainps
