#include "runtime/virtual_network.h"

#include "base/check.h"
#include "base/containers.h"
#include "runtime/trace.h"
#include "runtime/virtual_process.h"
#include "wire/frame.h"

namespace chainps::simulation {
namespace {

constexpr Duration kMinLatency = 20us;
constexpr Duration kSynRetransmissionDelay = 1s;
constexpr Duration kHandshakeTimeout = 5s;
constexpr uint32_t kLossPercent = 8;

ConnectionId get_peer(ConnectionId connection) { return ConnectionId{to_underlying(connection) ^ 1}; }
bool is_accepted(ConnectionId connection) { return to_underlying(connection) % 2 == 1; }

}  // namespace

Host& VirtualNetwork::get_host(const std::string& address) {
  return hosts_.try_emplace(address, Host{address}).first->second;
}

void VirtualNetwork::assign_address(const std::string& address, std::vector<Host*> hosts) {
  assigned_addresses_[address] = std::move(hosts);
}

Host& VirtualNetwork::resolve_endpoint(const Endpoint& endpoint) {
  const auto assignment = assigned_addresses_.find(endpoint.address);
  if (assignment == assigned_addresses_.end()) return get_host(endpoint.address);
  return *std::ranges::max(assignment->second, {}, [&](const Host* host) {
    return std::pair(host->process != nullptr && host->process->get_server_id() == endpoint.server,
                     host->process != nullptr);
  });
}

std::vector<VirtualProcess*> VirtualNetwork::list_processes() const {
  std::vector<VirtualProcess*> processes;
  for (const auto& [address, host] : hosts_) {
    if (host.process != nullptr) processes.push_back(host.process);
  }
  return processes;
}

std::vector<Buffer> VirtualNetwork::list_first_frames(const VirtualLoop& loop) const {
  std::vector<Buffer> frames;
  for (const Socket& socket : sockets_) {
    if (socket.loop == &loop && !socket.first_frame.empty()) frames.push_back(socket.first_frame);
  }
  return frames;
}

RuleId VirtualNetwork::add_rule(NetworkRule rule) {
  if (Tracer::is_enabled()) write_trace("add rule {}: {}", next_rule_id_, describe_rule(rule));
  for (uint64_t index = 0; rule.effect == RuleEffect::kStopProxy && index < sockets_.size(); index += 2) {
    if (sockets_[index].loop != nullptr && rule.matches_route(*sockets_[index].host, *sockets_[index + 1].host)) {
      abort_connection(ConnectionId{index}, CloseReason::kOrderly);
    }
  }
  return rules_.emplace(RuleId{next_rule_id_++}, std::move(rule)).first->first;
}

void VirtualNetwork::remove_rule(RuleId rule) {
  write_trace("remove rule {}", to_underlying(rule));
  rules_.erase(rule);
  wake_processes();
}

void VirtualNetwork::remove_all_rules() {
  rules_.clear();
  for (Socket& socket : sockets_) {
    for (Packet& packet : socket.incoming_packets) {
      packet.arrival_time = scheduler_.get_time();
      packet.unreceived_bytes = 0;
    }
  }
  wake_processes();
}

bool VirtualNetwork::is_reachable(const Host& first, const Host& second) const {
  return std::ranges::none_of(rules_, [&](const auto& item) {
    const NetworkRule& rule = item.second;
    return (rule.effect == RuleEffect::kHold || rule.effect == RuleEffect::kRefuse) && !rule.frame_filter &&
           (rule.matches_route(first, second) || rule.matches_route(second, first));
  });
}

void VirtualNetwork::reset_connections(const Host& host, const Hosts& peers, uint32_t percent) {
  write_trace("reset {}% of the connections of {}", percent, host.address);
  for (uint64_t index = 0; index < sockets_.size(); ++index) {
    if (sockets_[index].loop == nullptr || sockets_[index].host != &host) continue;
    if (!peers.empty() && !contains_value(peers, sockets_[index ^ 1].host)) continue;
    if (scheduler_.get_random().draw_boolean(percent)) abort_connection(ConnectionId{index}, CloseReason::kBroken);
  }
}

void VirtualNetwork::abort_connection(ConnectionId connection, CloseReason reason) {
  for (const ConnectionId end : {connection, get_peer(connection)}) {
    truncate_incoming_packets(end);
    raise_error(end, reason);
  }
}

ConnectionId VirtualNetwork::open_connection(VirtualLoop& loop, const Endpoint& endpoint, ConnectionHandler& handler) {
  const ConnectionId connection{sockets_.size()};
  sockets_.push_back({&loop.get_process().get_host(), &loop, &handler});
  sockets_.push_back({&resolve_endpoint(endpoint)});
  scheduler_.schedule_task(draw_latency(), [this, connection, endpoint] { attempt_connection(connection, endpoint); });
  scheduler_.schedule_task(kHandshakeTimeout, [this, connection] {
    if (!get_socket(connection).is_open) raise_error(connection, CloseReason::kBroken);
  });
  return connection;
}

void VirtualNetwork::close_connection(ConnectionId connection) {
  if (get_socket(connection).loop == nullptr) return;
  flush_frames(connection);
  transmit_packet(connection, {PacketKind::kClose, CloseReason::kOrderly});
  release_socket(connection);
}

bool VirtualNetwork::queue_frame(ConnectionId connection, Buffer frame) {
  CHAINPS_CHECK(is_valid_frame_size(frame.size()) && get_header<FrameHeader>(frame).size == frame.size());
  Socket& socket = get_socket(connection);
  if (socket.loop != nullptr && send_observer_) send_observer_(*socket.loop, frame);
  if (socket.loop != nullptr) socket.unsent_frames.push_back(std::move(frame));
  return socket.unsent_frames.size() == 1;
}

void VirtualNetwork::flush_frames(ConnectionId connection) {
  Socket& socket = get_socket(connection);
  if (!socket.is_open) return;
  for (Buffer& frame : socket.unsent_frames) {
    transmit_packet(connection, {.kind = PacketKind::kFrame, .frame = std::move(frame)});
  }
  socket.unsent_frames.clear();
}

size_t VirtualNetwork::get_queued_bytes(ConnectionId connection) {
  if (get_socket(connection).loop == nullptr) return 0;
  size_t byte_count = 0;
  for (const Packet& packet : get_socket(get_peer(connection)).incoming_packets) byte_count += packet.frame.size();
  byte_count -= std::min(byte_count, options_.socket_buffer_bytes);
  for (const Buffer& frame : get_socket(connection).unsent_frames) byte_count += frame.size();
  return byte_count;
}

std::optional<TimePoint> VirtualNetwork::deliver_packets(ConnectionId connection) {
  Socket& socket = get_socket(connection);
  while (!socket.incoming_packets.empty()) {
    Packet& next = socket.incoming_packets.front();
    if (next.arrival_time > scheduler_.get_time()) return next.arrival_time;
    if (next.unreceived_bytes > 0 || is_held(connection, next)) return TimePoint::max();
    const Packet packet = std::move(next);
    socket.incoming_packets.pop_front();
    dispatch_packet(connection, packet);
  }
  socket.is_polled = false;
  return std::nullopt;
}

void VirtualNetwork::release_sockets(const Host& host) {
  for (uint64_t index = 0; index < sockets_.size(); ++index) {
    const Socket& socket = sockets_[index];
    if (socket.loop == nullptr || socket.host != &host) continue;
    const ConnectionId connection{index};
    // Linux resets, instead of closing, a socket that has unread data.
    const bool has_unread_data =
        !socket.incoming_packets.empty() && socket.incoming_packets.front().arrival_time <= scheduler_.get_time();
    release_socket(connection);
    truncate_incoming_packets(get_peer(connection));
    if (!host.is_powered) continue;
    transmit_packet(connection, {PacketKind::kClose, has_unread_data ? CloseReason::kBroken : CloseReason::kOrderly});
  }
}

void VirtualNetwork::release_all_sockets() {
  for (uint64_t index = 0; index < sockets_.size(); ++index) release_socket(ConnectionId{index});
}

Duration VirtualNetwork::draw_latency() {
  return scheduler_.get_random().draw_duration(kMinLatency, options_.max_latency);
}

Duration VirtualNetwork::draw_rule_delay(ConnectionId receiver, const Buffer& frame) {
  if (const NetworkRule* rule = find_rule(RuleEffect::kDelay, receiver, frame)) return rule->delay;
  const NetworkRule* rule = find_rule(RuleEffect::kLose, receiver, frame);
  Random& random = scheduler_.get_random();
  PathStatistics& statistics = get_socket(get_peer(receiver)).statistics;
  ++statistics.sent_segment_count;
  if (rule == nullptr || !random.draw_boolean(kLossPercent)) return 0s;
  ++statistics.lost_segment_count;
  return random.draw_duration(1ms, rule->delay);
}

const NetworkRule* VirtualNetwork::find_rule(RuleEffect effect, ConnectionId receiver, const Buffer& frame) {
  for (const auto& [id, rule] : rules_) {
    if (rule.effect != effect) continue;
    if (!rule.matches_route(*get_socket(get_peer(receiver)).host, *get_socket(receiver).host)) continue;
    if (!rule.frame_filter || (!frame.empty() && rule.frame_filter(frame))) return &rule;
  }
  return nullptr;
}

bool VirtualNetwork::is_held(ConnectionId receiver, const Packet& packet) {
  return !packet.is_local && find_rule(RuleEffect::kHold, receiver, packet.frame) != nullptr;
}

void VirtualNetwork::attempt_connection(ConnectionId connection, const Endpoint& endpoint) {
  if (get_socket(connection).loop == nullptr) return;
  const ConnectionId peer = get_peer(connection);
  Socket& acceptor = get_socket(peer);
  const bool is_refused =
      find_rule(RuleEffect::kRefuse, peer) != nullptr || find_rule(RuleEffect::kStopProxy, peer) != nullptr;
  const bool is_lost = !acceptor.host->is_powered || !is_reachable(*get_socket(connection).host, *acceptor.host);
  if (is_lost && !is_refused) {
    scheduler_.schedule_task(kSynRetransmissionDelay, [=, this] { attempt_connection(connection, endpoint); });
  } else if (is_refused || acceptor.host->process == nullptr) {
    raise_error(connection, CloseReason::kRefused);
  } else if (endpoint.server != ServerId{} && endpoint.server != acceptor.host->process->get_server_id()) {
    raise_error(connection, CloseReason::kWrongServer);
  } else if (endpoint.thread_index >= acceptor.host->process->get_loop_count()) {
    raise_error(connection, CloseReason::kBroken);
  } else {
    acceptor.loop = &acceptor.host->process->get_loop(endpoint.thread_index);
    acceptor.handler = acceptor.loop->get_accept_handler();
    enqueue_packet(peer, {PacketKind::kOpen});
  }
}

void VirtualNetwork::transmit_packet(ConnectionId sender, Packet packet) {
  const ConnectionId receiver = get_peer(sender);
  if (find_rule(RuleEffect::kRefuse, receiver, packet.frame) != nullptr) {
    // The receiver keeps a half-open connection until it next writes.
    get_socket(sender).is_open = false;
    raise_error(sender, CloseReason::kBroken);
  } else if (get_socket(receiver).loop != nullptr) {
    enqueue_packet(receiver, std::move(packet));
  } else if (get_socket(receiver).host->is_powered) {
    enqueue_packet(sender, {PacketKind::kClose});
  }
}

void VirtualNetwork::enqueue_packet(ConnectionId receiver, Packet packet) {
  Socket& socket = get_socket(receiver);
  if (socket.loop == nullptr) return;
  packet.arrival_time = scheduler_.get_time() + draw_latency() + draw_rule_delay(receiver, packet.frame);
  if (!std::exchange(socket.is_polled, true)) socket.loop->poll_connection(receiver);
  socket.loop->request_iteration(packet.arrival_time);
  if (socket.host->ingress_bytes_per_s > 0 && !packet.frame.empty()) {
    packet.unreceived_bytes = packet.frame.size();
    std::deque<ConnectionId>& queue = ingress_queues_[socket.host];
    if (queue.empty()) scheduler_.schedule_task(0s, [this, host = socket.host] { serve_ingress_queue(*host); });
    if (!contains_value(queue, receiver)) queue.push_back(receiver);
  }
  socket.incoming_packets.push_back(std::move(packet));
}

void VirtualNetwork::serve_ingress_queue(const Host& host) {
  constexpr size_t kQuantumBytes = 4 * kKiB;
  std::deque<ConnectionId>& queue = ingress_queues_[&host];
  const ConnectionId connection = queue.front();
  Socket& socket = get_socket(connection);
  size_t byte_count = 0;
  for (Packet& packet : socket.incoming_packets) {
    const size_t part_bytes = std::min(packet.unreceived_bytes, kQuantumBytes - byte_count);
    byte_count += part_bytes;
    packet.unreceived_bytes -= part_bytes;
  }
  if (byte_count > 0) socket.loop->request_iteration(scheduler_.get_time());
  // The limit may have been lifted while packets were queued.
  const double duration_s = host.ingress_bytes_per_s > 0 ? byte_count / host.ingress_bytes_per_s : 0;
  const auto duration = std::chrono::duration_cast<Duration>(duration_s * 1s);
  scheduler_.schedule_task(duration, [this, &host, &queue, connection] {
    queue.pop_front();
    const auto& packets = get_socket(connection).incoming_packets;
    if (std::ranges::any_of(packets, &Packet::unreceived_bytes)) queue.push_back(connection);
    if (!queue.empty()) serve_ingress_queue(host);
  });
}

void VirtualNetwork::raise_error(ConnectionId connection, CloseReason reason) {
  auto& packets = get_socket(connection).incoming_packets;
  packets.erase(std::ranges::find_if(packets, [&](const Packet& packet) { return is_held(connection, packet); }),
                packets.end());
  enqueue_packet(connection, {.kind = PacketKind::kClose, .close_reason = reason, .is_local = true});
}

void VirtualNetwork::truncate_incoming_packets(ConnectionId receiver) {
  auto& packets = get_socket(receiver).incoming_packets;
  const size_t kept_count = scheduler_.get_random().draw_integer(0, packets.size());
  const auto first_lost = std::find_if(packets.begin(), packets.begin() + kept_count,
                                       [&](const Packet& packet) { return is_held(receiver, packet); });
  packets.erase(std::remove_if(first_lost, packets.end(), [](const Packet& packet) { return !packet.is_local; }),
                packets.end());
}

void VirtualNetwork::dispatch_packet(ConnectionId connection, const Packet& packet) {
  Socket& socket = get_socket(connection);
  ConnectionHandler& handler = *socket.handler;
  const Host& source = *get_socket(get_peer(connection)).host;
  switch (packet.kind) {
    case PacketKind::kOpen:
      socket.is_open = true;
      if (is_accepted(connection)) transmit_packet(connection, {PacketKind::kOpen});
      flush_frames(connection);
      return handler.handle_open(connection);
    case PacketKind::kFrame:
      if (observer_) observer_(source, *socket.host, packet.frame);
      if (is_accepted(connection) && socket.first_frame.empty()) socket.first_frame = packet.frame;
      // Copying this late also exposes a sender that modifies a frame after send_frame().
      return handler.handle_frame(connection, Buffer::copy_from(packet.frame.get_bytes()));
    case PacketKind::kClose:
      const bool is_handshake_failure = !socket.is_open && packet.close_reason == CloseReason::kOrderly;
      const CloseReason reason = is_handshake_failure ? CloseReason::kBroken : packet.close_reason;
      write_trace("connection with {} closed, reason {}", source.address, to_underlying(reason));
      release_socket(connection);
      return handler.handle_close(connection, reason);
  }
}

void VirtualNetwork::release_socket(ConnectionId connection) { get_socket(connection) = {get_socket(connection).host}; }

void VirtualNetwork::wake_processes() {
  for (VirtualProcess* process : list_processes()) process->wake_loops();
}

}  // namespace chainps::simulation
