#include "base/thread_pool.h"

#include <algorithm>
#include <atomic>
#include <exception>
#include <system_error>
#include <utility>

#include "base/scoped_signal_block.h"

namespace chainps {
namespace {
constexpr size_t kMaxPendingTasksPerThread = 8;
}

void ThreadPool::stop() {
  Lock lock(mutex_);
  is_stopped_ = true;
  std::vector<std::thread> threads = std::exchange(threads_, {});
  lock.unlock();
  task_added_.notify_all();
  for (std::thread& thread : threads) thread.join();
}

void ThreadPool::start_threads() {
  if (std::exchange(is_started_, true) || is_stopped_) return;
  const ScopedSignalBlock signal_block;
  try {
    while (threads_.size() < thread_count_) threads_.emplace_back([this] { run_thread(); });
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch): no task depends on a thread of the pool.
  }
}

void ThreadPool::run_thread() {
  Lock lock(mutex_);
  while (true) {
    task_added_.wait(lock, [this] { return is_stopped_ || !tasks_.empty(); });
    if (is_stopped_) return;
    run_task(lock, tasks_.begin());
  }
}

void ThreadPool::run_task(Lock& lock, const std::deque<Task>::iterator& position) {
  Task task = std::move(*position);
  tasks_.erase(position);
  lock.unlock();
  std::exchange(task.function, nullptr)();
  lock.lock();
  if (--task.group->pending_count_ == 0) group_finished_.notify_all();
}

TaskGroup::~TaskGroup() {
  if (pool_ == nullptr) return;
  ThreadPool::Lock lock(pool_->mutex_);
  while (pending_count_ > 0) {
    const auto position = std::ranges::find(pool_->tasks_, this, &ThreadPool::Task::group);
    if (position != pool_->tasks_.end()) {
      pool_->run_task(lock, position);
    } else {
      pool_->group_finished_.wait(lock);
    }
  }
}

bool TaskGroup::try_submit_task(std::function<void()> task) {
  ThreadPool::Lock lock(pool_->mutex_);
  pool_->start_threads();
  if (pending_count_ >= kMaxPendingTasksPerThread * pool_->threads_.size()) return false;
  pool_->tasks_.push_back({this, std::move(task)});
  ++pending_count_;
  lock.unlock();
  pool_->task_added_.notify_one();
  return true;
}

void run_parallel(ThreadPool* pool, size_t count, const std::function<void(size_t)>& function) {
  if (pool == nullptr || count < 2) {
    for (size_t index = 0; index < count; ++index) function(index);
    return;
  }
  std::atomic<size_t> next_index = 0;
  std::mutex mutex;
  size_t failed_index = count;
  std::exception_ptr failure;
  const auto process_indexes = [&] {
    for (size_t index = next_index++; index < count; index = next_index++) {
      try {
        function(index);
      } catch (...) {
        next_index = count;  // Every lower index has been taken.
        const std::scoped_lock lock(mutex);
        if (index < failed_index) failure = std::current_exception();
        failed_index = std::min(failed_index, index);
      }
    }
  };
  {
    TaskGroup helpers(pool);
    for (size_t helper = std::min(count - 1, pool->get_thread_count()); helper > 0; --helper)
      helpers.run_task(process_indexes);
    process_indexes();
  }
  if (failure) std::rethrow_exception(failure);
}

}  // namespace chainps
