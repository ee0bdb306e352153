#include "checkpoint_tools/file_client.h"

#include "base/error.h"
#include "client/blocking_calls.h"
#include "wire/admin_messages.h"

namespace chainps {

std::vector<ServerInfo> list_reachable_servers(const ClusterFile& cluster, Duration timeout) {
  std::vector<ServerInfo> servers = fetch_status(cluster, timeout).list_reachable_servers();
  if (servers.empty()) throw_error(StatusCode::kUnavailable, "no server is reachable");
  return servers;
}

void run_file_calls(EventLoop& loop, std::span<FileCall> calls, Duration timeout, const std::stop_token& stop_token) {
  const std::stop_callback wake_loop(stop_token, [&] { loop.post([] {}); });
  for (const FileCallBatch batch(loop, calls, timeout); !batch.is_done(); loop.run_iteration(timeout)) {
    if (stop_token.stop_requested()) throw_error(StatusCode::kCancelled, "the process is stopping");
  }
}

FileClient::FileClient(EventLoop& loop, ServerInfo server, Duration timeout)
    : loop_(loop),
      server_(std::move(server)),
      timeout_(timeout),
      connection_(loop.open_connection(make_endpoint(server_), *this)) {}

FileResponse FileClient::call_server(Buffer request) {
  if (connection_status_.is_ok()) loop_.send_frame(connection_, std::move(request));
  return wait_for_response(loop_.get_time() + timeout_);
}

void FileClient::download_file(const ReadFileRequest& request,
                               const std::function<void(std::span<const std::byte>)>& sink) {
  for (FileResponse response; !response.is_done; sink(response.bytes)) response = call_server(encode_message(request));
}

std::function<Buffer(uint64_t)> FileClient::open_file(const ReadFileRequest& request) {
  return [this, request](uint64_t /*offset*/) { return Buffer::copy_from(call_server(encode_message(request)).bytes); };
}

std::vector<std::string> FileClient::list_files(const std::string& directory) {
  return call_server(encode_message(ListFilesRequest{directory})).names;
}

void FileClient::start_read(const ReadFileRequest& request) { loop_.send_frame(connection_, encode_message(request)); }

Status FileClient::wait_for_read(TimePoint deadline) try {
  wait_for_response(deadline);
  return {};
} catch (const Error& error) {
  return error.get_status();
}

FileResponse FileClient::wait_for_response(TimePoint deadline) {
  while (!response_ && connection_status_.is_ok() && loop_.get_time() < deadline)
    loop_.run_iteration(deadline - loop_.get_time());
  if (!response_ && connection_status_.is_ok()) connection_status_ = {StatusCode::kTimeout, "it does not answer"};
  FileResponse response = std::exchange(response_, {}).value_or(FileResponse{connection_status_});
  if (!response.status.is_ok())
    throw_error(response.status.code, "server {:?}: {}", server_.name, response.status.message);
  return response;
}

void FileClient::handle_frame(ConnectionId /*connection*/, Buffer frame) {
  if (connection_status_.is_ok()) response_ = decode_message<FileResponse>(frame);
}

void FileClient::handle_close(ConnectionId /*connection*/, CloseReason /*reason*/) {
  connection_status_ = {StatusCode::kUnavailable, "the connection failed"};
}

}  // namespace chainps
