#include "session/push_pipeline.h"

#include <ranges>
#include <set>

#include "base/check.h"
#include "base/test_hooks.h"
#include "session/backoff.h"
#include "session/push_builder.h"

namespace chainps {
namespace {

constexpr Duration kClientHeartbeatInterval = kOwnerSilenceTimeout / 5;
/// A short cut should cost no recovery. Others then wait about as long as for a worker that is silent everywhere.
constexpr Duration kCutOffTimeout = kOwnerSilenceTimeout - kClientHeartbeatInterval;
constexpr Backoff kPreemptionBackoff{1ms, 20ms};
constexpr Duration kLostRangeRetryDelay = 1s;
constexpr uint64_t kPlaceholderTag = UINT32_MAX;

bool have_equal_arcs(const Buffer& first, const Buffer& second) {
  return get_header<RequestHeader>(first).arc == get_header<RequestHeader>(second).arc;
}

}  // namespace

PushPipeline::Push::Push(PushPipeline& pipeline, std::vector<Buffer> fragments, uint64_t step, Completion completion)
    : RequestGroup(pipeline.router_),
      pipeline(pipeline),
      fragments(std::move(fragments)),
      step(step),
      completion(std::move(completion)) {}

PushPipeline::PushPipeline(Router& router, WorkerId worker, OwnerNumber owner, Atomicity atomicity,
                           Completion handle_state)
    : router_(router),
      atomicity_(atomicity),
      handle_state_(std::move(handle_state)),
      recovery_(router, worker, owner, [this](const Status& status) { handle_recovery(status); }),
      commit_sender_(router),
      guard_verifier_(router, [this](const Status& status) { handle_guard_verification(status); }),
      heartbeat_timer_(router.get_transport(), [this] { send_heartbeats(); }) {
  recovery_.start_attempt();
  if (is_anonymous(worker)) commit_sender_.keep_heads_connected();
}

void PushPipeline::submit_push(std::vector<Buffer> fragments, uint64_t step, Completion completion,
                               ReplyObserver observer, std::shared_ptr<PushGuard> guard, ScaledParts scaled_parts) {
  if (!stop_reason_.is_ok()) return completion(stop_reason_);
  Push& push = pushes_.emplace_back(*this, std::move(fragments), step, std::move(completion));
  push.observer = std::move(observer);
  push.guard = std::move(guard);
  push.scaled_parts = std::move(scaled_parts);
  if (!push.fragments.empty() && is_ordered_write(push.fragments.front()))
    push.order_phase = is_bug_seeded("write_skips_barrier") ? OrderPhase::kAfterBarrier : OrderPhase::kNeedsBarrier;
  advance_window();
}

void PushPipeline::await_pushes(Completion completion) { submit_push({}, 0, std::move(completion)); }

void PushPipeline::reset_guards() {
  guard_verifier_.reset();
  advance_window();
}

void PushPipeline::stop(const Status& reason) {
  if (stop_reason_.is_ok()) stop_reason_ = reason;
  recovery_.cancel_requests();
  guard_verifier_.reset();
  barrier_.reset();
  partly_sent_push_ = nullptr;
  while (!pushes_.empty()) {
    pushes_.front().outcome = stop_reason_;
    complete_first_push();
  }
  // A lost range may return. No manager recovers a worker that keeps pulling, so its fragments would block sync().
  if (reason.code == StatusCode::kDataLoss) recovery_.start_attempt(kLostRangeRetryDelay);
}

void PushPipeline::handle_stage_reply(Push& push, const Reply& reply) {
  if (reply.status.code == StatusCode::kDataLoss) return handle_state_(reply.status);
  if (push.order_phase == OrderPhase::kCommitted) {
    if (!reply.status.is_ok()) return start_recovery();  // That applies it too.
    return advance_window();
  }
  if (reply.status.code == StatusCode::kConflict) {
    record_probe("worker_fenced");
    return start_recovery();
  }
  if (!reply.status.is_ok() && push.outcome.is_ok()) {
    record_probe("push_refused");
    push.outcome = reply.status;
    // Another transmission of the refused fragment may be staged, so only recovery can declare the push failed.
    if (atomicity_ == Atomicity::kPush) return start_recovery();
    // Some range must record the sequence before it is committed, or a successor of this process would reuse it.
    send_fragment(push, build_push(*router_.get_routes().get_range_index(), {}).front(), kPlaceholderTag);
  }
  if (reply.status.is_ok()) progress_time_ = router_.get_transport().get_time();
  if (reply.status.is_ok() && push.observer) push.observer(reply);
  if (partly_sent_push_ != nullptr) resume_last_push();
  if (!push.has_pending_requests() || sent_count_ < pushes_.size()) advance_window();
}

void PushPipeline::advance_window() {
  // The outer call also handles the pushes that a completion submits.
  if (std::exchange(is_advancing_, true)) return;
  while (is_active() && !pushes_.empty()) {
    if (stops_at_failed_push_) cancel_pushes_after_failure();
    Push& push = pushes_.front();
    if (!push.fragments.empty()) {
      if (push.sequence == 0 || push.has_pending_requests() || &push == partly_sent_push_) break;
      if (push.order_phase != OrderPhase::kCommitted) commit_push(push);
      if (push.order_phase == OrderPhase::kAfterBarrier) request_application(push);
      if (push.has_pending_requests()) break;
    }
    complete_first_push();
  }
  is_advancing_ = false;

  while (can_send_next_push() && pass_barrier(pushes_[sent_count_]) && apply_guard(pushes_[sent_count_]))
    send_push(pushes_[sent_count_++]);
}

void PushPipeline::cancel_pushes_after_failure() {
  const Status* failure = &failed_step_outcome_;
  for (Push& push : pushes_) {
    if (failure->is_ok() && push.is_failed_step()) failure = &push.outcome;
    if (failure->is_ok() || push.fragments.empty()) continue;
    // A push fails before it is sent, or in a recovery, which has then dropped all later ones too.
    CHAINPS_CHECK(push.sequence == 0);
    push.fragments.clear();
    push.outcome = {failure->code, "an earlier push has failed: " + failure->message};
  }
}

// One barrier serves all writes that have been submitted, so a series of asynchronous ones does not pay one each.
bool PushPipeline::pass_barrier(const Push& push) {
  const bool needs_barrier =
      push.order_phase == OrderPhase::kNeedsBarrier || push.order_phase == OrderPhase::kInBarrier;
  if (!needs_barrier || push.fragments.empty()) return true;
  if (barrier_) return false;
  BarrierScope scope;
  for (Push& write : pushes_) {
    if (write.order_phase != OrderPhase::kNeedsBarrier) continue;
    write.order_phase = OrderPhase::kInBarrier;
    for (const Buffer& fragment : write.fragments) scope.add_fragment(fragment);
  }
  barrier_.emplace(router_, std::bind_front(&PushPipeline::handle_barrier, this), std::move(scope));
  barrier_->start();
  return false;
}

void PushPipeline::handle_barrier(const Status& status) {
  barrier_.reset();
  if (status.code == StatusCode::kDataLoss) return handle_state_(status);
  for (Push& write : pushes_) {
    if (write.order_phase != OrderPhase::kInBarrier) continue;
    write.order_phase = OrderPhase::kAfterBarrier;
    if (status.is_ok()) continue;
    write.outcome = status;
    write.fragments.clear();
  }
  advance_window();
}

bool PushPipeline::apply_guard(Push& push) {
  if (!push.guard || push.fragments.empty()) return true;
  if (!guard_verifier_.is_decided(push.guard)) {
    guard_verifier_.start_verification(push.guard);
    return false;
  }
  if (push.guard->is_violated) push.fragments = build_push(*router_.get_routes().get_range_index(), {});
  return true;
}

void PushPipeline::handle_guard_verification(const Status& status) {
  if (status.code == StatusCode::kDataLoss) return handle_state_(status);
  if (!status.is_ok() && sent_count_ < pushes_.size() && pushes_[sent_count_].guard) {
    pushes_[sent_count_].outcome = status;
    pushes_[sent_count_].fragments.clear();
  }
  advance_window();
}

bool PushPipeline::can_send_next_push() const {
  if (!is_active() || sent_count_ == pushes_.size() || partly_sent_push_ != nullptr) return false;
  // The last step is known only once all earlier pushes have their outcomes.
  if (const Push& push = pushes_[sent_count_]; push.keeps_last_step && !push.fragments.empty() && sent_count_ > 0)
    return false;
  // Invariant: a push reaches all heads at about its start time. If it waited for a window after that, it would pass
  // pushes that other heads have admitted, and one of them would have to be aborted.
  const auto has_window = [this](const Buffer& fragment) {
    return get_header<RequestHeader>(fragment).is_extra_fragment() || router_.can_send_fragment(fragment);
  };
  if (router_.are_fragments_queued() && !std::ranges::all_of(pushes_[sent_count_].fragments, has_window)) return false;
  // Invariant: a worker's pushes are applied in step order. Fragments that are applied on arrival have no commit to
  // order them, and a refusal, a retry or merging lets one overtake another.
  const bool is_serial =
      atomicity_ == Atomicity::kRange || pushes_.front().is_sent_alone || pushes_[sent_count_].is_sent_alone;
  return last_sequence_ < router_.get_commit().sequence + (is_serial ? 1 : kMaxPendingPushes);
}

void PushPipeline::send_push(Push& push) {
  if (push.fragments.empty()) return;
  // Until every range has resolved, one may still hold an aborted fragment with the sequence that this push reuses.
  CHAINPS_CHECK(is_open_ && !recovery_.has_pending_requests());
  if (last_sequence_ == router_.get_commit().sequence) progress_time_ = router_.get_transport().get_time();
  push.sequence = ++last_sequence_;
  if (push.keeps_last_step) push.step = router_.get_commit().step;
  for (const Buffer& fragment : push.fragments) router_.get_tables().update_fragment(fragment, push.scaled_parts);
  size_t byte_count = 0;
  for (const Buffer& fragment : push.fragments) byte_count += fragment.size();
  if (byte_count >= kMinLargeCallBytes && !push.bulk_transfer) push.bulk_transfer.emplace(router_);
  // Only a head that receives a fragment directly can merge it.
  std::optional<Router::Batch> batch;
  if (atomicity_ == Atomicity::kPush) batch.emplace(router_);
  if (!std::exchange(push.was_sent, true)) assign_start_time(push);
  push.unsent_indexes.clear();
  for (size_t index = 0; index < push.fragments.size(); ++index) {
    if (index == 0 || !have_equal_arcs(push.fragments[index - 1], push.fragments[index]))
      send_range_fragments(push, index);
  }
  if (!push.unsent_indexes.empty()) partly_sent_push_ = &push;
  heartbeat_timer_.fire_within(router_.get_routes().get_budget().scale_interval(kClientHeartbeatInterval));
}

// A start time costs a fragment its commit and its entry in the relay caches, so only those that may wait have one.
// Invariant: all fragments of a push have the same start time or none, because all heads must order it alike.
void PushPipeline::assign_start_time(Push& push) {
  if (atomicity_ != Atomicity::kPush) return;
  if (std::ranges::any_of(push.fragments, is_large_fragment)) router_.record_queued_fragment();
  // Invariant: no push precedes one whose commit it needs, even if the clock steps back. It would keep its turn until a
  // timeout. A push without a start time precedes all others, so it follows no pending push that has one.
  const bool follows_start_time = !is_bug_seeded("start_times_end_in_a_pipeline") &&
                                  std::ranges::any_of(pushes_ | std::views::take(sent_count_),
                                                      [](const Push& other) { return other.start_time.has_value(); });
  if (!router_.are_fragments_queued() && !follows_start_time) return;
  push.start_time = last_start_time_ = std::max(last_start_time_, router_.get_push_time());
}

// A fragment's tag is its index.
void PushPipeline::send_range_fragments(Push& push, size_t index) {
  const std::vector<Buffer>& fragments = push.fragments;
  for (const Buffer& first = fragments[index]; index < fragments.size() && have_equal_arcs(first, fragments[index]);
       ++index) {
    if (!router_.can_send_fragment(fragments[index])) return push.unsent_indexes.push_back(index);
    send_fragment(push, fragments[index], index);
  }
}

void PushPipeline::resume_last_push() {
  Push& push = *partly_sent_push_;
  for (const size_t index : std::exchange(push.unsent_indexes, {})) send_range_fragments(push, index);
  if (push.unsent_indexes.empty()) partly_sent_push_ = nullptr;
}

void PushPipeline::send_fragment(Push& push, const Buffer& fragment, uint64_t tag) {
  auto& header = get_header<RequestHeader>(fragment);
  header.flags = (header.flags & kBfloat16Reply) | (atomicity_ == Atomicity::kRange ? kApplyOnArrival : 0);
  header.ballot = recovery_.get_ballot();
  header.sequence = push.sequence;
  header.step = push.step;
  if (push.start_time) header.set_push_start_time(*push.start_time);
  push.send_request(fragment, tag);
}

void PushPipeline::commit_push(const Push& push) {
  // A commit applies every staged fragment up to it, so a push commits only after its predecessor, and only once all
  // its own fragments are staged.
  CHAINPS_CHECK(push.sequence == router_.get_commit().sequence + 1 && !push.has_pending_requests());
  CHAINPS_CHECK(push.unsent_indexes.empty());
  router_.set_commit({push.sequence, push.step});
  progress_time_ = router_.get_transport().get_time();
  if (atomicity_ == Atomicity::kRange) return;
  for (const Buffer& fragment : push.fragments) commit_sender_.require_commit(get_header<RequestHeader>(fragment));
  commit_sender_.schedule_commits();
}

void PushPipeline::request_application(Push& push) {
  push.order_phase = OrderPhase::kCommitted;
  if (atomicity_ == Atomicity::kRange || is_bug_seeded("write_completes_when_staged")) return;
  const Router::Batch batch(router_);
  for (const Buffer& fragment : push.fragments) {
    const auto& header = get_header<RequestHeader>(fragment);
    if (!header.is_extra_fragment())
      push.send_request(make_request({.operation = Operation::kCommit, .arc = header.arc}));
  }
}

void PushPipeline::complete_first_push() {
  if (failed_step_outcome_.is_ok() && pushes_.front().is_failed_step()) failed_step_outcome_ = pushes_.front().outcome;
  const Completion completion = std::move(pushes_.front().completion);
  const Status outcome = std::move(pushes_.front().outcome);
  pushes_.pop_front();
  if (sent_count_ > 0) --sent_count_;
  if (pushes_.empty()) {
    heartbeat_timer_.cancel();
    commit_sender_.cancel_notifications();
  }
  completion(outcome);
}

void PushPipeline::start_recovery() {
  for (Push& push : pushes_) push.cancel_requests();
  partly_sent_push_ = nullptr;
  guard_verifier_.reset();
  recovery_.start_attempt();
}

void PushPipeline::handle_recovery(const Status& status) {
  if (status.code == StatusCode::kConflict) {
    return recovery_.start_attempt(
        kPreemptionBackoff.draw_delay(router_.get_transport(), recovery_.get_attempt_count()));
  }
  if (!status.is_ok()) return handle_state_(status);
  // Only a session that has started afresh has a commit that this process never sent. Its pushes may have been applied.
  if (is_open_ && recovery_.get_commit().sequence > last_sequence_) {
    return handle_state_(
        {StatusCode::kSuperseded,
         "'chainps forget-workers' has deleted the session, so the outcome of its pending pushes is unknown"});
  }

  router_.set_commit(recovery_.get_commit());
  last_sequence_ = recovery_.get_commit().sequence;
  sent_count_ = 0;
  isolate_competing_pushes();
  for (Push& push : pushes_) {
    if (push.sequence != 0) apply_recovery(push);
  }
  if (!std::exchange(is_open_, true)) handle_state_({});
  advance_window();
}

// Staged fragments reserve memory, so a push may have been refused for the rows of another that the recovery has
// dropped. Such a refusal is final only for a push that was in flight alone.
void PushPipeline::isolate_competing_pushes() {
  const auto is_dropped = [this](const Push& push) { return push.sequence > recovery_.get_commit().sequence; };
  const auto lacks_memory = [](const Push& push) { return push.outcome.code == StatusCode::kResourceExhausted; };
  auto dropped_pushes = pushes_ | std::views::filter(is_dropped);
  if (std::ranges::distance(dropped_pushes) < 2 || std::ranges::none_of(dropped_pushes, lacks_memory)) return;
  for (Push& push : dropped_pushes) {
    push.is_sent_alone = true;
    if (lacks_memory(push)) push.outcome = {};
  }
}

// Decides a push that was sent under the previous ballot, or prepares to send it again.
void PushPipeline::apply_recovery(Push& push) {
  const uint64_t sequence = std::exchange(push.sequence, 0);
  if (atomicity_ == Atomicity::kRange) {
    // Recovery has erased the record of which ranges applied it, so a retry could apply it twice.
    push.outcome = {StatusCode::kConflict,
                    "a recovery interrupted the push; with atomicity \"range\" it may be partly applied"};
  } else if (sequence <= recovery_.get_commit().sequence) {
    push.outcome = {};
  } else if (push.outcome.is_ok()) {
    record_probe("push_resent_after_recovery");
    if (push.order_phase == OrderPhase::kCommitted) push.order_phase = OrderPhase::kAfterBarrier;
    // The transport may still hold the earlier transmission.
    for (Buffer& fragment : push.fragments) fragment = Buffer::copy_from(fragment.get_bytes());
    return;
  }
  push.fragments.clear();
}

// While a push waits for one range, the other ranges must not report its fragments as abandoned.
void PushPipeline::send_heartbeats() {
  if (pushes_.empty()) return;
  if (router_.get_commit().sequence < std::exchange(heartbeat_sequence_, last_sequence_)) {
    const bool is_cut_off = router_.get_transport().get_time() - progress_time_ >= kCutOffTimeout &&
                            router_.get_routes().has_unreachable_range() &&
                            !is_bug_seeded("cut_off_worker_keeps_its_push");
    router_.get_routes().send_to_all_peers(encode_message(ClientHeartbeat{is_cut_off}));
    commit_sender_.notify_silent_heads();
  }
  heartbeat_timer_.fire_within(router_.get_routes().get_budget().scale_interval(kClientHeartbeatInterval));
}

}  // namespace chainps
