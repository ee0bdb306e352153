#pragma once

#include <csignal>

namespace chainps {

/// Blocks all signals of the calling thread, so that a thread that it starts meanwhile inherits that mask.
///
/// A detached thread needs it: it may outlive the moment at which the process blocks a signal to wait for it, and would
/// then receive that signal with its default action.
class ScopedSignalBlock {
 public:
  ScopedSignalBlock() {
    sigset_t all_signals{};
    sigfillset(&all_signals);
    pthread_sigmask(SIG_SETMASK, &all_signals, &previous_mask_);
  }
  ~ScopedSignalBlock() { pthread_sigmask(SIG_SETMASK, &previous_mask_, nullptr); }
  ScopedSignalBlock(const ScopedSignalBlock&) = delete;
  ScopedSignalBlock& operator=(const ScopedSignalBlock&) = delete;

 private:
  sigset_t previous_mask_{};
};

}  // namespace chainps
