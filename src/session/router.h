#pragma once

#include <functional>

#include "chainps/client_options.h"
#include "session/known_tables.h"
#include "session/map_fetcher.h"
#include "session/request_table.h"
#include "session/retry_quota.h"
#include "session/route_table.h"

namespace chainps {

struct RouterOptions {
  ClientId client{};  // 0: a random id with kToolClientBit.
  WorkerId worker{};  // Of kStage, kPull and kCommit requests.
  bool coalesce = true;
  bool merge_pushes = false;
  bool group_ranges = true;
  /// Servers count as shared while their threads report this many clients. Only then does the router trade latency
  /// for CPU time, with range groups and by letting the transport poll for replies.
  uint64_t shared_client_count = 0;
  ManagerCaller* managers = nullptr;  // The fallback source of maps. The caller passes them to update_map().
  /// Called when the servers turn out to belong to another cluster. It must not destroy the router.
  std::function<void(const Status&)> handle_failure = [](const Status&) {};
};

/// Delivers the requests of RequestGroups to the heads of their ranges at least once, through failovers and splits.
///
/// Connections lose nothing while they last, so the usual reasons to resend are events: a new epoch, a closed
/// connection or a refusal. The timeout is a last resort, and grows with the observed latency so that an overloaded
/// cluster receives no duplicates.
class Router final : private ConnectionHandler {
 public:
  /// While it exists, new requests wait. They are then sent together, as range groups where that saves work.
  class Batch {
   public:
    explicit Batch(Router& router) : router_(router) { router.is_batching_ = router.uses_groups(); }
    ~Batch() { router_.transmit_batch(); }
    Batch(const Batch&) = delete;
    Batch& operator=(const Batch&) = delete;

   private:
    Router& router_;
  };

  /// `map` must have ranges.
  Router(Transport& transport, const ClusterMap& map, RouterOptions options);

  [[nodiscard]] Transport& get_transport() const { return transport_; }
  [[nodiscard]] RouteTable& get_routes() { return routes_; }
  [[nodiscard]] const ClientCounters& get_counters() const { return counters_; }
  [[nodiscard]] WorkerId get_worker() const { return worker_; }
  [[nodiscard]] const Commit& get_commit() const { return commit_; }
  [[nodiscard]] bool is_stopped() const { return is_stopped_; }
  [[nodiscard]] bool uses_groups() const { return groups_ranges_ && are_servers_shared(); }
  /// The wall clock, advanced to that of other clients. It orders the pushes that wait: see PushQueue.
  [[nodiscard]] Duration get_push_time() const { return transport_.get_wall_time() + push_clock_offset_; }

  /// Whether a fragment has recently waited at a head, or was likely to.
  [[nodiscard]] bool are_fragments_queued() const { return transport_.get_time() < queueing_deadline_; }
  void record_queued_fragment();
  /// Whether the SendWindow of the range at the start of the fragment's arc has space for it.
  [[nodiscard]] bool can_send_fragment(const Buffer& fragment);

  /// Every later transmission of a kStage, kPull or kCommit request carries `commit`.
  void set_commit(const Commit& commit) { commit_ = commit; }
  /// Lets the router create `table` on the ranges that lack it. Call it before a request names the table.
  void add_table(const TableRecord& table) { tables_.add_table(table); }
  [[nodiscard]] const KnownTables& get_tables() const { return tables_; }
  /// Ignores a map that is not newer.
  void update_map(const ClusterMap& map);
  void schedule_map_poll() { map_fetcher_.schedule_poll(); }
  /// Call it before a timeout cancels `group`. Short timeouts would otherwise keep a silent server from being probed.
  void probe_overdue_members(const RequestGroup& group);
  /// Cancels all requests and closes the connections.
  void stop();

 private:
  friend class RequestGroup;

  /// Sends kCreateTable requests. The tag is the id of the request that waits for the table.
  class TableCreator final : public RequestGroup {
    using RequestGroup::RequestGroup;
    void handle_reply(const Reply& reply) override;
  };

