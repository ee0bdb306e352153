#pragma once

#include <deque>
#include <vector>

#include "session/bulk_transfer.h"
#include "session/commit_sender.h"
#include "session/push_guard.h"
#include "session/range_call.h"
#include "session/recovery.h"

namespace chainps {

/// Stages a worker's pushes, up to kMaxPendingPushes at a time, and completes them in the order of submission.
///
/// Invariant: an ordered write (see is_ordered_write()) is applied after every push that was acknowledged to any worker
/// before it began, and before every push that begins after it has completed. Other pushes are acknowledged while they
/// are only staged, so it is sent after a barrier on its ranges, and completes once those have applied it. The barrier
/// precedes the staging, because a recovery may commit a staged push at any time. No later push is sent meanwhile, so
/// no staged fragment waits for a barrier, and barriers cannot wait for each other.
///
/// Invariant: a push is sent only once all fragments of the earlier ones are. Each range's SendWindow therefore serves
/// the oldest push first, and no push waits for the window that a later one holds.
class PushPipeline {
 public:
  using ReplyObserver = std::function<void(const Reply&)>;

  /// Starts the recovery that opens the session. `handle_state` is called with kOk once that has succeeded, and with
  /// an error if the pipeline can never push again; the session must then call stop().
  PushPipeline(Router& router, WorkerId worker, OwnerNumber owner, Atomicity atomicity, Completion handle_state);

  /// `observer` receives the acknowledgement of each fragment. With `step` 0, the session keeps its last step.
  void submit_push(std::vector<Buffer> fragments, uint64_t step, Completion completion, ReplyObserver observer = {},
                   std::shared_ptr<PushGuard> guard = {}, ScaledParts scaled_parts = {});
  /// Calls `completion` once every push submitted so far has completed.
  void await_pushes(Completion completion);
  /// Has the next guarded push read the row of its guard again.
  void reset_guards();
  /// Invariant from then on: no push is applied after one with a step has failed. A caller that does not await each
  /// push can therefore resume after the last step.
  void stop_at_failed_push() { stops_at_failed_push_ = true; }
  void postpone_commits() { commit_sender_.postpone_commits(); }
  [[nodiscard]] std::vector<Buffer> build_flush_requests() const { return commit_sender_.build_flush_requests(); }
  [[nodiscard]] const Ballot& get_ballot() const { return recovery_.get_ballot(); }
  /// Completes all current and future pushes with `reason`, whatever their outcome.
  void stop(const Status& reason);

 private:
  enum class OrderPhase : uint8_t { kUnordered, kNeedsBarrier, kInBarrier, kAfterBarrier, kCommitted };

  struct Push final : RequestGroup {
    Push(PushPipeline& pipeline, std::vector<Buffer> fragments, uint64_t step, Completion completion);
    void handle_reply(const Reply& reply) override { pipeline.handle_stage_reply(*this, reply); }
    [[nodiscard]] bool is_failed_step() const { return fragments.empty() && !outcome.is_ok() && !keeps_last_step; }

    PushPipeline& pipeline;
    std::vector<Buffer> fragments;       // Empty if the entry only waits for its turn to report `outcome`.
    std::vector<size_t> unsent_indexes;  // The next fragment of each range whose window is full.
    std::optional<BulkTransfer> bulk_transfer;
    OrderPhase order_phase = OrderPhase::kUnordered;
    uint64_t step;
    bool keeps_last_step = step == 0;
    Completion completion;
    ReplyObserver observer;
    std::shared_ptr<PushGuard> guard;
    ScaledParts scaled_parts;
    uint64_t sequence = 0;               // 0 until the push is sent under the current ballot.
    Status outcome;                      // While there are fragments, a refusal that recovery may still overrule.
    std::optional<Duration> start_time;  // Decided when it is first sent. A recovery keeps it.
    bool was_sent = false;
    bool is_sent_alone = false;  // No other push is in flight with it.
  };

  void handle_stage_reply(Push& push, const Reply& reply);
  [[nodiscard]] bool is_active() const { return is_open_ && stop_reason_.is_ok() && !recovery_.has_pending_requests(); }
  void advance_window();
  void cancel_pushes_after_failure();
  [[nodiscard]] bool can_send_next_push() const;
  /// Returns false if `push` must wait for a barrier.
  bool pass_barrier(const Push& push);
  void handle_barrier(const Status& status);
  /// Returns false if `push` must wait for the row of its guard.
  bool apply_guard(Push& push);
  void handle_guard_verification(const Status& status);
  void send_push(Push& push);
  void assign_start_time(Push& push);
  /// Sends the fragments of one range from `index` on, and records the first for which its window has no space.
  void send_range_fragments(Push& push, size_t index);
  /// Sends what the windows permit of the only push that may have unsent fragments.
  void resume_last_push();
  void send_fragment(Push& push, const Buffer& fragment, uint64_t tag);
  void commit_push(const Push& push);
  /// Asks the ranges of the committed `push` to apply it now.
  void request_application(Push& push);
  void complete_first_push();
  void start_recovery();
  void handle_recovery(const Status& status);
  void isolate_competing_pushes();
  void apply_recovery(Push& push);
  void send_heartbeats();

  Router& router_;
  Atomicity atomicity_;
  Completion handle_state_;
  Recovery recovery_;
  CommitSender commit_sender_;
  GuardVerifier guard_verifier_;
  std::optional<BarrierCall> barrier_;  // Set while it runs.
  std::deque<Push> pushes_;
  size_t sent_count_ = 0;  // The length of the prefix of pushes_ that needs no sending under the current ballot.
  Push* partly_sent_push_ = nullptr;
  uint64_t last_sequence_ = 0;
  uint64_t heartbeat_sequence_ = 0;  // The value of last_sequence_ one heartbeat interval ago.
  TimePoint progress_time_;  // When a push was last sent with none before it, had a fragment staged, or was committed.
  Duration last_start_time_{};
  bool stops_at_failed_push_ = false;
  Status failed_step_outcome_;  // Of the first that has left pushes_.
  bool is_open_ = false;
  bool is_advancing_ = false;
  Status stop_reason_;
  Timer heartbeat_timer_;
};

}  // namespace chainps
