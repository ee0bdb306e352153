#include "range/merge.h"

#include <algorithm>
#include <map>

#include "base/check.h"
#include "base/containers.h"
#include "base/test_hooks.h"

namespace chainps {
namespace {

/// The parts' clocks have drifted apart. The merged range continues the latest, and the others' rows keep their ages.
RangeTimeState merge_time_states(std::span<const RangeSnapshot> parts) {
  RangeTimeState merged{.time = 0};
  RowTime lead = 0;
  for (const RangeSnapshot& part : parts) {
    merged.time = std::max(merged.time, part.time_state.time);
    lead = std::max(lead, part.time_state.time - part.time_state.clock_time);
    merged.is_creation_suspended |= part.time_state.is_creation_suspended;
  }
  merged.clock_time = merged.time - lead;

  // Invariant: no live row is below the lowest cutoff. The expired rows above it get the time 0, which is below any.
  std::map<TableId, WriteRank> cutoffs;
  for (const RangeSnapshot& part : parts) {
    for (const TableCutoff& entry : part.time_state.cutoffs) cutoffs[entry.table] = UINT64_MAX;
  }
  for (auto& [table, cutoff] : cutoffs) {
    for (const RangeSnapshot& part : parts) {
      const TableCutoff* own = find_element(part.time_state.cutoffs, table, &TableCutoff::table);
      cutoff = std::min(cutoff, own != nullptr ? own->cutoff + get_first_rank(merged.time - part.time_state.time) : 0);
    }
    merged.cutoffs.push_back({table, std::max(cutoff, get_first_rank(1))});
  }
  return merged;
}

/// Invariant: a session continues under its ballot only if every part has it in the same state. Otherwise a recovery or
/// a deletion has reached only some parts, and a late message of it could undo what another has accepted since. Such a
/// record gets a higher ballot, which nobody has, so the next recovery starts afresh.
std::vector<SessionRecord> merge_session_records(std::span<const RangeSnapshot> parts, uint64_t deleted_round) {
  struct MergedRecord {
    SessionRecord record;
    size_t equal_count = 0;  // Of the parts whose record has the ballot and the state of the first.
  };
  std::map<WorkerId, MergedRecord> merged;
  for (const RangeSnapshot& part : parts) {
    for (const SessionRecord& other : part.sessions) {
      auto& [record, equal_count] = merged.try_emplace(other.worker, MergedRecord{other}).first->second;
      if (other.ballot == record.ballot && other.is_open == record.is_open) ++equal_count;
      if (other.commit.sequence > record.commit.sequence) record.commit = other.commit;
      record.owner = std::max(record.owner, other.owner);
      record.ballot = std::max(record.ballot, other.ballot);
      record.is_open = record.is_open && other.is_open;
    }
  }
  std::vector<SessionRecord> records;
  records.reserve(merged.size());
  for (auto& [worker, entry] : merged) {
    if (entry.equal_count < parts.size() && !is_bug_seeded("merge_keeps_ballots")) {
      record_probe("merge_raises_ballot");
      entry.record.ballot = Ballot{std::max(entry.record.ballot.round, deleted_round) + 1};
    }
    records.push_back(entry.record);
  }
  return records;
}

/// A later definition of a table replaces an earlier one, and a drop both, when the snapshot is loaded.
RangeSnapshot merge_snapshots(std::span<const RangeSnapshot> parts) {
  RangeSnapshot merged{.time_state = merge_time_states(parts)};
  DeletedSessionBounds& bounds = merged.deleted_session_bounds;
  for (const RangeSnapshot& part : parts) {
    std::ranges::copy(part.tables, std::back_inserter(merged.tables));
    std::ranges::copy(part.dropped_tables, std::back_inserter(merged.dropped_tables));
    std::ranges::copy(part.anonymous_pushes, std::back_inserter(merged.anonymous_pushes));
    merged.owner_floor = std::max(merged.owner_floor, part.owner_floor);
    bounds = {std::max(bounds.highest_round, part.deleted_session_bounds.highest_round),
              std::max(bounds.initial_sequence, part.deleted_session_bounds.initial_sequence)};
    merged.has_applied_deletion |= part.has_applied_deletion;
  }
  // Each worker keeps its last step. The order of different workers' pushes in different parts is unknown.
  std::ranges::stable_sort(merged.anonymous_pushes, {}, &AnonymousPush::step);
  merged.sessions = merge_session_records(parts, bounds.highest_round);
  return merged;
}

/// A fragment may predate a split, and must no longer stand for the rows of the other parts.
void append_fragments(const SessionTable& part, const Arc& arc, SessionTable& merged) {
  for (Buffer& fragment : part.list_fragments()) {
    const RequestHeader header = get_header<RequestHeader>(fragment);
    if (!header.arc.overlaps(arc) || is_bug_seeded("merge_drops_fragments")) continue;
    record_probe("fragment_merged");
    merged.restore_fragment(arc.contains(header.arc)
                                ? std::move(fragment)
                                : restrict_request(fragment, header.range, arc.intersect(header.arc)));
  }
}

}  // namespace

std::unique_ptr<RangeLog> merge_logs(MemorySource& memory, std::span<const LogPart> parts) {
  std::vector<RangeSnapshot> snapshots;
  LogIndex index{};
  for (const auto& [log, arc] : parts) {
    CHAINPS_CHECK(log->get_applied_index() == log->get_last_index());
    snapshots.push_back(log->get_state().take_snapshot());
    index = std::max(index, log->get_applied_index());
  }
  auto merged = std::make_unique<RangeLog>(memory, index, merge_snapshots(snapshots));
  RangeState& state = merged->get_state();
  for (const auto& [log, arc] : parts) state.tables.append_rows(log->get_state().tables, arc);
  for (const auto& [log, arc] : parts) append_fragments(log->get_state().sessions, arc, state.sessions);
  return merged;
}

}  // namespace chainps
