#include "chain/range_clock.h"

#include <cmath>

#include "base/test_hooks.h"

namespace chainps {
namespace {

constexpr Duration kTimeEntryInterval = 1s;
/// Each eviction needs a sweep of the table, so it makes room for this fraction of the limit.
constexpr uint64_t kEvictionMarginDivisor = 32;
/// Most ids of a table with min_push_count never get a row, and a counter takes a fraction of a row's memory.
constexpr double kMaxPushCountersPerRow = 4;

}  // namespace

RangeClock::RangeClock(const ServerContext& server, const RangeConfig& config, const RangeLog& log,
                       std::function<void(Buffer)> append_entry, std::function<bool()> has_free_memory)
    : transport_(server.transport),
      range_(config.id),
      arc_(config.arc),
      log_(log),
      append_entry_(std::move(append_entry)),
      has_free_memory_(std::move(has_free_memory)),
      due_time_(transport_.get_time() + kTimeEntryInterval) {}

void RangeClock::handle_tick() {
  const TableSet& tables = log_.get_state().tables;
  if (!tables.get_expiring_tables().empty() || (tables.is_creation_suspended() && has_free_memory_())) {
    timer_.set_deadline(due_time_);
  }
}

void RangeClock::advance_time() {
  if (transport_.get_time() < due_time_ || is_entry_pending()) return;
  due_time_ = transport_.get_time() + kTimeEntryInterval;
  TimeEntry entry{.advances_time = true,
                  .is_creation_suspended = log_.get_state().tables.is_creation_suspended() && !has_free_memory_()};
  add_evictions(entry);
  append_entry(entry);
}

void RangeClock::suspend_row_creation() {
  if (is_entry_pending()) return;
  record_probe("row_creation_suspended");
  // The fragments that wait for this entry must not meet a resumption.
  due_time_ = std::max(due_time_, transport_.get_time() + kTimeEntryInterval / 2);
  append_entry({.is_creation_suspended = true});
}

void RangeClock::add_evictions(TimeEntry& entry) const {
  const TableSet& tables = log_.get_state().tables;
  for (const TableId table : tables.get_expiring_tables()) {
    const std::optional<uint64_t> max_row_count = tables.get_row_policy(table).max_row_count;
    if (!max_row_count) continue;
    const RowTable& rows = *tables.find_table(table);
    const double share = std::ceil(static_cast<double>(*max_row_count) * arc_.get_share());
    if (static_cast<double>(rows.get_push_counter_count()) > kMaxPushCountersPerRow * share) {
      record_probe("push_counters_reset");
      entry.counter_resets.push_back(table);
    }
    if (static_cast<double>(rows.get_row_count()) <= share) continue;
    record_probe("rows_evicted");
    const auto row_limit = static_cast<uint64_t>(share);
    entry.evictions.push_back(
        {table, tables.get_version(table), rows.estimate_cutoff(row_limit - row_limit / kEvictionMarginDivisor)});
  }
}

void RangeClock::append_entry(const TimeEntry& entry) {
  is_last_entry_resumption_ = log_.get_state().tables.is_creation_suspended() && !entry.is_creation_suspended;
  last_entry_index_ = log_.get_last_index() + 1;
  const RequestHeader header{.range = range_, .operation = Operation::kAdvanceTime, .flags = kNoReply, .arc = arc_};
  append_entry_(encode_frame(header, entry));
}

}  // namespace chainps
