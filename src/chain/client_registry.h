#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include <map>

#include "chain/sibling_threads.h"
#include "chain/worker_reports.h"
#include "range/outcome.h"
#include "wire/control_messages.h"
#include "wire/transport.h"

namespace chainps {

struct ServedClientCounters {
  uint64_t client_count = 0;
  uint64_t reply_count = 0;
  uint64_t refusal_count = 0;
};

/// The clients that are connected to one server thread, and the delivery of replies to them.
///
/// A worker has one connection per server, so each thread also knows which of its siblings has a client's connection.
class ClientRegistry {
 public:
  ClientRegistry(Transport& transport, SiblingThreads& siblings, uint32_t thread_index, size_t queue_limit_bytes)
      : transport_(transport),
        siblings_(siblings),
        thread_index_(thread_index),
        queue_limit_bytes_(queue_limit_bytes) {}

  void add_connection(ConnectionId connection, const ClientHello& hello);
  void remove_connection(ConnectionId connection);
  /// Removes `connection` and closes its client's others, which makes the client repeat its pending requests.
  void disconnect_client(ConnectionId connection);
  [[nodiscard]] std::optional<ClientId> find_client(ConnectionId connection) const;
  /// Notes that the connection's client is alive. Returns false if `connection` is not a client's.
  bool record_activity(ConnectionId connection);
  /// The same for a client whose request has come through a gateway.
  void record_activity(ClientId client);
  /// The same for a request that another thread has received.
  void record_sibling_request(ClientId client);
  /// Tells the other threads that the client of `connection` is alive.
  void announce_activity(ConnectionId connection);
  void apply_event(const ClientEvent& event);
  /// Returns a thread of this server that has a connection of `client`, preferably this one.
  [[nodiscard]] std::optional<uint32_t> find_thread(ClientId client) const;
  /// Returns 0 unless `client` is connected to some thread of this server.
  [[nodiscard]] uint32_t get_protocol_version(ClientId client) const;
  /// Call it at least every kQueueNoticeInterval while a fragment waits. A client of protocol version 4 ignores the
  /// notices of a queue, but sends no duplicates while a server reports a backlog that explains the `delay` so far.
  void report_queue_delay(ClientId client, Duration delay);
  /// Returns the unconnected clients whose requests have come through a gateway since the previous call.
  boost::unordered_flat_set<ClientId> take_relayed_clients();
  /// Whether `client` has sent a frame within kOwnerSilenceTimeout, as the RetryBudget scales it, on a connection to
  /// this server or through a gateway.
  [[nodiscard]] bool is_active(ClientId client) const;
  /// Whether this thread has a connection of `client`.
  [[nodiscard]] bool is_connected(ClientId client) const { return clients_.contains(client); }
  /// See ClientHeartbeat::is_cut_off. It holds until the client's next heartbeat is overdue.
  void record_cut(ConnectionId connection);
  // These three require is_connected().
  [[nodiscard]] bool is_cut_off(ClientId client) const {
    return transport_.get_time() < clients_.at(client).cut_deadline;
  }
  [[nodiscard]] TimePoint get_last_frame_time(ClientId client) const { return clients_.at(client).last_frame_time; }
  [[nodiscard]] std::span<const ConnectionId> get_connections(ClientId client) const {
    const auto& connections = clients_.at(client).connections;
    return {connections.data(), connections.size()};
  }
  /// Whether `client` can receive no rows now: it is disconnected, its backlog exceeds `queue_limit_bytes`, or it has a
  /// backlog while that of all clients is too large.
  [[nodiscard]] bool is_congested(ClientId client);
  /// Whether the backlog of all clients is twice its limit. Then only small replies have rows, and only without a
  /// backlog, and the transport should close the connections that nobody reads.
  [[nodiscard]] bool is_backlog_full() { return exceeds_total_limit(2); }
  void set_total_queue_limit(size_t byte_count) { total_limit_bytes_ = byte_count; }

