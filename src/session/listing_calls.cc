#include "session/listing_calls.h"

#include <algorithm>

#include "wire/codec.h"

namespace chainps {

void CountRowsCall::send_requests() {
  send_request(encode_frame(RequestHeader{.operation = Operation::kListRows}, ListRowsRequest{.table = table_}));
}

void CountRowsCall::handle_success(const Reply& reply) {
  row_count_ += decode_value<ListRowsReply>(reply.body)->row_count;
}

void ListIdsCall::request_ids(const Arc& arc, RingPosition first_position) {
  send_request(encode_frame(RequestHeader{.operation = Operation::kListRows, .arc = arc},
                            ListRowsRequest{table_, first_position, ids_per_request_}));
}

void ListIdsCall::handle_success(const Reply& reply) {
  const ListRowsReply rows = *decode_value<ListRowsReply>(reply.body);
  ids_.insert(ids_.end(), rows.ids.begin(), rows.ids.end());
  if (rows.next_position) request_ids(reply.arc, *rows.next_position);
}

void ListSessionsCall::send_requests() { send_request(make_request({.operation = Operation::kListSessions})); }

void ListSessionsCall::handle_success(const Reply& reply) {
  const ListSessionsReply sessions = *decode_value<ListSessionsReply>(reply.body);
  for (const auto& [worker, step] : sessions.last_steps) {
    if (step > 0) last_steps_[worker] = std::max(last_steps_[worker], step);
  }
}

void ListAnonymousPushesCall::send_requests() { send_request(make_request({.operation = Operation::kListSessions})); }

void ListAnonymousPushesCall::handle_success(const Reply& reply) {
  const ListSessionsReply sessions = *decode_value<ListSessionsReply>(reply.body);
  for (const auto& [table, worker, step] : sessions.anonymous_pushes) {
    uint64_t& highest_step = steps_[{table, worker}];
    highest_step = std::max(highest_step, step);
  }
}

}  // namespace chainps
