#include "manager/restore.h"

#include <fmt/ranges.h>

#include <set>

#include "base/error.h"
#include "checkpoint_tools/load.h"
#include "client/blocking_calls.h"
#include "manager/checkpoint_records.h"
#include "manager/etcd_records.h"
#include "membership/map_record.h"
#include "os/polling.h"
#include "os/unix_time.h"
#include "wire/admin_messages.h"

namespace chainps {
namespace {

constexpr Duration kRestorePollInterval = 20ms;

struct ProbeResult {
  std::optional<std::string> running_address;  // A process there has the cluster's credentials.
  std::set<std::string> refusing_addresses;    // Complete only without a `running_address`.
};

ProbeResult probe_addresses(const ClusterFile& cluster, const std::vector<std::string>& addresses) {
  struct Probe final : ConnectionHandler {
    void handle_open(ConnectionId connection) override { result.running_address = pending.at(connection); }
    void handle_frame(ConnectionId /*connection*/, Buffer /*frame*/) override {}
    void handle_close(ConnectionId connection, CloseReason reason) override {
      if (reason == CloseReason::kRefused) result.refusing_addresses.insert(pending.at(connection));
      pending.erase(connection);
    }

    std::map<ConnectionId, std::string> pending;
    ProbeResult result;
  } probe;
  EventLoop loop(cluster.read_credentials());
  for (const std::string& address : addresses) probe.pending[loop.open_connection({address}, probe)] = address;
  while (!probe.pending.empty() && !probe.result.running_address) loop.run_iteration(1s);
  return probe.result;
}

[[noreturn]] void throw_running_server_error(const std::string& address) {
  throw_error(StatusCode::kConflict, "a restore replaces the cluster, so stop all servers first; one runs at {}",
              address);
}

/// Returns the members of the last epoch of `range` that had any.
std::vector<ServerId> list_last_members(const RangeConfig& range) {
  if (!range.members.empty() || range.former_members.empty()) return range.members;
  const Epoch last_epoch = std::ranges::max(range.former_members, {}, &FormerMember::eviction_epoch).eviction_epoch;
  std::vector<ServerId> members;
  for (const FormerMember& former_member : range.former_members) {
    if (former_member.eviction_epoch == last_epoch) members.push_back(former_member.server);
  }
  return members;
}

// Invariant: no range of the replaced cluster can still answer a worker, whose pushes would be lost. Without managers,
// a range needs each of its last members, so the exit of one suffices. Silence does not show an exit. If etcd may
// have lost newer maps, any server may be a last member, and may have restarted since its recorded exit.
void check_ranges_have_stopped(const ClusterMap& map, bool may_be_outdated,
                               const std::set<std::string>& refusing_addresses) {
  const auto has_exited = [&](ServerId server) {
    const bool is_exit_recorded = may_be_outdated ? map.is_removed(server) : map.has_crashed(server);
    return is_exit_recorded || refusing_addresses.contains(map.find_server(server)->info.address);
  };
  std::set<ServerId> silent_servers;
  for (const RangeConfig& range : map.ranges) {
    const std::vector<ServerId> members = list_last_members(range);
    if (std::ranges::none_of(members, has_exited)) silent_servers.insert(members.begin(), members.end());
  }
  for (const ServerRecord& server : map.servers) {
    if (may_be_outdated && !has_exited(server.info.id)) silent_servers.insert(server.info.id);
  }
  if (silent_servers.empty()) return;
  throw_error(StatusCode::kConflict,
              "servers [{}] do not answer, and may still serve workers; stop them, or pass --assume-stopped if their "
              "machines are off",
              map.format_names({silent_servers.begin(), silent_servers.end()}));
}

/// Whether the managers of `cluster` once had the map of `source`, and etcd now has the older `stored_map`, or none.
bool is_source_map_lost(const ClusterFile& cluster, const CheckpointSource& source, const ClusterMap& stored_map) {
  // A restore into another deployment replaces none of the servers of `source`.
  if (std::ranges::find_first_of(cluster.managers, source.manager_addresses) == cluster.managers.end()) return false;
  if (stored_map.origin.restore_generation != source.restore_generation)
    return stored_map.origin.restore_generation < source.restore_generation;
  return stored_map.cluster_id != source.cluster_id || stored_map.version < source.map_version;
}

// The chains may have changed since the checkpoint, so the exit of one server shows nothing about the others.
void check_source_has_stopped(const ClusterFile& cluster, const CheckpointSource& source) {
  std::vector<std::string> addresses;
  addresses.reserve(source.servers.size());
  for (const CheckpointServer& server : source.servers) addresses.push_back(server.address);
  const ProbeResult probe = probe_addresses(cluster, addresses);
  if (probe.running_address) throw_running_server_error(*probe.running_address);
  std::set<std::string> silent_names;
  for (const CheckpointServer& server : source.servers) {
    if (!probe.refusing_addresses.contains(server.address)) silent_names.insert(server.name);
  }
  if (silent_names.empty()) return;
  throw_error(StatusCode::kConflict,
              "etcd lacks the map of the cluster that wrote the checkpoint, whose servers [{}] do not answer, and may "
              "still serve workers; stop them, or pass --assume-stopped if their machines are off",
              fmt::join(silent_names, ", "));
}

/// Returns the addresses of the servers that have a manager's map but may not be listed in it. Managers need not run.
std::vector<std::string> list_connected_servers(const ClusterFile& cluster) try {
  constexpr Duration kStatusTimeout = 10s;
  std::vector<std::string> addresses;
  if (!probe_addresses(cluster, cluster.managers).running_address) return addresses;
  const StatusResponse status = fetch_status(cluster, kStatusTimeout);
  if (status.map.version == kNoMapVersion) return addresses;
  addresses.reserve(status.servers.size());
  for (const ServerStatus& server : status.servers) {
    addresses.push_back(server.info.address);
  }
  return addresses;
} catch (const Error& error) {
  if (error.get_code() != StatusCode::kTimeout) throw;
  return {};
}

/// Makes the later calls of `etcd` conditional on the stored generation, and returns its token.
std::string require_stored_generation(EtcdClient& etcd) {
  // A manager would otherwise create the first token at any time, and so end this generation.
  const StoreResult token =
      etcd.compare_and_swap(kEtcdGenerationKey, "", make_generation_token(/*is_suspended=*/false));
  if (token.status.code != StatusCode::kConflict) throw_if_error(token.status);
  etcd.require_generation(token.value);
  return token.value;
}

/// Replaces the generation `expected_token`, makes the later calls of `etcd` conditional on the new one, and returns
/// its token.
std::string advance_generation(EtcdClient& etcd, const std::string& expected_token, bool is_suspended) {
  const std::string token = make_generation_token(is_suspended);
  etcd.accept_any_generation();
  const StoreResult result = etcd.compare_and_swap(kEtcdGenerationKey, expected_token, token);
  if (result.status.code == StatusCode::kUnavailable) throw_if_error(result.status);
  if (result.value != token) throw_error(StatusCode::kConflict, "another restore has replaced this one");
  etcd.require_generation(token);
  return token;
}

MapRecord read_stored_map_record(EtcdClient& etcd) {
  const StoreResult result = etcd.read_record(kMapKey);
  MapRecord record;
  throw_if_error(decode_map_record(result.status, result.value, record));
  return record;
}

ClusterMap read_stored_map(EtcdClient& etcd) { return read_stored_map_record(etcd).map; }

/// A silent manager can no longer use etcd. One that runs would still give the previous map to the new servers.
void wait_for_suspended_managers(const ClusterFile& cluster, Duration timeout) {
  std::optional<std::string> address;
  const auto are_all_suspended = [&] {
    address = probe_addresses(cluster, cluster.managers).running_address;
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

/// Until then, a loss of etcd would leave the restore unfinished.
void wait_for_stored_owner(const ClusterFile& cluster, Duration timeout) {
  const auto is_stored = [&] {
    const StatusResponse status = fetch_status(cluster, timeout);
    const auto has_owner = [](const ServerStatus& server) { return server.stored_owner != 0; };
    const ptrdiff_t required_count = std::min<ptrdiff_t>(
        status.map.replica_count, std::ranges::count_if(status.map.servers, &ServerRecord::is_available));
    return std::ranges::count_if(status.servers, has_owner) >= std::max<ptrdiff_t>(required_count, 1);
  };
  if (!poll_until(is_stored, timeout, kRestorePollInterval))
    throw_error(StatusCode::kTimeout, "the servers have not stored the end of the restore within {} s", timeout / 1s);
}

}  // namespace

void prepare_restore(const ClusterFile& cluster, const CheckpointDirectory& checkpoint, Duration timeout,
                     bool assumes_stopped) {
  const Manifest& manifest = checkpoint.get_manifest();
  EtcdClient etcd(cluster, timeout);
  std::string token = require_stored_generation(etcd);
  const bool is_term_confirmed = etcd.is_term_confirmed();  // A manager fences the map before it confirms a term.
  const MapRecord stored = read_stored_map_record(etcd);
  const bool may_be_outdated = !is_term_confirmed || stored.fence.has_value();
  ClusterMap map = stored.map;
  std::vector<std::string> addresses = list_connected_servers(cluster);
  addresses.reserve(addresses.size() + map.servers.size());
  for (const ServerRecord& server : map.servers) addresses.push_back(server.info.address);
  const ProbeResult probe = probe_addresses(cluster, addresses);
  if (probe.running_address) {
    if (!is_generation_suspended(token) && read_record<OwnerNumber>(etcd, kOwnersKey) == kOwnerDuringRestore &&
        read_record<RestoreRecord>(etcd, RestoreRecord::kKey).checkpoint == manifest.id) {
      return;
    }
    throw_running_server_error(*probe.running_address);
  }
  if (!assumes_stopped) check_ranges_have_stopped(map, may_be_outdated, probe.refusing_addresses);
  if (!assumes_stopped && is_source_map_lost(cluster, manifest.source, map))
    check_source_has_stopped(cluster, manifest.source);
  token = advance_generation(etcd, token, /*is_suspended=*/true);
  wait_for_suspended_managers(cluster, timeout);
  map = read_stored_map(etcd);
  write_record(etcd, kOwnersKey, kOwnerDuringRestore);
  write_record(etcd, kMapKey, make_restored_map(map, get_unix_time_s()));
  replace_catalog(etcd, manifest.tables);
  update_record<CheckpointHistory>(etcd, CheckpointHistory::kKey, [&](CheckpointHistory& history) {
    history.latest_directory = checkpoint.get_path();
    history.latest_unix_time_s = manifest.unix_time_s;
  });
  write_record(etcd, RestoreRecord::kKey, RestoreRecord{manifest.id, map.cluster_id});
  advance_generation(etcd, token, /*is_suspended=*/false);
}

ClusterId load_new_cluster(const ClusterFile& cluster, const CheckpointDirectory& checkpoint, Duration timeout) {
  EtcdClient etcd(cluster, timeout);
  require_stored_generation(etcd);
  const uint64_t generation = read_stored_map(etcd).origin.restore_generation;
  StatusResponse status;
  // A manager that was paused may still describe the previous cluster.
  while ((status = fetch_status(cluster, 24h)).map.ranges.empty() ||
         status.map.origin.restore_generation < generation) {
    std::this_thread::sleep_for(kRestorePollInterval);
  }
  update_record<RestoreRecord>(etcd, RestoreRecord::kKey, [&](RestoreRecord& record) {
    if (record.checkpoint != checkpoint.get_manifest().id)
      throw_error(StatusCode::kConflict, "another restore has replaced this one");
    check_new_cluster(record, status);
    record.new_cluster = status.map.cluster_id;
  });
  load_checkpoint(cluster, status.map, checkpoint, timeout);
  return status.map.cluster_id;
}

void finish_restore(const ClusterFile& cluster, Duration timeout, std::optional<ClusterId> loaded_cluster) {
  EtcdClient etcd(cluster, timeout);
  require_stored_generation(etcd);
  const ClusterMap map = read_stored_map(etcd);
  if (loaded_cluster && map.cluster_id != loaded_cluster)
    throw_error(StatusCode::kConflict, "another restore has replaced this one");
  update_record<OwnerNumber>(etcd, kOwnersKey, [](OwnerNumber& owner) {
    if (owner == kOwnerDuringRestore) owner = kRestoreOwner;
  });
  if (map.origin.restore_generation != 0) wait_for_stored_owner(cluster, timeout);
}

}  // namespace chainps
