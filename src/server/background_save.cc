#include "server/background_save.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <random>
#include <vector>

#include "base/arithmetic.h"
#include "base/error.h"
#include "base/log.h"
#include "os/random_id.h"

namespace chainps {
namespace {

/// The rest of the grace period is for the workers of `chainps run`, the logs, and the replicas that the drains of
/// other servers add.
constexpr double kFirstCopyTimeFraction = 0.6;
/// Beyond this, a stop is taken to be late. The difference covers the growth until the next snapshots are complete.
constexpr double kLateTimeFraction = 0.75;
/// A disk is measured only if the first copies would not fit at this rate, in equal shares for at least so many
/// servers.
constexpr double kAssumedDiskBytesPerSecond = 40e6;
constexpr uint32_t kMinAssumedServerCount = 10;
/// A thread encodes a snapshot at least this fast.
constexpr double kThreadSaveBytesPerSecond = 500e6;
constexpr int kMaxDiskMeasurementCount = 3;
constexpr Duration kDiskMeasurementInterval = 10s;
constexpr Duration kDiskMeasurementDuration = 500ms;
/// A second write error within this time suspends the save. A failed file is retried sooner.
constexpr Duration kRepeatedErrorInterval = 5s;
constexpr Duration kMinSuspensionDuration = 30s;
/// Per thread. More would not finish sooner, and each buffers a step of its file.
constexpr int kMaxIncompleteSnapshotCount = 4;

constexpr uint64_t kProbeStepBytes = 2 * kMiB;
constexpr uint64_t kMaxProbeBytes = 128 * kMiB;

/// Returns the bytes per second at which `directory` takes synced steps of a snapshot.
double measure_write_rate(LockedDirectory& directory, uint64_t max_file_bytes) {
  constexpr const char* kFileName = "save.probe";
  const FileDescriptor file = directory.open_file(kFileName, O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW);
  directory.remove_file(kFileName);
  std::vector<uint64_t> step(kProbeStepBytes / sizeof(uint64_t));
  std::ranges::generate(step, std::mt19937_64(generate_random_id()));  // A file system may compress other data.
  const std::span<const std::byte> step_bytes = std::as_bytes(std::span(step));
  const TimePoint start_time = TimePoint::clock::now();
  uint64_t byte_count = 0;
  for (; byte_count < max_file_bytes && TimePoint::clock::now() - start_time < kDiskMeasurementDuration;
       byte_count += step_bytes.size()) {
    write_file_range(file, directory.get_path() / kFileName, byte_count, step_bytes);
    if (fdatasync(file.get()) != 0) throw_errno("cannot sync {}", (directory.get_path() / kFileName).string());
  }
  return static_cast<double>(byte_count) / to_seconds(TimePoint::clock::now() - start_time);
}

std::vector<Replica*> list_thread_replicas(const ServerNode& node) {
  std::vector<Replica*> replicas;
  for (const RangeConfig& range : node.get_map().ranges) {
    if (Replica* replica = node.get_replicas().find_replica(range.id)) replicas.push_back(replica);
  }
  return replicas;
}

/// A repair or move changes the first writer only until it ends, so it neither starts nor discards a snapshot.
bool holds_first_copy(const Replica& replica, ServerId server) {
  const RangeConfig& range = replica.get_config();
  if (!range.has_member(server) || range.has_synced_participant(server)) return false;
  if (range.former_members.empty() && range.joiners.empty()) return is_first_writer(range, server);
  return replica.get_early_snapshot() != nullptr || compute_snapshot_rank(range, server) == 0;
}

/// Starts snapshots for `excess_bytes`, and returns the remainder.
uint64_t schedule_snapshots(const ServerNode& node, ServerId server, uint64_t excess_bytes) {
  const std::vector<Replica*> replicas = list_thread_replicas(node);
  auto incomplete_count = std::ranges::count_if(replicas, [](const Replica* replica) {
    return replica->get_early_snapshot() != nullptr && !replica->get_early_snapshot()->has_complete_snapshot();
  });
  for (Replica* replica : replicas) {
    if (!holds_first_copy(*replica, server)) {
      replica->discard_background_snapshot();
    } else if (excess_bytes > 0 && replica->get_early_snapshot() == nullptr &&
               incomplete_count++ < kMaxIncompleteSnapshotCount) {
      replica->start_background_snapshot();
      excess_bytes = subtract_or_zero(excess_bytes, count_live_bytes(*replica->get_log()));
    }
  }
  return excess_bytes;
}

}  // namespace

void FirstCopyDemand::add_thread(const ServerNode& node, ServerId server) {
  has_write_error = has_write_error || node.has_write_error();
  for (const Replica* replica : list_thread_replicas(node)) {
    if (!holds_first_copy(*replica, server)) continue;
    const uint64_t byte_count = count_live_bytes(*replica->get_log());
    const ReplicaWriter* snapshot = replica->get_early_snapshot();
    total_bytes += byte_count;
    if (snapshot == nullptr) unscheduled_bytes += byte_count;
    unsaved_bytes += snapshot == nullptr ? byte_count : snapshot->estimate_missing_bytes();
  }
}

uint64_t BackgroundSave::compute_savable_bytes(double bytes_per_s) const {
  return static_cast<uint64_t>(kFirstCopyTimeFraction * to_seconds(grace_period_) * bytes_per_s);
}

uint64_t BackgroundSave::compute_measured_budget(uint32_t server_count) const {
  return compute_savable_bytes(
      std::min(disk_bytes_per_s_ / server_count, kThreadSaveBytesPerSecond * server_.thread_count));
}

void BackgroundSave::measure_disk_if_due(LockedDirectory& directory, uint32_t server_count) {
  if (measurement_count_ == kMaxDiskMeasurementCount || TimePoint::clock::now() < next_measurement_time_) return;
  const uint64_t max_file_bytes = std::min(kMaxProbeBytes, directory.get_free_bytes() / 4 / server_count);
  if (max_file_bytes < kProbeStepBytes) return;
  // The servers of one machine fill together, so their first measurements may disturb each other.
  next_measurement_time_ = TimePoint::clock::now() + kDiskMeasurementInterval +
                           kDiskMeasurementInterval * static_cast<int64_t>(generate_random_id() % 100) / 100;
  disk_bytes_per_s_ = std::max(disk_bytes_per_s_, measure_write_rate(directory, max_file_bytes));
  ++measurement_count_;
}

uint64_t BackgroundSave::update_snapshots(LockedDirectory& directory, uint32_t server_count) {
  FirstCopyDemand demand;
  run_on_threads_([&](const ServerNode& node) { demand.add_thread(node, server_.id); });
  const uint64_t assumed_budget_bytes =
      compute_savable_bytes(kAssumedDiskBytesPerSecond / std::max(server_count, kMinAssumedServerCount));
  const auto exceeds_budgets = [&](uint64_t byte_count) {
    return byte_count > std::max(assumed_budget_bytes, compute_measured_budget(server_count));
  };
  // The margin keeps a model of about the budget's size from restarting its snapshots.
  const uint64_t required_bytes = demand.total_bytes + (is_active_ ? demand.total_bytes / 4 : 0);
  if (exceeds_budgets(required_bytes) && (!is_active_ || demand.unscheduled_bytes < demand.total_bytes))
    measure_disk_if_due(directory, server_count);
  if (measurement_count_ == 0) return 0;
  const uint64_t budget_bytes = compute_measured_budget(server_count);
  const bool was_active = std::exchange(is_active_, exceeds_budgets(required_bytes));
  if (is_active_ && !was_active) {
    write_warning(
        "one copy of its ranges takes {} bytes, but --grace-period {} covers only {} at {:.0f} MB/s, so this server "
        "writes the rest during training, and pushes may wait for the disk",
        demand.total_bytes, grace_period_ / 1s, budget_bytes, disk_bytes_per_s_ / server_count / 1e6);
  }
  if (!is_active_) {
    if (!was_active) return 0;
    write_log("the background save ends");
    is_behind_ = false;
    discard_snapshots();
    return 0;
  }
  if (!update_suspension(demand, directory.get_free_bytes() / server_count)) {
    uint64_t excess_bytes = subtract_or_zero(demand.unscheduled_bytes, budget_bytes);
    run_on_threads_([&](const ServerNode& node) { excess_bytes = schedule_snapshots(node, server_.id, excess_bytes); });
  }
  log_state(demand, budget_bytes);
  const double max_unsaved_bytes = static_cast<double>(budget_bytes) * kLateTimeFraction / kFirstCopyTimeFraction;
  return subtract_or_zero(demand.unsaved_bytes, static_cast<uint64_t>(max_unsaved_bytes));
}

bool BackgroundSave::update_suspension(const FirstCopyDemand& demand, uint64_t free_bytes) {
  const TimePoint now = TimePoint::clock::now();
  if (resumption_time_) {
    // The snapshots take their space from the ReserveFile, but they grow, and are replaced by new ones.
    if (now < *resumption_time_ || free_bytes < demand.total_bytes) return true;
    write_log("the background save resumes");
    resumption_time_.reset();
  }
  if (!demand.has_write_error || demand.unscheduled_bytes == demand.total_bytes) return false;
  const std::optional<TimePoint> previous_time = std::exchange(last_error_time_, now);
  if (!previous_time || now - *previous_time > kRepeatedErrorInterval) return false;
  write_error("the background save is suspended until its disk works and has {} free bytes", demand.total_bytes);
  resumption_time_ = now + kMinSuspensionDuration;
  discard_snapshots();
  return true;
}

void BackgroundSave::discard_snapshots() {
  run_on_threads_([](const ServerNode& node) {
    for (Replica* replica : list_thread_replicas(node)) replica->discard_background_snapshot();
  });
}

void BackgroundSave::log_state(const FirstCopyDemand& demand, uint64_t budget_bytes) {
  const bool was_behind = std::exchange(is_behind_, demand.unsaved_bytes > budget_bytes);
  if (is_behind_ && !was_behind)
    write_log("the background save is {} bytes behind", demand.unsaved_bytes - budget_bytes);
  if (was_behind && !is_behind_) write_log("the background save has caught up");
}

}  // namespace chainps
