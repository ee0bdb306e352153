#pragma once

#include <deque>
#include <memory>
#include <mutex>
#include <string_view>

#include "base/steady_condition.h"
#include "client/event_loop_thread.h"
#include "client/session_backend.h"
#include "client/step_tracker.h"
#include "net/cluster_file.h"

namespace chainps {

struct Deadline {
  Duration timeout;
  TimePoint time;
  bool is_blocking = false;  // The caller waits for the call's outcome, and not only for its submission.
};

/// The error of a blocking flush. A language binding that cannot deliver it calls mark_interrupted() on the future.
class FlushError : public Error {
 public:
  FlushError(const Status& status, Future future) : Error(status), future_(std::move(future)) {}

  [[nodiscard]] const Future& get_future() const { return future_; }

 private:
  Future future_;
};

/// Connects the callers' threads with the SessionBackend on the I/O thread. Shared by a Client and its futures, and
/// thread-safe. close() must be called before it is destroyed.
class ClientCore : public std::enable_shared_from_this<ClientCore> {
 public:
  using Call = std::shared_ptr<CallState>;

  static std::shared_ptr<ClientCore> connect(const ClusterFile& cluster, ClientOptions options);

  [[nodiscard]] const ClientOptions& get_options() const { return options_; }
  [[nodiscard]] ClusterId get_cluster_id() const { return cluster_id_; }
  [[nodiscard]] WorkerId get_worker() const { return worker_; }
  [[nodiscard]] std::shared_ptr<const RangeIndex> get_range_index() const;
  /// Returns the shared memory of a rank, and null unless the session is shared.
  [[nodiscard]] SegmentPool* get_segments() const;
  [[nodiscard]] TrainingRecorder& get_recorder() const { return *recorder_; }
  [[nodiscard]] uint64_t get_last_step() const;
  [[nodiscard]] ClientCounters get_counters() const;
  [[nodiscard]] bool is_ready(const Call& call) const;
  [[nodiscard]] StatusCode get_failure_code(const Call& push) const;

  void set_min_default_step(uint64_t step);
  void forget_timed_out_pushes();
  /// See StepTracker for these two.
  void refuse_push(const Call& push, std::optional<uint64_t> step);
  [[nodiscard]] bool has_unreported_pushes() const;
  void report_metrics(const std::map<std::string, double>& values);

  [[nodiscard]] Deadline make_deadline(Timeout timeout) const;
  /// Like make_deadline(), but throws on the I/O thread, before the caller has submitted anything. With
  /// max_pending_steps it waits for the pending pushes, so that the call behaves as if push() had waited for them.
  [[nodiscard]] Deadline begin_blocking_call(Timeout timeout);
  /// For push() with max_pending_steps. Waits until one more push may be pending, and throws if any has failed.
  [[nodiscard]] Deadline begin_pending_step(Timeout timeout);

  /// Waits until the call fits max_pending_bytes, and returns it. Calls start in the order of submission.
  Call submit_call(Submission submission, const Deadline& deadline);
  /// Like submit_call(), and moves from `submission`. If that repeats an earlier push, returns a call with the outcome
  /// of the earlier one instead, and leaves `submission` intact.
  Call submit_push(Submission& submission, const PushOptions& options, const Deadline& deadline);

  /// Throws the call's error, or kTimeout. The call continues after a timeout.
  void await_call(const Call& call, const Deadline& deadline) { await_calls(call, call, deadline); }
  /// Cancels `pull` unless it completes in time. That counts as a timeout of `push` even if it is acknowledged, so that
  /// a retry loop cannot apply it twice.
  void await_push_pull(const Call& push, const Call& pull, const Deadline& deadline);
  /// Like await_call(), but cancels the call, which is not a push, after a timeout or an interrupt.
  void await_or_cancel_call(const Call& call, std::string_view name, const Deadline& deadline);
  void cancel_call(const Call& call, const Status& reason);
  /// See Future::mark_interrupted().
  void mark_interrupted(const Call& call);

  void close(Timeout timeout);

 private:
  using Lock = std::unique_lock<std::mutex>;
  using Task = std::function<void()>;

  explicit ClientCore(ClientOptions options) : options_(std::move(options)), io_thread_(*options_.io_thread) {}

  /// Throws in a forked child, where the mutex may be held by a thread that does not exist.
  [[nodiscard]] Lock lock_state() const;
  void check_may_block() const;
  /// Returns false after the deadline. If it throws, `lock` may be released.
  bool wait_until(Lock& lock, const Deadline& deadline, const std::function<bool()>& condition);
  /// Like await_call(), but waits for `last_call` too.
  void await_calls(const Call& call, const Call& last_call, const Deadline& deadline);
  void await_pending_steps(size_t remaining_count, const Deadline& deadline);
  void await_capacity(Lock& lock, const Deadline& deadline);
  Call enqueue_push(Submission& submission, std::optional<uint64_t> step, const Deadline& deadline);

  // These release `lock`.
  void enqueue_call(Lock& lock, Submission submission);
  void enqueue_task(Lock& lock, Task task);

  // These run on the I/O thread.
  void run_tasks();
  void open_session(const Call& call, const SessionOptions& options);
  void complete_call(const Call& call, const Status& status);
  /// Runs the completions of a call that has its status, and then makes it ready.
  void publish_outcome(const Call& call);

  void release_session();

  const ClientOptions options_;
  const EventLoopThread& io_thread_;
  ClusterId cluster_id_{};                      // Constant after connect().
  WorkerId worker_{};                           // Constant after connect().
  std::shared_ptr<SegmentPool> segments_;       // Constant after connect().
  std::shared_ptr<TrainingRecorder> recorder_;  // Constant after connect().
  std::unique_ptr<SessionBackend> session_;     // Used only by the I/O thread.
  bool is_running_tasks_ = false;               // Likewise.

  mutable std::mutex mutex_;  // Guards the members below.
  SteadyCondition state_changed_;
  std::deque<Task> tasks_;
  StepTracker steps_;
  std::shared_ptr<const RangeIndex> range_index_;
  bool is_open_ = false;
  ClientCounters counters_;
  size_t pending_bytes_ = 0;
  Status step_failure_;  // Only with max_pending_steps: the result of each push and flush after a push has failed.
  Call close_call_;      // Set once the client is closed.
  bool is_session_released_ = false;
};

}  // namespace chainps
