#include "range/row_scan.h"

#include <algorithm>

#include "rows/prefetch.h"

namespace chainps {
namespace {
constexpr size_t kMaxSkippedRecordCount = 1 << 16;
}

size_t RowChunk::get_byte_count() const {
  size_t byte_count = 0;
  for (const RecordKind kind : kRecordKinds) byte_count += get_records(kind).size() * rows->get_record_bytes(kind);
  return byte_count;
}

void RowChunk::export_records(std::byte* destination) const {
  constexpr size_t kPrefetchDistance = 16;
  constexpr size_t kMaxPrefetchBytes = 512;
  for (const RecordKind kind : kRecordKinds) {
    const std::vector<const std::byte*>& sources = get_records(kind);
    const size_t record_bytes = rows->get_record_bytes(kind);
    for (size_t index = 0; index < std::min(sources.size(), kPrefetchDistance); ++index) {
      prefetch_bytes(sources[index], std::min(record_bytes, kMaxPrefetchBytes));
    }
    for (size_t index = 0; index < sources.size(); ++index) {
      prefetch_bytes(sources[std::min(index + kPrefetchDistance, sources.size() - 1)],
                     std::min(record_bytes, kMaxPrefetchBytes));
      destination = std::copy_n(sources[index], record_bytes, destination);
    }
  }
}

std::span<const PositionedRecord> RowScan::peek_records(const RowChunk& chunk, RecordKind kind, RingPosition position) {
  const RowStore* store = chunk.rows->find_store(kind);
  SortedPartition& sorted = partitions_[to_underlying(kind)];
  for (std::optional<RingPosition> next = position; store != nullptr && next;) {
    const RowStore::PartitionView partition = store->view_partition(*next);
    if (sorted.table != chunk.table || sorted.version != partition.version) {
      sorted = {chunk.table, partition.version, partition.rows.list_records()};
    }
    const auto first = std::ranges::lower_bound(sorted.records, position, {}, &PositionedRecord::position);
    if (first != sorted.records.end()) return {first, sorted.records.end()};
    next = partition.next_position;
  }
  return {};
}

void RowScan::fill_chunk(RowChunk& chunk, RingPosition first_position, size_t byte_limit, bool includes_counters) {
  auto rows = peek_records(chunk, RecordKind::kRow, first_position);
  std::span<const PositionedRecord> counters;
  if (includes_counters) counters = peek_records(chunk, RecordKind::kPushCounter, first_position);
  const bool may_have_expired = chunk.rows->needs_sweep();
  size_t byte_count = 0;
  for (size_t skipped_count = 0; !rows.empty() || !counters.empty();) {
    const bool is_row = counters.empty() || (!rows.empty() && rows.front().position < counters.front().position);
    const RecordKind kind = is_row ? RecordKind::kRow : RecordKind::kPushCounter;
    std::span<const PositionedRecord>& remaining = is_row ? rows : counters;
    if (counters.empty() && !may_have_expired) {
      // Only the last record of the partition, and the first that does not fit, need the tests below.
      const size_t row_bytes = chunk.rows->get_record_bytes();
      const size_t count = std::min(rows.size() - 1, (byte_limit - std::min(byte_limit, byte_count)) / row_bytes);
      std::vector<const std::byte*>& records = chunk.records[to_underlying(RecordKind::kRow)];
      records.resize(records.size() + count);
      std::ranges::transform(rows.first(count), records.end() - static_cast<ptrdiff_t>(count),
                             &PositionedRecord::record);
      byte_count += count * row_bytes;
      rows = rows.subspan(count);
    }
    const auto [position, record] = remaining.front();
    const bool has_expired = may_have_expired && chunk.rows->has_expired(record, position);
    const size_t record_bytes = chunk.rows->get_record_bytes(kind);
    if (has_expired ? ++skipped_count > kMaxSkippedRecordCount
                    : byte_count > 0 && byte_count + record_bytes > byte_limit) {
      is_interrupted_ = is_interrupted_ || has_expired;
      chunk.next = {chunk.table, position};
      return;
    }
    if (!has_expired) {
      chunk.records[to_underlying(kind)].push_back(record);
      byte_count += record_bytes;
    }
    remaining = remaining.subspan(1);
    if (remaining.empty() && position < UINT64_MAX) remaining = peek_records(chunk, kind, position + 1);
  }
  chunk.next = {TableId{to_underlying(chunk.table) + 1}};
}

RowChunk RowScan::take_table_rows(const RowTable& rows, size_t byte_limit) {
  RowChunk chunk{cursor_.table, &rows};
  fill_chunk(chunk, cursor_.position, byte_limit, /*includes_counters=*/false);
  cursor_ = chunk.next;
  return chunk;
}

std::optional<RowChunk> RowScan::take_chunk(const TableSet& tables, size_t byte_limit) {
  const TableSet::Tables& all_tables = tables.get_tables();
  for (auto table = all_tables.lower_bound(cursor_.table); table != all_tables.end(); ++table) {
    RowChunk chunk{table->first, table->second.get()};
    fill_chunk(chunk, chunk.table == cursor_.table ? cursor_.position : 0, byte_limit);
    if (chunk.get_byte_count() == 0 && chunk.next.table != chunk.table) continue;
    cursor_ = chunk.next;
    return chunk;
  }
  return std::nullopt;
}

}  // namespace chainps
