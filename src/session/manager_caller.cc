#include "session/manager_caller.h"

#include "base/check.h"
#include "base/containers.h"
#include "base/log.h"
#include "session/backoff.h"
#include "wire/chain_messages.h"
#include "wire/control_messages.h"

namespace chainps {
namespace {

constexpr Backoff kRetryBackoff{2ms, 200ms};
/// A late response is still accepted, so a short timeout costs only a duplicate request.
constexpr Backoff kAttemptTimeout{300ms, 2s};

/// The fields with which every response starts.
struct ResponsePrefix {
  uint64_t call_id = 0;
  Status status;
};

std::string_view describe_close(CloseReason reason) {
  switch (reason) {
    case CloseReason::kRefused:
      return "connection refused";
    case CloseReason::kMalformed:
      return "the peer does not use this version of the chainps protocol";
    case CloseReason::kUnauthenticated:
      return "authentication failed: the manager has another cluster secret";
    default:
      return "connection lost";
  }
}

}  // namespace

ManagerCaller::ManagerCaller(Transport& transport, const std::vector<std::string>& addresses, MapHandler map_handler)
    : transport_(transport),
      map_handler_(std::move(map_handler)),
      preferred_index_(transport.generate_random() >> 1),
      timer_(transport, [this] { handle_timer(); }) {
  CHAINPS_CHECK(!addresses.empty());
  for (const std::string& address : addresses) {
    managers_.push_back({address});
    transport.prefetch_address({address});
  }
}

ManagerCaller::~ManagerCaller() { close_connections(); }

void ManagerCaller::request_map(const ClusterMap& known_map) {
  const MapRequest request{known_map.version, known_map.cluster_id};
  send_frame(managers_[transport_.generate_random() % managers_.size()], encode_message(request));
}

void ManagerCaller::close_connections() {
  for (Manager& manager : managers_) {
    if (manager.connection != ConnectionId{}) transport_.close_connection(std::exchange(manager.connection, {}));
  }
}

void ManagerCaller::replace_connections() {
  close_connections();
  for (auto& [call_id, call] : calls_) {
    if (call.manager != nullptr) schedule_retry(call, "connection closed");
  }
}

std::string ManagerCaller::describe_last_failure() const {
  if (calls_.empty() || calls_.begin()->second.last_failure.empty()) return {};
  return fmt::format(" ({})", calls_.begin()->second.last_failure);
}

void ManagerCaller::handle_frame(ConnectionId connection, Buffer frame) {
  if (get_frame_type(frame) == LinkPing::kType) return;
  if (map_handler_ &&
      dispatch_message<MapUpdate>(frame, [this](const MapUpdate& update) { map_handler_(update.map); })) {
    return;
  }

  ResponsePrefix response;
  codec_internal::Reader{get_body<FrameHeader>(frame)}.read_value(response);
  const auto position = calls_.find(response.call_id);
  if (position == calls_.end()) return;
  Call& call = position->second;
  if (response.status.code != StatusCode::kUnavailable) {
    calls_.extract(position).mapped().complete(frame, {StatusCode::kIoError, "a manager sent a malformed response"});
  } else if (call.manager != nullptr && call.manager->connection == connection) {
    schedule_retry(call, response.status.message);
  }
}

void ManagerCaller::handle_close(ConnectionId connection, CloseReason reason) {
  Manager* manager = find_element(managers_, connection, &Manager::connection);
  manager->connection = {};
  for (auto& [call_id, call] : calls_) {
    if (call.manager != manager) continue;
    if (reason == CloseReason::kUnauthenticated || reason == CloseReason::kMalformed) ++call.rejection_count;
    schedule_retry(call, describe_close(reason));
  }
}

void ManagerCaller::handle_timer() {
  const TimePoint now = transport_.get_time();
  for (auto& [call_id, call] : calls_) {
    if (call.rejection_count >= managers_.size()) {
      // The handler may change calls_, so the other calls wait for the next iteration.
      timer_.fire_within({});
      return calls_.extract(call_id).mapped().complete({}, {StatusCode::kUnauthenticated, call.last_failure});
    }
    if (call.deadline > now) {
      timer_.fire_within(call.deadline - now);
    } else if (call.manager != nullptr) {
      // The manager may only be waiting for etcd, in which case it answers a ping.
      transport_.send_frame(call.manager->connection, encode_message(LinkPing{}));
      transport_.expect_input(call.manager->connection);
      schedule_retry(call, "no response");
    } else {
      send_call(call);
    }
  }
}

void ManagerCaller::send_frame(Manager& manager, Buffer frame) {
  if (manager.connection == ConnectionId{}) manager.connection = transport_.open_connection({manager.address}, *this);
  transport_.send_frame(manager.connection, std::move(frame));
}

void ManagerCaller::send_call(Call& call) {
  call.manager = &managers_[preferred_index_ % managers_.size()];
  send_frame(*call.manager, call.request);
  set_deadline(call, kAttemptTimeout.draw_delay(transport_, call.failure_count / managers_.size()));
}

void ManagerCaller::schedule_retry(Call& call, std::string_view cause) {
  call.last_failure = fmt::format("manager {}: {}", call.manager->address, cause);
  preferred_index_ = std::exchange(call.manager, nullptr) - managers_.data() + 1;
  set_deadline(call, kRetryBackoff.draw_delay(transport_, call.failure_count++));
}

void ManagerCaller::set_deadline(Call& call, Duration delay) {
  call.deadline = transport_.get_time() + delay;
  timer_.fire_within(delay);
}

}  // namespace chainps
