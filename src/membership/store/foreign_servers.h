#pragma once

#include <map>
#include <set>
#include <string>

#include "wire/control_messages.h"
#include "wire/transport.h"

namespace chainps {

/// How the map of a server relates to that of a manager.
enum class HistoryRelation : uint8_t {
  kSame,          // It has no map, a map of this cluster, or one that the store may have lost.
  kReplaced,      // A restore has replaced its cluster by this one.
  kSuccessor,     // A restore has replaced this cluster by its own, so the store was rolled back.
  kUnrelated,     // It belongs to another cluster, and nothing shows which of the two is current.
  kAbandoned,     // It holds data from maps that a recovery has abandoned, which may be newer than this cluster's.
  kAcceptedLoss,  // The same, but an operator has accepted that loss.
};

/// `map` has version 0 while the store has no cluster.
HistoryRelation compare_cluster(const ClusterMap& map, ClusterId cluster, const ClusterOrigin& origin);
HistoryRelation compare_history(const ClusterMap& map, const ServerHeartbeat& heartbeat);

/// Pairs of a server and a thread index.
using ServerThreads = std::set<std::pair<ServerId, uint32_t>>;

/// The connected servers that follow another history than this manager. They take no part in its cluster.
class ForeignServers {
 public:
  explicit ForeignServers(Transport& transport) : transport_(transport) {}

  /// `relation` is not kSame. Suspends the server if its cluster has been replaced.
  void handle_heartbeat(ConnectionId connection, const ServerHeartbeat& heartbeat, HistoryRelation relation,
                        const ClusterMap& map);
  void remove_connection(ConnectionId connection) { servers_.erase(connection); }

  /// Returns kDataLoss while a server is heard whose data may be newer than the cluster's.
  [[nodiscard]] Status check_conflicts() const;
  /// Whether such a server has followed this very cluster further, so that connected workers must wait too.
  [[nodiscard]] bool has_fork() const;
  /// Returns the threads that are heard, and have adopted a map of a replaced cluster.
  [[nodiscard]] ServerThreads list_replaced_threads() const;

 private:
  struct Server {
    HistoryRelation relation = HistoryRelation::kSame;
    std::string description;
    TimePoint receive_time;
    ServerThreads::value_type thread;
  };

  [[nodiscard]] bool is_heard(const Server& server) const;

  Transport& transport_;
  std::map<ConnectionId, Server> servers_;
};

}  // namespace chainps
