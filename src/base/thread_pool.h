#pragma once

#include <condition_variable>
#include <cstddef>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace chainps {

class TaskGroup;

/// Helper threads for work that the submitting thread could also do alone. They start on first use. Thread-safe.
class ThreadPool {
 public:
  explicit ThreadPool(size_t thread_count) : thread_count_(thread_count) {}
  ~ThreadPool() { stop(); }
  ThreadPool(const ThreadPool&) = delete;
  ThreadPool& operator=(const ThreadPool&) = delete;

  [[nodiscard]] size_t get_thread_count() const { return thread_count_; }
  /// Joins the threads. All remaining and later tasks run on the threads that submit them.
  void stop();

 private:
  friend class TaskGroup;
  using Lock = std::unique_lock<std::mutex>;

  struct Task {
    TaskGroup* group;
    std::function<void()> function;
  };

  void start_threads();
  void run_thread();
  /// Removes the task at `position`, and runs it without `lock`.
  void run_task(Lock& lock, const std::deque<Task>::iterator& position);

  const size_t thread_count_;
  std::mutex mutex_;  // Guards the members below, and TaskGroup::pending_count_.
  std::condition_variable task_added_;
  std::condition_variable group_finished_;
  std::deque<Task> tasks_;
  std::vector<std::thread> threads_;
  bool is_started_ = false;
  bool is_stopped_ = false;
};

/// Tasks that one thread submits and awaits. Without a pool, each runs at once on that thread.
class TaskGroup {
 public:
  explicit TaskGroup(ThreadPool* pool) : pool_(pool) {}
  /// Runs the tasks that no thread of the pool has started, and waits for the others.
  ~TaskGroup();
  TaskGroup(const TaskGroup&) = delete;
  TaskGroup& operator=(const TaskGroup&) = delete;

  /// `task` must not throw. It runs on the calling thread if the group has a backlog, which bounds what tasks hold.
  template <class Function>
  void run_task(const Function& task) {
    if (pool_ == nullptr || !try_submit_task(task)) task();
  }

 private:
  friend class ThreadPool;

  bool try_submit_task(std::function<void()> task);

  ThreadPool* pool_;
  size_t pending_count_ = 0;
};

/// Calls `function` with each index below `count`, on the calling thread and those of `pool`, which may be null.
/// If calls throw, it skips later indexes and rethrows the exception of the lowest, as a sequential loop would.
void run_parallel(ThreadPool* pool, size_t count, const std::function<void(size_t)>& function);

}  // namespace chainps
