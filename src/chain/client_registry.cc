#include "chain/client_registry.h"

#include <algorithm>

namespace chainps {

void ClientRegistry::add_connection(ConnectionId connection, const ClientHello& hello) {
  connections_[connection] = hello.client;
  clients_[hello.client].connections.push_back(connection);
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

bool ClientRegistry::record_activity(ConnectionId connection) {
  const auto found = connections_.find(connection);
  if (found == connections_.end()) return false;
  clients_.at(found->second).last_frame_time = transport_.get_time();
  return true;
}

bool ClientRegistry::is_active(ClientId client) const {
  const auto found = clients_.find(client);
  return found != clients_.end() && transport_.get_time() - found->second.last_frame_time < kOwnerSilenceTimeout;
}

bool ClientRegistry::try_send_reply(const Buffer& reply) {
  const auto found = clients_.find(get_header<ReplyHeader>(reply).client);
  if (found == clients_.end()) return false;
  Client& client = found->second;
  const ConnectionId connection = client.connections[client.reply_count++ % client.connections.size()];
  const size_t queued_bytes = transport_.get_queued_bytes(connection);
  if (queued_bytes > 2 * queue_limit_bytes_ + kMaxFrameBytes) {
    transport_.close_connection(connection);
    remove_connection(connection);
    return true;
  }
  Buffer frame = reply;
  if (ReplyHeader header = get_header<ReplyHeader>(reply);
      queued_bytes > queue_limit_bytes_ && header.operation == Operation::kPull) {
    header.code = ReplyCode::kRetry;
    frame = allocate_frame(header, 0);
  }
  // A small frame in a backlog would pin a whole block.
  transport_.send_frame(connection, queued_bytes > Buffer::kBlockBytes ? frame.compact() : std::move(frame));
  return true;
}

void ClientRegistry::refuse_request(const Buffer& request, const Outcome& outcome) {
  const Buffer reply = encode_reply(request, outcome);
  get_header<ReplyHeader>(reply).index = 0;
  try_send_reply(reply);
}

void ClientRegistry::broadcast_frame(const Buffer& frame) {
  for (const auto& [id, client] : clients_) transport_.send_frame(client.connections.back(), frame);
}

}  // namespace chainps
