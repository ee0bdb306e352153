#pragma once

#include <gtest/gtest.h>
#include <pthread.h>

#include <system_error>
#include <thread>

namespace chainps {

/// While it exists, no thread can start, as under a task limit. RLIMIT_NPROC would not bind root.
class ThreadRefusal {
 public:
  ThreadRefusal() {
    pthread_getattr_default_np(&original_attributes_);
    pthread_attr_t attributes;
    pthread_attr_init(&attributes);
    pthread_attr_setstacksize(&attributes, size_t{1} << 60);
    pthread_setattr_default_np(&attributes);
    pthread_attr_destroy(&attributes);
    EXPECT_THROW(std::jthread([] {}), std::system_error);
  }
  ~ThreadRefusal() {
    pthread_setattr_default_np(&original_attributes_);
    pthread_attr_destroy(&original_attributes_);
  }
  ThreadRefusal(const ThreadRefusal&) = delete;
  ThreadRefusal& operator=(const ThreadRefusal&) = delete;

 private:
  pthread_attr_t original_attributes_{};
};

}  // namespace chainps
