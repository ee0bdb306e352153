#include "os/file_job_pool.h"

#include <algorithm>
#include <system_error>
#include <utility>

namespace chainps {

void FileJobPool::submit_job(const std::string& path, std::function<void()> job) {
  std::unique_lock lock(mutex_);
  const auto [queue, is_new] = queues_.try_emplace(path);
  queue->second.jobs.push_back({std::move(job), queue->second.get_run_time(TimePoint::clock::now())});
  if (!is_new) return;
  ready_queues_.push_back(queue);
  try {
    if (threads_.size() < std::min(queues_.size(), max_thread_count_)) {
      threads_.emplace_back(std::bind_front(&FileJobPool::run_jobs, this));
    }
  } catch (const std::system_error&) {
    while (threads_.empty() && !ready_queues_.empty()) run_next_job(lock);
  }
  condition_.notify_one();
}

Duration FileJobPool::take_longest_service_time() {
  const std::scoped_lock lock(mutex_);
  const TimePoint now = TimePoint::clock::now();
  Duration longest_time = std::exchange(longest_service_time_, {});
  for (const auto& [path, queue] : queues_)
    longest_time = std::max(longest_time, queue.get_run_time(now) - queue.jobs.front().prior_run_time);
  return longest_time;
}

void FileJobPool::run_jobs(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (condition_.wait(lock, stop_token, [this] { return !ready_queues_.empty(); })) run_next_job(lock);
}

void FileJobPool::run_next_job(std::unique_lock<std::mutex>& lock) {
  const auto queue = ready_queues_.front();
  ready_queues_.pop_front();
  JobQueue& state = queue->second;
  std::function<void()> job = std::move(state.jobs.front().operation);
  state.start_time = TimePoint::clock::now();
  lock.unlock();
  std::exchange(job, nullptr)();  // Destroys the job's captures without the lock too.
  lock.lock();
  state.run_time = state.get_run_time(TimePoint::clock::now());
  state.start_time.reset();
  longest_service_time_ = std::max(longest_service_time_, state.run_time - state.jobs.front().prior_run_time);
  state.jobs.pop_front();
  if (state.jobs.empty()) {
    queues_.erase(queue);
  } else {
    ready_queues_.push_back(queue);
  }
}

}  // namespace chainps
