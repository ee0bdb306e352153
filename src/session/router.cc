#include "session/router.h"

#include <boost/container/small_vector.hpp>

#include "base/containers.h"
#include "base/error.h"
#include "base/test_hooks.h"
#include "session/backoff.h"
#include "wire/bfloat16_frames.h"
#include "wire/sections.h"

namespace chainps {
namespace {

constexpr Backoff kRefusalBackoff{2ms, 200ms};
/// Scaled by the RetryBudget, these add to the delay of each retry, to the timeout, and to kMinScanInterval.
constexpr Duration kRetryPacing = 25ms;
constexpr Duration kTimeoutPacing = 100ms;
constexpr Duration kScanPacing = 5ms;
/// A silent server is usually evicted by then. An earlier duplicate would only add to the backlog of its failover.
constexpr Duration kMinTimeout = 500ms;
constexpr Duration kMaxTimeout = 5s;
/// A timeout causes no duplicate while its connection has more than this queued.
constexpr size_t kMaxQueuedBytes = 256 * kKiB;
constexpr Duration kMaxCongestedBacklog = 1min;
/// A request that is overdue by this much makes the client poll for a newer map.
constexpr Duration kSubscriptionThreshold = 50ms;
/// A request that is overdue by this much makes the client probe the members.
constexpr Duration kStallThreshold = 100ms;
/// The same for a request that its caller cancels.
constexpr Duration kCancelledStallThreshold = 5ms;
constexpr Duration kMinProbeTimeout = 250ms;
/// Enough for the ranges of one failed server. If many more requests are overdue, the cause is usually congestion, and
/// a probe of every peer would be several times the packets of the call itself.
constexpr size_t kMaxPendingProbes = 10;
/// Relaying this much costs a server as much as the socket write and read that a range group saves.
constexpr size_t kMaxGroupedBytesPerWrite = 32 * kKiB;
/// A smaller fragment costs the links little more than an announcement and its replies. It needs no slow start, and no
/// announcement unless a queue is full.
constexpr size_t kMinAnnouncedBytes = 2 * kKiB;
/// One timer serves all requests. It scans them at least this often, and at most once per kMinScanInterval.
constexpr Duration kMaxScanInterval = 50ms;
constexpr Duration kMinScanInterval = 1ms;

ClientId select_client_id(Transport& transport, ClientId client) {
  return client != ClientId{} ? client : ClientId{transport.generate_random() | kToolClientBit};
}

bool has_sections(Operation operation) { return operation == Operation::kStage || operation == Operation::kPull; }

bool carries_commit(Operation operation) { return has_sections(operation) || operation == Operation::kCommit; }

/// Whether a merged range may answer the requests for each of its parts as if they were for all of it. It would report
/// its staged rows twice, or delete a worker's home record.
bool may_repeat_on_range(const PendingRequest& request) {
  if (request.operation == Operation::kCloseSession)
    return is_anonymous(get_header<RequestHeader>(request.frame).worker);
  return request.operation != Operation::kFence;
}

bool is_serving(const RangeConfig& range) { return !range.is_lost && !range.members.empty(); }

void count_transmission(const PendingRequest& request, ClientCounters& counters) {
  if (request.was_sent) {
    ++counters.retry_count;
  } else if (request.operation == Operation::kStage) {
    ++counters.update_message_count;
  } else if (request.operation == Operation::kPull) {
    ++counters.pull_message_count;
  } else if (request.operation == Operation::kCommit) {
    ++counters.commit_message_count;
  }
}

}  // namespace

Router::Router(Transport& transport, const ClusterMap& map, RouterOptions options)
    : transport_(transport),
      handle_failure_(std::move(options.handle_failure)),
      worker_(options.worker),
      permits_merging_(options.merge_pushes),
      groups_ranges_(options.group_ranges),
      shared_client_count_(options.shared_client_count),
      routes_(transport, *this,
              {map.cluster_id, select_client_id(transport, options.client), options.coalesce,
               map.origin.restore_generation},
              map),
      map_fetcher_(transport, routes_, options.managers),
      timer_(transport, [this] { handle_timer(); }) {}

void Router::update_map(const ClusterMap& map) {
  const ClusterMap& current = routes_.get_map();
  // etcd was rolled back, and the managers return to this cluster once they hear one of its servers.
  if (contains_value(current.origin.replaced_clusters, map.cluster_id)) return;
  if (map.cluster_id != current.cluster_id) {
    return handle_failure_(make_status(StatusCode::kWrongCluster, "the cluster id has changed from {:016x} to {:016x}",
                                       to_underlying(current.cluster_id), to_underlying(map.cluster_id)));
  }
  if (map.version <= current.version || !validate_successor_map(current, map).is_ok()) return;
  routes_.adopt_map(map);
  requests_.for_each_request([this](PendingRequest& request) { reroute_request(request); });
  transmit_batch();
  // A split or a merge moves requests to other ranges.
  routes_.for_each_range({}, [this](uint32_t range_index) { get_window(range_index).clear_bytes(); });
  requests_.for_each_request(
      [this](const PendingRequest& request) { get_window(request.range_index).add_bytes(request.window_bytes); });
}

void Router::record_queued_fragment() {
  queueing_deadline_ = std::max(queueing_deadline_, transport_.get_time() + 2 * kQueueNoticeInterval);
}

bool Router::can_send_fragment(const Buffer& fragment) {
  const RingPosition position = get_header<RequestHeader>(fragment).arc.first;
  const SendWindow& window = get_window(routes_.get_range_index()->find_range_index(position));
  // While a queue is full, pipelining gains nothing, and the heads' lower limits for it would leave their links idle.
  if (transport_.get_time() < announcement_deadline_ && !is_large_fragment(fragment))
    return window.has_space(fragment.size(), 0);
  const size_t slow_start_bytes = fragment.size() < kMinAnnouncedBytes ? SIZE_MAX : window.get_slow_start_bytes();
  return window.has_space(SendWindow::count_bytes(fragment), std::min(slow_start_bytes, get_max_window_bytes()));
}

void Router::probe_overdue_members(const RequestGroup& group) {
  const Duration tolerated_latency = get_tolerated_latency();
  const TimePoint overdue_send_time = transport_.get_time() - tolerated_latency - kCancelledStallThreshold;
  size_t pending_probe_count = routes_.count_pending_probes();
  requests_.for_each_request([&](const PendingRequest& request) {
    if (request.group != &group || !request.is_in_flight() || request.send_time > overdue_send_time) return;
    map_fetcher_.schedule_poll();
    if (pending_probe_count >= kMaxPendingProbes) return;
    pending_probe_count +=
        routes_.probe_members(routes_.get_route(request.range_index), kMinProbeTimeout + tolerated_latency);
  });
}

void Router::stop() {
  is_stopped_ = true;
  requests_.for_each_request([this](PendingRequest& request) { erase_request(request); });
  routes_.close_connections();
  map_fetcher_.stop();
}

void Router::submit_request(RequestGroup& group, Buffer frame, uint64_t tag, Duration delay, const Arc& row_arc) {
  if (is_stopped_) return;
  const RequestHeader header = get_header<RequestHeader>(frame);
  routes_.for_each_range(header.arc, [&](uint32_t range_index) {
    const RangeConfig& range = routes_.get_map().ranges[range_index];
    const Arc arc = may_address_part_of_range(header.operation) ? range.arc.intersect(header.arc) : range.arc;
    Buffer part = arc == header.arc ? std::exchange(frame, {}) : restrict_request(frame, range.id, arc);
    if (has_sections(header.operation) && count_rows(part) == 0) return;
    insert_request({.group = &group,
                    .frame = std::move(part),
                    .tag = tag,
                    .arc = arc,
                    .row_arc = arc.intersect(row_arc),
                    .operation = header.operation,
                    .range_index = range_index,
                    .epoch = range.epoch},
                   delay);
  });
}

void Router::insert_request(PendingRequest request, Duration delay) {
  RangeProgress& progress = routes_.get_route(request.range_index).progress;
  if (request.operation == Operation::kPull) {
    request.value_bytes = count_reply_bytes(request.frame);
    request.minimum_index = progress.highest_index;
  } else if (request.operation == Operation::kStage) {
    request.window_bytes = SendWindow::count_bytes(request.frame);
    progress.window.add_bytes(request.window_bytes);
  }
  if (carries_commit(request.operation)) {
    request.commit_sequence = commit_.sequence;
    // A fragment with a start time may wait at the head until the previous push is applied, so it cannot deliver that
    // commit.
    if (!get_header<RequestHeader>(request.frame).get_push_start_time()) progress.sent_commit = commit_.sequence;
  }

  const bool may_poll = has_sections(request.operation) && are_servers_shared();
  transport_.add_pending_request(may_poll ? request.frame.size() + request.value_bytes : 0);
  PendingRequest& inserted = requests_.insert_request(std::move(request));
  if (delay > Duration{}) return delay_request(inserted, delay);
  if (is_batching_ && is_serving(routes_.get_map().ranges[inserted.range_index])) return batch_.push_back(&inserted);
  transmit_request(inserted);
}

void Router::erase_request(PendingRequest& request) {
  get_window(request.range_index).remove_bytes(request.window_bytes);
  requests_.erase_request(request);
  transport_.remove_pending_request();
  if (requests_.is_empty()) timer_.cancel();
}

void Router::reroute_request(PendingRequest& request) {
  request.range_index = routes_.get_range_index()->find_range_index(request.arc.first);
  const RangeConfig& range = routes_.get_map().ranges[request.range_index];
  if (!routes_.is_aligned(request.arc) && !may_repeat_on_range(request)) {
    delay_request(request, {});  // handle_deadline() fails it.
  } else if (range.arc != request.arc && range.epoch != request.epoch) {
    // It gets a new id, because a late reply of one part of a merge would not confirm the commit for the others.
    record_probe(range.arc.contains(request.arc) ? "request_for_merged_part" : "request_divided_after_split");
    const PendingRequest original = request;
    erase_request(request);
    submit_request(*original.group, original.frame, original.tag, {}, original.row_arc);
  } else if (range.epoch != request.epoch) {
    request.epoch = range.epoch;
    request.refusal_count = request.timeout_count = 0;
    // A zone's failure makes every client resend most requests. With few clients, the gateway's hops would cost more.
    const bool is_grouped = routes_.get_budget().get_factor() > 1 && uses_groups() && carries_commit(request.operation);
    if (is_grouped && is_serving(range)) return batch_.push_back(&request);
    transmit_request(request);
  } else if (request.is_in_flight() && !routes_.has_connection(request.entry_point.connection)) {
    record_probe("gateway_replaced");
    transmit_request(request);
  }
}

void Router::cancel_requests(const RequestGroup& group) {
  requests_.for_each_request([&](PendingRequest& request) {
    if (request.group == &group) abandon_request(request);
  });
}

void Router::abandon_request(PendingRequest& request) {
  RangeProgress& progress = routes_.get_route(request.range_index).progress;
  progress.sent_commit = progress.confirmed_commit;
  erase_request(request);
}

void Router::transmit_batch() {
  is_batching_ = false;
  const auto get_group_index = [this](const PendingRequest* request) {
    return routes_.get_route(request->range_index).group_index;
  };
  std::ranges::stable_sort(batch_, {}, get_group_index);
  for (auto first = batch_.begin(); first != batch_.end();) {
    const auto last = std::ranges::upper_bound(first, batch_.end(), get_group_index(*first), {}, get_group_index);
    const std::span requests(std::exchange(first, last), last);
    if (try_transmit_group(requests)) continue;
    for (PendingRequest* request : requests) transmit_request(*request);
  }
  batch_.clear();
}

bool Router::try_transmit_group(std::span<PendingRequest* const> requests) {
  boost::container::small_vector<const RouteTable::Peer*, 8> direct_writes;
  size_t byte_count = 0;
  bool prefers_gateway = false;
  for (const PendingRequest* request : requests) {
    if (needs_announcement(*request)) return false;
    const RouteTable::Route& route = routes_.get_route(request->range_index);
    routes_.connect_participants(route);
    const RouteTable::Peer* head = route.members.front();
    if (!routes_.get_hello().coalesce || !contains_value(direct_writes, head)) direct_writes.push_back(head);
    byte_count += request->frame.size() + request->value_bytes;
    prefers_gateway = prefers_gateway || routes_.prefers_gateway(route);
  }
  if (direct_writes.size() < 2 && !prefers_gateway) return false;
  if (byte_count > kMaxGroupedBytesPerWrite * direct_writes.size()) return false;
  const ConnectionId connection = routes_.connect_group(routes_.get_route(requests.front()->range_index));
  if (connection == ConnectionId{}) return false;

  boost::container::small_vector<Buffer, 3> frames;
  for (PendingRequest* request : requests) {
    frames.push_back(
        prepare_transmission(*request, {connection, routes_.get_route(request->range_index).group_gateway}));
    if (request != requests.back()) get_header<RequestHeader>(frames.back()).flags |= kGroupContinues;
  }
  transport_.send_frames(connection, {frames.data(), frames.size()});
  return true;
}

void Router::transmit_request(PendingRequest& request) {
  if (!is_serving(routes_.get_map().ranges[request.range_index])) return schedule_retry(request);
  RouteTable::Route& route = routes_.get_route(request.range_index);
  const bool needs_gateway = request.timeout_count > 0 || request.operation == Operation::kDigest;
  RouteTable::EntryPoint entry_point = routes_.select_entry_point(route, needs_gateway);
  if (is_bug_seeded("pull_straight_to_tail") && request.value_bytes > 0 && !route.members.back()->connections.empty()) {
    request.minimum_index = kNoLogIndex;
    entry_point = {route.members.back()->connections.front()};
  }
  transport_.send_frame(entry_point.connection, prepare_transmission(request, entry_point));
}

// Invariant: under overload, a client sends no payload that a head would discard. The clients' connections far
// outnumber the chain links, so such payloads would take nearly all of a server's bandwidth.
bool Router::needs_announcement(const PendingRequest& request) const {
  if (request.operation != Operation::kStage || request.flow == FragmentFlow::kRequested) return false;
  const bool was_refused = request.flow != FragmentFlow::kSent && request.frame.size() >= kMinAnnouncedBytes;
  return (was_refused || transport_.get_time() < announcement_deadline_) &&
         classify_request(request.frame) != RequestClass::kOther && !is_bug_seeded("no_fragment_announcement");
}

Buffer Router::prepare_transmission(PendingRequest& request, const RouteTable::EntryPoint& entry_point) {
  const RangeConfig& range = routes_.get_map().ranges[request.range_index];
  // Only the version of the server at the other end is known, so that must be the head.
  const bool is_announced = needs_announcement(request) &&
                            entry_point.gateway.value_or(GatewayAddress{}).member_index == 0 &&
                            transport_.get_protocol_version(entry_point.connection) >= kAnnouncementVersion;
  const bool is_retransmission = request.was_sent;
  Buffer frame;
  if (is_announced) {
    record_probe("fragment_announced");
    frame = encode_frame(get_header<RequestHeader>(request.frame), uint64_t{request.frame.size()});
    get_header<RequestHeader>(frame).operation = Operation::kAnnounceFragment;
  } else {
    count_transmission(request, counters_);
    // The transport may still hold the earlier transmission.
    if (std::exchange(request.was_sent, true)) request.frame = Buffer::copy_from(request.frame.get_bytes());
    frame = request.frame;
  }
  request.flow = is_announced ? FragmentFlow::kAnnounced : FragmentFlow::kSent;
  request.state = RequestState::kInFlight;
  request.send_time = transport_.get_time();
  // It is fixed now, because a stall also delays the other replies of a group, which raises the smoothed latency.
  request.subscription_time = request.send_time + get_tolerated_latency() + kSubscriptionThreshold;
  request.has_probed = request.is_queued = false;
  restart_timeout(request);

  auto& header = get_header<RequestHeader>(frame);
  header.range = range.id;
  header.epoch = range.epoch;
  header.client = routes_.get_hello().client;
  header.request_id = request.id;
  request.entry_point = entry_point;
  header.set_gateway(entry_point.gateway);
  header.flags &= ~(kMergeable | kGroupContinues);
  if (permits_merging_ && !is_retransmission && header.flags == kApplyOnArrival && request.arc == range.arc)
    header.flags |= kMergeable;
  if (carries_commit(request.operation)) {
    header.worker = worker_;
    header.commit = commit_;
  }
  return frame;
}

void Router::delay_request(PendingRequest& request, Duration delay) {
  request.state = RequestState::kDelayed;
  request.deadline = transport_.get_time() + delay;
  timer_.fire_within(delay);
}

void Router::schedule_retry(PendingRequest& request, Duration min_delay) {
  const Duration pacing = routes_.get_budget().get_extra_delay(kRetryPacing);
  const Backoff backoff{kRefusalBackoff.initial_delay + pacing, kRefusalBackoff.max_delay + pacing};
  delay_request(request, min_delay + backoff.draw_delay(transport_, request.refusal_count++));
  map_fetcher_.schedule_poll();
}

void Router::restart_timeout(PendingRequest& request) {
  const RetryBudget& budget = routes_.get_budget();
  const Backoff timeout{kMinTimeout + budget.get_extra_delay(kTimeoutPacing) + 2 * smoothed_latency_, kMaxTimeout};
  request.deadline = transport_.get_time() + timeout.draw_delay(transport_, request.timeout_count);
  timer_.fire_within(budget.scale_interval(kMaxScanInterval));
}

void Router::postpone_timeout(PendingRequest& request) {
  request.is_queued = true;
  restart_timeout(request);
  request.deadline += kQueueNoticeInterval;
}

void Router::handle_deadline(PendingRequest& request) {
  const RangeConfig& range = routes_.get_map().ranges[request.range_index];
  if (range.is_lost) {
    map_fetcher_.schedule_poll();  // The range returns if a crash verdict is withdrawn.
    return fail_request(request, make_status(StatusCode::kDataLoss, "range {} is lost: all its replicas have failed",
                                             to_underlying(range.id)));
  }
  if (!get_header<RequestHeader>(request.frame).is_addressed_to(range.arc)) {
    record_probe("recovery_meets_merge");
    // As after a stale ballot, a recovery starts again under a new one.
    const Ballot ballot;
    return fail_request(request,
                        make_status(StatusCode::kConflict, "range {} has been merged", to_underlying(range.id)),
                        std::as_bytes(std::span(&ballot, 1)));
  }
  // A request that was refused for its epoch would be refused again, until the announced map resends it.
  const bool is_duplicate = request.is_in_flight() || map_fetcher_.is_outdated();
  const TimePoint now = transport_.get_time();
  if (is_duplicate && !duplicate_quota_.is_available(now, routes_.get_budget(), routes_.get_map())) {
    request.deadline = duplicate_quota_.get_period_end();
    return timer_.fire_within(std::min(request.deadline - now, routes_.get_budget().scale_interval(kMaxScanInterval)));
  }
  if (request.is_in_flight()) {
    const ConnectionId connection = request.entry_point.connection;
    if (routes_.try_abort_handshake(connection)) return handle_close(connection, CloseReason::kBroken);
    const size_t unsent_bytes = transport_.get_path_statistics(connection).unsent_bytes;
    if (transport_.get_queued_bytes(connection) + unsent_bytes > kMaxQueuedBytes) return restart_timeout(request);
    // A duplicate would wait behind the original and lengthen the backlog, until the links carry only duplicates.
    // The request may still have been lost, so it is resent once it is kMaxTimeout older than the backlog explains.
    const Duration backlog = estimate_chain_backlog(request);
    if (backlog > Duration{} && transport_.get_time() - request.send_time < backlog + kMaxTimeout) {
      record_probe("request_waits_for_backlog");
      request.has_probed = false;  // The next deadline needs a new report.
      return restart_timeout(request);
    }
    record_probe("request_timed_out");
    ++request.timeout_count;
  }
  if (is_duplicate) duplicate_quota_.record_messages(now, routes_.get_budget(), 1);
  transmit_request(request);
}

void Router::record_link_backlog(RouteTable::Peer& peer, Duration backlog) const {
  if (backlog < kMinCongestedBacklog) return;
  peer.link_backlog = std::min(backlog, kMaxCongestedBacklog);
  peer.backlog_report_time = transport_.get_time();
}

Duration Router::estimate_chain_backlog(const PendingRequest& request) {
  const auto& members = routes_.get_route(request.range_index).members;
  Duration result{};
  for (const RouteTable::Peer* member : members) {
    const Duration backlog = std::ssize(members) * member->link_backlog;
    if (transport_.get_time() - member->backlog_report_time < kMinTimeout + backlog) result = std::max(result, backlog);
  }
  return result;
}

Duration Router::get_tolerated_latency() const {
  return std::min(2 * smoothed_latency_, routes_.get_budget().scale_interval(kMinTimeout));
}

void Router::handle_timer() {
  const TimePoint now = transport_.get_time();
  const Duration tolerated_latency = get_tolerated_latency();
  const TimePoint overdue_send_time = now - tolerated_latency;
  const Duration stall_threshold = routes_.get_budget().scale_interval(kStallThreshold);
  const Duration max_scan_interval = routes_.get_budget().scale_interval(kMaxScanInterval);
  const Duration min_scan_interval = kMinScanInterval + routes_.get_budget().get_extra_delay(kScanPacing);
  size_t pending_probe_count = routes_.count_pending_probes();
  requests_.for_each_request([&](PendingRequest& request) {
    const Duration overdue_duration = request.is_in_flight() ? overdue_send_time - request.send_time : Duration{};
    if (request.is_in_flight() && request.subscription_time <= now) map_fetcher_.schedule_poll();
    if (overdue_duration >= stall_threshold && !request.has_probed && pending_probe_count < kMaxPendingProbes &&
        probe_quota_.is_available(now, routes_.get_budget(), routes_.get_map())) {
      request.has_probed = true;
      const size_t probe_count =
          routes_.probe_members(routes_.get_route(request.range_index), kMinProbeTimeout + tolerated_latency);
      pending_probe_count += probe_count;
      probe_quota_.record_messages(now, routes_.get_budget(), probe_count);
    }
    if (request.deadline <= now) return handle_deadline(request);
    timer_.fire_within(std::clamp(request.deadline - now, min_scan_interval, max_scan_interval));
  });
}

}  // namespace chainps
