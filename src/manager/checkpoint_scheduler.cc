#include "manager/checkpoint_scheduler.h"

#include "base/containers.h"
#include "base/log.h"
#include "checkpoint_tools/remote_files.h"
#include "manager/etcd_records.h"
#include "os/polling.h"
#include "os/unix_time.h"

namespace chainps {
namespace {

using enum PeriodicCheckpoint::State;

constexpr Duration kMaxDelayAfterFailure = 1min;
/// The removal of an expired checkpoint is repeated while it is listed, for the servers that were down at first.
constexpr size_t kMaxHistoryLength = 32;

bool is_saved(const PeriodicCheckpoint& checkpoint) { return checkpoint.state == kSaved; }

void record_start(CheckpointHistory& history, const std::string& directory) {
  auto& checkpoints = history.checkpoints;
  checkpoints.push_back({directory});
  if (checkpoints.size() > kMaxHistoryLength) checkpoints.erase(std::ranges::find_if_not(checkpoints, is_saved));
}

/// `manifest` is empty after a failure. A success expires all earlier checkpoints but the retained ones.
void record_outcome(CheckpointHistory& history, const std::string& directory, const std::optional<Manifest>& manifest) {
  PeriodicCheckpoint* checkpoint = find_element(history.checkpoints, directory, &PeriodicCheckpoint::directory);
  if (checkpoint == nullptr || checkpoint->state != kStarted) return;
  checkpoint->state = manifest ? kSaved : kFailed;
  if (!manifest) return;
  history.latest_directory = directory;
  history.latest_unix_time_s = manifest->unix_time_s;
  for (size_t saved_count = 1; checkpoint != history.checkpoints.data();) {
    --checkpoint;
    if (!is_saved(*checkpoint) || ++saved_count > kRetainedCheckpointCount) checkpoint->state = kExpired;
  }
}

/// Records the outcome, and removes the checkpoints that have failed or expired.
void finish_checkpoint(const ClusterFile& cluster, EtcdClient& etcd, const std::string& directory,
                       const std::optional<Manifest>& manifest, const std::stop_token& stop_token) {
  const auto history = update_record<CheckpointHistory>(
      etcd, CheckpointHistory::kKey, [&](CheckpointHistory& value) { record_outcome(value, directory, manifest); });
  const std::filesystem::path latest_path = history.latest_directory;
  std::vector<std::string> obsolete_directories;
  for (const PeriodicCheckpoint& checkpoint : history.checkpoints) {
    // A restore may use a backup that was copied to the path of an expired checkpoint.
    const bool is_latest = contains_value(latest_path, std::filesystem::path(checkpoint.directory).filename());
    if ((checkpoint.state == kExpired || checkpoint.state == kFailed) && !is_latest)
      obsolete_directories.push_back(checkpoint.directory);
  }
  try {
    if (!stop_token.stop_requested()) remove_checkpoints(cluster, obsolete_directories);
  } catch (const Error& error) {  // The next checkpoint repeats the removal.
    write_warning("cannot remove the failed or expired checkpoints: {}", error.what());
  }
}

}  // namespace

std::filesystem::path make_periodic_checkpoint_path(ClusterFile cluster) {
  EtcdClient etcd(cluster, kCheckpointTimeout);
  const auto history = read_record<CheckpointHistory>(etcd, CheckpointHistory::kKey);
  if (cluster.has_relative_checkpoint_directory && !history.checkpoints.empty())
    cluster.checkpoint_directory = std::filesystem::path(history.checkpoints.back().directory).parent_path();
  return make_automatic_checkpoint_path(cluster);
}

void take_periodic_checkpoint(const ClusterFile& cluster, const std::string& directory,
                              const std::stop_token& stop_token) {
  EtcdClient etcd(cluster, kCheckpointTimeout);
  update_record<CheckpointHistory>(etcd, CheckpointHistory::kKey, [&](CheckpointHistory& history) {
    if (find_element(history.checkpoints, directory, &PeriodicCheckpoint::directory) == nullptr)
      record_start(history, directory);
  });
  std::optional<Manifest> manifest;
  try {
    manifest = save_checkpoint(cluster, directory, CheckpointKind::kLive, kCheckpointTimeout, stop_token);
  } catch (const Error&) {
    if (stop_token.stop_requested()) throw;
    finish_checkpoint(cluster, etcd, directory, manifest, stop_token);
    // Only a saved checkpoint that began later expires this one. That removes its files, and holds all that it would.
    const auto history = read_record<CheckpointHistory>(etcd, CheckpointHistory::kKey);
    const PeriodicCheckpoint* own = find_element(history.checkpoints, directory, &PeriodicCheckpoint::directory);
    if (own == nullptr || own->state != kExpired) throw;
    return;
  }
  finish_checkpoint(cluster, etcd, directory, manifest, stop_token);
}

CheckpointScheduler::CheckpointScheduler(ClusterFile cluster, std::shared_ptr<EtcdGeneration> generation,
                                         StatusHandler status_handler)
    : cluster_(std::move(cluster)), status_handler_(std::move(status_handler)), etcd_(cluster_) {
  etcd_.require_generation(std::move(generation));
  thread_ = start_polling_thread("schedule checkpoints", std::bind_front(&CheckpointScheduler::poll_history, this));
}

void CheckpointScheduler::poll_history(const std::stop_token& stop_token) {
  const StoreResult result = etcd_.read_record(CheckpointHistory::kKey);
  auto history = parse_record<CheckpointHistory>(CheckpointHistory::kKey, result);
  const TimePoint now = std::chrono::steady_clock::now();
  if (std::exchange(stored_history_, result.value) != result.value) change_time_ = now;
  if (!history.latest_directory.empty()) {
    status_handler_({history.latest_directory, (get_unix_time_s() - history.latest_unix_time_s) * 1s});
  }

  // etcd may have applied a swap that it did not confirm. No other manager would take that checkpoint.
  const PeriodicCheckpoint* own =
      find_element(history.checkpoints, unconfirmed_directory_, &PeriodicCheckpoint::directory);
  if (own != nullptr && own->state == kStarted)
    return take_checkpoint(std::exchange(unconfirmed_directory_, {}), stop_token);

  Duration delay = cluster_.checkpoint_interval_s * 1s;
  if (!history.checkpoints.empty() && history.checkpoints.back().state == kFailed)
    delay = std::min(delay, kMaxDelayAfterFailure);
  if (delay == 0s || now - change_time_ < delay) return;
  const std::string directory = make_automatic_checkpoint_path(cluster_);
  record_start(history, directory);
  if (etcd_.compare_and_swap(CheckpointHistory::kKey, result.value, encode_record(history)).status.is_ok()) {
    take_checkpoint(directory, stop_token);
  } else {
    unconfirmed_directory_ = directory;
  }
}

void CheckpointScheduler::take_checkpoint(const std::string& directory, const std::stop_token& stop_token) {
  std::optional<Manifest> manifest;
  try {
    manifest = save_checkpoint(cluster_, directory, CheckpointKind::kLive, kCheckpointTimeout, stop_token);
    write_log("saved checkpoint {:?}: {} bytes", directory, manifest->count_bytes());
  } catch (const Error& error) {
    write_error("cannot save checkpoint {:?}: {}", directory, error.what());
  }
  finish_checkpoint(cluster_, etcd_, directory, manifest, stop_token);
}

}  // namespace chainps
