#include "client/event_loop_thread.h"

#include <tuple>

namespace chainps {

EventLoopThread::~EventLoopThread() {
  if (is_inherited()) {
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
