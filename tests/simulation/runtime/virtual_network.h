#pragma once

#include <boost/container/devector.hpp>

#include <deque>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "runtime/network_rule.h"
#include "runtime/scheduler.h"
#include "wire/transport.h"

namespace chainps::simulation {

class VirtualLoop;

enum class RuleId : uint64_t {};

struct NetworkOptions {
  Duration max_latency = 200us;
  size_t socket_buffer_bytes = 64 * kKiB;  // Undelivered bytes beyond this count as queued at the sender.
};

/// TCP connections between the loops of virtual processes. The two sockets of a connection have the ids 2n and 2n + 1.
class VirtualNetwork {
 public:
  using FrameObserver = std::function<void(const Host& source, const Host& destination, const Buffer& frame)>;
  using SendObserver = std::function<void(const VirtualLoop& sender, const Buffer& frame)>;

  VirtualNetwork(Scheduler& scheduler, const NetworkOptions& options) : scheduler_(scheduler), options_(options) {}

  Scheduler& get_scheduler() { return scheduler_; }
  /// Creates the host on first use.
  Host& get_host(const std::string& address);
  /// Changes where new connections to `address` lead, like a DNS record. At first that is the host of the same name.
  /// Of several hosts, a connection reaches the one with the server that it expects.
  void assign_address(const std::string& address, std::vector<Host*> hosts);
  /// `observer` sees every frame just before its receiver does.
  void set_observer(FrameObserver observer) { observer_ = std::move(observer); }
  /// `observer` sees every frame when its sender queues it.
  void set_send_observer(SendObserver observer) { send_observer_ = std::move(observer); }
  /// Returns the first frame of each connection that `loop` has accepted, and that it has not closed or seen closing.
  [[nodiscard]] std::vector<Buffer> list_first_frames(const VirtualLoop& loop) const;
  [[nodiscard]] std::vector<VirtualProcess*> list_processes() const;

  RuleId add_rule(NetworkRule rule);
  void remove_rule(RuleId rule);
  /// Also ends the delay of the packets in flight.
  void remove_all_rules();
  /// Whether packets pass in both directions.
  [[nodiscard]] bool is_reachable(const Host& first, const Host& second) const;
  /// Resets `percent` of the connections between `host` and `peers` (empty: all hosts). Each direction loses its held
  /// frames, or else a random suffix of its frames in flight.
  void reset_connections(const Host& host, const Hosts& peers, uint32_t percent = 100);

  // For VirtualLoop and VirtualProcess.
  ConnectionId open_connection(VirtualLoop& loop, const Endpoint& endpoint, ConnectionHandler& handler);
  void close_connection(ConnectionId connection);
  /// Returns true if the frame is the first one that awaits flush_frames().
  bool queue_frame(ConnectionId connection, Buffer frame);
  void flush_frames(ConnectionId connection);
  size_t get_queued_bytes(ConnectionId connection);
  PathStatistics get_path_statistics(ConnectionId connection) { return get_socket(connection).statistics; }
  /// Passes the packets that have arrived to the handler. Returns the arrival time of the next packet, which is
  /// TimePoint::max() while that is held, or nullopt if there is none.
  std::optional<TimePoint> deliver_packets(ConnectionId connection);
  /// Closes the sockets of a dead process as its kernel would, or silently if the host has no power.
  void release_sockets(const Host& host);
  /// Lets the processes be destroyed in any order.
  void release_all_sockets();

 private:
  enum class PacketKind : uint8_t { kOpen, kFrame, kClose };

  struct Packet {
    PacketKind kind{};
    CloseReason close_reason = CloseReason::kBroken;
    Buffer frame;
    TimePoint arrival_time;
    bool is_local = false;        // Raised by the receiver's own kernel, so no rule holds it.
    size_t unreceived_bytes = 0;  // While it is above 0, the packet waits for its host's bandwidth.
  };

  struct Socket {
    Host* host = nullptr;
    VirtualLoop* loop = nullptr;  // Null before it is accepted and after it is closed.
    ConnectionHandler* handler = nullptr;
    bool is_open = false;
    bool is_polled = false;  // Its loop will call deliver_packets().
    Buffer first_frame;      // Of an accepted socket.
    std::vector<Buffer> unsent_frames;
    boost::container::devector<Packet> incoming_packets;
    PathStatistics statistics;  // Only the counts. Each packet is one segment.
  };

  Socket& get_socket(ConnectionId connection) { return sockets_[to_underlying(connection)]; }
  Host& resolve_endpoint(const Endpoint& endpoint);
  /// Ends both sockets of a connection.
  void abort_connection(ConnectionId connection, CloseReason reason);
  Duration draw_latency();
  Duration draw_rule_delay(ConnectionId receiver, const Buffer& frame);
  const NetworkRule* find_rule(RuleEffect effect, ConnectionId receiver, const Buffer& frame = {});
  bool is_held(ConnectionId receiver, const Packet& packet);
  void attempt_connection(ConnectionId connection, const Endpoint& endpoint);
  void transmit_packet(ConnectionId sender, Packet packet);
  void enqueue_packet(ConnectionId receiver, Packet packet);
  /// Gives the next of the connections that wait for the bandwidth of `host` its turn.
  void serve_ingress_queue(const Host& host);
  void raise_error(ConnectionId connection, CloseReason reason);
  void truncate_incoming_packets(ConnectionId receiver);
  void dispatch_packet(ConnectionId connection, const Packet& packet);
  void release_socket(ConnectionId connection);
  void wake_processes();

  Scheduler& scheduler_;
  NetworkOptions options_;
  std::map<std::string, Host> hosts_;
  std::map<std::string, std::vector<Host*>> assigned_addresses_;
  std::deque<Socket> sockets_{2};                                   // The id 0 means no connection.
  std::map<const Host*, std::deque<ConnectionId>> ingress_queues_;  // The first connection has the turn.
  std::map<RuleId, NetworkRule> rules_;
  uint64_t next_rule_id_ = 0;
  FrameObserver observer_;
  SendObserver send_observer_;
};

}  // namespace chainps::simulation
