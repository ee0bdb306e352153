#include "membership/store/foreign_servers.h"

#include "base/containers.h"
#include "base/error.h"
#include "base/log.h"
#include "wire/thread_channels.h"

namespace chainps {
namespace {

constexpr Duration kConflictLifetime = 5s;

std::string describe_history(const ServerHeartbeat& heartbeat, HistoryRelation relation, const ClusterMap& map) {
  const std::string& name = heartbeat.server.name;
  const uint64_t cluster = to_underlying(heartbeat.cluster_id);
  if (relation == HistoryRelation::kReplaced) {
    return fmt::format("a restore has replaced cluster {:016x} of server {:?}", cluster, name);
  }
  if (relation == HistoryRelation::kSuccessor) {
    return fmt::format("etcd was rolled back to cluster {:016x}, which cluster {:016x} of server {:?} has replaced",
                       to_underlying(map.cluster_id), cluster, name);
  }
  if (relation == HistoryRelation::kUnrelated) {
    return fmt::format(
        "server {:?} has the data of cluster {:016x}, but etcd has another cluster. To keep etcd's, stop that server "
        "and move its data directory away. To return to {:016x}, stop all nodes, wipe etcd, and start only its servers",
        name, cluster, cluster);
  }
  const std::string fork = fmt::format("server {:?} has data of map {}, but the cluster has continued from map {}",
                                       name, heartbeat.map_version, heartbeat.abandoning_recovery->base_version);
  if (relation == HistoryRelation::kAcceptedLoss) return fork + "; empty its data directory to add it";
  return fork +
         ", so its rows may be old. To keep them, stop that server and move its data directory away; it may have the "
         "only copy of a range, so keep it until the cluster is healthy. To return to the newer map, stop all nodes, "
         "wipe etcd, and start only the servers that log this conflict";
}

}  // namespace

HistoryRelation compare_cluster(const ClusterMap& map, ClusterId cluster, const ClusterOrigin& origin) {
  const uint64_t own_generation = map.origin.restore_generation;
  // Without a map, the store was wiped, or holds only the generation of a restore.
  const bool is_same = map.version != kNoMapVersion
                           ? cluster == map.cluster_id
                           : own_generation == 0 || origin.restore_generation == own_generation;
  if (is_same) return HistoryRelation::kSame;
  if (origin.restore_generation < own_generation) return HistoryRelation::kReplaced;
  // A higher generation alone is no proof: the directory may come from another deployment.
  return contains_value(origin.replaced_clusters, map.cluster_id) ? HistoryRelation::kSuccessor
                                                                  : HistoryRelation::kUnrelated;
}

HistoryRelation compare_history(const ClusterMap& map, const ServerHeartbeat& heartbeat) {
  if (heartbeat.map_version == kNoMapVersion) return HistoryRelation::kSame;
  const HistoryRelation relation = compare_cluster(map, heartbeat.cluster_id, heartbeat.origin);
  const std::optional<MapRecovery>& recovery = heartbeat.abandoning_recovery;
  if (relation != HistoryRelation::kSame || !recovery || !contains_value(map.recoveries, *recovery)) return relation;
  return recovery->basis == RecoveryBasis::kAcceptedLoss ? HistoryRelation::kAcceptedLoss : HistoryRelation::kAbandoned;
}

void ForeignServers::handle_heartbeat(ConnectionId connection, const ServerHeartbeat& heartbeat,
                                      HistoryRelation relation, const ClusterMap& map) {
  Server& server = servers_[connection];
  server.receive_time = transport_.get_time();
  server.thread = {heartbeat.server.id, heartbeat.thread_index};
  if (std::exchange(server.relation, relation) == relation) return;
  server.description = describe_history(heartbeat, relation, map);
  if (heartbeat.thread_index == 0)
    relation == HistoryRelation::kReplaced ? write_log("{}", server.description)
                                           : write_error("{}", server.description);
  if (relation == HistoryRelation::kReplaced) {
    const ServiceSuspension suspension{heartbeat.cluster_id, {StatusCode::kWrongCluster, server.description}};
    send_on_channel(transport_, connection, encode_message(suspension));
  }
}

bool ForeignServers::is_heard(const Server& server) const {
  return transport_.get_time() - server.receive_time < kConflictLifetime;
}

Status ForeignServers::check_conflicts() const {
  for (const auto& [connection, server] : servers_) {
    const bool is_resolved =
        server.relation == HistoryRelation::kReplaced || server.relation == HistoryRelation::kAcceptedLoss;
    if (!is_resolved && is_heard(server)) return {StatusCode::kDataLoss, server.description};
  }
  return {};
}

ServerThreads ForeignServers::list_replaced_threads() const {
  ServerThreads threads;
  for (const auto& [connection, server] : servers_) {
    if (server.relation == HistoryRelation::kReplaced && is_heard(server)) threads.insert(server.thread);
  }
  return threads;
}

bool ForeignServers::has_fork() const {
  return std::ranges::any_of(servers_, [this](const auto& entry) {
    return entry.second.relation == HistoryRelation::kAbandoned && is_heard(entry.second);
  });
}

}  // namespace chainps
