#include "runtime/virtual_loop.h"

#include <algorithm>

#include "runtime/trace.h"
#include "runtime/virtual_process.h"

namespace chainps::simulation {

VirtualLoop::VirtualLoop(VirtualNetwork& network, VirtualProcess& process)
    : network_(network), scheduler_(network.get_scheduler()), process_(process) {}

void VirtualLoop::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  request_iteration(scheduler_.get_time());
}

void VirtualLoop::post_task(Task task) {
  posted_tasks_.push_back(std::move(task));
  request_iteration(scheduler_.get_time());
}

void VirtualLoop::request_iteration(TimePoint time) {
  time = std::max({time, last_iteration_time_ + process_.get_iteration_duration(), scheduler_.get_time()});
  if (time >= next_iteration_time_ || is_paused_ || !process_.is_alive()) return;
  next_iteration_time_ = time;
  scheduler_.schedule_task(time - scheduler_.get_time(), [this] {
    if (next_iteration_time_ != scheduler_.get_time()) return;
    next_iteration_time_ = TimePoint::max();
    if (!is_paused_ && process_.is_alive()) run_iteration();
  });
}

ConnectionId VirtualLoop::open_connection(const Endpoint& endpoint, ConnectionHandler& handler) {
  return network_.open_connection(*this, endpoint, handler);
}

void VirtualLoop::send_frame(ConnectionId connection, Buffer frame) {
  sent_bytes_ += frame.size();
  if (network_.queue_frame(connection, std::move(frame))) unflushed_connections_.push_back(connection);
  if (!is_iterating_) request_iteration(scheduler_.get_time());
}

size_t VirtualLoop::get_queued_bytes(ConnectionId connection) const { return network_.get_queued_bytes(connection); }

TimePoint VirtualLoop::get_time() const { return process_.get_local_time(); }

TimerId VirtualLoop::create_timer(Task callback) {
  const size_t index = std::find(timer_callbacks_.begin(), timer_callbacks_.end(), nullptr) - timer_callbacks_.begin();
  if (index == timer_callbacks_.size()) {
    timer_callbacks_.emplace_back();
    timer_deadlines_.push_back(TimePoint::max());
  }
  timer_callbacks_[index] = std::make_shared<Task>(std::move(callback));
  return TimerId{index};
}

void VirtualLoop::set_timer(TimerId timer, TimePoint deadline) {
  timer_deadlines_[to_underlying(timer)] = deadline;
  if (!is_iterating_) request_iteration(process_.convert_to_scheduler_time(deadline));
}

void VirtualLoop::destroy_timer(TimerId timer) {
  timer_deadlines_[to_underlying(timer)] = TimePoint::max();
  timer_callbacks_[to_underlying(timer)] = nullptr;
}

void VirtualLoop::run_iteration() {
  const TraceSource trace_source(process_.get_host().address);
  is_iterating_ = true;
  last_iteration_time_ = scheduler_.get_time();
  thread_times_.busy_time += process_.get_iteration_duration();
  thread_times_.cpu_time += VirtualProcess::kDefaultIterationDuration;

  const TimePoint next_arrival_time = handle_input();
  for (const Task& task : std::exchange(posted_tasks_, {})) task();
  run_due_timers();
  for (const ConnectionId connection : unflushed_connections_) network_.flush_frames(connection);
  unflushed_connections_.clear();

  is_iterating_ = false;
  const TimePoint next_deadline = timer_deadlines_.empty() ? TimePoint::max() : std::ranges::min(timer_deadlines_);
  request_iteration(std::min(next_arrival_time, process_.convert_to_scheduler_time(next_deadline)));
}

TimePoint VirtualLoop::handle_input() {
  input_batch_.clear();
  input_batch_.swap(polled_connections_);
  scheduler_.get_random().shuffle_elements(input_batch_);
  TimePoint next_arrival_time = TimePoint::max();
  for (const ConnectionId connection : input_batch_) {
    if (const std::optional<TimePoint> arrival_time = network_.deliver_packets(connection)) {
      polled_connections_.push_back(connection);
      next_arrival_time = std::min(next_arrival_time, *arrival_time);
    }
  }
  return next_arrival_time;
}

void VirtualLoop::run_due_timers() {
  const TimePoint now = get_time();
  due_timers_.clear();
  for (size_t index = 0; index < timer_deadlines_.size(); ++index) {
    if (timer_deadlines_[index] <= now) due_timers_.emplace_back(timer_deadlines_[index], index);
  }
  std::ranges::sort(due_timers_);
  for (const auto& [deadline, index] : due_timers_) {
    if (timer_deadlines_[index] != deadline) continue;  // An earlier callback changed it.
    timer_deadlines_[index] = TimePoint::max();
    (*std::shared_ptr(timer_callbacks_[index]))();
  }
}

}  // namespace chainps::simulation
