#include "range/session_table.h"

#include <algorithm>

#include "base/check.h"
#include "base/test_hooks.h"
#include "rows/prefetch.h"
#include "wire/sections.h"

namespace chainps {
namespace {

constexpr uint32_t kCompactionSweepCount = 5;

bool is_applied_on_arrival(const Buffer& fragment) {
  return (get_header<RequestHeader>(fragment).flags & kApplyOnArrival) != 0;
}

/// An extra fragment is kept even if a split has left it no rows. Each part then applies the same fragments per entry
/// as the whole range would, so members that split at different indexes stay identical.
bool needs_staging(const Buffer& fragment, const FragmentFilter& filter) {
  return get_header<RequestHeader>(fragment).is_extra_fragment() || filter.count_own_rows(fragment) > 0;
}

/// `arcs` are in ring order.
bool covers_arc(std::span<const Arc> arcs, Arc remaining) {
  for (const Arc& arc : arcs) {
    if (arc.contains(remaining)) return true;
    if (arc.contains(remaining.first)) remaining.first = arc.last + 1;
  }
  return false;
}

}  // namespace

Buffer FragmentFilter::select_rows(const Buffer& fragment) const {
  return is_shared(fragment) ? restrict_entry(fragment, range, *arc) : fragment;
}

uint64_t FragmentFilter::count_own_rows(const Buffer& fragment) const {
  return is_shared(fragment) ? count_rows_in_arc(fragment, *arc) : count_rows(fragment);
}

SessionTable::SessionTable(TableSet& tables, RowReservations& reservations, const SessionTable& whole, RangeId range,
                           const Arc& arc)
    : SessionTable(tables, reservations) {
  filter_ = {range, arc};
  restore_records(whole.list_records(), whole.owner_floor_, whole.deleted_bounds_);
  for (const Buffer& fragment : whole.list_fragments()) {
    if (needs_staging(fragment, filter_) || is_applied_on_arrival(fragment)) restore_fragment(fragment);
  }
}

SessionTable::Session* SessionTable::find_session(WorkerId worker) {
  const auto found = sessions_.find(worker);
  return found == sessions_.end() ? nullptr : &found->second;
}

void SessionTable::prefetch_session(WorkerId worker) const {
  constexpr size_t kMaxByteCount = 512;
  const auto found = sessions_.find(worker);
  if (found == sessions_.end() || found->second.staged.empty()) return;
  const Buffer& fragment = found->second.staged.front().frame;
  prefetch_bytes(fragment.data(), std::min(fragment.size(), kMaxByteCount));
}

void SessionTable::insert_fragment(Session& session, Buffer fragment, RowReservation reservation) {
  const auto& header = get_header<RequestHeader>(fragment);
  staged_bytes_.add_request(fragment);
  session.staged.insert(
      std::ranges::upper_bound(session.staged, header.sequence, {}, &StagedFragment::sequence),
      StagedFragment{header.sequence, std::move(fragment), header.fragment_index, 0, std::move(reservation)});
}

bool SessionTable::advance_commit(WorkerId worker, const Commit& commit, size_t max_extra_fragment_count) {
  Session* session = find_session(worker);
  if (session == nullptr) return true;
  // A new record takes its first commit from a recovery. Any other could be that of a forgotten session, whose process
  // would then resume, and repeat the pushes that were completed for it.
  const bool is_new_record =
      !session->record.is_open && session->record.commit.sequence == 0 && session->staged.empty();
  if (is_new_record && !is_anonymous(worker)) return true;
  if (commit.sequence > session->record.commit.sequence) session->record.commit = commit;
  const auto end =
      std::ranges::upper_bound(session->staged, session->record.commit.sequence, {}, &StagedFragment::sequence);
  auto fragment = session->staged.begin();
  for (size_t extra_fragment_count = 0; fragment != end; ++fragment) {
    if (fragment->fragment_index > 0 && ++extra_fragment_count > max_extra_fragment_count) break;
    tables_.apply_fragment(filter_.select_rows(fragment->frame));
    fragment->reservation.release_rows(/*are_created=*/true);
    staged_bytes_.remove_request(fragment->frame);
  }
  const bool is_complete = fragment == end;
  if (!is_complete) record_probe("commit_spans_entries");
  session->staged.erase(session->staged.begin(), fragment);
  return is_complete;
}

// Invariant: a staged fragment stands for all rows in its arc that have its sequence and index. Fragments for the parts
// of a merged range share those two numbers, and the repeat of one that a split has divided may find only some parts.
std::vector<Arc> SessionTable::list_staged_arcs(const Session& session, const RequestHeader& request) {
  std::vector<Arc> arcs;
  for (const StagedFragment& staged : session.staged) {
    if (staged.sequence != request.sequence || staged.fragment_index != request.fragment_index) continue;
    const Arc arc = is_bug_seeded("duplicate_ignores_arc") ? Arc{} : get_header<RequestHeader>(staged.frame).arc;
    if (arc.overlaps(request.arc)) arcs.push_back(arc);
  }
  std::ranges::sort(arcs);
  return arcs;
}

std::optional<Outcome> SessionTable::check_fragment(const Session* session, const RequestHeader& request,
                                                    std::vector<Arc>& staged_arcs) {
  if (session == nullptr) return Outcome{ReplyCode::kNoSession};
  const SessionRecord& record = session->record;
  if (!record.is_open || record.ballot != request.ballot) {
    record_probe("fenced_worker");
    if (!is_bug_seeded("no_ballot_check")) return Outcome{ReplyCode::kStaleBallot, record.ballot};
  }
  if (!is_bug_seeded("no_duplicate_check")) staged_arcs = list_staged_arcs(*session, request);
  if (request.sequence <= record.commit.sequence || covers_arc(staged_arcs, request.arc)) {
    record_probe("duplicate_fragment");
    if (!is_bug_seeded("no_duplicate_check")) return Outcome{};
  }
  if (request.sequence - record.commit.sequence > kMaxPendingPushes) return Outcome{ReplyCode::kRetry};
  return std::nullopt;
}

Outcome SessionTable::apply_merged_fragments(const Buffer& entry) {
  const std::vector<Buffer> fragments = list_merged_fragments(entry);
  const auto is_acceptable = [this](const Buffer& fragment) {
    const auto& request = get_header<RequestHeader>(fragment);
    advance_commit(request.worker, request.commit, kMaxExtraFragmentsPerEntry);
    std::vector<Arc> staged_arcs;
    return !check_fragment(find_session(request.worker), request, staged_arcs) && staged_arcs.empty();
  };
  if (!std::ranges::all_of(fragments, is_acceptable) || !tables_.check_sections(entry).is_ok()) {
    record_probe("merged_entry_refused");
    return {ReplyCode::kApplying};
  }
  record_probe("merged_entry_applied");
  tables_.apply_fragment(entry);
  for (const Buffer& fragment : fragments) {
    insert_fragment(*find_session(get_header<RequestHeader>(fragment).worker), fragment.compact());
  }
  return {};
}

Outcome SessionTable::stage_fragment(const Buffer& entry, RowReservation reservation) {
  const auto& request = get_header<RequestHeader>(entry);
  if (request.is_merged()) return apply_merged_fragments(entry);
  Session* session = find_session(request.worker);
  std::vector<Arc> staged_arcs;
  if (std::optional<Outcome> outcome = check_fragment(session, request, staged_arcs)) return *std::move(outcome);
  if (Outcome outcome = tables_.check_sections(entry); !outcome.is_ok()) return outcome;

  Buffer remainder;
  if (!staged_arcs.empty()) {
    record_probe("fragment_partly_staged");
    remainder = remove_rows_in_arcs(entry, staged_arcs);
  }
  const Buffer& fragment = staged_arcs.empty() ? entry : remainder;
  if (is_applied_on_arrival(fragment)) {
    tables_.apply_fragment(fragment);
    reservation.release_rows(/*are_created=*/true);
    insert_fragment(*session, fragment.slice(0, sizeof(RequestHeader)).compact());
  } else if (needs_staging(fragment, filter_)) {
    insert_fragment(*session, fragment, std::move(reservation));
  }
  return {};
}

std::optional<Outcome> SessionTable::check_new_session(const RequestHeader& request, OwnerNumber owner) {
  if (is_anonymous(request.worker)) {
    // The manager deletes the worker's other records, so the worker must not finish opening its session.
    if (owner == kNoOwner) owner_floor_ = std::max(owner_floor_, get_anonymous_owner(request.worker));
    if (owner <= owner_floor_) return Outcome{ReplyCode::kNoSession};
  } else if (request.ballot.round <= deleted_bounds_.highest_round) {
    return Outcome{ReplyCode::kStaleBallot, Ballot{deleted_bounds_.highest_round}};
  }
  return std::nullopt;
}

Outcome SessionTable::fence_session(const RequestHeader& request, OwnerNumber owner) {
  Session* session = find_session(request.worker);
  if (session == nullptr) {
    if (std::optional<Outcome> refusal = check_new_session(request, owner)) return *std::move(refusal);
    session = &sessions_[request.worker];
    session->record.worker = request.worker;
  }
  SessionRecord& record = session->record;
  if (owner != kNoOwner && owner < record.owner) return {ReplyCode::kSuperseded};
  if (request.ballot < record.ballot) return {ReplyCode::kStaleBallot, record.ballot};
  if (request.ballot > record.ballot) {
    record.ballot = request.ballot;
    record.owner = std::max(record.owner, owner);
    record.is_open = false;
  }
  FenceReply reply{record.commit};
  if (!is_anonymous(request.worker)) reply.initial_sequence = deleted_bounds_.initial_sequence;
  for (const StagedFragment& fragment : session->staged) {
    const auto& header = get_header<RequestHeader>(fragment.frame);
    reply.staged.push_back({.sequence = header.sequence,
                            .step = header.step,
                            .row_count = filter_.count_own_rows(fragment.frame),
                            .total_row_count = header.total_row_count,
                            .is_applied = !fragment.awaits_commit()});
  }
  return {ReplyCode::kOk, std::move(reply)};
}

Outcome SessionTable::resolve_session(const RequestHeader& request) {
  Session* session = find_session(request.worker);
  if (session == nullptr) return {ReplyCode::kNoSession};
  if (session->record.ballot != request.ballot) return {ReplyCode::kStaleBallot, session->record.ballot};
  if (session->record.is_open) return {};
  if (session->record.commit.sequence == 0) session->record.commit = request.commit;
  if (!advance_commit(request.worker, request.commit, kMaxExtraFragmentsPerEntry)) return {ReplyCode::kApplying};
  for (const StagedFragment& fragment : session->staged) {
    record_probe("aborted_fragment");
    if (is_bug_seeded("partial_resolve")) tables_.apply_fragment(fragment.frame);
    staged_bytes_.remove_request(fragment.frame);
  }
  session->staged.clear();
  session->record.is_open = true;
  return {};
}

Outcome SessionTable::close_session(const RequestHeader& request) {
  const Session* session = find_session(request.worker);
  if (session == nullptr) return {};
  const SessionRecord& record = session->record;
  if (is_anonymous(request.worker)) {
    if (!session->staged.empty() || (request.ballot != Ballot{} && request.ballot != record.ballot)) return {};
    owner_floor_ = std::max(owner_floor_, record.owner);
  } else {
    if (!session->staged.empty() || request.ballot != record.ballot) return {ReplyCode::kStaleBallot, record.ballot};
    record_probe("named_record_deleted");
    deleted_bounds_ = {std::max(deleted_bounds_.highest_round, record.ballot.round),
                       std::max(deleted_bounds_.initial_sequence, record.commit.sequence + kMaxPendingPushes + 1)};
  }
  sessions_.erase(request.worker);
  return {};
}

const SessionRecord* SessionTable::find_staging_record(WorkerId worker, uint64_t sequence) const {
  const auto found = sessions_.find(worker);
  const bool is_staged = found != sessions_.end() &&
                         std::ranges::binary_search(found->second.staged, sequence, {}, &StagedFragment::sequence);
  return is_staged ? &found->second.record : nullptr;
}

size_t SessionTable::count_extra_fragments(WorkerId worker, uint64_t sequence) const {
  const auto found = sessions_.find(worker);
  if (found == sessions_.end()) return 0;
  const auto& staged = found->second.staged;
  return std::count_if(staged.begin(), std::ranges::upper_bound(staged, sequence, {}, &StagedFragment::sequence),
                       [](const StagedFragment& fragment) { return fragment.fragment_index > 0; });
}

size_t SessionTable::count_push_bytes(WorkerId worker, uint64_t sequence) const {
  const auto found = sessions_.find(worker);
  size_t byte_count = 0;
  if (found == sessions_.end()) return byte_count;
  // The parts of a split share whole fragments, each of which holds only a part of this range's push.
  for (const StagedFragment& fragment : found->second.staged) {
    if (fragment.sequence == sequence && !filter_.is_shared(fragment.frame)) byte_count += fragment.frame.size();
  }
  return byte_count;
}

SessionTable::StagedPush SessionTable::find_largest_push() const {
  StagedPush result;
  for (const auto& [worker, session] : sessions_) {
    uint64_t sequence = 0;
    size_t byte_count = 0;
    for (const StagedFragment& fragment : session.staged) {
      if (std::exchange(sequence, fragment.sequence) != fragment.sequence) byte_count = 0;
      byte_count += fragment.frame.size();
      if (byte_count > result.byte_count && fragment.awaits_commit()) result = {fragment.frame, byte_count};
    }
  }
  return result;
}

std::vector<SessionRecord> SessionTable::list_staging_records() const {
  std::vector<SessionRecord> records;
  for (const auto& [worker, session] : sessions_) {
    if (std::ranges::any_of(session.staged, &StagedFragment::awaits_commit)) records.push_back(session.record);
  }
  return records;
}

// A worker commits only to the ranges that its fragments overlap. A split leaves an extra fragment in every part, even
// outside its arc, where it has no rows and stays until the worker's next request.
LogIndex SessionTable::find_oldest_staged_index(const Arc& arc) const {
  LogIndex oldest = kMaxLogIndex;
  for (const auto& [worker, session] : sessions_) {
    for (const StagedFragment& fragment : session.staged) {
      const auto& header = get_header<RequestHeader>(fragment.frame);
      if (fragment.awaits_commit() && (header.arc.overlaps(arc) || is_bug_seeded("barrier_ignores_arc")))
        oldest = std::min(oldest, header.index);
    }
  }
  return oldest;
}

std::vector<SessionRecord> SessionTable::sweep_fragments() {
  std::vector<SessionRecord> waiting;
  if (get_staged_bytes() == 0) return waiting;
  for (auto& [worker, session] : sessions_) {
    bool is_waiting = false;
    for (StagedFragment& fragment : session.staged) {
      is_waiting = is_waiting || (fragment.sweep_count > 0 && fragment.awaits_commit());
      if (++fragment.sweep_count == kCompactionSweepCount) fragment.frame = fragment.frame.compact();
    }
    if (is_waiting) waiting.push_back(session.record);
  }
  return waiting;
}

Commit SessionTable::get_commit(WorkerId worker) const {
  const auto found = sessions_.find(worker);
  return found == sessions_.end() ? Commit{} : found->second.record.commit;
}

std::vector<SessionRecord> SessionTable::list_records() const {
  std::vector<SessionRecord> records;
  records.reserve(sessions_.size());
  for (const auto& [worker, session] : sessions_) records.push_back(session.record);
  std::ranges::sort(records, {}, &SessionRecord::worker);
  return records;
}

std::vector<SessionRecord> SessionTable::list_deletable_records(const Arc& arc) const {
  std::vector<SessionRecord> records;
  for (const auto& [worker, session] : sessions_) {
    if (is_anonymous(worker) || !arc.contains(get_home_position(worker))) records.push_back(session.record);
  }
  return records;
}

std::vector<Buffer> SessionTable::list_fragments() const {
  std::vector<Buffer> fragments;
  for (const auto& [worker, session] : sessions_) {
    for (const StagedFragment& fragment : session.staged) fragments.push_back(fragment.frame);
  }
  std::ranges::stable_sort(fragments, {}, [](const Buffer& frame) { return get_header<RequestHeader>(frame).worker; });
  return fragments;
}

void SessionTable::restore_records(const std::vector<SessionRecord>& records, OwnerNumber owner_floor,
                                   const DeletedSessionBounds& deleted_bounds) {
  if (is_bug_seeded("copy_without_sessions")) return;
  sessions_.reserve(records.size());
  for (const SessionRecord& record : records) sessions_[record.worker].record = record;
  owner_floor_ = owner_floor;
  deleted_bounds_ = deleted_bounds;
}

void SessionTable::restore_fragment(Buffer fragment) {
  if (is_bug_seeded("copy_without_sessions") || is_bug_seeded("copy_without_fragments")) return;
  Session* session = find_session(get_header<RequestHeader>(fragment).worker);
  CHAINPS_CHECK(session != nullptr);
  RowReservation reservation = reservations_.reserve_rows(fragment, filter_.arc);
  insert_fragment(*session, std::move(fragment), std::move(reservation));
}

}  // namespace chainps
