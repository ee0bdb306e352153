#include "client/client_core.h"

#include "base/error.h"
#include "client/shared_backend.h"

namespace chainps {
namespace {

constexpr Duration kInterruptCheckInterval = 50ms;
/// Keeps deadlines from overflowing.
constexpr Duration kMaxTimeout = std::chrono::years(100);
/// Range groups save the servers' CPU time but add two hops to a call, so a few workers are faster without them.
/// See journal/worker-wakeups.md.
constexpr uint64_t kSharedClientCount = 8;

/// Calls `cleanup` if `action` throws, and rethrows.
template <class Action, class Cleanup>
void clean_up_on_exception(const Action& action, const Cleanup& cleanup) {
  try {
    action();
  } catch (...) {
    cleanup();
    throw;
  }
}

/// Returns the call by which StepTracker knows a push.
ClientCore::Call get_original(const ClientCore::Call& push) { return push->original ? push->original : push; }

}  // namespace

std::shared_ptr<ClientCore> ClientCore::connect(const ClusterFile& cluster, ClientOptions options) {
  if (options.merge_pushes && options.atomicity != Atomicity::kRange) {
    throw Error(StatusCode::kInvalidArgument, R"(merge_pushes requires atomicity "range", got "push")");
  }
  if (options.max_pending_steps > 0 && options.atomicity != Atomicity::kPush) {
    throw_error(StatusCode::kInvalidArgument, R"(max_pending_steps={} requires atomicity "push")",
                options.max_pending_steps);
  }
  check_shared_session_options(options);
  if (options.thread_count > ClientOptions::kMaxThreadCount) {
    throw_error(StatusCode::kInvalidArgument, "thread_count must be at most {}, got {}", ClientOptions::kMaxThreadCount,
                options.thread_count);
  }
  if (!options.io_thread)
    options.io_thread = std::make_shared<EventLoopThread>(cluster.read_credentials(), options.thread_count);
  const SessionOptions session_options{.manager_addresses = cluster.managers,
                                       .worker_name = options.worker_id,
                                       .coalesce = options.coalesce,
                                       .atomicity = options.atomicity,
                                       .bfloat16 = options.bfloat16,
                                       .merge_pushes = options.merge_pushes,
                                       .group_ranges = options.group_ranges,
                                       .shared_client_count = kSharedClientCount,
                                       .recorder = std::make_shared<TrainingRecorder>(),
                                       .stops_at_failed_push = options.max_pending_steps > 0};
  std::shared_ptr<ClientCore> core(new ClientCore(std::move(options)), [](const ClientCore* core) {
    if (!core->io_thread_.is_inherited()) delete core;
  });
  core->recorder_ = session_options.recorder;
  if (core->options_.ranks_per_session > 1) core->segments_ = std::make_shared<SegmentPool>();

  const Deadline deadline = core->begin_blocking_call({});
  const Call call = std::make_shared<CallState>(CallState{.id = Session::kOpenCall});
  Lock lock = core->lock_state();
  core->enqueue_task(lock, [core = core.get(), call, session_options] { core->open_session(call, session_options); });
  clean_up_on_exception([&] { core->await_or_cancel_call(call, "connect", deadline); },
                        [&] { core->release_session(); });
  return core;
}

void ClientCore::open_session(const Call& call, const SessionOptions& options) {
  const auto complete_open = [this, call](const Status& status) {
    if (status.is_ok()) {
      const Lock lock(mutex_);
      cluster_id_ = session_->get_cluster_id();
      worker_ = session_->get_worker();
      range_index_ = session_->get_range_index();
      steps_ = StepTracker(session_->get_last_step());
      is_open_ = true;
    }
    complete_call(call, status);
  };
  session_ = segments_ ? open_shared_session(io_thread_, options, options_.ranks_per_session, options_.local_rank,
                                             complete_open)
                       : open_own_session(io_thread_.get_transport(), options, complete_open);
}

std::shared_ptr<const RangeIndex> ClientCore::get_range_index() const {
  const Lock lock = lock_state();
  return range_index_;
}

SegmentPool* ClientCore::get_segments() const {
  if (!segments_) return nullptr;
  const Lock lock = lock_state();  // A forked child has no mapping of the segments.
  return segments_.get();
}

uint64_t ClientCore::get_last_step() const {
  const Lock lock = lock_state();
  return options_.max_pending_steps > 0 && step_failure_.is_ok() ? steps_.get_highest_step() : steps_.get_last_step();
}

void ClientCore::set_min_default_step(uint64_t step) {
  const Lock lock = lock_state();
  steps_.set_min_default_step(step);
}

void ClientCore::forget_timed_out_pushes() {
  const Lock lock = lock_state();
  steps_.forget_timed_out_pushes();
}

void ClientCore::refuse_push(const Call& push, std::optional<uint64_t> step) {
  const Lock lock = lock_state();
  steps_.refuse_push(push, step);
}

bool ClientCore::has_unreported_pushes() const {
  const Lock lock = lock_state();
  return steps_.has_unreported_pushes();
}

ClientCounters ClientCore::get_counters() const {
  const Lock lock = lock_state();
  return counters_;
}

bool ClientCore::is_ready(const Call& call) const {
  const Lock lock = lock_state();
  return call->is_ready;
}

StatusCode ClientCore::get_failure_code(const Call& push) const {
  const Lock lock = lock_state();
  return get_original(push)->is_aborted ? get_original(push)->status.code : StatusCode::kOk;
}

Deadline ClientCore::make_deadline(Timeout timeout) const {
  const Duration duration = std::min(timeout.value_or(options_.timeout), kMaxTimeout);
  if (duration < Duration{}) {
    throw_error(StatusCode::kInvalidArgument, "timeout must not be negative, got {} s", to_seconds(duration));
  }
  return {duration, std::chrono::steady_clock::now() + duration};
}

Deadline ClientCore::begin_blocking_call(Timeout timeout) {
  check_may_block();
  Deadline deadline = make_deadline(timeout);
  deadline.is_blocking = true;
  if (options_.max_pending_steps > 0) await_pending_steps(0, deadline);
  return deadline;
}

Deadline ClientCore::begin_pending_step(Timeout timeout) {
  check_may_block();
  const Deadline deadline = make_deadline(timeout);
  await_pending_steps(options_.max_pending_steps - 1, deadline);
  const Lock lock = lock_state();
  throw_if_error(step_failure_);
  return deadline;
}

void ClientCore::await_pending_steps(size_t remaining_count, const Deadline& deadline) {
  Lock lock = lock_state();
  const Call push = steps_.find_pending_push(remaining_count);
  if (!push || wait_until(lock, deadline, [&] { return push->is_ready; })) return;
  throw_error(StatusCode::kTimeout, "the call was not submitted: after {} s, the push with step {} is still pending",
              to_seconds(deadline.timeout), push->step);
}

ClientCore::Call ClientCore::submit_call(Submission submission, const Deadline& deadline) {
  Call call = submission.call;
  Lock lock = lock_state();
  await_capacity(lock, deadline);
  enqueue_call(lock, std::move(submission));
  return call;
}

ClientCore::Call ClientCore::submit_push(Submission& submission, const PushOptions& options, const Deadline& deadline) {
  Call push = enqueue_push(submission, options.step, deadline);
  if (options.handle_submission) options.handle_submission({shared_from_this(), push});
  return push;
}

ClientCore::Call ClientCore::enqueue_push(Submission& submission, std::optional<uint64_t> step,
                                          const Deadline& deadline) {
  const Call push = submission.call;
  Lock lock = lock_state();
  if (close_call_ || !step || steps_.is_unused_step(*step)) await_capacity(lock, deadline);
  push->is_blocking = deadline.is_blocking;
  Call original = steps_.submit_push(push, step);
  if (original == push) enqueue_call(lock, std::move(submission));
  if (original == push || push->completions.empty()) return original;

  // The original may be ready already, and a future must not be ready before its completion has run.
  Call repeat = std::make_shared<CallState>(
      CallState{.step = push->step, .original = original, .completions = push->completions});
  enqueue_task(lock, [this, repeat] {
    const auto complete_repeat = [this, repeat](const Status& status) {
      if (const Lock lock(mutex_); !status.is_ok()) {
        repeat->status = status;
        steps_.mark_reported(repeat->original);
      }
      publish_outcome(repeat);
    };
    if (repeat->original->is_ready) return complete_repeat(repeat->original->status);
    repeat->original->completions.emplace_back(complete_repeat);
  });
  return repeat;
}

void ClientCore::await_push_pull(const Call& push, const Call& pull, const Deadline& deadline) {
  clean_up_on_exception([&] { await_calls(push, pull, deadline); },
                        [&] { cancel_call(pull, {StatusCode::kCancelled, "interrupted"}); });
  throw_if_error(pull->status);
}

void ClientCore::await_calls(const Call& call, const Call& last_call, const Deadline& deadline) {
  Lock lock = lock_state();
  const auto await_outcome = [&] {
    if (wait_until(lock, deadline, [&] { return call->is_ready && last_call->is_ready; })) return;
    const double seconds = to_seconds(deadline.timeout);
    if (!call->is_push()) throw_error(StatusCode::kTimeout, "the call is still pending after {} s", seconds);
    throw PushTimeoutError(fmt::format("the push with step {0} timed out after {1} s and may still be applied: wait "
                                       "for its future, or retry it with step={0}",
                                       call->step, seconds),
                           {shared_from_this(), call});
  };
  const auto end_wait = [&](bool has_outcome) {
    if (!lock) lock.lock();
    if (call->is_push()) steps_.end_wait(get_original(call), has_outcome);
  };
  if (call->is_push()) StepTracker::begin_wait(get_original(call));
  clean_up_on_exception(await_outcome, [&] { end_wait(false); });
  end_wait(true);
  throw_if_error(call->status);
}

void ClientCore::await_or_cancel_call(const Call& call, std::string_view name, const Deadline& deadline) {
  const auto await_outcome = [&] {
    if (Lock lock = lock_state(); wait_until(lock, deadline, [&] { return call->is_ready; })) return;
    cancel_call(call, make_status(StatusCode::kTimeout, "{} timed out after {} s", name, to_seconds(deadline.timeout)));
  };
  clean_up_on_exception(await_outcome, [&] {
    cancel_call(call, {StatusCode::kCancelled, "interrupted"});
    mark_interrupted(call);  // The call may have completed before the cancellation.
  });
  if (call->is_flush && !call->status.is_ok()) throw FlushError(call->status, {shared_from_this(), call});
  throw_if_error(call->status);
}

void ClientCore::cancel_call(const Call& call, const Status& reason) {
  // The copy of a call in a forked child never runs.
  if (call->is_push() || io_thread_.is_inherited()) return;
  Lock lock(mutex_);
  if (call->is_ready) return;
  enqueue_task(lock, [this, call, reason] {
    if (session_) session_->cancel_call(call->id, reason);
  });
  if (io_thread_.is_current_thread()) return;
  lock.lock();
  state_changed_.wait(lock, [&] { return call->is_ready; });
}

void ClientCore::mark_interrupted(const Call& call) {
  if (io_thread_.is_inherited()) return;
  const Lock lock(mutex_);
  if (!call->is_push()) return steps_.restore_unreported_failures(*call);
  steps_.mark_interrupted(get_original(call));
}

void ClientCore::close(Timeout timeout) {
  if (io_thread_.is_inherited()) return;
  const Deadline deadline = make_deadline(timeout);
  Lock lock(mutex_);
  if (close_call_) {
    // The process may exit once this returns, so it waits for another thread's close() too.
    if (close_call_->is_ready || io_thread_.is_current_thread()) return;
    if (!wait_until(lock, deadline, [this] { return close_call_->is_ready; })) {
      throw_error(StatusCode::kTimeout, "close timed out after {} s", to_seconds(deadline.timeout));
    }
    return throw_if_error(close_call_->status);
  }
  const Call call = close_call_ = std::make_shared<CallState>(CallState{.is_flush = true});
  enqueue_call(lock, {call, CloseCommand{}});
  clean_up_on_exception([&] { await_or_cancel_call(call, "close", deadline); }, [this] { release_session(); });
  release_session();
}

ClientCore::Lock ClientCore::lock_state() const {
  if (io_thread_.is_inherited()) {
    throw_error(StatusCode::kClosed, "the client belongs to the parent process: connect again after fork()");
  }
  return Lock(mutex_);
}

void ClientCore::report_metrics(const std::map<std::string, double>& values) {
  const Lock lock = lock_state();
  if (close_call_) throw_error(StatusCode::kClosed, "the client is closed");
  recorder_->record_metrics(values);
}

void ClientCore::check_may_block() const {
  if (io_thread_.is_current_thread()) throw_error(StatusCode::kUnavailable, "the call would block the I/O thread");
}

bool ClientCore::wait_until(Lock& lock, const Deadline& deadline, const std::function<bool()>& condition) {
  if (condition()) return true;
  check_may_block();
  while (options_.check_interrupt && std::chrono::steady_clock::now() + kInterruptCheckInterval < deadline.time) {
    if (state_changed_.wait_for(lock, kInterruptCheckInterval, condition)) return true;
    lock.unlock();
    options_.check_interrupt();
    lock.lock();
  }
  return state_changed_.wait_until(lock, deadline.time, condition);
}

void ClientCore::await_capacity(Lock& lock, const Deadline& deadline) {
  if (!wait_until(lock, deadline, [this] { return close_call_ || pending_bytes_ <= options_.max_pending_bytes; })) {
    throw_error(StatusCode::kTimeout,
                "the call was not submitted: after {} s, incomplete calls still hold more than max_pending_bytes ({})",
                to_seconds(deadline.timeout), options_.max_pending_bytes);
  }
  if (close_call_) throw_error(StatusCode::kClosed, "the client is closed");
}

void ClientCore::enqueue_call(Lock& lock, Submission submission) {
  pending_bytes_ += submission.call->byte_count;
  enqueue_task(lock, [this, submission = std::move(submission)]() mutable {
    session_->start_submission(std::move(submission), [this](const Call& call) {
      return std::bind_front(&ClientCore::complete_call, this, call);
    });
  });
}

// The I/O thread's own calls pass through the queue too, which keeps pushes in step order.
void ClientCore::enqueue_task(Lock& lock, Task task) {
  tasks_.push_back(std::move(task));
  const bool was_idle = tasks_.size() == 1;
  lock.unlock();
  if (io_thread_.is_current_thread()) return run_tasks();
  if (!was_idle) return;
  io_thread_.get_loop().post([weak_core = weak_from_this()] {
    if (const auto core = weak_core.lock()) core->run_tasks();
  });
}

void ClientCore::run_tasks() {
  // The outer call also runs the tasks that completions add, so a chain of calls that fail at once needs no stack.
  if (std::exchange(is_running_tasks_, true)) return;
  for (Lock lock(mutex_); !tasks_.empty(); lock.lock()) {
    const Task task = std::move(tasks_.front());
    tasks_.pop_front();
    lock.unlock();
    task();
  }
  is_running_tasks_ = false;
}

void ClientCore::complete_call(const Call& call, const Status& status) {
  Lock lock(mutex_);
  call->status = status.is_ok() && call->is_flush ? steps_.take_unreported_failures(call.get()) : status;
  pending_bytes_ -= call->byte_count;
  if (call->is_push()) steps_.complete_push(call, session_->get_last_step() >= call->get_final_step());
  if (call->is_aborted && options_.max_pending_steps > 0 && step_failure_.is_ok()) {
    step_failure_ = make_status(status.code,
                                "the push with step {} failed, so with max_pending_steps no later one is applied; "
                                "connect again, and resume after the last step: {}",
                                call->step, status.message);
  }
  if (call->is_flush && status.is_ok() && !step_failure_.is_ok()) call->status = step_failure_;
  if (is_open_) {
    range_index_ = session_->get_range_index();
    counters_ = session_->get_counters();
  }
  lock.unlock();
  publish_outcome(call);
}

void ClientCore::publish_outcome(const Call& call) {
  while (!call->completions.empty()) {
    for (const Completion& completion : std::exchange(call->completions, {})) completion(call->status);
  }
  Lock lock(mutex_);
  call->is_ready = true;
  lock.unlock();
  state_changed_.notify_all();
}

// The session is destroyed by a task of its own, because the caller may be one of its completions.
void ClientCore::release_session() {
  const bool can_wait = !io_thread_.is_current_thread();
  io_thread_.get_loop().post([this, keep_alive = can_wait ? nullptr : shared_from_this()] {
    session_.reset();
    const Lock lock(mutex_);
    is_session_released_ = true;
    state_changed_.notify_all();
  });
  Lock lock(mutex_);
  if (can_wait) state_changed_.wait(lock, [this] { return is_session_released_; });
}

}  // namespace chainps
