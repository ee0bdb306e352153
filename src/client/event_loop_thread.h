#pragma once

#include <unistd.h>

#include <memory>
#include <thread>

#include "base/thread_pool.h"
#include "net/event_loop.h"

namespace chainps {

/// The workers' event loop, on its own thread. It may be destroyed on any thread, its own included, and in a forked
/// child.
class EventLoopThread {
 public:
  /// See ClientOptions::thread_count.
  explicit EventLoopThread(const Credentials& credentials, size_t thread_count = 1);
  ~EventLoopThread();

  [[nodiscard]] EventLoop& get_loop() const { return *loop_; }
  /// The loop as a ThreadedTransport, for sessions.
  [[nodiscard]] Transport& get_transport() const { return *transport_; }
  /// For the copies of large calls. Null if they have one thread.
  [[nodiscard]] ThreadPool* get_pool() const { return pool_.get(); }
  [[nodiscard]] const Secret& get_secret() const { return secret_; }
  [[nodiscard]] bool is_current_thread() const { return thread_->get_id() == std::this_thread::get_id(); }
  /// True in a forked child, where the thread does not exist.
  [[nodiscard]] bool is_inherited() const { return getpid() != process_id_; }

 private:
  pid_t process_id_ = getpid();
  Secret secret_;
  std::shared_ptr<EventLoop> loop_;
  Transport* transport_ = loop_.get();  // The thread owns it.
  std::unique_ptr<ThreadPool> pool_;
  std::unique_ptr<std::thread> thread_;
};

}  // namespace chainps
