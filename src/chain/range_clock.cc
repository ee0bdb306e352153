#include "chain/range_clock.h"

#include "base/test_hooks.h"
#include "range/evictions.h"

namespace chainps {
namespace {

constexpr Duration kTimeEntryInterval = 1s;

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
  add_evictions(log_.get_state().tables, arc_, entry);
  append_entry(entry);
}

void RangeClock::suspend_row_creation() {
  if (is_entry_pending()) return;
  record_probe("row_creation_suspended");
  // The fragments that wait for this entry must not meet a resumption.
  due_time_ = std::max(due_time_, transport_.get_time() + kTimeEntryInterval / 2);
  append_entry({.is_creation_suspended = true});
}

void RangeClock::append_entry(const TimeEntry& entry) {
  is_last_entry_resumption_ = log_.get_state().tables.is_creation_suspended() && !entry.is_creation_suspended;
  last_entry_index_ = log_.get_last_index() + 1;
  const RequestHeader header{.range = range_, .operation = Operation::kAdvanceTime, .flags = kNoReply, .arc = arc_};
  append_entry_(encode_frame(header, entry));
}

}  // namespace chainps
