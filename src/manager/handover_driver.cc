#include "manager/handover_driver.h"

#include "base/containers.h"
#include "base/error.h"
#include "base/log.h"
#include "checkpoint_tools/file_client.h"
#include "os/location.h"
#include "os/polling.h"
#include "wire/codec.h"

namespace chainps {
namespace {

/// Of the map. It adds to the time of each drain.
constexpr Duration kHandoverPollInterval = 25ms;
/// Of the catalog, and of a handover that has failed.
constexpr Duration kHandoverRepeatInterval = 500ms;
constexpr Duration kListingTimeout = 3s;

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
  examined_servers_.clear();
  error_.clear();
  store_.report_handover(0, error_);
}

// Invariant: a server is released only once the catalog lists every checkpoint of its cluster that it has. etcd may
// have lost the entries of those that precede a recovery of the map.
void HandoverDriver::refill_catalog(const ClusterMap& map, const ServerInfo& server) {
  if (map.recoveries.empty() || examined_servers_.contains({server.id, map.recoveries.back().tag})) return;
  EventLoop loop(cluster_.read_credentials());
  FileClient client(loop, server, kListingTimeout);
  const std::string root = resolve_location(cluster_.checkpoint_directory.native());
  const ListFilesRequest request{cluster_.is_shared_location(root) ? "" : root, /*lists_checkpoints=*/true};
  for (const std::string& directory : client.call_server(encode_message(request)).names) {
    if (cluster_.is_shared_location(directory) ||
        find_element(catalog_.checkpoints, directory, &CatalogEntry::directory) != nullptr)
      continue;
    Manifest manifest;
    try {
      manifest = read_manifest_file(client.open_file({directory, std::string(kManifestName)}), kManifestName);
    } catch (const Error& error) {
      if (error.get_code() == StatusCode::kUnavailable || error.get_code() == StatusCode::kTimeout) throw;
      continue;  // It is no checkpoint, or has been deleted.
    }
    if (manifest.source.cluster_id != map.cluster_id ||
        manifest.source.map_version > map.recoveries.back().base_version)
      continue;
    catalog_ = store_.update_catalog(
        [&](CheckpointCatalog& catalog) { catalog.record_found(directory, manifest, server.name); });
    write_log("server {:?} has checkpoint {:?}, which the catalog lacked", server.name, directory);
  }
  examined_servers_.emplace(server.id, map.recoveries.back().tag);
}

Status HandoverDriver::run_handover(CheckpointHandover& handover, const ClusterMap& map,
                                    const HandoverServers& servers) try {
  leaving_ids_.clear();
  for (const ServerInfo& server : servers.leaving) leaving_ids_.push_back(server.id);
  for (const ServerInfo& server : servers.leaving) {
    if (map.is_available(server.id) && server.protocol_version >= ListFilesRequest::kCheckpointListVersion)
      refill_catalog(map, server);
  }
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
