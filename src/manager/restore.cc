#include "manager/restore.h"

#include "base/error.h"
#include "checkpoint_tools/load.h"
#include "client/blocking_calls.h"
#include "manager/checkpoint_records.h"
#include "manager/etcd_records.h"
#include "membership/map_record.h"
#include "os/polling.h"
#include "wire/admin_messages.h"

namespace chainps {
namespace {

constexpr Duration kRestorePollInterval = 20ms;

/// Returns one of `addresses` at which a process has the cluster's credentials.
std::optional<std::string> find_running_node(const ClusterFile& cluster, const std::vector<std::string>& addresses) {
  struct Probe final : ConnectionHandler {
    void handle_open(ConnectionId connection) override { running_address = pending.at(connection); }
    void handle_frame(ConnectionId /*connection*/, Buffer /*frame*/) override {}
    void handle_close(ConnectionId connection, CloseReason /*reason*/) override { pending.erase(connection); }

    std::map<ConnectionId, std::string> pending;
    std::optional<std::string> running_address;
  } probe;
  EventLoop loop(cluster.read_credentials());
  for (const std::string& address : addresses) probe.pending[loop.open_connection({address}, probe)] = address;
  while (!probe.pending.empty() && !probe.running_address) loop.run_iteration(1s);
  return probe.running_address;
}

void suspend_managers(const ClusterFile& cluster, EtcdClient& etcd, Duration timeout) {
  write_record(etcd, RestoreRecord::kKey, RestoreRecord{.suspends_managers = true});
  std::optional<std::string> address;
  const auto are_all_suspended = [&] {
    address = find_running_node(cluster, cluster.managers);
    return !address;
  };
  if (poll_until(are_all_suspended, timeout, kRestorePollInterval)) return;
  throw_error(StatusCode::kTimeout, "the manager at {} has not noticed the restore; stop it and try again", *address);
}

void replace_catalog(EtcdClient& etcd, std::span<const TableRecord> tables) {
  for (size_t page_index = 0;; ++page_index) {
    const std::string key = get_catalog_page_key(page_index);
    const StoreResult old_page = etcd.read_record(key);
    throw_if_error(old_page.status);
    if (tables.empty() && old_page.value.empty()) return;
    std::vector<CatalogChange> page;
    for (; !tables.empty() && page.size() < kChangesPerPage; tables = tables.subspan(1))
      page.push_back({tables.front()});
    write_record(etcd, key, page);
  }
}

/// A server that outlived the previous cluster hands its map, and so its rows, to the new managers.
void check_new_cluster(const RestoreRecord& record, const StatusResponse& status) {
  const auto has_rows = [](const ServerStatus& server) {
    return std::ranges::any_of(server.replicas, [](const ReplicaReport& replica) { return replica.row_count > 0; });
  };
  const ClusterId id = status.map.cluster_id;
  if (id == record.new_cluster || (id != record.previous_cluster && std::ranges::none_of(status.servers, has_rows)))
    return;
  throw_error(StatusCode::kConflict,
              "servers of the previous cluster {:016x} are still running; stop all servers, then restore again",
              to_underlying(id));
}

}  // namespace

void prepare_restore(const ClusterFile& cluster, const CheckpointDirectory& checkpoint, Duration timeout) {
  const Manifest& manifest = checkpoint.get_manifest();
  EtcdClient etcd(cluster, timeout);
  const StoreResult stored_map = etcd.read_record(kMapKey);
  MapRecord map_record;
  throw_if_error(decode_map_record(stored_map.status, stored_map.value, map_record));
  const ClusterMap& map = map_record.map;
  std::vector<std::string> addresses;
  addresses.reserve(map.servers.size());
  for (const ServerRecord& server : map.servers) addresses.push_back(server.info.address);
  if (const auto address = find_running_node(cluster, addresses)) {
    if (read_record<OwnerNumber>(etcd, kOwnersKey) == kOwnerDuringRestore &&
        read_record<RestoreRecord>(etcd, RestoreRecord::kKey).checkpoint == manifest.id) {
      return;
    }
    throw_error(StatusCode::kConflict, "a restore replaces the cluster, so stop all servers first; one runs at {}",
                *address);
  }
  suspend_managers(cluster, etcd, timeout);
  write_record(etcd, kOwnersKey, kOwnerDuringRestore);
  write_record(etcd, kMapKey, ClusterMap{});
  replace_catalog(etcd, manifest.tables);
  update_record<CheckpointHistory>(etcd, CheckpointHistory::kKey, [&](CheckpointHistory& history) {
    history.latest_directory = checkpoint.get_path();
    history.latest_unix_time_s = manifest.unix_time_s;
  });
  write_record(etcd, RestoreRecord::kKey, RestoreRecord{manifest.id, map.cluster_id});
}

void load_new_cluster(const ClusterFile& cluster, const CheckpointDirectory& checkpoint, Duration timeout) {
  StatusResponse status;
  while ((status = fetch_status(cluster, 24h)).map.ranges.empty()) {
    std::this_thread::sleep_for(kRestorePollInterval);
  }
  EtcdClient etcd(cluster, timeout);
  update_record<RestoreRecord>(etcd, RestoreRecord::kKey, [&](RestoreRecord& record) {
    if (record.checkpoint != checkpoint.get_manifest().id)
      throw_error(StatusCode::kConflict, "another restore has replaced this one");
    check_new_cluster(record, status);
    record.new_cluster = status.map.cluster_id;
  });
  load_checkpoint(cluster, status.map, checkpoint, timeout);
}

void finish_restore(const ClusterFile& cluster, Duration timeout) {
  EtcdClient etcd(cluster, timeout);
  update_record<OwnerNumber>(etcd, kOwnersKey, [](OwnerNumber& owner) {
    if (owner == kOwnerDuringRestore) owner = kRestoreOwner;
  });
}

}  // namespace chainps
