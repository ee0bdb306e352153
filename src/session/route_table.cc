#include "session/route_table.h"

#include <iterator>

#include "base/containers.h"
#include "base/test_hooks.h"
#include "wire/codec.h"

namespace chainps {
namespace {

constexpr Duration kReconnectDelay = 100ms;
constexpr Duration kAnswerPacing = 2s;
constexpr Duration kFirstHandshakeTimeout = 500ms;
/// The connections that all clients need after a reconfiguration are opened over this time. A larger cluster has more
/// clients, but a server accepts only about 2,000 TLS connections a second.
constexpr Duration kMinConnectPeriod = 1500ms;
constexpr Duration kConnectPeriodPerServer = 100ms;

std::vector<ServerId> list_spares(const ClusterMap& map) {
  std::vector<ServerId> spares;
  for (const ServerRecord& server : map.servers) {
    if (server.state == ServerState::kSpare) spares.push_back(server.info.id);
  }
  return spares;
}

/// Without coalescing, a server with several ranges stands for as many servers, each with its own connections.
bool simulates_more_servers(const ClientHello& hello, const ClusterMap& map) {
  return !hello.coalesce && map.ranges.size() > map.ring.size();
}

/// Adds what the client knows about another part of a merged range.
void merge_progress(RangeProgress& merged, const RangeProgress& part) {
  const auto get_complete_commit = [](const RangeProgress& progress) {
    return progress.confirmed_commit < progress.required_commit ? progress.confirmed_commit : UINT64_MAX;
  };
  const uint64_t complete_commit = std::min(get_complete_commit(merged), get_complete_commit(part));
  merged.highest_index = std::max(merged.highest_index, part.highest_index);
  merged.confirmed_commit = std::min(complete_commit, std::max(merged.confirmed_commit, part.confirmed_commit));
  merged.notified_commit = merged.required_commit = std::max(merged.required_commit, part.required_commit);
  merged.confirmation_deadline = {};
}

}  // namespace

RouteTable::RouteTable(Transport& transport, ConnectionHandler& handler, const ClientHello& hello,
                       const ClusterMap& map)
    : transport_(transport),
      handler_(handler),
      hello_(hello),
      uses_all_threads_((to_underlying(hello.client) & kToolClientBit) != 0 || simulates_more_servers(hello, map)) {
  adopt_map(map);
}

void RouteTable::set_client_count(uint64_t count) {
  budget_.set_client_count(count);
  if (budget_.get_factor() <= timeout_factor_) return;
  timeout_factor_ = budget_.get_factor();
  for (const auto& [id, connection] : connections_) transport_.set_timeout_factor(id, timeout_factor_);
}

void RouteTable::connect_to_all_threads() {
  if (!std::exchange(uses_all_threads_, true)) adopt_map(ClusterMap(map_));
}

std::set<ServerId> RouteTable::select_sole_threads(const ClusterMap& map) {
  std::map<ServerId, std::vector<uint32_t>> held_ranges;
  for (const ServerId spare : list_spares(map)) held_ranges[spare];
  for (uint32_t index = 0; index < map.ranges.size(); ++index) {
    for (const ServerId member : map.ranges[index].members) held_ranges[member].push_back(index);
    for (const ServerId joiner : map.ranges[index].joiners) held_ranges[joiner].push_back(index);
  }
  std::set<ServerId> absent_servers;
  for (const RangeConfig& range : map.ranges) {
    for (const FormerMember& former_member : range.former_members) {
      if (!held_ranges.contains(former_member.server)) absent_servers.insert(former_member.server);
    }
  }
  std::erase_if(sole_threads_, [&](const auto& entry) {
    return !held_ranges.contains(entry.first) && !absent_servers.contains(entry.first);
  });
  for (const auto& [server, range_indexes] : held_ranges) {
    if (!uses_all_threads_ && !sole_threads_.contains(server))
      sole_threads_[server] = select_client_thread(map, map.find_server(server)->info, range_indexes, hello_.client);
  }
  return absent_servers;
}

void RouteTable::adopt_map(const ClusterMap& map) {
  // Invariant: range_index_ has the arcs of map_, or requests reach ranges that lack their rows. Equal range counts do
  // not imply equal arcs, because a merge may precede a split.
  const bool have_arcs_changed = !std::ranges::equal(map.ranges, map_.ranges, {}, &RangeConfig::arc, &RangeConfig::arc);
  std::map<PeerKey, Peer> unused_peers = std::exchange(peers_, {});
  const std::set<ServerId> absent_servers = select_sole_threads(map);
  // Replies may be on their way over the connections that have preceded connect_to_all_threads().
  for (const auto& [server, thread_index] : sole_threads_) peers_.insert(unused_peers.extract({server, thread_index}));
  for (auto& [key, peer] : peers_) peer.is_absent = peer.is_absent || absent_servers.contains(key.first);
  const auto obtain_peer = [&](const ServerInfo& server, uint32_t preferred_thread_index, bool is_urgent) {
    const uint32_t thread_index = uses_all_threads_ ? preferred_thread_index : sole_threads_.at(server.id);
    const PeerKey key{server.id, thread_index};
    peers_.insert(unused_peers.extract(key));  // Pointers to the peer stay valid.
    const auto [position, is_new] = peers_.try_emplace(key);
    Peer& peer = position->second;
    if (is_new) peer.endpoint = make_endpoint(server, thread_index);
    const bool has_returned = std::exchange(peer.is_absent, false);
    if (has_returned) peer.silence_deadline.reset();
    if ((is_new || has_returned) && !is_urgent) peer.reconnect_time = draw_connect_time();
    return &peer;
  };
  const auto obtain_participant = [&](const RangeConfig& range, ServerId id) {
    const ServerInfo& server = map.find_server(id)->info;
    return obtain_peer(server, range.get_thread_index(server), range.has_member(id));
  };
  const std::vector<ServerId> spares = list_spares(map);
  std::set<const Peer*> spare_peers;
  std::vector<Route> routes;
  routes.reserve(map.ranges.size());
  for (const RangeConfig& range : map.ranges) {
    Route& route = routes.emplace_back();
    for (const ServerId member : range.members) route.members.push_back(obtain_participant(range, member));
    for (const ServerId joiner : range.joiners) route.future_members.push_back(obtain_participant(range, joiner));
    // With one connection per server, the first route has all the spares.
    for (const ServerId spare : uses_all_threads_ || routes.size() == 1 ? spares : std::span<const ServerId>()) {
      Peer* peer = obtain_participant(range, spare);
      if (spare_peers.insert(peer).second) route.future_members.push_back(peer);
    }
    if (routes_.empty()) continue;

    Route& previous = routes_[range_index_->find_range_index(range.arc.first)];
    route.progress = previous.progress;
    for_each_range(range.arc, [&](uint32_t index) {
      if (&routes_[index] != &previous && !is_bug_seeded("merge_forgets_commits"))
        merge_progress(route.progress, routes_[index].progress);
    });
    // After a split, the request that carries the commit may have no row in this half.
    if (have_arcs_changed) route.progress.sent_commit = route.progress.confirmed_commit;
    if (!route.members.empty() && contains_value(route.members.front()->connections, previous.head_connection)) {
      route.head_connection = std::exchange(previous.head_connection, {});
      route.sharing_end_time = previous.sharing_end_time;
    } else {
      release_head_connection(route);
    }
  }

  planned_groups_ = plan_range_groups(map, hello_.client, hello_.coalesce);
  for (const RangeGroup& plan : planned_groups_)
    obtain_peer(map.find_server(plan.gateway)->info, plan.thread_index, routes_.empty());

  for (auto& [key, peer] : unused_peers) close_peer(peer);
  if (have_arcs_changed || range_index_->get_active_version() != map.active_version)
    range_index_ = std::make_shared<RangeIndex>(map);
  prefetch_server_addresses(transport_, map, &map_);
  routes_ = std::move(routes);
  map_ = map;
  assign_groups();
}

void RouteTable::assign_groups() {
  const TimePoint now = transport_.get_time();
  avoided_servers_.clear();
  for (const auto& [key, peer] : peers_) {
    if (peer.advice_deadline <= now) continue;
    avoided_servers_.push_back(key.first);
    advice_timer_.fire_within(peer.advice_deadline - now);
  }
  groups_.clear();
  for (const RangeGroup& plan :
       divert_range_groups(map_, hello_.client, hello_.coalesce, planned_groups_, avoided_servers_)) {
    const uint32_t thread_index = uses_all_threads_ ? plan.thread_index : sole_threads_.at(plan.gateway);
    Group group{&peers_.at({plan.gateway, thread_index})};
    for (const uint32_t range_index : plan.range_indexes) {
      const std::vector<ServerId>& members = map_.ranges[range_index].members;
      Route& route = routes_[range_index];
      route.group_index = groups_.size();
      route.group_gateway = {static_cast<uint32_t>(std::ranges::find(members, plan.gateway) - members.begin()),
                             thread_index};
      if (route.members.front() != group.gateway) continue;
      if (!group.headed_range_index || !route.sharing_end_time) group.headed_range_index = range_index;
    }
    groups_.push_back(group);
  }
}

void RouteTable::adopt_advice(ConnectionId connection, const GatewayAdvice& advice) {
  record_probe("advice_adopted");
  get_peer(connection).advice_deadline =
      transport_.get_time() + std::clamp(advice.duration, Duration{}, GatewayAdvice::kMaxDuration);
  assign_groups();
}

bool RouteTable::is_avoided(const Peer& peer) const { return contains_value(avoided_servers_, peer.endpoint.server); }

bool RouteTable::prefers_gateway(const Route& route) const {
  return !avoided_servers_.empty() && (is_avoided(*route.members.front()) || is_avoided(*route.members.back())) &&
         !is_avoided(*groups_[route.group_index].gateway);
}

RouteTable::EntryPoint RouteTable::select_entry_point(Route& route, bool needs_gateway) {
  connect_participants(route);
  const auto make_gateway = [&](uint32_t member_index) {
    return GatewayAddress{member_index, route.members[member_index]->endpoint.thread_index};
  };
  if (is_silent(*route.members.front())) {
    for (uint32_t index = 1; index < route.members.size() && index <= GatewayAddress::kMaxMemberIndex; ++index) {
      const Peer& member = *route.members[index];
      if (!is_silent(member) && !member.connections.empty()) return {member.connections.front(), make_gateway(index)};
    }
  }
  if (needs_gateway || is_silent(*route.members.back())) return {connect_head(route), make_gateway(0)};
  return {connect_head(route)};
}

ConnectionId RouteTable::connect_group(const Route& route) {
  const auto& [gateway, headed_range_index] = groups_[route.group_index];
  connect_peer(*gateway);
  if (is_silent(*gateway)) return {};
  if (!is_connected(*gateway)) {
    // A new map may select a thread without replicas. Direct requests would triple the messages until it is connected.
    const Peer& member = *route.members[route.group_gateway.member_index];
    return is_connected(member) && !is_silent(member) ? member.connections.front() : ConnectionId{};
  }
  const ConnectionId connection =
      headed_range_index ? connect_head(routes_[*headed_range_index]) : gateway->connections.front();
  return is_open(connection) ? connection : ConnectionId{};
}

size_t RouteTable::probe_members(const Route& route, Duration timeout) {
  size_t probe_count = 0;
  for (Peer* member : route.members) {
    if (try_start_probe(*member, timeout)) ++probe_count;
  }
  if (!route.members.empty() && try_start_probe(*groups_[route.group_index].gateway, timeout)) ++probe_count;
  return probe_count;
}

void RouteTable::copy_silent_peers(const RouteTable& other) {
  for (auto& [key, peer] : peers_) {
    const auto known = other.peers_.find(key);
    if (known != other.peers_.end() && is_silent(known->second)) peer.silence_deadline = transport_.get_time();
  }
}

size_t RouteTable::count_pending_probes() const {
  return std::ranges::count_if(
      peers_, [this](const auto& entry) { return entry.second.silence_deadline && !is_silent(entry.second); });
}

bool RouteTable::try_start_probe(Peer& peer, Duration timeout) {
  const TimePoint now = transport_.get_time();
  const bool is_new = !peer.silence_deadline;
  if (is_new) {
    peer.silence_deadline = now + timeout;
    peer.input_expectation_time = TimePoint::max();
  }
  if (peer.connections.empty()) return is_new;
  if (is_new) {
    transport_.send_frame(peer.connections.front(), encode_message(ClientHeartbeat{}));
    // The transport replaces a connection whose expected input is late. If thousands of clients did that to a server
    // that is only overloaded, their handshakes would keep it so.
    peer.input_expectation_time = now + budget_.get_extra_delay(kAnswerPacing);
  }
  if (peer.input_expectation_time <= now) {
    peer.input_expectation_time = TimePoint::max();
    transport_.expect_input(peer.connections.front());
  }
  return is_new;
}

void RouteTable::connect_participants(const Route& route) {
  for (Peer* member : route.members) connect_peer(*member);
  for (Peer* peer : route.future_members) connect_peer(*peer);
}

void RouteTable::connect_peer(Peer& peer) {
  if (peer.connections.empty() && peer.reconnect_time <= transport_.get_time()) open_connection(peer);
}

ConnectionId RouteTable::connect_head(Route& route) {
  if (route.sharing_end_time && *route.sharing_end_time <= transport_.get_time()) {
    route.sharing_end_time.reset();
    route.head_connection = {};
  }
  if (route.head_connection == ConnectionId{}) route.head_connection = select_head_connection(route);
  // A handshake takes several round trips, and much longer with packet loss or while thousands of clients connect.
  const ConnectionId oldest = route.members.front()->connections.front();
  return !is_open(route.head_connection) && is_open(oldest) ? oldest : route.head_connection;
}

void RouteTable::mark_open(ConnectionId connection) {
  connections_.at(connection).is_open = true;
  get_peer(connection).has_aborted_handshake = false;
}

bool RouteTable::try_abort_handshake(ConnectionId connection) {
  const auto& [peer, start_time, is_open] = connections_.at(connection);
  if (is_open || transport_.get_time() - start_time < budget_.scale_interval(kFirstHandshakeTimeout)) return false;
  if (std::exchange(peer->has_aborted_handshake, true)) return false;
  transport_.close_connection(connection);
  return true;
}

bool RouteTable::remove_connection(ConnectionId connection) {
  const auto [peer, start_time, was_open] = connections_.extract(connection).mapped();
  std::erase(peer->connections, connection);
  if (!was_open) peer->reconnect_time = transport_.get_time() + budget_.scale_interval(kReconnectDelay);
  if (!peer->connections.empty()) {
    peer->silence_deadline.reset();  // A probe may have been lost with this connection.
  } else if (!was_open) {
    peer->silence_deadline = transport_.get_time();
  }
  // The server forgets the advice with the last connection, and so would never withdraw it.
  if (peer->connections.empty() && std::exchange(peer->advice_deadline, TimePoint::min()) > transport_.get_time())
    advice_timer_.fire_within(0s);
  for (Route& route : routes_) {
    if (route.head_connection == connection) release_head_connection(route);
  }
  return was_open;
}

void RouteTable::close_connections() {
  for (auto& [key, peer] : peers_) close_peer(peer);
  for (Route& route : routes_) route.head_connection = {};
}

std::vector<ConnectionId> RouteTable::list_peer_connections() const {
  std::vector<ConnectionId> connections;
  for (const auto& [key, peer] : peers_) {
    if (is_connected(peer) && !peer.is_absent) connections.push_back(peer.connections.front());
  }
  return connections;
}

void RouteTable::send_to_all_peers(const Buffer& frame) {
  for (const auto& [key, peer] : peers_) {
    if (!peer.connections.empty() && !peer.is_absent) transport_.send_frame(peer.connections.front(), frame);
  }
}

ConnectionId RouteTable::open_connection(Peer& peer) {
  const ConnectionId connection = transport_.open_connection(peer.endpoint, handler_);
  if (!hello_.coalesce) transport_.set_send_mode(connection, SendMode::kImmediate);
  if (timeout_factor_ > 1) transport_.set_timeout_factor(connection, timeout_factor_);
  transport_.send_frame(connection, encode_message(hello_));
  peer.connections.push_back(connection);
  connections_[connection] = {&peer, transport_.get_time()};
  return connection;
}

TimePoint RouteTable::draw_connect_time() {
  const Duration period =
      std::max(budget_.scale_interval(kMinConnectPeriod), kConnectPeriodPerServer * std::ssize(map_.servers));
  return transport_.get_time() + Duration(transport_.generate_random() % period.count());
}

void RouteTable::release_head_connection(Route& route) {
  route.head_connection = {};
  if (!hello_.coalesce) route.sharing_end_time = draw_connect_time();
}

ConnectionId RouteTable::select_head_connection(const Route& route) {
  Peer& head = *route.members.front();
  const bool may_share = hello_.coalesce || route.sharing_end_time;
  for (const ConnectionId connection : head.connections) {
    const auto owns_connection = [&](const Route& other) {
      return other.head_connection == connection && !other.sharing_end_time;
    };
    if (may_share || std::ranges::none_of(routes_, owns_connection)) return connection;
  }
  return open_connection(head);
}

void RouteTable::close_peer(Peer& peer) {
  for (const ConnectionId connection : std::exchange(peer.connections, {})) {
    transport_.close_connection(connection);
    connections_.erase(connection);
  }
}

}  // namespace chainps
