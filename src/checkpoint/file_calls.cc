#include "checkpoint/file_calls.h"

#include "base/error.h"
#include "wire/codec.h"

namespace chainps {

FileCallBatch::FileCallBatch(Transport& transport, std::span<FileCall> calls, Duration timeout)
    : transport_(transport), timeout_(timeout), timer_(transport, [this] { handle_timeout(); }) {
  std::map<ServerId, ConnectionId> connections;
  for (FileCall& call : calls) {
    const auto [entry, is_new] = connections.try_emplace(call.server.id);
    if (is_new) entry->second = transport.open_connection(make_endpoint(call.server), *this);
    queues_[entry->second].calls.push_back(&call);
  }
  for (const auto& [server, connection] : connections) send_next_request(connection);
}

FileCallBatch::~FileCallBatch() {
  for (const auto& [connection, queue] : queues_) transport_.close_connection(connection);
}

void FileCallBatch::send_next_request(ConnectionId connection) {
  Queue& queue = queues_.at(connection);
  if (queue.calls.empty()) {
    transport_.close_connection(connection);
    queues_.erase(connection);
    return;
  }
  transport_.send_frame(connection, queue.calls.front()->request);
  queue.deadline = transport_.get_time() + timeout_;
  timer_.fire_within(timeout_);
}

void FileCallBatch::handle_frame(ConnectionId connection, Buffer frame) {
  std::optional<FileResponse> response = decode_message<FileResponse>(frame);
  if (!response) return fail_calls(connection, "its response is malformed");
  std::deque<FileCall*>& calls = queues_.at(connection).calls;
  FileCall& call = *calls.front();
  response->bytes.insert(response->bytes.begin(), call.response.bytes.begin(), call.response.bytes.end());
  call.response = *std::move(response);
  Status& status = call.response.status;
  if (!status.is_ok()) status = make_status(status.code, "server {:?}: {}", call.server.name, status.message);
  if (call.response.is_done || !status.is_ok()) calls.pop_front();
  send_next_request(connection);
}

void FileCallBatch::handle_close(ConnectionId connection, CloseReason /*reason*/) {
  fail_calls(connection, "the connection failed");
}

void FileCallBatch::handle_timeout() {
  for (auto entry = queues_.begin(); entry != queues_.end();) {
    const auto& [connection, queue] = *entry++;
    if (queue.deadline <= transport_.get_time()) {
      fail_calls(connection, "it does not answer");
    } else {
      timer_.fire_within(queue.deadline - transport_.get_time());
    }
  }
}

void FileCallBatch::fail_calls(ConnectionId connection, std::string_view reason) {
  for (FileCall* call : std::exchange(queues_.at(connection).calls, {}))
    call->response.status = make_status(StatusCode::kUnavailable, "server {:?}: {}", call->server.name, reason);
  send_next_request(connection);
}

}  // namespace chainps
