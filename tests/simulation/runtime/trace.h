#pragma once

#include <stdexcept>
#include <string_view>
#include <utility>

#include "base/log.h"
#include "runtime/scheduler.h"

namespace chainps::simulation {

/// A broken guarantee, a failed CHAINPS_CHECK or a lack of progress. It ends the simulation.
class Violation : public std::runtime_error {
 public:
  template <class... Arguments>
  explicit Violation(fmt::format_string<Arguments...> format, Arguments&&... arguments)
      : std::runtime_error(fmt::format(format, std::forward<Arguments>(arguments)...)) {}
};

/// While it exists, a failed CHAINPS_CHECK throws a Violation. If `is_enabled`, the log messages of this thread are
/// printed with the virtual time and the host that wrote them; otherwise they are discarded.
class Tracer {
 public:
  Tracer(const Scheduler& scheduler, bool is_enabled);
  ~Tracer() { scheduler_ = nullptr; }

  static bool is_enabled() { return scheduler_ != nullptr; }

 private:
  friend class TraceSource;

  static void print_line(std::string_view message);

  static inline thread_local const Scheduler* scheduler_ = nullptr;
  static inline thread_local std::string_view source_ = "*";
};

/// Attributes the messages that are written during its lifetime to `source`.
class TraceSource {
 public:
  explicit TraceSource(std::string_view source) : previous_source_(std::exchange(Tracer::source_, source)) {}
  ~TraceSource() { Tracer::source_ = previous_source_; }

 private:
  std::string_view previous_source_;
};

/// Returns the seconds since the simulation started.
std::string format_time(TimePoint time);

template <class... Arguments>
void write_trace(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (Tracer::is_enabled()) write_log(format, std::forward<Arguments>(arguments)...);
}

}  // namespace chainps::simulation
