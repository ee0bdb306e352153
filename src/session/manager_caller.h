#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "ring/cluster_map.h"
#include "wire/codec.h"
#include "wire/transport.h"

namespace chainps {

/// Sends requests to any manager, and tries the next after a closed connection, a timeout or kUnavailable.
class ManagerCaller final : private ConnectionHandler {
 public:
  using MapHandler = std::function<void(const ClusterMap&)>;

  /// `map_handler` receives the answers to request_map().
  ManagerCaller(Transport& transport, const std::vector<std::string>& addresses, MapHandler map_handler = {});
  ~ManagerCaller() override;

  /// Repeats `request` until `handler` receives a response whose status is not kUnavailable. Returns the call id.
  template <class Response, class Request>
  uint64_t start_call(Request request, std::function<void(Response)> handler) {
    request.call_id = ++last_call_id_;
    const auto complete = [handler = std::move(handler)](const Buffer& frame, const Status& failure) {
      std::optional<Response> response = frame.empty() ? std::nullopt : decode_message<Response>(frame);
      handler(response ? std::move(*response) : Response{.status = failure});
    };
    send_call(calls_[request.call_id] = {encode_message(request), complete});
    return request.call_id;
  }
  /// Returns false if the call has ended already.
  bool cancel_call(uint64_t call_id) { return calls_.erase(call_id) > 0; }

  /// Asks a random manager, once, for a map that is newer than `known_map` or of another cluster.
  void request_map(const ClusterMap& known_map);
  void close_connections();
  /// Closes the connections, and repeats the pending calls on new ones.
  void replace_connections();

  /// Returns a suffix for timeout messages that names the last failed attempt of a pending call, if there is one.
  [[nodiscard]] std::string describe_last_failure() const;

 private:
  struct Manager {
    std::string address;
    ConnectionId connection{};
  };

  struct Call {
    Buffer request;
    /// Reports `failure` unless `frame` is a valid response.
    std::function<void(const Buffer& frame, const Status& failure)> complete;
    Manager* manager = nullptr;  // Null during a backoff.
    TimePoint deadline;
    uint32_t failure_count = 0;
    uint32_t rejection_count = 0;  // Handshakes that failed on the credentials or the protocol version.
    std::string last_failure;
  };

  void handle_frame(ConnectionId connection, Buffer frame) override;
  void handle_close(ConnectionId connection, CloseReason reason) override;
  void handle_timer();

  void send_frame(Manager& manager, Buffer frame);
  void send_call(Call& call);
  void schedule_retry(Call& call, std::string_view cause);
  void set_deadline(Call& call, Duration delay);

  Transport& transport_;
  MapHandler map_handler_;
  std::vector<Manager> managers_;
  size_t preferred_index_;  // Modulo the number of managers.
  std::map<uint64_t, Call> calls_;
  uint64_t last_call_id_ = 0;
  Timer timer_;
};

}  // namespace chainps
