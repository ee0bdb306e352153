#pragma once

#include <deque>
#include <map>
#include <span>

#include "checkpoint/messages.h"
#include "wire/transport.h"

namespace chainps {

/// A request of checkpoint/messages.h that is answered by FileResponse.
struct FileCall {
  ServerInfo server;
  Buffer request;
  FileResponse response;  // The latest, but with the bytes of all.
};

/// Repeats each call until it is done or has failed. Those of different servers run in parallel.
class FileCallBatch final : private ConnectionHandler {
 public:
  /// A server that is silent for `timeout` fails its calls with kUnavailable.
  FileCallBatch(Transport& transport, std::span<FileCall> calls, Duration timeout);
  ~FileCallBatch() override;

  [[nodiscard]] bool is_done() const { return queues_.empty(); }

 private:
  struct Queue {
    std::deque<FileCall*> calls;
    TimePoint deadline;
  };

  void handle_frame(ConnectionId connection, Buffer frame) override;
  void handle_close(ConnectionId connection, CloseReason reason) override;
  void handle_timeout();
  void send_next_request(ConnectionId connection);
  void fail_calls(ConnectionId connection, std::string_view reason);

  Transport& transport_;
  Duration timeout_;
  std::map<ConnectionId, Queue> queues_;
  Timer timer_;
};

}  // namespace chainps
