#include "chain/client_registry.h"

#include <algorithm>

#include "base/containers.h"
#include "base/hash.h"
#include "base/test_hooks.h"
#include "wire/retry_budget.h"

namespace chainps {
namespace {
/// The small replies of one call are no backlog.
constexpr size_t kMinBacklogBytes = 64 * kKiB;
/// Most clients have other gateways anyway, and get no advice.
constexpr Duration kMaxAdvisedIdleTime = 1s;
/// The smallest send buffer of a socket takes this much.
constexpr size_t kMaxUnqueuedReplyBytes = 16 * kKiB;
}  // namespace

void ClientRegistry::add_connection(ConnectionId connection, const ClientHello& hello) {
  connections_[connection] = hello.client;
  Client& client = clients_[hello.client];
  if (client.connections.empty()) {
    client.protocol_version = transport_.get_protocol_version(connection);
    ++client_counts_[client.protocol_version];
  }
  client.connections.push_back(connection);
  client.advice_deadline = TimePoint::min();  // A client that has lost its connections forgets the advice.
  publish_event(hello.client, /*is_connected=*/true);
  record_activity(connection);
  if (!hello.coalesce) transport_.set_send_mode(connection, SendMode::kImmediate);
  stretch_timeouts(connection);
}

// A server that is briefly starved would otherwise retransmit to thousands of clients, and then disconnect them all.
void ClientRegistry::stretch_timeouts(ConnectionId new_connection) {
  if (server_clients_.size() < RetryBudget::kUnpacedClientCount) timeout_factor_ = 1;
  if (const int64_t factor = RetryBudget(server_clients_.size()).get_factor(); factor > timeout_factor_) {
    timeout_factor_ = factor;
    for (const auto& [connection, client] : connections_) transport_.set_timeout_factor(connection, timeout_factor_);
  } else if (timeout_factor_ > 1) {
    transport_.set_timeout_factor(new_connection, timeout_factor_);
  }
}

void ClientRegistry::remove_connection(ConnectionId connection) {
  const auto found = connections_.find(connection);
  if (found == connections_.end()) return;
  auto& connections = clients_.at(found->second).connections;
  connections.erase(std::ranges::find(connections, connection));
  if (connections.empty()) erase_client(found->second);
  connections_.erase(found);
}

void ClientRegistry::disconnect_client(ConnectionId connection) {
  const std::optional<ClientId> client = find_client(connection);
  if (!client) return;
  for (const ConnectionId other : clients_.at(*client).connections) {
    if (other != connection) transport_.close_connection(other);
    connections_.erase(other);
  }
  erase_client(*client);
}

void ClientRegistry::erase_client(ClientId client) {
  const uint32_t version = clients_.at(client).protocol_version;
  if (--client_counts_.at(version) == 0) client_counts_.erase(version);
  clients_.erase(client);
  reports_.remove_client(client);
  publish_event(client, /*is_connected=*/false);
}

void ClientRegistry::announce_activity(ConnectionId connection) {
  publish_event(connections_.at(connection), /*is_connected=*/true);
}

void ClientRegistry::record_cut(ConnectionId connection) {
  clients_.at(connections_.at(connection)).cut_deadline = transport_.get_time() + kOwnerSilenceTimeout / 4;
}

void ClientRegistry::publish_event(ClientId client, bool is_connected) {
  const ClientEvent event{client, thread_index_, is_connected, is_connected ? clients_.at(client).protocol_version : 0};
  apply_event(event);
  siblings_.broadcast_event(event);
}

void ClientRegistry::report_queue_delay(ClientId client, Duration delay) {
  const auto found = server_clients_.find(client);
  if (found == server_clients_.end() || found->second.protocol_version >= kAnnouncementVersion) return;
  const ServerClient& record = found->second;
  if (transport_.get_time() < record.next_queue_report_time && delay < record.queue_delay + kQueueNoticeInterval)
    return;
  apply_queue_delay(client, delay);
  siblings_.broadcast_event({.client = client, .thread_index = thread_index_, .queue_delay = delay});
}

void ClientRegistry::apply_queue_delay(ClientId id, Duration delay) {
  const auto found = server_clients_.find(id);
  if (found == server_clients_.end()) return;
  ServerClient& client = found->second;
  const TimePoint now = transport_.get_time();
  client.next_queue_report_time = now + kQueueNoticeInterval / 2;
  // The client keeps only the last report, and its fragments on other ranges may have waited longer.
  if (delay >= client.queue_delay || now >= client.queue_delay_deadline) {
    client.queue_delay = delay;
    client.queue_delay_deadline = now + 2 * kQueueNoticeInterval;
  }
  if (!is_connected(id)) return;
  // The client multiplies the backlog by the length of the chain, and trusts the report for that long.
  const Duration backlog = std::max(client.queue_delay, kQueueNoticeInterval) / 2;
  transport_.send_frame(get_connections(id).front(), encode_message(MapNotice{.link_backlog = backlog}));
}

void ClientRegistry::apply_event(const ClientEvent& event) {
  if (event.queue_delay) return apply_queue_delay(event.client, *event.queue_delay);
  ServerClient& client = server_clients_[event.client];
  auto& indexes = client.thread_indexes;
  indexes.erase(std::ranges::remove(indexes, event.thread_index).begin(), indexes.end());
  if (event.is_connected) {
    indexes.push_back(event.thread_index);
    client.last_activity_time = transport_.get_time();
    client.protocol_version = event.protocol_version;
    relay_times_.erase(event.client);
  }
  if (indexes.empty()) server_clients_.erase(event.client);
}

std::optional<uint32_t> ClientRegistry::find_thread(ClientId client) const {
  const auto found = server_clients_.find(client);
  if (found == server_clients_.end()) return std::nullopt;
  const auto& indexes = found->second.thread_indexes;
  return contains_value(indexes, thread_index_) ? thread_index_ : indexes.back();
}

uint32_t ClientRegistry::get_protocol_version(ClientId client) const {
  const auto found = server_clients_.find(client);
  return found == server_clients_.end() ? 0 : found->second.protocol_version;
}

std::optional<ClientId> ClientRegistry::find_client(ConnectionId connection) const {
  const auto found = connections_.find(connection);
  return found == connections_.end() ? std::nullopt : std::optional(found->second);
}

bool ClientRegistry::record_activity(ConnectionId connection) {
  const auto found = connections_.find(connection);
  if (found == connections_.end()) return false;
  Client& client = clients_.at(found->second);
  client.last_frame_time = client.last_direct_frame_time = transport_.get_time();
  return true;
}

void ClientRegistry::record_activity(ClientId client) {
  if (const auto found = clients_.find(client); found != clients_.end()) {
    found->second.last_frame_time = transport_.get_time();
  } else if (server_clients_.contains(client)) {
    record_sibling_request(client);
  } else {
    relayed_clients_.insert(client);
    relay_times_[client] = transport_.get_time();
  }
}

void ClientRegistry::record_sibling_request(ClientId client) {
  if (const auto found = server_clients_.find(client); found != server_clients_.end())
    found->second.last_activity_time = transport_.get_time();
}

boost::unordered_flat_set<ClientId> ClientRegistry::take_relayed_clients() {
  boost::unordered::erase_if(relay_times_, [this](const auto& entry) { return !is_active(entry.first); });
  return std::exchange(relayed_clients_, {});
}

bool ClientRegistry::is_active(ClientId client) const {
  const Duration timeout = RetryBudget(server_clients_.size()).scale_interval(kOwnerSilenceTimeout);
  const auto is_recent = [&](TimePoint time) { return transport_.get_time() - time < timeout; };
  if (const auto found = clients_.find(client); found != clients_.end())
    return is_recent(found->second.last_frame_time);
  if (const auto found = server_clients_.find(client); found != server_clients_.end())
    return is_recent(found->second.last_activity_time);
  const auto relay = relay_times_.find(client);
  return relay != relay_times_.end() && is_recent(relay->second);
}

bool ClientRegistry::is_congested(ClientId client) {
  const auto found = clients_.find(client);
  return found == clients_.end() ||
         is_backlog_excessive(transport_.get_queued_bytes(found->second.get_reply_connection()));
}

bool ClientRegistry::is_backlog_excessive(size_t queued_bytes) {
  if (queued_bytes > queue_limit_bytes_) return true;
  // A client that reads is served, whatever a few that do not read have queued.
  return queued_bytes > kMinBacklogBytes && exceeds_total_limit(1);
}

bool ClientRegistry::exceeds_total_limit(size_t factor) {
  if (total_queued_bytes_ / factor <= total_limit_bytes_) return false;
  if (std::exchange(recount_time_, transport_.get_time()) != transport_.get_time()) {
    total_queued_bytes_ = 0;
    for (const auto& [connection, client] : connections_)
      total_queued_bytes_ += transport_.get_queued_bytes(connection);
  }
  return total_queued_bytes_ / factor > total_limit_bytes_;
}

bool ClientRegistry::try_send_reply(const Buffer& reply) {
  const ClientId id = get_header<ReplyHeader>(reply).client;
  const auto found = clients_.find(id);
  if (found == clients_.end()) {
    // No reply circles, because a thread announces a disconnection before it passes on that client's replies.
    const std::optional<uint32_t> thread_index = find_thread(id);
    if (thread_index) siblings_.send_reply(*thread_index, reply);
    return thread_index.has_value();
  }
  Client& client = found->second;
  const ConnectionId connection = client.get_reply_connection();
  ++client.reply_count;
  Buffer frame = reply;
  send_replies(connection, {&frame, 1});
  return true;
}

void ClientRegistry::send_replies(ConnectionId connection, std::span<Buffer> replies) {
  reply_count_ += replies.size();
  const size_t queued_bytes = transport_.get_queued_bytes(connection);
  if (queued_bytes > queue_limit_bytes_ + 2 * kMaxRequestBytes) {
    transport_.close_connection(connection);
    return remove_connection(connection);
  }
  for (Buffer& reply : replies) {
    const bool may_stay_queued = queued_bytes + reply.size() > kMaxUnqueuedReplyBytes;
    if (is_read_reply(reply) && (is_backlog_excessive(queued_bytes) || (may_stay_queued && is_backlog_full())))
      reply = make_retry_reply(reply);
    get_header<ReplyHeader>(reply).client_count = server_clients_.size();
    total_queued_bytes_ += reply.size();
    if (queued_bytes > Buffer::kBlockBytes) reply = reply.compact();  // In a backlog, it would pin a whole block.
  }
  if (shed_share_ > 0 && !replies.empty()) {
    const auto client = clients_.find(get_header<ReplyHeader>(replies.front()).client);
    if (Buffer advice = client != clients_.end() ? take_due_advice(client->first, client->second) : Buffer{};
        !advice.empty()) {
      record_probe("advice_with_reply");
      std::vector frames{std::move(advice)};
      frames.insert(frames.end(), replies.begin(), replies.end());
      return transport_.send_frames(connection, frames);
    }
  }
  transport_.send_frames(connection, replies);
}

void ClientRegistry::set_shed_share(double share, ServerId server, bool is_urgent) {
  const double previous_share = std::exchange(shed_share_, share);
  shedding_server_ = server;
  if (share == previous_share || (share > previous_share && !is_urgent)) return;
  const TimePoint now = transport_.get_time();
  for (auto& [id, client] : clients_) {
    if (client.advice_deadline > now && !is_in_shed_share(id)) {
      record_probe("advice_withdrawn");
      client.advice_deadline = TimePoint::min();
      transport_.send_frame(client.connections.front(), encode_message(GatewayAdvice{}));
    } else if (is_urgent && now - client.last_direct_frame_time <= kMaxAdvisedIdleTime) {
      if (Buffer advice = take_due_advice(id, client); !advice.empty())
        transport_.send_frame(client.connections.front(), std::move(advice));
    }
  }
}

void ClientRegistry::send_due_advice(ConnectionId connection) {
  if (shed_share_ == 0) return;
  const ClientId id = connections_.at(connection);
  if (Buffer advice = take_due_advice(id, clients_.at(id)); !advice.empty())
    transport_.send_frame(connection, std::move(advice));
}

// A client's rank is fixed, so a change of the share moves as few clients as possible.
bool ClientRegistry::is_in_shed_share(ClientId client) const {
  const uint64_t rank = mix_bits(mix_bits(to_underlying(client)) ^ to_underlying(shedding_server_));
  return static_cast<double>(rank >> 32) < shed_share_ * 0x1p32;
}

Buffer ClientRegistry::take_due_advice(ClientId id, Client& client) {
  const TimePoint now = transport_.get_time();
  if (client.advice_deadline > now || client.protocol_version < GatewayAdvice::kVersion || !is_in_shed_share(id))
    return {};
  // The clients of one burst must not all return at once.
  constexpr Duration kMinDuration = GatewayAdvice::kMaxDuration / 2;
  const Duration duration = kMinDuration + Duration(transport_.generate_random() % kMinDuration.count());
  client.advice_deadline = now + duration;
  return encode_message(GatewayAdvice{duration});
}

Buffer ClientRegistry::build_refusal(const Buffer& request, const Outcome& outcome) {
  ++refusal_count_;
  Buffer reply = encode_reply(request, outcome);
  get_header<ReplyHeader>(reply).index = kNoLogIndex;
  return reply;
}

void ClientRegistry::test_connections() {
  const Buffer frame = encode_message(MapNotice{});  // No client answers it.
  for (const auto& [connection, client] : connections_) transport_.send_frame(connection, frame);
}

void ClientRegistry::close_connections() {
  for (const auto& [connection, client] : std::exchange(connections_, {})) transport_.close_connection(connection);
  for (const auto& [id, client] : std::exchange(clients_, {})) publish_event(id, /*is_connected=*/false);
  client_counts_.clear();
}

void ClientRegistry::record_report(ConnectionId connection, WorkerReport report) {
  reports_.record_report(connections_.at(connection), std::move(report), transport_.get_time());
}

}  // namespace chainps
