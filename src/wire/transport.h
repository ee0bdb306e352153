#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <utility>

#include "base/buffer.h"
#include "base/time.h"
#include "ring/cluster_map.h"
#include "wire/frame.h"

namespace chainps {

/// Never reused by a transport. The value 0 means no connection.
enum class ConnectionId : uint64_t {};
enum class TimerId : uint64_t {};

/// One event loop of a process.
struct Endpoint {
  std::string address;  // host:port
  uint32_t thread_index = 0;
  bool is_liveness_probe = false;  // When the peer dies, this connection is among the first that it closes.
  /// The connection opens only if it reaches this server, because addresses are reused. 0 accepts any process.
  ServerId server{};

  bool operator==(const Endpoint&) const = default;
};

inline Endpoint make_endpoint(const ServerInfo& server, uint32_t thread_index = 0) {
  return {.address = server.address, .thread_index = thread_index, .server = server.id};
}

enum class CloseReason : uint8_t {
  kOrderly,          // The peer sent FIN on an open connection.
  kRefused,          // The connection attempt was refused.
  kBroken,           // A reset, a timeout, an unreachable host or any other failure.
  kMalformed,        // A frame had an invalid size, or the peer shares no protocol version.
  kUnauthenticated,  // The peer has other credentials.
  kWrongServer,      // The peer is authenticated, but is not Endpoint::server. That server may be alive elsewhere.
};

enum class SendMode : uint8_t {
  kBatched,    // The default. The frames of one loop iteration share a socket write.
  kImmediate,  // Each send_frame() or send_frames() is its own socket write (coalesce = false).
  kChainLink,  // Batched, and served before other connections, because it carries the traffic of many clients.
};

/// What TCP has measured on one connection since it opened. The counts wrap around.
struct PathStatistics {
  uint32_t sent_segment_count = 0;
  uint32_t lost_segment_count = 0;  // Falls again if a retransmission turns out to have been needless.
  Duration round_trip{};            // Smoothed. Unlike a ping, it does not include the queues of the two ends.
  uint32_t unsent_bytes = 0;        // In the socket.
  uint64_t received_bytes = 0;      // Includes those of an incomplete frame.
};

/// Totals for the thread of an event loop. Their difference is the time for which it has waited for a CPU.
struct ThreadTimes {
  Duration busy_time{};  // In which the loop had input or a due timer.
  Duration cpu_time{};
};

/// Receives the events of connections. A transport never calls it from inside one of the transport's own methods.
class ConnectionHandler {
 public:
  virtual ~ConnectionHandler() = default;

  /// An outgoing or accepted connection is established and authenticated.
  virtual void handle_open(ConnectionId /*connection*/) {}
  /// `frame` is one whole frame of valid size, aligned to 8. The handler may keep it and modify it.
  virtual void handle_frame(ConnectionId connection, Buffer frame) = 0;
  /// The last event of a connection or of a failed attempt. Not called after Transport::close_connection().
  virtual void handle_close(ConnectionId connection, CloseReason reason) = 0;
  /// A larger frame closes its connection before memory is allocated for it. Chain links are exempt.
  [[nodiscard]] virtual size_t get_max_frame_bytes() const { return kMaxFrameBytes; }
  /// Bounds the partly received requests of the whole process. Chain links are exempt.
  [[nodiscard]] virtual size_t get_partial_request_limit() const { return SIZE_MAX; }
  /// Replaces handle_frame() for a request beyond that limit. `header` is its RequestHeader, and its body is skipped.
  virtual void handle_dropped_request(ConnectionId /*connection*/, const Buffer& /*header*/) {}
  /// If so, a connection that holds memory and makes no progress closes with kBroken. Chain links are exempt.
  [[nodiscard]] virtual bool is_short_of_memory() { return false; }
};

/// All that protocol code sees of the outside: ordered connections, a monotonic clock, timers and random numbers.
/// The event loop and the simulator implement it. Single-threaded. Calls on a closed connection do nothing.
class Transport {
 public:
  virtual ~Transport() = default;

