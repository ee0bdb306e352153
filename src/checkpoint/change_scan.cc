#include "checkpoint/change_scan.h"

#include "base/test_hooks.h"

namespace chainps {
namespace {

/// The records of the staged fragments are copied in one loop iteration.
constexpr uint64_t kMaxStagedRowCount = 100'000;
constexpr size_t kMaxStagedBytes = 32 * kMiB;
/// Reading a write time costs about as much as copying this many bytes.
constexpr size_t kExaminedRecordBytes = 64;

}  // namespace

std::unique_ptr<ChangeScan> ChangeScan::try_create(const RangeLog& log, CheckpointId parent,
                                                   const ChainMessageBuilder& messages, FrameSink sink) {
  const RangeState& state = log.get_state();
  const std::optional<ChangeLog::Mark> mark = state.tables.get_changes().find_mark(to_underlying(parent));
  if (!mark || state.sessions.get_staged_bytes() > kMaxStagedBytes) return nullptr;
  uint64_t staged_row_count = 0;
  for (const Buffer& fragment : state.sessions.list_fragments()) staged_row_count += count_rows(fragment);
  if (staged_row_count > kMaxStagedRowCount) return nullptr;
  record_probe("range_increment");
  return std::make_unique<ChangeScan>(state.tables, *mark, messages, std::move(sink));
}

ChangeScan::ChangeScan(const TableSet& tables, const ChangeLog::Mark& mark, const ChainMessageBuilder& messages,
                       FrameSink sink)
    : tables_(tables),
      min_write_time_(mark.time),
      messages_(messages),
      sink_(std::move(sink)),
      unwritten_deletions_(tables.get_changes().list_deletions(mark)) {}

void ChangeScan::write_records_of(const Buffer& fragment) {
  if (is_bug_seeded("increment_without_pushed_rows")) return;
  for_each_section(fragment, [this](const Section& section) {
    RowChunk chunk{section.header.table, tables_.find_table(section.header.table)};
    if (chunk.rows == nullptr) return;
    for (const uint64_t id : section.ids) {
      if (!fragment_rows_.insert({chunk.table, id}).second) continue;
      const RingPosition position = get_ring_position(chunk.table, id);
      for (const RecordKind kind : kRecordKinds) {
        const RowStore* store = chunk.rows->find_store(kind);
        const std::byte* record = store != nullptr ? store->find_rebased_record(id) : nullptr;
        if (record == nullptr || chunk.rows->has_expired(record, position)) continue;
        const bool is_scanned =
            Cursor{chunk.table, kind, position} < cursor_ && read_write_time(record) >= min_write_time_;
        if (!is_scanned) chunk.records[to_underlying(kind)].push_back(record);
      }
    }
    write_chunk(chunk);
  });
}

void ChangeScan::write_chunk(const RowChunk& chunk) {
  // A small push can name large rows, so the size of a fragment does not bound that of its records.
  for (const RecordKind kind : kRecordKinds) {
    const size_t max_count = std::max<size_t>(kTargetRequestBytes / chunk.rows->get_record_bytes(kind), 1);
    for (std::span records = chunk.get_records(kind); !records.empty();) {
      const std::span part = records.first(std::min(max_count, records.size()));
      RowChunk frame{.table = chunk.table, .rows = chunk.rows, .next = kEndCursor};
      frame.records[to_underlying(kind)].assign(part.begin(), part.end());
      sink_(build_chunk_message(messages_, frame));
      records = records.subspan(part.size());
    }
  }
}

void ChangeScan::write_deletions(size_t byte_count) {
  std::map<TableId, std::vector<uint64_t>> ids_by_table;
  for (size_t count = 0; count <= byte_count / sizeof(RowKey) && !unwritten_deletions_.empty(); ++count) {
    ids_by_table[unwritten_deletions_.back().table].push_back(unwritten_deletions_.back().id);
    unwritten_deletions_.pop_back();
  }
  for (const auto& [table, ids] : ids_by_table) {
    Buffer frame = messages_.build_message(FrameType::kDeletedRows, kNoLogIndex, std::as_bytes(std::span(ids)));
    get_header<ChainHeader>(frame).table = table;
    sink_(std::move(frame));
  }
}

size_t ChangeScan::scan_partition(const RowTable& rows) {
  RowChunk chunk{cursor_.table, &rows};
  size_t examined_count = 1;
  std::optional<RingPosition> next_position;
  if (const RowStore* store = rows.find_store(cursor_.kind)) {
    const RowStore::PartitionView partition = store->view_partition(cursor_.position);
    partition.rows.for_each_record([&](const std::byte* record, RingPosition position) {
      if (read_write_time(record) < min_write_time_ || position < cursor_.position ||
          rows.has_expired(record, position) || fragment_rows_.contains({chunk.table, read_record_id(record)}))
        return;
      chunk.records[to_underlying(cursor_.kind)].push_back(record);
    });
    examined_count += partition.rows.get_row_count();
    next_position = partition.next_position;
  }
  if (next_position) {
    cursor_.position = *next_position;
  } else if (cursor_.kind == RecordKind::kRow) {
    cursor_ = {chunk.table, RecordKind::kPushCounter};
  } else {
    cursor_ = {TableId{to_underlying(chunk.table) + 1}};
  }
  write_chunk(chunk);
  return examined_count * kExaminedRecordBytes + chunk.get_byte_count();
}

bool ChangeScan::advance_scan(size_t byte_count) {
  if (!unwritten_deletions_.empty()) {
    write_deletions(byte_count);
    return false;
  }
  for (size_t cost_bytes = 0; cost_bytes < byte_count;) {
    const auto table = tables_.get_tables().lower_bound(cursor_.table);
    if (table == tables_.get_tables().end()) return true;
    cursor_ = std::max(cursor_, {table->first});
    cost_bytes += scan_partition(*table->second);
  }
  return false;
}

}  // namespace chainps
