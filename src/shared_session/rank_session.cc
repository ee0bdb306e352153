#include "shared_session/rank_session.h"

namespace chainps {

static_assert(to_underlying(Session::kOpenCall) == RankResponse::kOpenId);

RankSession::RankSession(const HostThreads& threads, const SessionOptions& options, uint32_t rank_count,
                         uint32_t local_rank, Completion open_completion)
    : loop_(threads.loop),
      secret_(threads.secret),
      hello_{.local_rank = local_rank,
             .rank_count = rank_count,
             .worker_name = options.worker_name,
             .atomicity = options.atomicity,
             .bfloat16 = options.bfloat16,
             .has_pending_steps = options.stops_at_failed_push},
      rendezvous_name_(make_rendezvous_name(options.manager_addresses, options.worker_name)),
      connect_timer_(loop_, [this] { connect_host(); }) {
  calls_[RankResponse::kOpenId] = {.operation = RankOperation::kTables,
                                   .handler = [completion = std::move(open_completion)](const RankResponse& response) {
                                     completion(response.status);
                                   }};
  if (local_rank == 0)
    host_ = std::make_unique<SessionHost>(threads, options, hello_, std::bind_front(&RankSession::stop_calls, this));
  connect_timer_.fire_within(0s);
}

void RankSession::connect_host() try {
  if (!stop_reason_.is_ok()) return;
  // While its own host is not listening, rank 0 would reach that of another process.
  LocalSocket socket = !host_ || host_->is_listening() ? LocalSocket::connect_to(rendezvous_name_) : LocalSocket();
  if (!socket.is_open()) return connect_timer_.fire_within(kRendezvousRetryInterval);
  if (!socket.is_peer_same_user())
    throw_error(StatusCode::kUnauthenticated, "another user's process has the Unix socket @{}", rendezvous_name_);
  transcript_ = {.rank_nonce = generate_nonce(), .rank_address = socket.get_local_name()};
  is_host_authenticated_ = false;
  hello_.nonce = transcript_.rank_nonce;
  hello_.proof.clear();
  channel_ =
      std::make_unique<LocalChannel>(loop_, std::move(socket), std::bind_front(&RankSession::handle_response, this),
                                     std::bind_front(&RankSession::handle_close, this));
  channel_->send_message(hello_);
} catch (const Error& error) {
  stop_calls(error.get_status());
}

CallId RankSession::start_call(RankRequest request, Lease lease, ResponseHandler handler) {
  request.id = ++last_call_id_;
  if (!stop_reason_.is_ok()) {
    RankResponse response{.status = stop_reason_};
    handler(response);
    return CallId{request.id};
  }
  FileDescriptor descriptor = lease ? lease->segment->take_descriptor() : FileDescriptor();
  request.slot_index = lease ? lease->slot_index : 0;
  request.replaces_segment = static_cast<bool>(descriptor);
  calls_[request.id] = {request.operation, std::move(lease), std::move(handler)};
  channel_->send_message(request, std::move(descriptor));
  return CallId{request.id};
}

void RankSession::cancel_call(CallId call, Status status) {
  const auto entry = calls_.find(to_underlying(call));
  if (entry == calls_.end() || !entry->second.handler) return;
  if (host_) {
    status.message += host_->describe_delay();
  } else if (!is_open_) {
    status.message += channel_ && channel_->is_open()
                          ? "; local_rank 0 still waits for other ranks, or for the cluster"
                          : "; no process of this user on this machine is waiting for ranks as local_rank 0";
  }
  if (is_open_) channel_->send_message(RankRequest{.id = entry->first, .operation = RankOperation::kCancel});
  RankResponse response{.status = std::move(status)};
  const ResponseHandler handler = std::exchange(entry->second.handler, {});
  const bool ends_session = !is_open_ || entry->second.operation == RankOperation::kClose;
  handler(response);
  if (ends_session) stop_calls({StatusCode::kClosed, "the client is closed"});
}

// Invariant: the session opens only with a host that has proved the secret, since it receives this rank's rows.
void RankSession::answer_challenge(const RankResponse& challenge) {
  if (!challenge.status.is_ok()) return stop_calls(challenge.status);
  transcript_.host_nonce = challenge.nonce;
  if (!is_valid_proof(challenge.proof, secret_, Prover::kHost, transcript_)) {
    return stop_calls(make_status(StatusCode::kUnauthenticated,
                                  "local_rank 0 of the shared session {:?} has a different cluster secret",
                                  hello_.worker_name));
  }
  is_host_authenticated_ = true;
  hello_.proof = compute_proof(secret_, Prover::kRank, transcript_);
  channel_->send_message(hello_);
}

void RankSession::handle_response(std::span<const std::byte> message) {
  auto response = decode_local_message<RankResponse>(message);
  if (!is_host_authenticated_) return answer_challenge(response);
  const auto entry = calls_.extract(response.id);
  if (!entry) throw_error(StatusCode::kInvalidArgument, "the response {} has no request", response.id);
  const auto& [operation, lease, handler] = entry.mapped();
  const bool is_opening = !std::exchange(is_open_, true);
  if (is_opening) cluster_id_ = response.cluster_id;
  if (is_opening || operation == RankOperation::kPush) last_step_ = std::max(last_step_, response.last_step);
  counters_ = response.counters;
  if (operation == RankOperation::kClose) stop_calls({StatusCode::kClosed, "the client is closed"});
  if (is_opening && !response.status.is_ok()) stop_calls(response.status);
  if (handler) handler(response);
}

void RankSession::handle_close(const std::string& cause) {
  if (!is_open_) return connect_timer_.fire_within(kRendezvousRetryInterval);
  stop_calls(make_status(StatusCode::kClosed,
                         "local_rank 0 of the shared session {:?} {}; restart all its ranks, whose last_step then "
                         "tells which pushes were applied",
                         hello_.worker_name,
                         cause.empty() ? "has exited or closed its client" : "was disconnected: " + cause));
}

void RankSession::stop_calls(const Status& reason) {
  if (stop_reason_.is_ok()) stop_reason_ = reason;
  if (channel_) channel_->close_socket();
  while (!calls_.empty()) {
    const auto entry = calls_.extract(calls_.begin());
    RankResponse response{.status = reason};
    if (entry.mapped().handler) entry.mapped().handler(response);
  }
}

}  // namespace chainps
