#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "wire/codec.h"
#include "wire/transport.h"

namespace chainps {

/// Records what is sent. The test plays every peer and moves the clock.
class FakeTransport : public Transport {
 public:
  uint32_t protocol_version = kProtocolVersion;  // Of all connections.

  [[nodiscard]] uint32_t get_protocol_version(ConnectionId /*connection*/) const override { return protocol_version; }
  struct Connection {
    Endpoint endpoint;
    ConnectionHandler* handler = nullptr;
    SendMode mode = SendMode::kBatched;
    uint32_t timeout_factor = 1;
    size_t queued_bytes = 0;
    bool is_open = false;
    PathStatistics path;
  };

  struct SentFrame {
    ConnectionId connection{};
    std::string address;
    Buffer frame;
  };

  std::map<ConnectionId, Connection> connections;
  size_t fired_timer_count = 0;
  size_t pending_request_count = 0;
  uint64_t transferred_bytes = 0;
  size_t last_row_bytes = 0;

  /// Removes and returns the sent frames of one type.
  std::vector<SentFrame> take_frames(FrameType type) {
    const auto taken = std::ranges::stable_partition(
        frames_, [&](const SentFrame& sent) { return get_frame_type(sent.frame) != type; });
    std::vector<SentFrame> result(taken.begin(), taken.end());
    frames_.erase(taken.begin(), taken.end());
    return result;
  }

  /// Returns the oldest connection to `address`, or 0.
  [[nodiscard]] ConnectionId find_connection(const std::string& address) const {
    for (const auto& [id, connection] : connections) {
      if (connection.endpoint.address == address) return id;
    }
    return {};
  }

  void deliver_frame(ConnectionId id, Buffer frame) {
    Connection& connection = connections.at(id);
    if (!std::exchange(connection.is_open, true)) connection.handler->handle_open(id);
    connection.handler->handle_frame(id, std::move(frame));
  }

  void break_connection(ConnectionId id, CloseReason reason = CloseReason::kBroken) {
    connections.extract(id).mapped().handler->handle_close(id, reason);
  }

  void advance_time(Duration duration) {
    const TimePoint end_time = time_ + duration;
    while (true) {
      const auto next = std::ranges::min_element(timers_, {}, [](const auto& entry) { return entry.second.deadline; });
      if (next == timers_.end() || next->second.deadline > end_time) break;
      time_ = std::max(time_, std::exchange(next->second.deadline, TimePoint::max()));
      ++fired_timer_count;
      std::function{next->second.callback}();
    }
    time_ = end_time;
  }

  ConnectionId open_connection(const Endpoint& endpoint, ConnectionHandler& handler) override {
    return connections.emplace(ConnectionId{++last_id_}, Connection{endpoint, &handler}).first->first;
  }
  void close_connection(ConnectionId id) override { connections.erase(id); }
  void set_timeout_factor(ConnectionId id, uint32_t factor) override { connections.at(id).timeout_factor = factor; }
  void set_send_mode(ConnectionId id, SendMode mode) override { connections.at(id).mode = mode; }
  void send_frame(ConnectionId id, Buffer frame) override {
    frames_.push_back({id, connections.at(id).endpoint.address, std::move(frame)});
  }
  void add_pending_request(size_t row_bytes) override {
    ++pending_request_count;
    last_row_bytes = row_bytes;
  }
  void remove_pending_request() override { --pending_request_count; }
  [[nodiscard]] size_t get_queued_bytes(ConnectionId id) const override { return connections.at(id).queued_bytes; }
  [[nodiscard]] PathStatistics get_path_statistics(ConnectionId id) const override { return connections.at(id).path; }
  [[nodiscard]] uint64_t get_transferred_bytes() const override { return transferred_bytes; }
  [[nodiscard]] TimePoint get_time() const override { return time_; }
  uint64_t generate_random() override { return random_value_++; }
  TimerId create_timer(std::function<void()> callback) override {
    return timers_.emplace(TimerId{++last_id_}, FakeTimer{std::move(callback)}).first->first;
  }
  void set_timer(TimerId timer, TimePoint deadline) override { timers_.at(timer).deadline = deadline; }
  void destroy_timer(TimerId timer) override { timers_.erase(timer); }

 private:
  struct FakeTimer {
    std::function<void()> callback;
    TimePoint deadline = TimePoint::max();
  };

  std::vector<SentFrame> frames_;
  std::map<TimerId, FakeTimer> timers_;
  TimePoint time_{1h};
  uint64_t last_id_ = 0;
  uint64_t random_value_ = 0;
};

}  // namespace chainps