  /// Returns false if the reply's client is not connected to this server. A client that does not read gets RETRY
  /// instead of rows, and finally loses its connection.
  bool try_send_reply(const Buffer& reply);
  /// The same for `replies` that share one write on `connection`, which may have closed.
  void send_replies(ConnectionId connection, std::span<Buffer> replies);
  /// Counts a request that gets no log entry, and returns its reply.
  Buffer build_refusal(const Buffer& request, const Outcome& outcome);
  void refuse_request(const Buffer& request, const Outcome& outcome) {
    try_send_reply(build_refusal(request, outcome));
  }
  /// Sends a frame on each connection, so that the transport ends those whose other end is gone.
  void test_connections();
  void close_connections();

  /// Makes about `share` of the clients avoid this thread, with a GatewayAdvice. Those that leave the share learn so
  /// at once. So do those that enter it and use this thread, if `is_urgent`, and otherwise with their next reply.
  void set_shed_share(double share, ServerId server, bool is_urgent);
  /// Call it for a frame whose reply, if it has one, may leave at another server.
  void send_due_advice(ConnectionId connection);

  /// `connection` is a client's. The report is kept until that client has no connection.
  void record_report(ConnectionId connection, WorkerReport report);
  [[nodiscard]] const ReportTotals& get_report_totals() const { return reports_.get_totals(); }
  [[nodiscard]] std::vector<ReceivedReport> list_latest_reports() const {
    return reports_.list_latest_reports(transport_.get_time());
  }
  /// Returns the oldest version that a connected client has negotiated, or 0 without clients.
  [[nodiscard]] uint32_t get_min_protocol_version() const {
    return client_counts_.empty() ? 0 : client_counts_.begin()->first;
  }
  [[nodiscard]] ServedClientCounters get_counters() const { return {clients_.size(), reply_count_, refusal_count_}; }

 private:
  struct Client {
    boost::container::small_vector<ConnectionId, 2> connections;
    uint32_t reply_count = 0;
    uint32_t protocol_version = 0;
    TimePoint last_frame_time;
    TimePoint last_direct_frame_time;  // On its own connections.
    TimePoint cut_deadline = TimePoint::min();
    TimePoint advice_deadline = TimePoint::min();  // No later than the client's, which begins on receipt.

    [[nodiscard]] ConnectionId get_reply_connection() const { return connections[reply_count % connections.size()]; }
  };

  /// A client that is connected to any thread of this server.
  struct ServerClient {
    boost::container::small_vector<uint32_t, 2> thread_indexes;
    TimePoint last_activity_time;  // As far as the other threads have reported it.
    uint32_t protocol_version = 0;
    Duration queue_delay{};  // The longest that was reported lately.
    TimePoint queue_delay_deadline = TimePoint::min();
    TimePoint next_queue_report_time = TimePoint::min();
  };

  [[nodiscard]] bool is_in_shed_share(ClientId client) const;
  /// Returns an empty buffer unless `client` is in the shed share, knows the frame, and has no valid advice.
  Buffer take_due_advice(ClientId id, Client& client);
  bool is_backlog_excessive(size_t queued_bytes);
  bool exceeds_total_limit(size_t factor);
  void publish_event(ClientId client, bool is_connected);
  void apply_queue_delay(ClientId id, Duration delay);
  void erase_client(ClientId client);
  void stretch_timeouts(ConnectionId new_connection);

  Transport& transport_;
  SiblingThreads& siblings_;
  uint32_t thread_index_;
  uint32_t timeout_factor_ = 1;
  size_t queue_limit_bytes_;
  size_t total_limit_bytes_ = SIZE_MAX;
  size_t total_queued_bytes_ = 0;  // An upper bound: the sum at `recount_time_`, plus the replies since then.
  TimePoint recount_time_;
  double shed_share_ = 0;
  ServerId shedding_server_{};
  uint64_t reply_count_ = 0;
  uint64_t refusal_count_ = 0;
  WorkerReports reports_;
  boost::unordered_flat_map<ClientId, Client> clients_;
  std::map<uint32_t, size_t> client_counts_;  // By protocol version. None is 0.
  boost::unordered_flat_map<ClientId, ServerClient> server_clients_;
  boost::unordered_flat_set<ClientId> relayed_clients_;
  boost::unordered_flat_map<ClientId, TimePoint> relay_times_;  // Of unconnected clients' latest requests.
  boost::unordered_flat_map<ConnectionId, ClientId> connections_;
};

}  // namespace chainps
