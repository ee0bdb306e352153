#pragma once

#include <pybind11/pybind11.h>
#include <unistd.h>

#include <optional>

namespace chainps {

/// Before version 3.14, CPython calls pthread_exit() in a daemon thread that acquires the GIL during finalization.
/// Unwinding through a destructor would abort the process, so the thread blocks forever instead, as it does in 3.14.
template <class Function>
void acquire_gil_or_block(const Function& acquire_gil) {
  try {
    acquire_gil();
  } catch (...) {
    while (true) pause();
  }
}

/// Like pybind11::gil_scoped_release, but safe in daemon threads.
class GilRelease {
 public:
  GilRelease() = default;
  GilRelease(const GilRelease&) = delete;
  GilRelease& operator=(const GilRelease&) = delete;
  ~GilRelease() {
    acquire_gil_or_block([this] { PyEval_RestoreThread(thread_state_); });
  }

 private:
  PyThreadState* thread_state_ = PyEval_SaveThread();
};

/// Runs Python's pending signal handlers, and throws what they raise.
inline void check_signals() {
  std::optional<pybind11::gil_scoped_acquire> gil;
  acquire_gil_or_block([&] { gil.emplace(); });
  if (PyErr_CheckSignals() != 0) throw pybind11::error_already_set();
}

}  // namespace chainps
