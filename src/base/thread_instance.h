#pragma once

#include <utility>

namespace chainps {

/// Returns the calling thread's instance of `Value`, which is destroyed when the thread ends.
///
/// exit() destroys the thread_local objects of its thread before static ones, whose destructors may still need an
/// instance: a global Client sends frames when it closes. Such a call gets a new instance, which is never destroyed.
template <class Value>
Value& get_thread_instance() {
  thread_local Value* instance = nullptr;
  thread_local bool has_deleter = false;
  struct Deleter {
    ~Deleter() { delete std::exchange(instance, nullptr); }
  };
  if (instance == nullptr) [[unlikely]] {
    instance = new Value;
    if (!std::exchange(has_deleter, true)) {
      thread_local const Deleter deleter;
    }
  }
  return *instance;
}

}  // namespace chainps
