#pragma once

#include <cstdint>
#include <functional>
#include <queue>
#include <vector>

#include "base/time.h"
#include "runtime/random.h"

namespace chainps::simulation {

using Task = std::function<void()>;
using Condition = std::function<bool()>;

/// The virtual clock, the queue of future tasks and the only source of randomness of one simulation.
class Scheduler {
 public:
  explicit Scheduler(uint64_t seed) : random_(seed) {}

  [[nodiscard]] TimePoint get_time() const { return time_; }
  Random& get_random() { return random_; }

  /// Tasks with equal times run in the order of scheduling.
  void schedule_task(Duration delay, Task task);
  /// Runs tasks until `condition` holds. Returns false if `timeout` elapses first.
  bool run_until(const Condition& condition, Duration timeout);
  void run_for(Duration duration);

 private:
  struct Event {
    TimePoint time;
    uint64_t sequence = 0;
    size_t task_index = 0;

    auto operator<=>(const Event&) const = default;
  };

  Random random_;
  TimePoint time_{};
  uint64_t next_sequence_ = 0;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
  std::vector<Task> tasks_;
  std::vector<size_t> free_task_indexes_;
};

}  // namespace chainps::simulation