  // router.cc: sending and resending.
  void submit_request(RequestGroup& group, Buffer frame, uint64_t tag, Duration delay, const Arc& row_arc = {});
  void insert_request(PendingRequest request, Duration delay);
  void erase_request(PendingRequest& request);
  void reroute_request(PendingRequest& request);
  void cancel_requests(const RequestGroup& group);
  void abandon_request(PendingRequest& request);
  [[nodiscard]] SendWindow& get_window(uint32_t range_index) { return routes_.get_route(range_index).progress.window; }
  [[nodiscard]] size_t get_max_window_bytes() const {
    return SendWindow::compute_max_bytes(routes_.get_map().ranges.size());
  }
  [[nodiscard]] bool are_servers_shared() const { return reported_client_count_ >= shared_client_count_; }
  void transmit_batch();
  /// `requests` are of one range group. Returns false if they should be sent singly.
  bool try_transmit_group(std::span<PendingRequest* const> requests);
  void transmit_request(PendingRequest& request);
  /// Returns the frame to send.
  Buffer prepare_transmission(PendingRequest& request, const RouteTable::EntryPoint& entry_point);
  /// Whether the next transmission of `request` should await a reservation at the head.
  [[nodiscard]] bool needs_announcement(const PendingRequest& request) const;
  void delay_request(PendingRequest& request, Duration delay);
  void schedule_retry(PendingRequest& request, Duration min_delay = {});
  void restart_timeout(PendingRequest& request);
  /// The head has `request` in its queue, so a duplicate would only waste the link.
  void postpone_timeout(PendingRequest& request);
  void handle_deadline(PendingRequest& request);
  void record_link_backlog(RouteTable::Peer& peer, Duration backlog) const;
  /// The time that `request` may wait in its chain according to the members' recent reports, or 0 without congestion.
  [[nodiscard]] Duration estimate_chain_backlog(const PendingRequest& request);
  /// The usual latency is no sign of a failure, and polls and probes would add to the load that causes it.
  [[nodiscard]] Duration get_tolerated_latency() const;
  void handle_timer();
  void handle_map_update(ConnectionId connection, const ClusterMap& map);

  // router_input.cc: the events of connections.
  void handle_open(ConnectionId connection) override { routes_.mark_open(connection); }
  void handle_frame(ConnectionId connection, Buffer frame) override;
  void handle_close(ConnectionId connection, CloseReason reason) override;
  /// Returns false if `frame` is malformed.
  bool handle_reply(ConnectionId connection, const Buffer& frame);
  bool handle_refusal(ConnectionId connection, PendingRequest& request, const Buffer& frame);
  void handle_deferral(PendingRequest& request);
  void release_commit(PendingRequest& request);
  void complete_request(PendingRequest& request, const Buffer& frame);
  void fail_request(PendingRequest& request, Status status, std::span<const std::byte> body = {});
  [[nodiscard]] Status describe_missing_table(TableId table) const;
  void adopt_definition(PendingRequest& request, const TableRecord& table);
  void create_missing_tables(PendingRequest& request, const std::vector<TableId>& tables);

  Transport& transport_;
  std::function<void(const Status&)> handle_failure_;
  WorkerId worker_;
  bool permits_merging_;
  bool groups_ranges_;
  uint64_t shared_client_count_;
  uint64_t reported_client_count_ = 0;  // In the last reply.
  bool is_batching_ = false;
  bool is_stopped_ = false;
  std::vector<PendingRequest*> batch_;
  RouteTable routes_;
  MapFetcher map_fetcher_;
  RetryQuota duplicate_quota_;
  RetryQuota probe_quota_;
  RequestTable requests_;
  KnownTables tables_;
  Commit commit_;
  Duration smoothed_latency_{};
  Duration push_clock_offset_{};
  TimePoint queueing_deadline_ = TimePoint::min();
  TimePoint announcement_deadline_ = TimePoint::min();  // Until then, some head's queue counts as full.
  ClientCounters counters_;
  Timer timer_;
  TableCreator table_creator_{*this};
};

}  // namespace chainps
