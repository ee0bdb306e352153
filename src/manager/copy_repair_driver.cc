#include "manager/copy_repair_driver.h"

#include <ranges>

#include "base/containers.h"
#include "base/error.h"
#include "base/log.h"
#include "checkpoint_tools/removal.h"
#include "membership/decision/ring_decision.h"
#include "os/polling.h"

namespace chainps {
namespace {

constexpr Duration kCopyRepairPollInterval = 250ms;
constexpr Duration kCopyRepairRetryDelay = 60s;
/// A server that was evicted for a brief pause returns with its files.
constexpr Duration kAbsentHolderDelay = 3s;
/// Earlier servers would download a file whatever their free space.
constexpr uint32_t kCopyRepairVersion = 5;

std::vector<ServerId> list_keeper_ids(const ClusterMap& map) {
  std::vector<ServerId> ids;
  for (const ServerInfo& server : list_keepers(map)) ids.push_back(server.id);
  return ids;
}

}  // namespace

bool is_repairing_checkpoints(const StatusResponse& status) {
  return status.catalog.examined_keepers && *status.catalog.examined_keepers != list_keeper_ids(status.map);
}

CopyRepairDriver::CopyRepairDriver(ClusterFile cluster, CatalogStore& store, MapQuery query_map)
    : cluster_(std::move(cluster)), store_(store), query_map_(std::move(query_map)) {
  thread_ = start_polling_thread("copy checkpoints", std::bind_front(&CopyRepairDriver::repair_checkpoints, this),
                                 kCopyRepairPollInterval);
}

void CopyRepairDriver::repair_checkpoints(const std::stop_token& stop_token) try {
  const CheckpointCatalog catalog = store_.get_last_catalog();
  std::vector<CatalogEntry> entries = catalog.list_saved();
  std::erase_if(entries, [](const CatalogEntry& entry) { return entry.holders.empty(); });
  if (entries.empty()) return;
  // Replicas and last copies come first.
  const ClusterMap map = query_map_();
  if (!has_finished_moves(map) || !HandoverServers(map, catalog).leaving.empty()) return;
  if (std::exchange(keepers_, list_keeper_ids(map)) != keepers_) {
    next_attempt_times_.clear();
    change_time_ = TimePoint::clock::now();
  }
  const auto awaits_holder = [keepers = list_keepers(map)](const auto& entry) {
    return has_absent_holder(entry, keepers);
  };
  if (TimePoint::clock::now() < change_time_ + kAbsentHolderDelay && std::ranges::any_of(entries, awaits_holder))
    return;
  std::erase_if(next_attempt_times_, [&](const auto& attempt) {
    return find_element(entries, attempt.first, &CatalogEntry::id) == nullptr;
  });
  if (map.active_version < kCopyRepairVersion) entries.clear();
  for (const CatalogEntry& entry : entries | std::views::reverse) {
    if (TimePoint::clock::now() >= next_attempt_times_[entry.id]) repair_checkpoint(map, entry, stop_token);
  }
  store_.report_examined_keepers(keepers_);
} catch (const Error& error) {
  if (error.get_code() != StatusCode::kCancelled) throw;
}

void CopyRepairDriver::repair_checkpoint(const ClusterMap& map, const CatalogEntry& entry,
                                         const std::stop_token& stop_token) {
  EventLoop loop(cluster_.read_credentials());
  CopyRepair repair(loop, [&](const auto& condition) { run_loop(loop, condition, stop_token); }, map, entry);
  const std::set<std::string> targets = repair.list_targets();
  // Invariant: a server is a holder before it has a file, so that an expiry or a drain includes it.
  const auto record_targets = [&] {
    bool is_saved = false;
    store_.update_catalog([&](CheckpointCatalog& catalog) { is_saved = catalog.record_holders(entry, targets); });
    return is_saved;
  };
  if (!targets.empty() && !record_targets()) return;
  const Status status = repair.download_files();
  if (!targets.empty() && !record_targets()) {
    // A download may have begun after the removal had passed its server.
    const CheckpointCatalog catalog = store_.get_last_catalog();
    const bool is_listed = find_element(catalog.checkpoints, entry.directory, &CatalogEntry::directory) != nullptr;
    if (entry.origin == CheckpointOrigin::kPeriodic && !is_listed) remove_checkpoints(cluster_, {entry});
    return;
  }
  // Space or an intact source does not return by itself, and each attempt writes the file.
  const bool may_retry = status.code == StatusCode::kUnavailable;
  next_attempt_times_[entry.id] = may_retry ? TimePoint::clock::now() + kCopyRepairRetryDelay : TimePoint::max();
  if (!status.is_ok()) write_warning("checkpoint {:?} has too few copies: {}", entry.directory, status.message);
}

void CopyRepairDriver::run_loop(EventLoop& loop, const std::function<bool()>& condition,
                                const std::stop_token& stop_token) {
  constexpr Duration kStopPollInterval = 25ms;
  for (loop.run_iteration(0s); !condition(); loop.run_iteration(kStopPollInterval)) {
    if (stop_token.stop_requested()) throw_error(StatusCode::kCancelled, "the process is stopping");
    if (TimePoint::clock::now() < map_check_time_) continue;
    map_check_time_ = TimePoint::clock::now() + kCopyRepairPollInterval;
    if (list_keeper_ids(query_map_()) != keepers_) throw_error(StatusCode::kCancelled, "the servers have changed");
  }
}

}  // namespace chainps
