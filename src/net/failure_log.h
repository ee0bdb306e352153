#pragma once

#include <string_view>

#include "base/log.h"
#include "base/time.h"

namespace chainps {

/// Logs why connections failed, at a bounded rate, so that retries and unauthenticated peers cannot fill a disk.
class FailureLog {
 public:
  /// Ignores an empty `cause`.
  void record_failure(std::string_view peer_address, std::string_view cause) {
    if (!cause.empty()) write_line(fmt::format("connection with {} failed: {}", peer_address, cause));
  }

  void write_line(std::string_view line) {
    if (const TimePoint now = TimePoint::clock::now(); now >= interval_end_) {
      interval_end_ = now + kInterval;
      line_count_ = 0;
    }
    if (++line_count_ > kMaxLinesPerInterval) return;
    write_warning("{}{}", line, line_count_ == kMaxLinesPerInterval ? " (further failures are rate-limited)" : "");
  }

 private:
  static constexpr Duration kInterval = 10s;
  static constexpr size_t kMaxLinesPerInterval = 10;

  TimePoint interval_end_;
  size_t line_count_ = 0;
};

}  // namespace chainps
