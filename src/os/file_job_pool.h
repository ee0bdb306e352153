#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <thread>
#include <vector>

#include "base/time.h"

namespace chainps {

/// Runs blocking file operations on threads that start on demand. The jobs of one path run in order, and never wait
/// behind those of another path unless all threads are busy. Thread-safe. The destructor runs the remaining jobs.
class FileJobPool {
 public:
  static constexpr size_t kMaxThreadCount = 32;

  explicit FileJobPool(size_t max_thread_count = kMaxThreadCount) : max_thread_count_(max_thread_count) {}

  /// `job` must not throw. If the operating system refuses a thread, the existing ones take its jobs, and without any
  /// the caller does: all replicas meet a task limit at the same moment, so it must not keep them from being saved.
  void submit_job(const std::string& path, std::function<void()> job);

  /// Returns the longest that a pending job, or one that has ended since the previous call, has waited for the disk:
  /// the time for which it and the earlier jobs of its path have run. The wait for a thread does not count.
  Duration take_longest_service_time();

 private:
  struct Job {
    std::function<void()> operation;
    Duration prior_run_time{};  // Of its path, when it was submitted.
  };

  struct JobQueue {
    [[nodiscard]] Duration get_run_time(TimePoint now) const { return run_time + (now - start_time.value_or(now)); }

    std::deque<Job> jobs;                 // With the running one.
    Duration run_time{};                  // Of the jobs that have ended.
    std::optional<TimePoint> start_time;  // Of the running job.
  };

  using JobQueues = std::map<std::string, JobQueue>;

  void run_jobs(const std::stop_token& stop_token);
  void run_next_job(std::unique_lock<std::mutex>& lock);

  size_t max_thread_count_;
  std::mutex mutex_;
  std::condition_variable_any condition_;
  JobQueues queues_;                              // Of the paths with a waiting or running job.
  std::deque<JobQueues::iterator> ready_queues_;  // Those without a running job.
  Duration longest_service_time_{};               // Of the jobs that have ended.
  std::vector<std::jthread> threads_;
};

}  // namespace chainps
