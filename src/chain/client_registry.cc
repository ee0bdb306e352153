#include "chain/client_registry.h"

#include <algorithm>

namespace chainps {
namespace {
/// The limit on the backlog of all clients, in units of the limit for one.
constexpr size_t kTotalQueueLimitFactor = 8;
}  // namespace

void ClientRegistry::add_connection(ConnectionId connection, const ClientHello& hello) {
  connections_[connection] = hello.client;
  clients_[hello.client].connections.push_back(connection);
  relay_times_.erase(hello.client);
  record_activity(connection);
  if (!hello.coalesce) transport_.set_send_mode(connection, SendMode::kImmediate);
}

void ClientRegistry::remove_connection(ConnectionId connection) {
  const auto found = connections_.find(connection);
  if (found == connections_.end()) return;
  auto& connections = clients_.at(found->second).connections;
  connections.erase(std::ranges::find(connections, connection));
  if (connections.empty()) clients_.erase(found->second);
  connections_.erase(found);
}

void ClientRegistry::disconnect_client(ConnectionId connection) {
  const std::optional<ClientId> client = find_client(connection);
  if (!client) return;
  for (const ConnectionId other : clients_.at(*client).connections) {
    if (other != connection) transport_.close_connection(other);
    connections_.erase(other);
  }
  clients_.erase(*client);
}

std::optional<ClientId> ClientRegistry::find_client(ConnectionId connection) const {
  const auto found = connections_.find(connection);
  return found == connections_.end() ? std::nullopt : std::optional(found->second);
}

bool ClientRegistry::record_activity(ConnectionId connection) {
  const auto found = connections_.find(connection);
  if (found == connections_.end()) return false;
  record_activity(found->second);
  return true;
}

void ClientRegistry::record_activity(ClientId client) {
  if (const auto found = clients_.find(client); found != clients_.end()) {
    found->second.last_frame_time = transport_.get_time();
  } else {
    relayed_clients_.insert(client);
    relay_times_[client] = transport_.get_time();
  }
}

boost::unordered_flat_set<ClientId> ClientRegistry::take_relayed_clients() {
  boost::unordered::erase_if(relay_times_, [this](const auto& entry) { return !is_active(entry.first); });
  return std::exchange(relayed_clients_, {});
}

bool ClientRegistry::is_active(ClientId client) const {
  const auto is_recent = [this](TimePoint time) { return transport_.get_time() - time < kOwnerSilenceTimeout; };
  if (const auto found = clients_.find(client); found != clients_.end())
    return is_recent(found->second.last_frame_time);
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
  const size_t total_limit_bytes = kTotalQueueLimitFactor * queue_limit_bytes_;
  if (queued_bytes <= Buffer::kBlockBytes || total_queued_bytes_ <= total_limit_bytes) return false;
  if (std::exchange(recount_time_, transport_.get_time()) != transport_.get_time()) {
    total_queued_bytes_ = 0;
    for (const auto& [connection, client] : connections_)
      total_queued_bytes_ += transport_.get_queued_bytes(connection);
  }
  return total_queued_bytes_ > total_limit_bytes;
}

bool ClientRegistry::try_send_reply(const Buffer& reply) {
  const auto found = clients_.find(get_header<ReplyHeader>(reply).client);
  if (found == clients_.end()) return false;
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
    if (is_read_reply(reply) && is_backlog_excessive(queued_bytes)) reply = make_retry_reply(reply);
    get_header<ReplyHeader>(reply).client_count = clients_.size();
    total_queued_bytes_ += reply.size();
    if (queued_bytes > Buffer::kBlockBytes) reply = reply.compact();  // In a backlog, it would pin a whole block.
  }
  transport_.send_frames(connection, replies);
}

Buffer ClientRegistry::build_refusal(const Buffer& request, const Outcome& outcome) {
  ++refusal_count_;
  Buffer reply = encode_reply(request, outcome);
  get_header<ReplyHeader>(reply).index = kNoLogIndex;
  return reply;
}

void ClientRegistry::close_connections() {
  for (const auto& [connection, client] : std::exchange(connections_, {})) transport_.close_connection(connection);
  clients_.clear();
}

void ClientRegistry::record_report(ConnectionId connection, WorkerReport report) {
  reported_latencies_ += report.latencies;
  if (report.progress.name.empty() || report.progress.name.size() > kMaxReportedNameBytes) return;
  clients_.at(connections_.at(connection)).progress = std::make_unique<ReportedProgress>(std::move(report.progress));
}

std::vector<ReportedProgress> ClientRegistry::list_worker_progress() const {
  std::vector<ReportedProgress> workers;
  for (const auto& [id, client] : clients_) {
    if (client.progress) workers.push_back(*client.progress);
  }
  return workers;
}

}  // namespace chainps
