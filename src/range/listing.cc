#include "range/listing.h"

#include <algorithm>

namespace chainps {

Outcome list_rows(const TableSet& tables, const Arc& arc, const ListRowsRequest& request) {
  if (tables.get_dropped_tables().contains(request.table)) return {ReplyCode::kDroppedTable, request.table};
  if (tables.is_shared()) return {ReplyCode::kRetry};  // The rows have their final indexes only after the separation.
  const auto found = tables.get_tables().find(request.table);
  if (found == tables.get_tables().end()) return {ReplyCode::kOk, ListRowsReply{}};

  const RowTable& table = *found->second;
  ListRowsReply reply{.row_count = table.get_row_count(),
                      .next_row_index = request.arc == arc ? request.first_row_index : 0};
  const size_t max_id_count = std::min(request.max_id_count, kMaxListedIdCount);
  while (reply.next_row_index < reply.row_count && reply.ids.size() < max_id_count) {
    reply.ids.push_back(table.get_id(reply.next_row_index++));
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
