#pragma once

#include <functional>

#include "chain/server_context.h"
#include "range/range_log.h"

namespace chainps {

/// The head's source of time entries, which also carry its decisions on max_row_count and on_memory_limit.
/// A range's time advances while it takes pushes or has an expiring table, so an idle range without one logs nothing.
///
/// Invariant: the entries that advance the time are at least a second apart, also across heads, and each adds one
/// second. So no clock step, pause or downtime lets a row expire early.
class RangeClock {
 public:
  /// `has_free_memory` tells whether the members have room for rows again. All arguments outlive this object.
  RangeClock(const ServerContext& server, const RangeConfig& config, const RangeLog& log,
             std::function<void(Buffer)> append_entry, std::function<bool()> has_free_memory);

  // Only the head calls these, and only after SYNC.

  /// Appends a time entry if one is due.
  void advance_time();
  void handle_tick();
  /// Makes the tables with MemoryLimitAction::kSkip create no row until memory is free again.
  void suspend_row_creation();
  /// While this holds, the applied state understates the rows that a new fragment creates.
  [[nodiscard]] bool is_resumption_pending() const { return is_last_entry_resumption_ && is_entry_pending(); }

 private:
  /// Decisions rest on the applied state, so that must include the previous one.
  [[nodiscard]] bool is_entry_pending() const { return log_.get_applied_index() < last_entry_index_; }
  void append_entry(const TimeEntry& entry);

  Transport& transport_;
  RangeId range_;
  Arc arc_;
  const RangeLog& log_;
  std::function<void(Buffer)> append_entry_;
  std::function<bool()> has_free_memory_;
  TimePoint due_time_;
  LogIndex last_entry_index_{};
  bool is_last_entry_resumption_ = false;
  Timer timer_{transport_, [this] { advance_time(); }};
};

}  // namespace chainps
