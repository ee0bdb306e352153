#pragma once

#include <functional>
#include <optional>

#include "chain/server_context.h"
#include "range/range_log.h"

namespace chainps {

/// The head's source of time entries, which also carry its decisions on max_row_count and on_memory_limit.
/// An idle range without an expiring table logs nothing. Its head counts the seconds, and adds them in its next entry.
///
/// Invariant: the entries that advance the time add no more seconds than lie between them, also across heads.
/// So no clock step, pause or downtime lets a row expire early. There is none while another range cannot serve,
/// or during a restore, because workers can then write no row of this range either.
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
  struct IdlePeriod {
    uint64_t applied_bytes = 0;  // Of the tables, at its start.
    uint32_t second_count = 0;
  };

  bool can_workers_train();
  void count_idle_second();
  [[nodiscard]] bool is_still_idle() const;
  /// Decisions rest on the applied state, so that must include the previous one.
  [[nodiscard]] bool is_entry_pending() const { return log_.get_applied_index() < last_entry_index_; }
  void append_entry(const TimeEntry& entry);

  Transport& transport_;
  const ClusterMap& map_;
  const TimePoint& clock_grant_end_;
  RangeId range_;
  Arc arc_;
  const RangeLog& log_;
  std::function<void(Buffer)> append_entry_;
  std::function<bool()> has_free_memory_;
  TimePoint due_time_;
  std::optional<IdlePeriod> idle_period_;
  LogIndex last_entry_index_{};
  bool is_last_entry_resumption_ = false;
  MapVersion checked_map_version_{};
  bool can_all_ranges_serve_ = false;  // In that map.
  Timer timer_{transport_, [this] { advance_time(); }};
};

}  // namespace chainps
