#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <unordered_map>
#include <utility>
#include <vector>

#include "session/range_groups.h"
#include "session/range_index.h"
#include "session/send_window.h"
#include "wire/control_messages.h"
#include "wire/retry_budget.h"
#include "wire/transport.h"

namespace chainps {

/// What a client knows about its own traffic with one range. Both halves of a split inherit it.
struct RangeProgress {
  LogIndex highest_index{};
  uint64_t required_commit = 0;     // The sequence of the last committed push with a fragment here.
  uint64_t sent_commit = 0;         // Carried by a request that is pending or has succeeded.
  uint64_t confirmed_commit = 0;    // Carried by a request that has succeeded.
  uint64_t notified_commit = 0;     // Needs no further CommitNotice.
  TimePoint confirmation_deadline;  // From then on, notified_commit needs a request of its own.
  SendWindow window;
};

/// A client's cluster map, and its connections to the members of each range. It connects on first use.
///
/// A worker connects to one thread of each server, which passes requests and replies to and from the others, so that
/// the server's descriptors do not grow with its threads. Clients that are few and transfer much use every thread.
class RouteTable {
 public:
  /// One thread of one server.
  struct Peer {
    Endpoint endpoint;
    std::vector<ConnectionId> connections;
    TimePoint reconnect_time;  // Until then, only a request to this peer opens a connection.
    /// Set by a probe or a failed connection, until the next frame. Once it has passed, requests avoid this peer.
    std::optional<TimePoint> silence_deadline;
    TimePoint input_expectation_time = TimePoint::max();  // For the answer to the pending probe.
    bool has_aborted_handshake = false;                   // Since a connection last opened.
    Duration link_backlog{};                              // As last reported, if that was a sign of congestion.
    TimePoint backlog_report_time;
    bool is_absent = false;                        // It is only a former member. Its connections are kept, but unused.
    TimePoint advice_deadline = TimePoint::min();  // Until then, other members are preferred as gateways.
  };

  /// The connection state of a RangeGroup.
  struct Group {
    Peer* gateway = nullptr;
    std::optional<uint32_t> headed_range_index;  // The gateway heads this range, whose connection the group uses.
  };

  struct Route {
    uint32_t group_index = 0;  // Valid if there are members.
    GatewayAddress group_gateway;
    std::vector<Peer*> members;         // Head first.
    std::vector<Peer*> future_members;  // The joiners, and those threads of spares that no earlier route has.
    ConnectionId head_connection{};
    /// Without coalescing, each range has its own connection. One that has lost it uses another range's until then.
    std::optional<TimePoint> sharing_end_time;
    RangeProgress progress;
  };

  /// Where a request enters its chain.
  struct EntryPoint {
    ConnectionId connection{};
    std::optional<GatewayAddress> gateway;  // Without one, the head receives the request and the tail answers it.
  };

  /// `handler` receives the events of the connections, and must report each close to remove_connection().
  RouteTable(Transport& transport, ConnectionHandler& handler, const ClientHello& hello, const ClusterMap& map);
  ~RouteTable() { close_connections(); }
  RouteTable(const RouteTable&) = delete;
  RouteTable& operator=(const RouteTable&) = delete;

  [[nodiscard]] const ClientHello& get_hello() const { return hello_; }
  [[nodiscard]] const ClusterMap& get_map() const { return map_; }
  [[nodiscard]] const std::shared_ptr<const RangeIndex>& get_range_index() const { return range_index_; }
  [[nodiscard]] const RetryBudget& get_budget() const { return budget_; }
  [[nodiscard]] Route& get_route(size_t range_index) { return routes_[range_index]; }
  [[nodiscard]] bool has_connection(ConnectionId connection) const { return connections_.contains(connection); }
  [[nodiscard]] Peer& get_peer(ConnectionId connection) { return *connections_.at(connection).peer; }

  /// Calls `visitor` with the index of each range that overlaps `arc`.
  template <class Visitor>
  void for_each_range(const Arc& arc, const Visitor& visitor) const {
    const uint32_t last = range_index_->find_range_index(arc.last);
    for (uint32_t index = range_index_->find_range_index(arc.first); index <= last; ++index) visitor(index);
  }

  /// Whether `arc` consists of whole ranges. That of an earlier range does, unless a split has been undone.
  [[nodiscard]] bool is_aligned(const Arc& arc) const {
    const Arc& first_arc = map_.ranges[range_index_->find_range_index(arc.first)].arc;
    return first_arc == arc ||
           (first_arc.first == arc.first && map_.ranges[range_index_->find_range_index(arc.last)].arc.last == arc.last);
  }

