#pragma once

#include <stop_token>

#include "checkpoint/file_calls.h"
#include "net/cluster_file.h"
#include "net/event_loop.h"

namespace chainps {

/// Throws kUnavailable if there is none.
std::vector<ServerInfo> list_reachable_servers(const ClusterFile& cluster, Duration timeout);

/// Runs a FileCallBatch to its end. Throws kCancelled after a stop request.
void run_file_calls(EventLoop& loop, std::span<FileCall> calls, Duration timeout,
                    const std::stop_token& stop_token = {});

/// A blocking connection to one server's CheckpointService. Its methods throw an Error that names the server.
class FileClient final : private ConnectionHandler {
 public:
  FileClient(EventLoop& loop, ServerInfo server, Duration timeout);
  ~FileClient() override { loop_.close_connection(connection_); }

  FileResponse call_server(Buffer request);
  void download_file(const ReadFileRequest& request, const std::function<void(std::span<const std::byte>)>& sink);
  /// Returns the content of a file from its start. This client must outlive the result, and read no other file.
  std::function<Buffer(uint64_t offset)> open_file(const ReadFileRequest& request);
  std::vector<std::string> list_files(const std::string& directory);

  void start_read(const ReadFileRequest& request);
  Status wait_for_read(TimePoint deadline);

 private:
  FileResponse wait_for_response(TimePoint deadline);
  void handle_frame(ConnectionId connection, Buffer frame) override;
  void handle_close(ConnectionId connection, CloseReason reason) override;

  EventLoop& loop_;
  ServerInfo server_;
  Duration timeout_;
  ConnectionId connection_;
  std::optional<FileResponse> response_;
  Status connection_status_;  // After a timeout, a late response would be taken for that to the next request.
};

}  // namespace chainps
