#include "chain/range_clock.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "range/evictions.h"
#include "wire/control_messages.h"

namespace chainps {
namespace {

constexpr Duration kTimeEntryInterval = 1s;

bool can_all_ranges_serve(const ClusterMap& map) {
  std::vector<ServerId> unavailable_servers;
  for (const ServerRecord& server : map.servers) {
    if (!server.is_available()) unavailable_servers.push_back(server.info.id);
  }
  std::ranges::sort(unavailable_servers);
  const auto is_unavailable = [&](ServerId server) { return std::ranges::binary_search(unavailable_servers, server); };
  return std::ranges::none_of(map.ranges, [&](const RangeConfig& range) {
    return range.is_lost || range.is_sealed || range.members.empty() ||
           std::ranges::any_of(range.members, is_unavailable);
  });
}

/// A worker connects to every range, and only once a restore has ended. The ballots of a restore name no client.
bool has_had_worker(const RangeState& state) {
  const auto has_client = [](const SessionRecord& record) { return record.ballot.recoverer != ClientId{}; };
  return state.tables.get_clock_time() > kInitialRowTime || state.sessions.get_owner_floor() > 0 ||
         state.sessions.get_deleted_bounds().highest_round > 0 ||
         std::ranges::any_of(state.sessions.list_records(), has_client);
}

}  // namespace

RangeClock::RangeClock(const ServerContext& server, const RangeConfig& config, const RangeLog& log,
                       std::function<void(Buffer)> append_entry, std::function<bool()> has_free_memory)
    : transport_(server.transport),
      map_(server.map),
      clock_grant_end_(server.clock_grant_end),
      range_(config.id),
      arc_(config.arc),
      log_(log),
      append_entry_(std::move(append_entry)),
      has_free_memory_(std::move(has_free_memory)),
      due_time_(transport_.get_time() + kTimeEntryInterval) {}

void RangeClock::handle_tick() {
  // Without a push or a manager, nothing tells an idle cluster from one whose workers all wait for another range.
  if (map_.active_version >= ClockGrant::kVersion && transport_.get_time() >= clock_grant_end_) return;
  const TableSet& tables = log_.get_state().tables;
  if (!tables.get_expiring_tables().empty() || (tables.is_creation_suspended() && has_free_memory_())) {
    timer_.set_deadline(due_time_);
  } else if (map_.active_version >= kIdleTimeVersion) {
    count_idle_second();
  }
}

// An entry stays due, so the next push is preceded by one. The first call after a write only starts the count.
void RangeClock::count_idle_second() {
  const TimePoint now = transport_.get_time();
  if (now < due_time_ + kTimeEntryInterval) return;
  due_time_ = now < due_time_ + 2 * kTimeEntryInterval ? due_time_ + kTimeEntryInterval : now;
  if (!is_still_idle()) {
    idle_period_ = {log_.get_state().tables.get_applied_bytes()};
  } else if (can_workers_train()) {
    ++idle_period_->second_count;
  }
}

// Invariant: idle seconds age only the rows that were written before them.
bool RangeClock::is_still_idle() const {
  const RangeState& state = log_.get_state();
  if (!idle_period_ || idle_period_->applied_bytes != state.tables.get_applied_bytes() ||
      state.sessions.get_staged_bytes() > 0) {
    return false;
  }
  for (LogIndex index = log_.get_applied_index() + 1; index <= log_.get_last_index(); ++index) {
    if (get_header<RequestHeader>(log_.get_entry(index)).operation == Operation::kStage) return false;
  }
  return true;
}

void RangeClock::advance_time() {
  if (transport_.get_time() < due_time_ || is_entry_pending()) return;
  due_time_ = transport_.get_time() + kTimeEntryInterval;
  const TableSet& tables = log_.get_state().tables;
  TimeEntry entry{.advances_time = can_workers_train(),
                  .is_creation_suspended = tables.is_creation_suspended() && !has_free_memory_()};
  if (entry.advances_time) {
    if (is_still_idle()) entry.idle_seconds = idle_period_->second_count;
    idle_period_.reset();
    add_evictions(tables, arc_, entry);
  }
  if (entry.advances_time || entry.is_creation_suspended != tables.is_creation_suspended()) append_entry(entry);
}

bool RangeClock::can_workers_train() {
  if (std::exchange(checked_map_version_, map_.version) != map_.version)
    can_all_ranges_serve_ = can_all_ranges_serve(map_);
  return can_all_ranges_serve_ && (map_.origin.restore_generation == 0 || has_had_worker(log_.get_state()));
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
