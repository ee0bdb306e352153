#include "base/error.h"
#include "base/test_hooks.h"
#include "session/router.h"
#include "wire/listing_messages.h"
#include "wire/map_frames.h"
#include "wire/sections.h"

namespace chainps {
namespace {

constexpr Duration kMaxRetryDelay = 1s;
/// After a deferral. It outlasts the rest of that push and the computation of a step.
constexpr Duration kAnnouncementDuration = 5s;
/// A clock that is advanced to this time cannot overflow.
constexpr Duration kMaxAdoptedPushTime = Duration::max() / 2;

bool is_valid_result(const PendingRequest& request, std::span<const std::byte> body) {
  switch (request.operation) {
    case Operation::kPull:
      return body.size() == round_up(request.value_bytes, kFrameAlignment);
    case Operation::kFence:
      return decode_value<FenceReply>(body).has_value();
    case Operation::kBarrier:
      return decode_value<BarrierReply>(body).has_value();
    case Operation::kDigest:
      return decode_value<DigestReply>(body).has_value();
    case Operation::kListRows:
      return decode_value<ListRowsReply>(body).has_value();
    case Operation::kListSessions:
      return decode_value<ListSessionsReply>(body).has_value();
    default:
      return true;
  }
}

/// Passes the decoded `body` to `handler`. Returns false if it is malformed.
template <class Body, class Handler>
bool dispatch_body(std::span<const std::byte> body, const Handler& handler) {
  const std::optional<Body> value = decode_value<Body>(body);
  if (value) handler(*value);
  return value.has_value();
}

}  // namespace

void Router::handle_frame(ConnectionId connection, Buffer frame) {
  routes_.get_peer(connection).silence_deadline.reset();
  if (get_frame_type(frame) == FrameType::kReply) {
    map_fetcher_.record_reply(connection, smoothed_latency_);
    if (handle_reply(connection, frame)) return;
  } else if (const auto notice = decode_message<MapNotice>(frame)) {
    record_link_backlog(routes_.get_peer(connection), notice->link_backlog);
    return map_fetcher_.handle_announcement(connection, notice->version);
  } else if (auto update = decode_message<MapUpdate>(frame)) {
    if (update->is_delta() && update->map.version <= routes_.get_map().version) return;
    ClusterMap map;
    if (expand_map_update(routes_.get_map(), *std::move(update), map)) return handle_map_update(connection, map);
    return transport_.send_frame(connection, encode_message(MapRequest{}));
  } else if (const auto advice = decode_message<GatewayAdvice>(frame)) {
    return routes_.adopt_advice(connection, *advice);
  } else if (decode_message<ClientHeartbeat>(frame)) {
    return transport_.send_frame(connection, encode_message(ClientHeartbeat{}));
  } else if (const auto error = decode_message<ConnectionError>(frame)) {
    if (error->status.code == StatusCode::kWrongCluster) return handle_failure_(error->status);
  }
  transport_.close_connection(connection);
  handle_close(connection, CloseReason::kMalformed);
}

void Router::handle_map_update(ConnectionId connection, const ClusterMap& map) {
  bool is_stalled = false;
  requests_.for_each_request([&](const PendingRequest& request) {
    is_stalled = is_stalled || (request.is_in_flight() && request.subscription_time <= transport_.get_time());
  });
  // The requests may now be resent to a second failed server, whose eviction follows within milliseconds.
  if (is_stalled && map.version > routes_.get_map().version)
    transport_.send_frame(connection, encode_message(MapRequest{map.version}));
  update_map(map);
}

void Router::handle_close(ConnectionId connection, CloseReason /*reason*/) {
  const RouteTable::Peer* peer = &routes_.get_peer(connection);
  const bool was_open = routes_.remove_connection(connection);
  if (was_open) map_fetcher_.schedule_poll();  // The next call should not be the one to discover a failover.
  requests_.for_each_request([&](PendingRequest& request) {
    if (!request.is_in_flight()) return;
    const RouteTable::Route& route = routes_.get_route(request.range_index);
    const auto& [entry_connection, gateway] = request.entry_point;
    if (entry_connection == connection) return schedule_retry(request);
    const bool may_answer = &routes_.get_peer(entry_connection) == peer || (!gateway && route.members.back() == peer);
    if (was_open && may_answer) schedule_retry(request);
  });
}

bool Router::handle_reply(ConnectionId connection, const Buffer& frame) {
  if (frame.size() < sizeof(ReplyHeader)) return false;
  const auto& header = get_header<ReplyHeader>(frame);
  PendingRequest* request = requests_.find_request(header.request_id);
  const Operation operation = header.operation == Operation::kAnnounceFragment ? Operation::kStage : header.operation;
  // It comes from the head, so the tail's answer may already have completed the request.
  if (header.code == ReplyCode::kLaterPush) {
    if (operation == Operation::kStage) record_queued_fragment();
    // The fragment may wait longer behind those that were requested before it than it has waited for its request.
    if (transport_.get_time() < announcement_deadline_) announcement_deadline_ = queueing_deadline_;
    if (request != nullptr && request->operation == Operation::kStage && request->is_in_flight())
      postpone_timeout(*request);
    return dispatch_body<Duration>(get_body<ReplyHeader>(frame), [&](Duration start_time) {
      const Duration time = std::clamp(start_time, Duration{}, kMaxAdoptedPushTime);
      push_clock_offset_ = std::max(push_clock_offset_, time - transport_.get_wall_time());
    });
  }
  // Request ids are not reused, so this also discards the replies to requests of earlier ballots.
  if (request == nullptr) return true;
  if (header.client != routes_.get_hello().client || operation != request->operation) return false;
  reported_client_count_ = header.client_count;
  routes_.set_client_count(header.client_count);
  if (header.code != ReplyCode::kOk) return handle_refusal(connection, *request, frame);

  if (!is_valid_result(*request, get_body<ReplyHeader>(frame))) return false;
  if (header.index < request->minimum_index) {
    schedule_retry(*request);
  } else {
    complete_request(*request, frame);
  }
  return true;
}

bool Router::handle_refusal(ConnectionId connection, PendingRequest& request, const Buffer& frame) {
  const ReplyCode code = get_header<ReplyHeader>(frame).code;
  const std::span<const std::byte> body = get_body<ReplyHeader>(frame);
  switch (code) {
    case ReplyCode::kRetry:
      if (request.operation == Operation::kStage) release_commit(request);
      if (!request.is_in_flight()) return true;
      if (request.operation == Operation::kStage) {
        get_window(request.range_index).record_refusal(get_max_window_bytes());
        request.flow = FragmentFlow::kRefused;
      }
      // A head refuses the entries that a congested link holds up. Prompt retries would take that link's bandwidth.
      // But one of protocol version 4 refuses a fragment in its queue only once it has space for the retry.
      if (request.is_queued) request.refusal_count = 0;
      schedule_retry(request,
                     request.is_queued ? Duration{} : std::min(estimate_chain_backlog(request), kMaxRetryDelay));
      return true;
    case ReplyCode::kDeferred:
      if (request.is_in_flight()) handle_deferral(request);
      return request.operation == Operation::kStage;
    case ReplyCode::kSendFragment:
      // A repeated announcement may be answered twice.
      if (request.is_in_flight() && request.flow != FragmentFlow::kSent) {
        request.flow = FragmentFlow::kRequested;
        transmit_request(request);
      }
      return request.operation == Operation::kStage;
    case ReplyCode::kApplying:
      if (request.is_in_flight()) transmit_request(request);
      return true;
    case ReplyCode::kWrongRoute:
      return dispatch_body<MapVersion>(body, [&](MapVersion version) {
        map_fetcher_.handle_announcement(connection, version);
        // A server spreads its replies over all connections of a client.
        if (request.is_in_flight() &&
            &routes_.get_peer(request.entry_point.connection) == &routes_.get_peer(connection)) {
          schedule_retry(request);
        }
      });
    case ReplyCode::kStaleBallot:
      return dispatch_body<Ballot>(body, [&](const Ballot&) {
        fail_request(request, {StatusCode::kConflict, "the session has another ballot"}, body);
      });
    case ReplyCode::kSuperseded:
      fail_request(request, {StatusCode::kSuperseded, "a newer client has connected with the same worker_id"});
      return true;
    case ReplyCode::kNoSession:
      // kConflict makes a push start a recovery, whose fence meets the same refusal.
      fail_request(request, {request.operation == Operation::kStage ? StatusCode::kConflict : StatusCode::kNotFound,
                             "a range has no record of the session"});
      return true;
    case ReplyCode::kUnknownTable:
      return dispatch_body<std::vector<TableId>>(
          body, [&](const std::vector<TableId>& tables) { create_missing_tables(request, tables); });
    case ReplyCode::kAlteredTable:
      return request.operation == Operation::kStage &&
             dispatch_body<TableRecord>(body, [&](const TableRecord& table) { adopt_definition(request, table); });
    case ReplyCode::kDroppedTable:
      return dispatch_body<TableId>(body, [&](TableId table) { fail_request(request, describe_missing_table(table)); });
    case ReplyCode::kInvalidRequest:
    case ReplyCode::kMemoryLimit:
      return dispatch_body<std::string>(body, [&](const std::string& cause) {
        const bool is_full = code == ReplyCode::kMemoryLimit;
        fail_request(request, {is_full ? StatusCode::kResourceExhausted : StatusCode::kInvalidArgument, cause});
      });
    default:
      return false;
  }
}

void Router::handle_deferral(PendingRequest& request) {
  announcement_deadline_ = queueing_deadline_ = transport_.get_time() + kAnnouncementDuration;
  postpone_timeout(request);
  if (std::exchange(request.flow, FragmentFlow::kDeferred) == FragmentFlow::kDeferred) return;
  release_commit(request);
  get_window(request.range_index).record_refusal(get_max_window_bytes());
}

// The head may refuse a fragment until the commit that it carries has released an earlier push, so CommitSender takes
// that over.
void Router::release_commit(PendingRequest& request) {
  RangeProgress& progress = routes_.get_route(request.range_index).progress;
  if (std::exchange(request.commit_sequence, 0) == progress.sent_commit)
    progress.sent_commit = progress.confirmed_commit;
}

void Router::complete_request(PendingRequest& request, const Buffer& frame) {
  const LogIndex index = get_header<ReplyHeader>(frame).index;
  std::span<const std::byte> body = get_body<ReplyHeader>(frame);
  RangeProgress& progress = routes_.get_route(request.range_index).progress;
  progress.highest_index = std::max(progress.highest_index, index);
  progress.window.record_acknowledgement(request.window_bytes);
  progress.confirmed_commit = std::max(progress.confirmed_commit, request.commit_sequence);
  if (request.is_in_flight()) smoothed_latency_ += (transport_.get_time() - request.send_time - smoothed_latency_) / 8;

  if (request.operation == Operation::kPull) body = body.first(request.value_bytes);
  const Reply reply{
      {}, request.operation == Operation::kPull ? request.row_arc : request.arc, request.tag, index, body, &frame};
  RequestGroup& group = *request.group;
  if (request.operation != Operation::kDigest) erase_request(request);
  group.handle_reply(reply);
}

void Router::fail_request(PendingRequest& request, Status status, std::span<const std::byte> body) {
  const Reply reply{std::move(status), request.arc, request.tag, kNoLogIndex, body};
  RequestGroup& group = *request.group;
  abandon_request(request);
  group.handle_reply(reply);
}

Status Router::describe_missing_table(TableId table) const {
  const TableRecord* record = tables_.find_table(table);
  return record == nullptr ? make_status(StatusCode::kNotFound, "table id {} is unknown", to_underlying(table))
                           : make_status(StatusCode::kNotFound, "table {:?} was dropped", record->spec.name);
}

// Invariant: one push meets one definition. Other ranges may have staged their fragments under the earlier one, so
// kConflict makes the push start a recovery, which either finds it complete or drops it all to be sent again.
void Router::adopt_definition(PendingRequest& request, const TableRecord& table) {
  record_probe("definition_adopted");
  tables_.add_table(table);
  const bool is_atomic = (get_header<RequestHeader>(request.frame).flags & kApplyOnArrival) == 0;
  if (is_atomic && !is_bug_seeded("push_mixes_definitions"))
    return fail_request(request, {StatusCode::kConflict, "the table has a later definition"});
  request.frame = Buffer::copy_from(request.frame.get_bytes());  // The transport may still hold it.
  tables_.update_fragment(request.frame);
  if (request.is_in_flight()) transmit_request(request);
}

void Router::create_missing_tables(PendingRequest& request, const std::vector<TableId>& tables) {
  const RequestHeader header{.operation = Operation::kCreateTable, .arc = request.arc};
  for (const TableId& table : tables) {
    const TableRecord* record = tables_.find_table(table);
    if (record == nullptr) return fail_request(request, describe_missing_table(table));
    // The request is resent once, after the last creation. If that overtakes another, the range names the table again.
    const bool is_last = &table == &tables.back();
    if (is_last) {
      request.state = RequestState::kAwaitingTables;
      request.deadline = TimePoint::max();
    }
    table_creator_.send_request(encode_frame(header, *record), is_last ? request.id : 0);
  }
}

void Router::TableCreator::handle_reply(const Reply& reply) {
  Router& router = get_router();
  PendingRequest* request = router.requests_.find_request(reply.tag);
  if (request == nullptr || request->is_in_flight()) return;
  if (!reply.status.is_ok()) return router.fail_request(*request, reply.status);
  router.transmit_request(*request);
}

}  // namespace chainps
