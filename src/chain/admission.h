#pragma once

#include <optional>
#include <vector>

#include "chain/reply_path.h"

namespace chainps {

/// The head's decision on each request: log it, hold it until SYNC, or refuse it. Whatever may fail is refused here
/// or by MemoryAdmission, so that applying an entry cannot.
class Admission {
 public:
  Admission(const ServerContext& server, const RangeLog& log, const ReplyPath& replies)
      : server_(server), log_(log), replies_(replies), progress_time_(server.transport.get_time()) {}

  /// Returns the refusal of `request`, or nullopt to admit it.
  [[nodiscard]] std::optional<Outcome> check_request(const Buffer& request) const;

  void hold_request(Buffer request);
  std::vector<Buffer> take_held_requests();
  void refuse_held_requests();
  /// The entries stay in the log, so their repeats will be duplicates.
  void refuse_retained_entries();

  /// Once the range has made no progress for a second, answers RETRY to its pending requests and to new ones.
  void detect_stall(bool is_synced);

 private:
  [[nodiscard]] bool is_stalled() const { return is_stall_reported_ && progress_index_ == log_.get_applied_index(); }

  const ServerContext& server_;
  const RangeLog& log_;
  const ReplyPath& replies_;
  std::vector<Buffer> held_requests_;
  size_t held_bytes_ = 0;
  LogIndex progress_index_ = 0;
  TimePoint progress_time_;
  bool is_stall_reported_ = false;
};

}  // namespace chainps
