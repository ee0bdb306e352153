#pragma once

#include <map>
#include <memory>
#include <optional>

#include "client/call_state.h"

namespace chainps {

/// Assigns steps to a client's pushes and recognizes repeats, so that a caller's own retry loop applies nothing twice.
class StepTracker {
 public:
  using Push = std::shared_ptr<CallState>;

  /// `last_step` is that of the worker's earlier processes.
  explicit StepTracker(uint64_t last_step = 0);

  [[nodiscard]] uint64_t get_last_step() const { return last_push_->step; }
  [[nodiscard]] uint64_t get_highest_step() const;

  void set_min_default_step(uint64_t step) { min_default_step_ = step; }

  /// Gives `push` its step and returns it, or returns the earlier push that it repeats. Throws for an invalid step.
  Push submit_push(const Push& push, std::optional<uint64_t> step);
  /// Call it in step order, after setting the status. The step of a push that is not committed may be used again.
  void complete_push(const Push& push, bool is_committed);

  /// The caller stopped waiting for `push`, and does not know its outcome.
  void mark_timed_out(const Push& push) { timed_out_pushes_[push->step] = push; }
  /// The caller has received the outcome of `push`.
  void mark_reported(const Push& push);
  /// Returns the error of the first failed push of which the caller knows nothing, or kOk. Forgets all such pushes.
  Status take_unreported_failure();

 private:
  [[nodiscard]] Push find_push(uint64_t step) const;

  uint64_t min_default_step_ = 0;
  Push last_push_;
  std::map<uint64_t, Push> pending_pushes_;
  std::map<uint64_t, Push> timed_out_pushes_;
  std::map<uint64_t, Push> unreported_failures_;
};

}  // namespace chainps
