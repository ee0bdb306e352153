#include "os/file_job_pool.h"

#include <system_error>
#include <utility>

namespace chainps {

void FileJobPool::submit_job(const std::string& path, std::function<void()> job) {
  std::unique_lock lock(mutex_);
  const auto [queue, is_new] = queues_.try_emplace(path);
  queue->second.push_back(std::move(job));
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

void FileJobPool::run_jobs(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (condition_.wait(lock, stop_token, [this] { return !ready_queues_.empty(); })) run_next_job(lock);
}

void FileJobPool::run_next_job(std::unique_lock<std::mutex>& lock) {
  const auto queue = ready_queues_.front();
  ready_queues_.pop_front();
  std::function<void()> job = std::move(queue->second.front());
  queue->second.pop_front();
  lock.unlock();
  std::exchange(job, nullptr)();  // Destroys the job's captures without the lock too.
  lock.lock();
  if (queue->second.empty()) {
    queues_.erase(queue);
  } else {
    ready_queues_.push_back(queue);
  }
}

}  // namespace chainps
