#include "client/event_loop_thread.h"

#include <tuple>

#include "client/threaded_transport.h"
#include "net/openssl_setup.h"
#include "os/resources.h"

namespace chainps {
namespace {
/// More rarely help: they copy and encrypt faster than a network of 100 Gbit/s delivers.
constexpr size_t kMaxDefaultThreadCount = 8;
}  // namespace

EventLoopThread::EventLoopThread(const Credentials& credentials, size_t thread_count)
    : secret_(credentials.secret),
      loop_(std::make_shared<EventLoop>(
          Credentials{.secret = credentials.secret, .encryption = credentials.encryption, .is_worker = true})) {
  if (thread_count == 0) thread_count = std::min(count_usable_cores(), kMaxDefaultThreadCount);
  std::unique_ptr<ThreadedTransport> transport;
  if (thread_count > 1) {
    transport = std::make_unique<ThreadedTransport>(*loop_, thread_count);
    transport_ = transport.get();
    pool_ = std::make_unique<ThreadPool>(thread_count - 1);  // The caller's thread takes part.
  }
  thread_ = std::make_unique<std::thread>([loop = loop_, transport = std::move(transport)]() mutable {
    loop->run();
    transport.reset();
    release_openssl_thread_state();
  });
}

EventLoopThread::~EventLoopThread() {
  if (is_inherited()) {
    std::ignore = pool_.release();
    std::ignore = thread_.release();  // The thread's reference also keeps the loop from being destroyed.
    return;
  }
  loop_->stop();
  if (is_current_thread()) {
    thread_->detach();
  } else {
    thread_->join();
  }
}

}  // namespace chainps
