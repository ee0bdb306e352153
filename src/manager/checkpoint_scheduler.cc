#include "manager/checkpoint_scheduler.h"

#include <ranges>

#include "base/containers.h"
#include "base/error.h"
#include "base/log.h"
#include "checkpoint_tools/remote_files.h"
#include "checkpoint_tools/removal.h"
#include "os/polling.h"

namespace chainps {
namespace {

using enum CatalogEntry::State;

constexpr Duration kOutcomeRetryDelay = 200ms;
/// Invariant: retention delays the next checkpoint by at most this. The wait keeps checkpoints from filling the disk.
constexpr Duration kMaxRemovalWait = 10s;

bool is_in_directory(const std::filesystem::path& checkpoint, const std::filesystem::path& directory) {
  std::error_code error;
  return checkpoint == directory / checkpoint.filename() || equivalent(checkpoint.parent_path(), directory, error);
}

/// Follows the periodic checkpoints that were moved or copied to `directory`, as with a local cluster's data directory.
void relocate_checkpoints(CheckpointCatalog& catalog, const std::filesystem::path& directory) {
  for (CatalogEntry& entry : catalog.checkpoints) {
    const std::filesystem::path new_path = directory / std::filesystem::path(entry.directory).filename();
    std::error_code error;
    if (entry.origin != CheckpointOrigin::kPeriodic || is_in_directory(entry.directory, directory) ||
        !exists(new_path, error) || find_element(catalog.checkpoints, new_path.native(), &CatalogEntry::directory))
      continue;
    if (catalog.latest_directory == entry.directory) catalog.latest_directory = new_path;
    entry.directory = new_path;
  }
}

void remove_obsolete_checkpoints(const ClusterFile& cluster, CatalogStore& store,
                                 const CheckpointCatalog& catalog) try {
  std::vector<CatalogEntry> targets;
  std::vector<RemovalOutcome> outcomes;
  const std::vector<CatalogEntry> entries = catalog.list_obsolete_entries();
  for (const CatalogEntry& entry : entries | std::views::reverse) {  // The older ones have resisted an earlier removal.
    // Invariant: on shared storage, a cluster removes nothing outside its checkpoint_directory. It may be a copy of the
    // cluster that owns those files.
    if (cluster.is_shared_location(entry.directory) &&
        !is_in_directory(entry.directory, cluster.checkpoint_directory)) {
      outcomes.push_back({.target = {entry.id, entry.directory}, .has_other_checkpoint = true});
    } else {
      targets.push_back(entry);
    }
  }
  std::ranges::move(remove_checkpoints(cluster, targets), std::back_inserter(outcomes));
  if (outcomes.empty()) return;
  store.update_catalog([&](CheckpointCatalog& value) {
    for (const RemovalOutcome& outcome : outcomes) value.record_removal(outcome);
  });
  for (const RemovalOutcome& outcome : outcomes) throw_if_error(outcome.status);
} catch (const std::exception& error) {  // The next checkpoint repeats the removal.
  write_warning("cannot remove the failed or expired checkpoints: {}", error.what());
}

/// Invariant: an increment builds only on files that have just been verified, because its save expires the intact
/// checkpoints before them. Any failure, or a change of checkpoint_directory, costs a whole checkpoint.
std::optional<CheckpointParent> choose_periodic_parent(const ClusterFile& cluster, const CheckpointCatalog& catalog,
                                                       Duration timeout, const std::stop_token& stop_token) {
  const CatalogEntry* entry = catalog.find_periodic_parent(cluster.checkpoint_increments);
  if (entry == nullptr || !is_in_directory(entry->directory, cluster.checkpoint_directory)) return std::nullopt;
  const Status status = verify_chain_files(cluster, *entry, timeout, stop_token);
  if (status.is_ok()) return CheckpointParent{entry->id, entry->directory};
  write_warning("the next checkpoint is whole, because {:?} cannot be its parent: {}", entry->directory,
                status.message);
  return std::nullopt;
}

/// Takes the checkpoint whose start the catalog has, records its outcome, and removes the obsolete checkpoints.
Status complete_checkpoint(const ClusterFile& cluster, CatalogStore& store, CheckpointCatalog catalog,
                           const std::string& directory, BackgroundTask& removal, const std::stop_token& stop_token,
                           Duration timeout) {
  const auto send_heartbeat = [&, count = uint64_t{0}](const std::stop_token&) mutable {
    ++count;
    store.update_catalog([&](CheckpointCatalog& value) { value.record_heartbeat(directory, count); });
  };
  std::optional heartbeat =
      start_polling_thread("report a running checkpoint", send_heartbeat, PeriodicTimer::kHeartbeatInterval);
  Status status;
  std::optional<Manifest> manifest;
  try {
    manifest = write_checkpoint(cluster, directory, timeout, stop_token, {},
                                choose_periodic_parent(cluster, catalog, timeout, stop_token));
  } catch (const Error& error) {
    status = error.get_status();
  }
  const bool is_shared = cluster.is_shared_location(directory);
  const std::vector<RetentionRule> retention = parse_retention_rules(cluster.checkpoint_retention);
  const auto record_outcome = [&](CheckpointCatalog& value) {
    if (manifest) status = value.record_saved(directory, CheckpointOrigin::kPeriodic, *manifest, is_shared, retention);
    if (!status.is_ok()) value.record_failure(directory, stop_token.stop_requested() ? "" : status.message);
  };
  for (const TimePoint deadline = TimePoint::clock::now() + timeout;;) {
    try {
      catalog = store.update_catalog(record_outcome);
      break;
    } catch (const Error& error) {
      if (error.get_code() != StatusCode::kUnavailable || TimePoint::clock::now() >= deadline ||
          !sleep_unless_stopped(stop_token, kOutcomeRetryDelay))
        throw;
    }
  }
  if (!stop_token.stop_requested()) {
    removal.run_unless_busy([&cluster, &store, catalog] { remove_obsolete_checkpoints(cluster, store, catalog); },
                            kMaxRemovalWait);
  }
  heartbeat.reset();
  try {
    store.update_catalog([&](CheckpointCatalog& value) { value.record_heartbeat(directory, std::nullopt); });
  } catch (const Error& error) {  // That only delays the next one.
    write_warning("cannot report the end of checkpoint {:?}: {}", directory, error.what());
  }
  // Only a saved checkpoint that began later expires this one. That removes its files, and holds all that it would.
  const CatalogEntry* entry = find_element(catalog.checkpoints, directory, &CatalogEntry::directory);
  if (entry != nullptr && entry->state == kExpired) return {};
  if (status.is_ok()) write_log("saved checkpoint {:?}: {} bytes", directory, manifest->count_bytes());
  return status;
}

}  // namespace

void take_periodic_checkpoint(const ClusterFile& cluster, const std::string& directory,
                              const std::stop_token& stop_token, Duration timeout) {
  CatalogStore store{EtcdClient(cluster, timeout)};
  const CheckpointCatalog catalog =
      store.update_catalog([&](CheckpointCatalog& value) { value.record_start(directory); });
  BackgroundTask removal;
  throw_if_error(complete_checkpoint(cluster, store, catalog, directory, removal, stop_token, timeout));
}

CheckpointScheduler::CheckpointScheduler(ClusterFile cluster, CatalogStore& store, StatusQuery query_status)
    : cluster_(std::move(cluster)), store_(store), query_status_(std::move(query_status)) {
  thread_ = start_polling_thread("schedule checkpoints", std::bind_front(&CheckpointScheduler::poll_catalog, this));
}

void CheckpointScheduler::poll_catalog(const std::stop_token& stop_token) {
  CheckpointCatalog catalog = store_.update_catalog([this](CheckpointCatalog& value) {
    if (!has_relocated_ && cluster_.checkpoint_storage == CheckpointStorage::kShared)
      relocate_checkpoints(value, cluster_.checkpoint_directory);
  });
  has_relocated_ = true;
  timer_.observe_catalog(catalog, TimePoint::clock::now());

  const auto has_own_start = [&] {
    const CatalogEntry* own = find_element(catalog.checkpoints, unconfirmed_directory_, &CatalogEntry::directory);
    return own != nullptr && own->state == kStarted;
  };
  if (!has_own_start()) {
    const StatusResponse status = query_status_();
    if (status.map.ranges.empty() || !status.worker_refusal.empty() ||
        !timer_.is_due(TimePoint::clock::now(), status.needs_checkpoint))
      return;
    unconfirmed_directory_ = make_automatic_checkpoint_path(cluster_);
    catalog = store_.update_catalog([&](CheckpointCatalog& value) {
      if (timer_.is_current(value)) value.record_start(unconfirmed_directory_);
    });
    if (!has_own_start()) return;
  }
  const std::string directory = std::exchange(unconfirmed_directory_, {});
  const Status status =
      complete_checkpoint(cluster_, store_, catalog, directory, removal_, stop_token, kCheckpointTimeout);
  if (!status.is_ok()) write_error("cannot save checkpoint {:?}: {}", directory, status.message);
}

}  // namespace chainps
