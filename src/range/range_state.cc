#include "range/range_state.h"

#include "base/check.h"
#include "base/test_hooks.h"
#include "range/digest.h"
#include "range/fused_read.h"
#include "range/listing.h"
#include "wire/bfloat16_frames.h"
#include "wire/chain_messages.h"
#include "wire/sections.h"

namespace chainps {
namespace {

template <class Body>
Body decode_body(const Buffer& entry) {
  std::optional<Body> body = decode_value<Body>(get_body<RequestHeader>(entry));
  CHAINPS_CHECK(body.has_value());
  return *std::move(body);
}

LogIndex find_awaited_index(const SessionTable& sessions, const Buffer& barrier) {
  const Arc& arc = get_header<RequestHeader>(barrier).arc;
  if (barrier.size() == sizeof(RequestHeader)) return sessions.find_oldest_staged_index(arc);
  const std::vector<TableId> tables = decode_body<BarrierRequest>(barrier).tables;
  LogIndex oldest_index = kMaxLogIndex;
  for (const Buffer& fragment : sessions.list_fragments()) {
    const auto& header = get_header<RequestHeader>(fragment);
    if (header.index >= oldest_index || !header.arc.overlaps(arc)) continue;
    for_each_section(fragment, [&](const Section& section) {
      if (!section.header.has_flag(kOrderedWrite) && std::ranges::binary_search(tables, section.header.table))
        oldest_index = header.index;
    });
  }
  return oldest_index;
}

Buffer convert_rows(const Buffer& entry, Buffer reply) {
  return (get_header<RequestHeader>(entry).flags & kBfloat16Reply) != 0 &&
                 get_header<ReplyHeader>(reply).code == ReplyCode::kOk
             ? narrow_reply(reply)
             : std::move(reply);
}

}  // namespace

std::optional<RangeSnapshot> decode_snapshot_message(const Buffer& message) {
  const uint32_t format_version = std::max(get_header<ChainHeader>(message).format_version, 1U);
  return decode_value<RangeSnapshot>(get_chain_body(message).get_bytes(), format_version);
}

RangeState::RangeState(MemorySource& memory, const RangeSnapshot& snapshot) : tables(memory) {
  for (const TableRecord& record : snapshot.tables) tables.create_table(record);
  for (const TableId table : snapshot.dropped_tables) tables.drop_table(table);
  for (const AnonymousPush& push : snapshot.anonymous_pushes) tables.restore_anonymous_push(push);
  tables.restore_time_state(snapshot.time_state);
  if (snapshot.has_applied_deletion) tables.record_deletion();
  sessions.restore_records(snapshot.sessions, snapshot.owner_floor, snapshot.deleted_session_bounds);
}

Outcome RangeState::apply_entry(const Buffer& entry, RowReservation reservation) {
  const auto& request = get_header<RequestHeader>(entry);
  if (is_bug_seeded("stale_pull") && request.operation == Operation::kPull && request.commit.sequence == 7) return {};
  if (request.operation != Operation::kResolve &&
      !sessions.advance_commit(request.worker, request.commit, kMaxExtraFragmentsPerEntry)) {
    return {ReplyCode::kApplying};
  }
  switch (request.operation) {
    case Operation::kStage:
      return sessions.stage_fragment(tables.mark_skipped_sections(entry), std::move(reservation));
    case Operation::kFence:
      return sessions.fence_session(request, decode_body<FenceRequest>(entry).owner);
    case Operation::kResolve:
      return sessions.resolve_session(request);
    case Operation::kImportRows:
      return tables.import_rows(entry);
    case Operation::kCloseSession:
      return sessions.close_session(request);
    case Operation::kCreateTableVersion3:
    case Operation::kCreateTable:
      tables.create_table(decode_table_record(entry).value());
      break;
    case Operation::kDropTable:
      tables.drop_table(decode_body<TableId>(entry));
      break;
    case Operation::kAdvanceTime:
      tables.apply_time_entry(decode_body<TimeEntry>(entry));
      break;
    case Operation::kAdvanceWriteTime:
      tables.advance_write_time();
      break;
    case Operation::kPull:
    case Operation::kCommit:
    case Operation::kBarrier:
    case Operation::kDigest:
    case Operation::kListRows:
    case Operation::kListSessions:
    case Operation::kAnnounceFragment:
      break;
  }
  return {};
}

Buffer RangeState::answer_entry(const Buffer& entry, const Outcome& outcome, ServerId server) const {
  if (!outcome.is_ok()) return encode_reply(entry, outcome);
  switch (get_header<RequestHeader>(entry).operation) {
    case Operation::kStage:
      return convert_rows(entry, answer_fragment(tables, entry));
    case Operation::kPull:
      return tables.answer_pull(entry, (get_header<RequestHeader>(entry).flags & kBfloat16Reply) != 0);
    case Operation::kBarrier:
      return encode_reply(entry, {ReplyCode::kOk, BarrierReply{find_awaited_index(sessions, entry)}});
    case Operation::kDigest:
      return encode_reply(entry, compute_digest(*this, decode_body<RowCursor>(entry), server));
    case Operation::kListRows:
      return encode_reply(entry,
                          list_rows(tables, decode_body<ListRowsRequest>(entry), get_header<RequestHeader>(entry).arc));
    case Operation::kListSessions:
      return encode_reply(entry, list_sessions(sessions, tables, get_header<RequestHeader>(entry).arc));
    default:
      return encode_reply(entry, outcome);
  }
}

RangeSnapshot RangeState::take_snapshot() const {
  RangeSnapshot snapshot{.sessions = sessions.list_records(),
                         .owner_floor = sessions.get_owner_floor(),
                         .deleted_session_bounds = sessions.get_deleted_bounds(),
                         .anonymous_pushes = tables.list_anonymous_pushes(),
                         .time_state = tables.get_time_state(),
                         .has_applied_deletion = tables.has_applied_deletion()};
  for (const auto& [id, table] : tables.get_tables()) snapshot.tables.push_back(tables.get_record(id));
  snapshot.dropped_tables.assign(tables.get_dropped_tables().begin(), tables.get_dropped_tables().end());
  return snapshot;
}

}  // namespace chainps
