#pragma once

#include <memory>

#include "client/commands.h"

namespace chainps {

/// Runs a client's commands on its I/O thread: in a Session of its own, or in one that it shares with other ranks.
/// The getters require an open session.
class SessionBackend {
 public:
  virtual ~SessionBackend() = default;

  /// Sets CallState::id of each call that can be cancelled.
  virtual void start_submission(Submission submission, const CompletionFactory& make_completion) = 0;
  /// Completes `call` with `status` and what is known about its delay, unless it has completed.
  virtual void cancel_call(CallId call, Status status) = 0;

  [[nodiscard]] virtual ClusterId get_cluster_id() const = 0;
  [[nodiscard]] virtual WorkerId get_worker() const = 0;
  [[nodiscard]] virtual uint64_t get_last_step() const = 0;
  /// Null for a shared session, whose host divides the rows.
  [[nodiscard]] virtual std::shared_ptr<const RangeIndex> get_range_index() const = 0;
  [[nodiscard]] virtual ClientCounters get_counters() const = 0;
};

/// `open_completion` is that of the call Session::kOpenCall.
std::unique_ptr<SessionBackend> open_own_session(Transport& transport, const SessionOptions& options,
                                                 Completion open_completion);

}  // namespace chainps
