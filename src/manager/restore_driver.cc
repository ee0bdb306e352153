#include "manager/restore_driver.h"

#include <fmt/ranges.h>

#include "base/log.h"
#include "checkpoint/loader.h"
#include "checkpoint_tools/share_coordinator.h"
#include "manager/catalog_record.h"
#include "manager/etcd_records.h"
#include "manager/restore_follow_up.h"
#include "membership/store/map_record.h"
#include "os/polling.h"
#include "os/unix_time.h"

namespace chainps {
namespace {

constexpr uint32_t kMaxRestoreAttemptCount = 3;

/// Nobody else writes the catalog before the restore ends, because a table request needs a session.
void store_tables(EtcdClient& etcd, std::span<const TableRecord> tables) {
  for (size_t page_index = 0; !tables.empty(); ++page_index) {
    std::vector<CatalogChange> page;
    for (; !tables.empty() && page.size() < kChangesPerPage; tables = tables.subspan(1))
      page.push_back({tables.front()});
    const std::string record = encode_record(page);
    const StoreResult result = etcd.compare_and_swap(get_catalog_page_key(page_index), "", record);
    if (result.value != record) throw_if_error(result.status);
  }
}

void record_restored_checkpoint(EtcdClient& etcd, const RestoreRequest& request) {
  CatalogRecord().update_catalog(etcd, [&](CheckpointCatalog& catalog) {
    catalog.record_restored(request.location, request.checkpoint, request.unix_time_s);
  });
}

/// Has the servers load `source`, and adds the parts that are loaded to `update`, and any problem to `report`.
void poll_source(ShareCoordinator& coordinator, const LoadSource& source, const std::vector<ServerInfo>& servers,
                 const RestoreProgress& progress, RestoreProgress& update, RestoreStatus& report) {
  for (const PartIndex part : progress.loaded_parts) {
    if (part >= source.first_part) coordinator.record_finished_part({part - source.first_part});
  }
  coordinator.poll_servers(servers);
  for (const PartIndex part : coordinator.get_finished_parts()) update.loaded_parts.push_back(source.first_part + part);
  const std::vector<PartIndex>& unheld_parts = coordinator.get_plan().unheld_parts;
  if (source.first_part == 0) report.unheld_parts = unheld_parts;  // Only those may be on the command's machine.
  if (!report.problem.empty()) return;
  report.problem =
      unheld_parts.empty() ? coordinator.describe_load_error() : coordinator.describe_unheld_part(unheld_parts.front());
}

}  // namespace

RestoreDriver::RestoreDriver(ClusterFile cluster, std::filesystem::path cluster_file,
                             std::shared_ptr<EtcdGeneration> generation, StatusSource status_source,
                             StatusHandler status_handler)
    : cluster_(std::move(cluster)),
      cluster_file_(std::move(cluster_file)),
      status_source_(std::move(status_source)),
      status_handler_(std::move(status_handler)),
      etcd_(cluster_) {
  etcd_.require_generation(std::move(generation));
  thread_ = start_polling_thread("continue the restore", std::bind_front(&RestoreDriver::drive_restore, this));
}

void RestoreDriver::drive_restore(const std::stop_token& stop_token) {
  std::optional<StatusResponse> status = status_source_();
  if (!status) return finish_follow_up();
  // A manager that has just started does not know yet that an earlier restore has ended.
  if (const auto owner = read_record<OwnerNumber>(etcd_, kOwnersKey); owner != 0 && owner != kOwnerDuringRestore)
    return;
  const ClusterOrigin origin = status->map.origin;
  auto request = read_record<RestoreRequest>(etcd_, RestoreRequest::kKey);
  RestoreProgress progress = record_restore_progress(etcd_, {origin.restore_generation});
  if (origin.restore_id == 0 || request.id != origin.restore_id ||
      progress.restore_generation != origin.restore_generation) {
    return status_handler_({.problem = "etcd no longer has its request; repeat it", .has_failed = true});
  }
  follow_up_time_.reset();
  store_tables(etcd_, request.tables);
  record_restored_checkpoint(etcd_, request);

  std::map<PartIndex, ShareCoordinator> coordinators;  // By the first part of their sources.
  for (; status && sleep_unless_stopped(stop_token, kSharePollInterval); status = status_source_()) {
    const ClusterMap& map = status->map;
    const std::vector<ServerInfo> servers = status->list_reachable_servers();
    remove_ended_groups(request.awaited_groups, servers);
    RestoreProgress update{.restore_generation = origin.restore_generation,
                           .is_acknowledged = request.awaited_groups.empty()};
    RestoreStatus report{.location = request.location, .part_count = request.count_all_parts()};
    if (map.ranges.empty()) {
      report.problem = fmt::format("it waits for {} servers to start", status->expected_server_count);
    } else {
      for (const LoadSource& source : request.list_sources(map.cluster_id)) {
        const auto entry = coordinators.try_emplace(source.first_part, cluster_, source.job, source.part_count).first;
        poll_source(entry->second, source, servers, progress, update, report);
      }
    }
    progress = record_restore_progress(etcd_, update);
    report.loaded_part_count = progress.loaded_parts.size();
    if (std::ranges::any_of(map.ranges, &RangeConfig::is_lost)) return restart_restore(map, progress);
    if (!map.ranges.empty() && report.loaded_part_count == report.part_count) {
      if (progress.is_acknowledged) break;
      report.problem = fmt::format(
          "servers [{}] of the replaced cluster may still serve workers; start them on their data directories, or "
          "repeat the restore with --assume-stopped if their machines are off",
          fmt::join(list_silent_names(request.awaited_groups, {}), ", "));
    }
    status_handler_(std::move(report));
  }
  if (!status || stop_token.stop_requested()) return;
  const StoreResult result =
      etcd_.compare_and_swap(kOwnersKey, encode_record(kOwnerDuringRestore), encode_record(kRestoreOwner));
  if (result.status.is_ok()) write_log("restored {:?}", request.location);
}

void RestoreDriver::finish_follow_up() {
  constexpr Duration kCommandDelay = 2s;
  constexpr Duration kCallTimeout = 3s;  // It delays the manager's stop.
  may_have_follow_up_ = may_have_follow_up_ && has_restore_follow_up(etcd_);
  if (!may_have_follow_up_) return;
  if (!follow_up_time_) follow_up_time_ = TimePoint::clock::now() + kCommandDelay;
  if (TimePoint::clock::now() < *follow_up_time_) return;
  run_restore_follow_up(cluster_, cluster_file_, etcd_, kCallTimeout,
                        [](const std::string& line) { write_log("{}", line); });
}

// Invariant: only a cluster that has never admitted a worker is replaced without an operator. If this one admits
// workers between the check and the transaction, it has lost a range that was complete, and needs this restore anyway.
void RestoreDriver::restart_restore(const ClusterMap& map, const RestoreProgress& progress) {
  if (progress.attempt_count >= kMaxRestoreAttemptCount) {
    return status_handler_(
        {.problem = fmt::format("all replicas of a range have crashed in each of {} attempts; see the servers' logs, "
                                "and repeat it",
                                progress.attempt_count),
         .has_failed = true});
  }
  const StoreResult stored = etcd_.read_record(kMapKey);
  throw_if_error(stored.status);
  if (stored.value != encode_record(map) || read_record<OwnerNumber>(etcd_, kOwnersKey) != kOwnerDuringRestore) return;
  write_warning("a range is lost, so the restore starts again");
  ClusterMap new_map = make_restored_map(map, get_unix_time_s());
  new_map.origin.restore_id = map.origin.restore_id;
  new_map.origin.server_count = map.origin.server_count;
  new_map.origin.range_count = map.origin.range_count;
  replace_stored_cluster(etcd_, stored.value, new_map,
                         {.is_acknowledged = progress.is_acknowledged, .attempt_count = progress.attempt_count + 1});
}

}  // namespace chainps
