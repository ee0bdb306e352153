#pragma once

#include <unistd.h>

#include <memory>
#include <thread>

#include "net/event_loop.h"
#include "net/openssl_setup.h"

namespace chainps {

/// The workers' event loop, on its own thread. It may be destroyed on any thread, its own included, and in a forked
/// child.
class EventLoopThread {
 public:
  explicit EventLoopThread(const Credentials& credentials)
      : loop_(std::make_shared<EventLoop>(
            Credentials{.secret = credentials.secret, .encryption = credentials.encryption, .is_worker = true})),
        thread_(std::make_unique<std::thread>([loop = loop_] {
          loop->run();
          release_openssl_thread_state();
        })) {}
  ~EventLoopThread();

  [[nodiscard]] EventLoop& get_loop() const { return *loop_; }
  [[nodiscard]] bool is_current_thread() const { return thread_->get_id() == std::this_thread::get_id(); }
  /// True in a forked child, where the thread does not exist.
  [[nodiscard]] bool is_inherited() const { return getpid() != process_id_; }

 private:
  pid_t process_id_ = getpid();
  std::shared_ptr<EventLoop> loop_;
  std::unique_ptr<std::thread> thread_;
};

}  // namespace chainps
