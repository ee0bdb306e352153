#pragma once

#include <poll.h>
#include <sys/signalfd.h>
#include <unistd.h>

#include <chrono>
#include <csignal>

namespace chainps {

/// Blocks the signals that ask a process to stop, so that it can stop in an orderly way. Threads inherit the mask:
/// construct this before starting any.
class TerminationSignals {
 public:
  TerminationSignals() {
    sigemptyset(&signals_);
    sigaddset(&signals_, SIGINT);
    sigaddset(&signals_, SIGTERM);
    if (!is_ignored(SIGHUP)) sigaddset(&signals_, SIGHUP);  // A blocked signal would be delivered despite nohup.
    pthread_sigmask(SIG_BLOCK, &signals_, nullptr);
  }

  /// Returns the signal's number.
  int wait_for_signal() const {
    int signal_number = 0;
    sigwait(&signals_, &signal_number);
    return signal_number;
  }

  /// Consumes a signal if one has arrived, and does not wait.
  [[nodiscard]] bool try_take_signal() const {
    const timespec no_timeout{};
    return sigtimedwait(&signals_, nullptr, &no_timeout) > 0;
  }

  /// Does not consume the signal.
  [[nodiscard]] bool has_pending_signal() const {
    sigset_t pending{};
    sigpending(&pending);
    sigandset(&pending, &pending, &signals_);
    return sigisemptyset(&pending) == 0;
  }

  /// Returns once has_pending_signal(), or after `timeout`.
  void wait_for_pending_signal(std::chrono::nanoseconds timeout) const {
    // Without a free descriptor, poll() ignores the entry and only sleeps.
    pollfd entry{.fd = signalfd(-1, &signals_, SFD_CLOEXEC), .events = POLLIN};
    poll(&entry, 1, static_cast<int>(timeout / std::chrono::milliseconds(1)));
    if (entry.fd >= 0) close(entry.fd);
  }

 private:
  static bool is_ignored(int signal_number) {
    struct sigaction action{};
    sigaction(signal_number, nullptr, &action);
    return action.sa_handler == SIG_IGN;
  }

  sigset_t signals_{};
};

}  // namespace chainps
