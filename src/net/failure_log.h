#pragma once

#include <set>
#include <string>
#include <string_view>

#include "base/time.h"
#include "net/socket.h"

namespace chainps {

/// Logs why connections failed, at a bounded rate, so that retries and unauthenticated peers cannot fill a disk.
/// Repeats of a line are dropped, so that they do not hide other failures.
class FailureLog {
 public:
  /// Ignores a failure without a cause.
  void record_failure(std::string_view peer_address, const ConnectionFailure& failure);
  void write_line(const std::string& line);

 private:
  TimePoint interval_end_;
  std::set<std::string> interval_lines_;
  std::set<std::string> wrong_server_causes_;
};

}  // namespace chainps
