#include "range/digest.h"

#include <algorithm>

#include "base/hash.h"

namespace chainps {
namespace {

constexpr size_t kBatchBytes = 64 * kKiB;
constexpr size_t kBatchesPerSlice = 16;

uint64_t hash_metadata(const RangeState& state) {
  RangeSnapshot snapshot = state.take_snapshot();
  snapshot.anonymous_pushes.clear();  // A member that splits later also keeps more of those of the other part.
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

DigestReply compute_digest(const RangeState& state, const DigestCursor& cursor, ServerId server) {
  DigestReply reply{.server = server, .next = cursor};
  if (cursor == DigestCursor{}) reply.digest = hash_metadata(state);

  const TableSet::Tables& tables = state.tables.get_tables();
  if (const auto found = tables.find(cursor.table); found != tables.end()) {
    const RowTable& table = *found->second;
    const uint64_t batch_row_count = kBatchBytes / table.get_record_bytes() + 1;
    for (size_t batch = 0; reply.next.row_index < table.get_row_count(); ++batch) {
      if (batch == kBatchesPerSlice) return reply;
      const uint64_t row_count = std::min(batch_row_count, table.get_row_count() - reply.next.row_index);
      const Buffer records = Buffer::allocate(row_count * table.get_record_bytes());
      table.export_records(reply.next.row_index, row_count, records.data());
      reply.digest = hash_bytes(records.get_bytes(), reply.digest);
      reply.row_count += row_count;
      reply.next.row_index += row_count;
    }
  }
  const auto next_table = tables.upper_bound(cursor.table);
  reply.is_last = next_table == tables.end();
  if (!reply.is_last) reply.next = {next_table->first, 0};
  return reply;
}

}  // namespace chainps
