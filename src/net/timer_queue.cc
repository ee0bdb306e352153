#include "net/timer_queue.h"

#include <algorithm>

namespace chainps {

TimerId TimerQueue::create_timer(std::function<void()> callback) {
  const TimerId timer{++last_id_};
  auto entry = std::make_shared<Entry>();
  entry->callback = std::move(callback);
  entries_.emplace(timer, std::move(entry));
  return timer;
}

void TimerQueue::set_timer(TimerId timer, TimePoint deadline) {
  Entry& entry = *entries_.at(timer);
  if (entry.is_linked()) armed_entries_.erase(armed_entries_.iterator_to(entry));
  if (deadline == TimePoint::max()) return;
  entry.deadline = std::max(deadline, round_time_);  // Sorts behind all timers that are due in the current round.
  entry.arming_round = round_;
  armed_entries_.insert(entry);
}

void TimerQueue::destroy_timer(TimerId timer) {
  set_timer(timer, TimePoint::max());
  // The callback may own other timers, so it must not be destroyed in the middle of erase().
  const std::shared_ptr entry = std::move(entries_.at(timer));
  entries_.erase(timer);
}

TimePoint TimerQueue::get_next_deadline() const {
  return armed_entries_.empty() ? TimePoint::max() : armed_entries_.begin()->deadline;
}

void TimerQueue::run_due_timers(TimePoint now) {
  ++round_;
  round_time_ = now;
  while (get_next_deadline() <= now && armed_entries_.begin()->arming_round != round_) {
    const std::shared_ptr entry = armed_entries_.begin()->shared_from_this();  // The callback may destroy its timer.
    armed_entries_.erase(armed_entries_.begin());
    entry->callback();
  }
}

}  // namespace chainps
