#include "runtime/trace.h"

#include "base/check.h"
#include "base/log.h"

namespace chainps::simulation {

Tracer::Tracer(const Scheduler& scheduler, bool is_enabled) {
  scheduler_ = is_enabled ? &scheduler : nullptr;
  set_log_sink(is_enabled ? print_line : nullptr);
  set_check_failure_handler([](const char* message) { throw Violation("{}", message); });
}

void Tracer::print_line(std::string_view message) {
  fmt::print("{:>9} {:<4} {}\n", format_time(scheduler_->get_time()), source_, message);
}

std::string format_time(TimePoint time) { return fmt::format("{:.6f}", to_seconds(time.time_since_epoch())); }

}  // namespace chainps::simulation
