#pragma once

#include <pthread.h>

#include <mutex>

#include "base/time.h"

namespace chainps {

/// A condition variable whose timeouts ignore steps of the wall clock. Use it for every timed wait: built for a glibc
/// before 2.30, std::condition_variable converts each deadline to CLOCK_REALTIME.
class SteadyCondition {
 public:
  using Lock = std::unique_lock<std::mutex>;

  SteadyCondition() {
    pthread_condattr_t attributes;
    pthread_condattr_init(&attributes);
    pthread_condattr_setclock(&attributes, CLOCK_MONOTONIC);
    pthread_cond_init(&condition_, &attributes);
    pthread_condattr_destroy(&attributes);
  }
  ~SteadyCondition() { pthread_cond_destroy(&condition_); }
  SteadyCondition(const SteadyCondition&) = delete;
  SteadyCondition& operator=(const SteadyCondition&) = delete;

  void notify_one() { pthread_cond_signal(&condition_); }
  void notify_all() { pthread_cond_broadcast(&condition_); }

  template <class Predicate>
  void wait(Lock& lock, const Predicate& is_done) {
    while (!is_done()) pthread_cond_wait(&condition_, lock.mutex()->native_handle());
  }

  /// Returns the last result of `is_done`.
  template <class Predicate>
  bool wait_until(Lock& lock, TimePoint deadline, const Predicate& is_done) {
    const timespec time{deadline.time_since_epoch() / 1s, (deadline.time_since_epoch() % 1s).count()};
    while (!is_done()) {
      if (pthread_cond_timedwait(&condition_, lock.mutex()->native_handle(), &time) != 0) return is_done();
    }
    return true;
  }

  template <class Predicate>
  bool wait_for(Lock& lock, Duration timeout, const Predicate& is_done) {
    return wait_until(lock, TimePoint::clock::now() + timeout, is_done);
  }

 private:
  pthread_cond_t condition_{};
};

}  // namespace chainps
