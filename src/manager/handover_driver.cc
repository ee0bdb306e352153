#include "manager/handover_driver.h"

#include "base/error.h"
#include "os/polling.h"
#include "wire/codec.h"

namespace chainps {
namespace {

/// Of the map. It adds to the time of each drain.
constexpr Duration kHandoverPollInterval = 25ms;
/// Of the catalog, and of a handover that has failed.
constexpr Duration kHandoverRepeatInterval = 500ms;

}  // namespace

HandoverDriver::HandoverDriver(ClusterFile cluster, CatalogStore& store, MapQuery query_draining_map)
    : cluster_(std::move(cluster)), store_(store), query_draining_map_(std::move(query_draining_map)) {
  thread_ = start_polling_thread("hand over checkpoints", std::bind_front(&HandoverDriver::release_servers, this),
                                 kHandoverPollInterval);
}

void HandoverDriver::release_servers(const std::stop_token& stop_token) {
  std::optional<ClusterMap> map = query_draining_map_();
  if (!map) return;
  // A rollback of etcd may undo a release.
  if (HandoverServers(*map, catalog_).leaving.empty() && TimePoint::clock::now() < check_time_) return;
  check_time_ = TimePoint::clock::now() + kHandoverRepeatInterval;
  catalog_ = store_.read_catalog();
  if (HandoverServers(*map, catalog_).leaving.empty()) return;

  EventLoop loop(cluster_.read_credentials());
  CheckpointHandover handover(
      loop, [&](const std::function<bool()>& condition) { run_loop(loop, handover, condition, stop_token); });
  std::optional<HandoverServers> last_servers;
  TimePoint repeat_time;
  for (; map && sleep_unless_stopped(stop_token, last_servers ? kHandoverPollInterval : 0s);
       map = query_draining_map_()) {
    const HandoverServers servers(*map, catalog_);
    if (servers.leaving.empty()) break;
    if (servers == last_servers && TimePoint::clock::now() < repeat_time) continue;
    last_servers = servers;
    error_ = run_handover(handover, *map, servers).message;
    repeat_time = TimePoint::clock::now() + kHandoverRepeatInterval;
    store_.report_handover(handover.count_progress_bytes(), error_);
  }
  error_.clear();
  store_.report_handover(0, error_);
}

Status HandoverDriver::run_handover(CheckpointHandover& handover, const ClusterMap& map,
                                    const HandoverServers& servers) try {
  leaving_ids_.clear();
  for (const ServerInfo& server : servers.leaving) leaving_ids_.push_back(server.id);
  // Invariant: a server is released only once the catalog lists every checkpoint of its cluster that it has.
  for (const ServerInfo& server : servers.leaving) {
    if (map.is_available(server.id)) refiller_.refill_from_server(map, server);
  }
  if (!map.recoveries.empty()) catalog_ = store_.get_last_catalog();
  // An entry with holders is on their disks, whatever checkpoint_storage is now.
  const auto is_shared = [this](const CatalogEntry& entry) {
    return entry.holders.empty() && cluster_.is_shared_location(entry.directory);
  };
  const std::vector<CatalogEntry> saved_entries = catalog_.list_saved();
  CheckpointCatalog local_catalog = catalog_;
  std::erase_if(local_catalog.checkpoints, is_shared);
  HandoverResult result = handover.hand_over_checkpoints(local_catalog, servers);
  std::ranges::copy_if(saved_entries, std::back_inserter(result.checkpoints), is_shared);
  catalog_ = store_.update_catalog([&](CheckpointCatalog& catalog) { result.apply_to_catalog(servers, map, catalog); });
  return result.failures.empty() ? Status{} : result.failures.begin()->second;
} catch (const Error& error) {
  return error.get_code() == StatusCode::kCancelled ? Status{} : error.get_status();
}

// A server that has just begun to leave may have a deadline, so the handover starts again with it. The servers continue
// their jobs meanwhile.
void HandoverDriver::run_loop(EventLoop& loop, const CheckpointHandover& handover,
                              const std::function<bool()>& condition, const std::stop_token& stop_token) {
  loop.run_iteration(0s);
  while (!condition()) {
    if (stop_token.stop_requested()) throw_error(StatusCode::kCancelled, "the process is stopping");
    loop.run_iteration(kHandoverPollInterval);
    if (TimePoint::clock::now() < check_time_) continue;
    check_time_ = TimePoint::clock::now() + kHandoverRepeatInterval;
    store_.report_handover(handover.count_progress_bytes(), error_);
    catalog_ = store_.read_catalog();
    const HandoverServers servers(query_draining_map_().value_or(ClusterMap{}), catalog_);
    if (!std::ranges::equal(servers.leaving, leaving_ids_, {}, &ServerInfo::id))
      throw_error(StatusCode::kCancelled, "other servers are leaving now");
  }
}

}  // namespace chainps