  /// Closes the connections to peers that are neither participants, spares nor former members. Most evictions are
  /// brief, and the handshakes of all clients would slow the returning server until it is evicted again.
  void adopt_map(const ClusterMap& map);
  /// Adapts the budget, and the timeouts of the connections, to the `count` that a server has reported.
  void set_client_count(uint64_t count);
  /// From now on, sends each request to the thread that holds its range. No connection is closed.
  void connect_to_all_threads();
  /// Prefers the head and the tail, unless `needs_gateway`. If either is silent, chooses another member as a gateway.
  /// `route` must have members.
  EntryPoint select_entry_point(Route& route, bool needs_gateway = false);
  /// Returns the connection to the gateway of the route's group, or 0 if that cannot take requests now.
  ConnectionId connect_group(const Route& route);
  /// Plans the groups again. Requests in flight are not affected.
  void adopt_advice(ConnectionId connection, const GatewayAdvice& advice);
  /// Whether even a single request should use the group's gateway, because the head or the tail sheds clients.
  [[nodiscard]] bool prefers_gateway(const Route& route) const;
  /// Any member may have to reply, and a new epoch should not wait for new connections. The spares are included,
  /// because the handshakes of all clients would otherwise compete with the backlog of a failover.
  void connect_participants(const Route& route);
  /// Asks each member, and the group's gateway, for a frame, and treats it as silent unless one arrives within
  /// `timeout`. Returns the number of probes that this adds to the pending ones.
  size_t probe_members(const Route& route, Duration timeout);
  /// Counts the probes that are neither answered nor timed out.
  [[nodiscard]] size_t count_pending_probes() const;
  void mark_open(ConnectionId connection);
  /// Closes `connection` if its handshake is overdue: a firewall that resets the peer's answer leaves this end waiting.
  /// The peer may only be busy, so the next connection gets the transport's whole timeout.
  bool try_abort_handshake(ConnectionId connection);
  /// Forgets a closed connection, and returns whether it had been open.
  bool remove_connection(ConnectionId connection);
  void close_connections();

  /// Returns one open connection for each present peer that has any.
  [[nodiscard]] std::vector<ConnectionId> list_peer_connections() const;
  void send_to_all_peers(const Buffer& frame);

  /// Avoids the peers that `other` has found silent, until they send a frame.
  void copy_silent_peers(const RouteTable& other);
  [[nodiscard]] bool has_silent_head(const Route& route) const {
    return !route.members.empty() && is_silent(*route.members.front());
  }
  /// Whether all members of some range are silent.
  [[nodiscard]] bool has_unreachable_range() const {
    return std::ranges::any_of(routes_, [this](const Route& route) {
      return !route.members.empty() &&
             std::ranges::all_of(route.members, [this](const Peer* member) { return is_silent(*member); });
    });
  }

 private:
  using PeerKey = std::pair<ServerId, uint32_t>;

  struct Connection {
    Peer* peer = nullptr;
    TimePoint start_time;
    bool is_open = false;
  };

  [[nodiscard]] bool is_open(ConnectionId connection) const { return connections_.at(connection).is_open; }
  [[nodiscard]] bool is_connected(const Peer& peer) const {
    return !peer.connections.empty() && is_open(peer.connections.front());
  }
  [[nodiscard]] bool is_silent(const Peer& peer) const {
    return peer.silence_deadline && *peer.silence_deadline <= transport_.get_time();
  }
  /// Returns the servers that are only former members.
  std::set<ServerId> select_sole_threads(const ClusterMap& map);
  [[nodiscard]] bool is_avoided(const Peer& peer) const;
  /// Derives `avoided_servers_`, `groups_` and the routes' groups from `planned_groups_` and the valid advice.
  void assign_groups();
  void connect_peer(Peer& peer);
  bool try_start_probe(Peer& peer, Duration timeout);
  ConnectionId connect_head(Route& route);
  ConnectionId open_connection(Peer& peer);
  TimePoint draw_connect_time();
  void release_head_connection(Route& route);
  ConnectionId select_head_connection(const Route& route);
  void close_peer(Peer& peer);

  Transport& transport_;
  ConnectionHandler& handler_;
  ClientHello hello_;
  RetryBudget budget_;
  uint32_t timeout_factor_ = 1;  // The highest factor of the budget, since each change costs system calls.
  ClusterMap map_;
  std::shared_ptr<const RangeIndex> range_index_;
  std::vector<Route> routes_;               // Parallel to map_.ranges.
  std::vector<RangeGroup> planned_groups_;  // For `map_`, without advice.
  std::vector<Group> groups_;
  std::vector<ServerId> avoided_servers_;
  bool uses_all_threads_;
  /// The thread of each server's one connection. It never changes, because that would cost all clients a handshake.
  std::map<ServerId, uint32_t> sole_threads_;
  std::map<PeerKey, Peer> peers_;
  std::unordered_map<ConnectionId, Connection> connections_;
  Timer advice_timer_{transport_, [this] { assign_groups(); }};  // Fires when an advice ends.
};

}  // namespace chainps
