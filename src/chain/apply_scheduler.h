#pragma once

#include <deque>
#include <functional>

#include "wire/transport.h"

namespace chainps {

/// Bounds the rows that one loop iteration applies and reads, over all ranges and clients of a thread. A limit in bytes
/// or per range does not: a narrow row takes a few bytes, and an iteration that delays the heartbeats causes an
/// eviction.
///
/// Members that find the budget spent continue in later iterations, in the order in which they began to wait.
class ApplyScheduler {
 public:
  /// One member's position in the queue.
  class Task {
   public:
    Task(ApplyScheduler& scheduler, std::function<void()> resume) : scheduler_(scheduler), resume_(std::move(resume)) {}
    ~Task() {
      if (is_waiting_) std::erase(scheduler_.waiting_tasks_, this);
    }
    Task(const Task&) = delete;
    Task& operator=(const Task&) = delete;

    /// Whether another entry may be applied now. If not, `resume` is called once it may.
    [[nodiscard]] bool try_continue();

   private:
    friend class ApplyScheduler;

    ApplyScheduler& scheduler_;
    std::function<void()> resume_;
    bool is_waiting_ = false;
  };

  ApplyScheduler(Transport& transport, uint64_t max_row_count) : transport_(transport), max_row_count_(max_row_count) {}

  void add_rows(uint64_t row_count) { row_count_ += row_count; }

 private:
  [[nodiscard]] bool has_budget();
  void resume_tasks();

  Transport& transport_;
  uint64_t max_row_count_;
  TimePoint iteration_time_;
  uint64_t row_count_ = 0;  // In the iteration that began at `iteration_time_`.
  std::deque<Task*> waiting_tasks_;
  const Task* resumed_task_ = nullptr;
  Timer timer_{transport_, [this] { resume_tasks(); }};
};

}  // namespace chainps
