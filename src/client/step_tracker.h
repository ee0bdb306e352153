#pragma once

#include <map>
#include <memory>
#include <optional>

#include "client/call_state.h"

namespace chainps {

/// Assigns steps to a client's pushes and recognizes repeats, so that a caller's own retry loop applies nothing twice.
///
/// Invariants, without which a caller would resend a gradient that was applied, or not resend one that was not:
/// - The default step depends only on the caller's earlier calls, and never on when their outcomes arrive.
/// - A rank of a shared session adopts the common step of each push, so all ranks count alike.
/// - Every push takes a step, whoever refuses its values, so a caller can count its batches by steps.
/// - A step whose push has timed out is not reused until the caller has received that push's outcome.
/// - Every failure is reported, unless the caller has submitted the same push again. A flush reports only those that
///   no call, future or completion does.
class StepTracker {
 public:
  using Push = std::shared_ptr<CallState>;

  /// `last_step` is that of the worker's earlier processes.
  explicit StepTracker(uint64_t last_step = 0);

  [[nodiscard]] uint64_t get_last_step() const { return last_push_->get_final_step(); }
  /// The highest step that is pending or acknowledged.
  [[nodiscard]] uint64_t get_highest_step() const;
  /// Returns the pending push that `later_push_count` others follow, or null.
  [[nodiscard]] Push find_pending_push(size_t later_push_count) const;
  /// Whether submit_push() would start a new push for `step`.
  [[nodiscard]] bool is_unused_step(uint64_t step) const;

  /// Whether a push is pending or has failed, and the caller has received neither its error nor a timeout.
  [[nodiscard]] bool has_unreported_pushes() const;

  void set_min_default_step(uint64_t step) { min_default_step_ = step; }

  /// Gives `push` its step and returns it, or returns the earlier push that it repeats. Throws for an invalid step.
  Push submit_push(const Push& push, std::optional<uint64_t> step);
  /// Lets `push`, whose values the client has refused, take its step as if the servers had refused it.
  void refuse_push(const Push& push, std::optional<uint64_t> step);
  /// Call it in step order, after setting the status. The step of a push that is not committed may be used again.
  void complete_push(const Push& push, bool is_committed);

  /// Each wait for `push` lies between these two calls. Without `has_outcome`, it has timed out or was interrupted.
  static void begin_wait(const Push& push) { ++push->waiter_count; }
  void end_wait(const Push& push, bool has_outcome);
  /// The caller has received the outcome of `push`.
  void mark_reported(const Push& push);
  /// The result of the latest call for `push` has not reached the caller.
  void mark_interrupted(const Push& push);
  /// Permits pushes without a step again, for a caller who has learned the outcomes in another way.
  void forget_timed_out_pushes() { timed_out_pushes_.clear(); }
  /// Returns the errors of the failed pushes that nothing else reports, under the code of the first, or kOk.
  /// Records those pushes in `flush`.
  Status take_unreported_failures(CallState* flush = nullptr);
  /// The status of `flush` has not reached the caller, so the next flush reports the same pushes.
  void restore_unreported_failures(CallState& flush);

 private:
  [[nodiscard]] uint64_t select_default_step(const CallState& push) const;
  [[nodiscard]] Push find_push(uint64_t step) const;
  [[nodiscard]] Push find_unreported_failure(const CallState& repeat) const;
  [[nodiscard]] bool is_timed_out(const Push& push) const;
  void mark_timed_out(const Push& push);
  void add_unreported_failure(const Push& push);

  uint64_t min_default_step_ = 0;
  uint64_t highest_submitted_step_;
  Push last_push_;
  Push awaited_failure_;  // The latest push, if it has the highest submitted step and a wait has reported its abort.
  std::map<uint64_t, Push> pending_pushes_;
  std::map<uint64_t, Push> timed_out_pushes_;
  std::multimap<uint64_t, Push> unreported_failures_;
};

}  // namespace chainps