  /// Starts to connect. Frames may be sent at once; they are queued until the connection is open.
  virtual ConnectionId open_connection(const Endpoint& endpoint, ConnectionHandler& handler) = 0;
  /// Resolves the name of `endpoint` in the background, so that a later connection to it does not depend on DNS.
  virtual void prefetch_address(const Endpoint& /*endpoint*/) {}
  /// Writes what the socket accepts of the queued frames, then closes.
  virtual void close_connection(ConnectionId connection) = 0;
  virtual void set_send_mode(ConnectionId connection, SendMode mode) = 0;
  /// Multiplies the timeouts after which the transport retransmits, or gives the connection up. See RetryBudget.
  virtual void set_timeout_factor(ConnectionId /*connection*/, uint32_t /*factor*/) {}
  /// States the size of the cluster, from which the transport chooses the first timeouts of new connections.
  virtual void set_server_count(size_t /*server_count*/) {}
  /// Queues one whole frame without copying it. The caller must not modify the bytes afterwards.
  virtual void send_frame(ConnectionId connection, Buffer frame) = 0;
  /// Like send_frame() for each of `frames`, which it moves. They share a socket write in every SendMode.
  virtual void send_frames(ConnectionId connection, std::span<Buffer> frames) {
    for (Buffer& frame : frames) send_frame(connection, std::move(frame));
  }
  /// Like send_frame(), but on a chain link the frame may wait until `write_interval` after the previous write.
  virtual void send_paced_frame(ConnectionId connection, Buffer frame, Duration /*write_interval*/) {
    send_frame(connection, std::move(frame));
  }
  /// States that the peer owes an immediate answer. If no input follows within 2 s of the output's delivery, the
  /// connection may close with kBroken: a proxy acknowledges bytes even while it forwards none.
  virtual void expect_input(ConnectionId /*connection*/) {}
  /// Bracket the time for which a request is unanswered, so that the transport can save wake-ups of its thread.
  /// `row_bytes` is the size of the rows in the request and its reply, or 0 if the reply must not wait for a poll.
  virtual void add_pending_request(size_t /*row_bytes*/) {}
  virtual void remove_pending_request() {}
  /// Bracket the time for which `connections` carry so many bytes that several threads would gain. These may overlap.
  virtual void begin_bulk_transfer(std::span<const ConnectionId> /*connections*/) {}
  virtual void end_bulk_transfer() {}
  [[nodiscard]] virtual size_t get_queued_bytes(ConnectionId connection) const = 0;
  [[nodiscard]] virtual PathStatistics get_path_statistics(ConnectionId /*connection*/) const { return {}; }
  /// Returns the latest protocol version that both ends have, or 0 unless the connection is open. The peer knows no
  /// frame type or operation of a later version, and ignores later fields.
  [[nodiscard]] virtual uint32_t get_protocol_version(ConnectionId /*connection*/) const { return kProtocolVersion; }
  [[nodiscard]] virtual ThreadTimes get_thread_times() const { return {}; }
  /// Sent and received on all connections, with incomplete frames.
  [[nodiscard]] virtual uint64_t get_transferred_bytes() const = 0;
  /// Sent by all threads of the process.
  [[nodiscard]] virtual uint64_t get_process_sent_bytes() const { return 0; }

  /// The time at which the current loop iteration began.
  [[nodiscard]] virtual TimePoint get_time() const = 0;
  /// The time since an epoch that machines share. It may be skewed or step, so no safety rule may depend on it.
  [[nodiscard]] virtual Duration get_wall_time() const { return get_time().time_since_epoch(); }
  virtual uint64_t generate_random() = 0;

  // Use these through Timer.
  virtual TimerId create_timer(std::function<void()> callback) = 0;
  /// Replaces the timer's deadline. TimePoint::max() disarms it.
  virtual void set_timer(TimerId timer, TimePoint deadline) = 0;
  /// May be called from the timer's own callback.
  virtual void destroy_timer(TimerId timer) = 0;
};

/// Any server of `map` may become a peer in a failover. Skips those that were prefetched for `previous_map`.
inline void prefetch_server_addresses(Transport& transport, const ClusterMap& map,
                                      const ClusterMap* previous_map = nullptr) {
  transport.set_server_count(map.servers.size());
  for (const ServerRecord& server : map.servers) {
    if (server.is_available() && (previous_map == nullptr || !previous_map->is_available(server.info.id)))
      transport.prefetch_address(make_endpoint(server.info));
  }
}

/// A one-shot timer that can be armed repeatedly.
///
/// A loop iteration handles input, runs the due timers, then writes the batched frames. A zero delay set while handling
/// input therefore means "at the end of this batch"; set by a timer callback, it means "in the next iteration".
class Timer {
 public:
  Timer(Transport& transport, std::function<void()> callback)
      : transport_(transport), id_(transport.create_timer([this, callback = std::move(callback)] {
          deadline_ = TimePoint::max();
          callback();
        })) {}
  ~Timer() { transport_.destroy_timer(id_); }
  Timer(const Timer&) = delete;
  Timer& operator=(const Timer&) = delete;

  void set_deadline(TimePoint deadline) {
    deadline_ = deadline;
    transport_.set_timer(id_, deadline);
  }
  /// Arms the timer, unless it is already due to fire sooner.
  void fire_within(Duration delay) {
    if (const TimePoint deadline = transport_.get_time() + delay; deadline < deadline_) set_deadline(deadline);
  }
  void cancel() { set_deadline(TimePoint::max()); }

 private:
  Transport& transport_;
  TimerId id_;
  TimePoint deadline_ = TimePoint::max();
};

}  // namespace chainps
