#include "range/digest.h"

#include <algorithm>

#include "base/hash.h"
#include "range/row_scan.h"

namespace chainps {
namespace {

constexpr size_t kSliceBytes = kMiB;

uint64_t hash_metadata(const RangeState& state) {
  RangeSnapshot snapshot = state.take_snapshot();
  // A member that splits later also keeps more of those of the other part.
  snapshot.anonymous_pushes.clear();
  snapshot.has_applied_deletion = false;
  uint64_t digest = hash_encoded_value(snapshot, 0);
  for (const Buffer& staged : state.sessions.list_fragments()) {
    const Buffer fragment = state.sessions.get_fragment_filter().select_rows(staged);
    // The header's routing fields differ between replicas that received the entry in different epochs.
    const auto& header = get_header<RequestHeader>(fragment);
    const std::vector<uint64_t> fields{to_underlying(header.worker), header.sequence, header.step,
                                       header.total_row_count, header.fragment_index};
    digest = hash_bytes(get_body<RequestHeader>(fragment), hash_encoded_value(fields, digest));
  }
  return digest;
}

}  // namespace

Outcome compute_digest(const RangeState& state, const RowCursor& cursor, ServerId server) {
  if (cursor == RowCursor{}) {
    return {ReplyCode::kOk, DigestReply{.server = server, .digest = hash_metadata(state), .next = {TableId{1}}}};
  }
  RowScan scan(cursor);
  const std::optional<RowChunk> chunk = scan.take_chunk(state.tables, kSliceBytes);
  if (scan.is_interrupted()) return {ReplyCode::kRetry};
  if (!chunk) return {ReplyCode::kOk, DigestReply{.server = server, .next = cursor, .is_last = true}};
  const Buffer records = Buffer::allocate(chunk->get_byte_count());
  chunk->export_records(records.data());
  return {ReplyCode::kOk, DigestReply{server, hash_bytes(records.get_bytes(), to_underlying(chunk->table)),
                                      chunk->get_records(RecordKind::kRow).size(), chunk->next}};
}

}  // namespace chainps
