#include "net/failure_log.h"

#include "base/log.h"

namespace chainps {
namespace {

constexpr Duration kRateLimitInterval = 10s;
constexpr size_t kMaxLinesPerInterval = 10;
constexpr size_t kMaxWrongServerCount = 1024;

}  // namespace

void FailureLog::record_failure(std::string_view peer_address, const ConnectionFailure& failure) {
  const std::string cause = failure.what();
  if (cause.empty()) return;
  const std::string line = fmt::format("connection with {} failed: {}", peer_address, cause);
  if (failure.get_reason() != CloseReason::kWrongServer) return write_line(line);

  // After a restart at the same address, every peer names the old server id until it has the new map, and the managers
  // do for as long as the map has that id. The cause names both ids, so one line says it all.
  if (wrong_server_causes_.size() >= kMaxWrongServerCount) wrong_server_causes_.clear();
  if (wrong_server_causes_.insert(cause).second) write_log("{} (expected after a restart; logged once)", line);
}

void FailureLog::write_line(const std::string& line) {
  if (const TimePoint now = TimePoint::clock::now(); now >= interval_end_) {
    interval_end_ = now + kRateLimitInterval;
    interval_lines_.clear();
  }
  if (interval_lines_.size() == kMaxLinesPerInterval || !interval_lines_.insert(line).second) return;
  const bool is_last = interval_lines_.size() == kMaxLinesPerInterval;
  write_warning("{}{}", line, is_last ? " (further failures are rate-limited)" : "");
}

}  // namespace chainps
