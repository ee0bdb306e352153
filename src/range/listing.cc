#include "range/listing.h"

#include <algorithm>

#include "range/row_scan.h"

namespace chainps {

Outcome list_rows(const TableSet& tables, const ListRowsRequest& request, const Arc& arc) {
  if (tables.get_dropped_tables().contains(request.table)) return {ReplyCode::kDroppedTable, request.table};
  const RowTable* table = tables.find_table(request.table);
  if (table == nullptr) return {ReplyCode::kOk, ListRowsReply{}};

  ListRowsReply reply{.row_count = table->find_store(RecordKind::kRow)->count_records(arc)};
  const size_t byte_limit = std::min(request.max_id_count, kMaxListedIdCount) * table->get_record_bytes();
  RowScan scan({request.table, std::max(request.first_position, arc.first)});
  if (byte_limit > 0) {
    const RowChunk chunk = scan.take_table_rows(*table, byte_limit);
    std::ranges::transform(chunk.get_records(RecordKind::kRow), std::back_inserter(reply.ids), read_record_id);
    std::erase_if(reply.ids, [&](uint64_t id) { return !arc.contains(get_ring_position(request.table, id)); });
    if (chunk.next <= RowCursor{request.table, arc.last}) reply.next_position = chunk.next.position;
  }
  return {ReplyCode::kOk, std::move(reply)};
}

Outcome list_sessions(const SessionTable& sessions, const TableSet& tables, const Arc& arc) {
  ListSessionsReply reply{.anonymous_pushes = tables.list_anonymous_pushes()};
  for (const SessionRecord& record : sessions.list_records()) {
    reply.last_steps.push_back({record.worker, record.commit.step});
    if (record.is_open && !is_anonymous(record.worker) && arc.contains(get_home_position(record.worker)))
      reply.home_sessions.push_back({record.worker, record.ballot, record.commit});
  }
  // A push that is applied on arrival has no commit until the worker's next request.
  for (const Buffer& fragment : sessions.list_fragments()) {
    const auto& header = get_header<RequestHeader>(fragment);
    if ((header.flags & kApplyOnArrival) == 0) continue;
    std::ranges::lower_bound(reply.last_steps, header.worker, {}, &WorkerStep::worker)->step = header.step;
  }
  return {ReplyCode::kOk, std::move(reply)};
}

}  // namespace chainps
