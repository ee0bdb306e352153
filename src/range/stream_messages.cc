#include "range/stream_messages.h"

#include "wire/row_records.h"

namespace chainps {
namespace {

/// Starts the body of a kStreamChunk. The rows and then the push counters follow, as in rows/record.h.
struct ChunkHeader {
  RingPosition next_position = 0;
  TableId next_table{};
  uint32_t row_count = 0;
};

bool load_chunk(const Buffer& message, TableSet& tables) {
  const TableId table = get_header<ChainHeader>(message).table;
  const std::optional<ChunkView> chunk = view_chunk(message, tables);
  if (!chunk) return false;
  if (!chunk->next) {
    tables.import_plain_records(table, chunk->records.front());
    return true;
  }
  for (const RecordKind kind : kRecordKinds) tables.import_records(table, kind, chunk->records[to_underlying(kind)]);
  if (tables.get_copy_cursor()) tables.set_copy_cursor(std::max(chunk->next, tables.get_copy_cursor()));
  return true;
}

}  // namespace

FragmentBacklog::FragmentBacklog(const RangeLog& log) : filter_(log.get_state().sessions.get_fragment_filter()) {
  std::ranges::move(log.get_state().sessions.list_fragments(), std::back_inserter(fragments_));
}

Buffer FragmentBacklog::take_message(const ChainMessageBuilder& messages) {
  if (has_credit()) credit_bytes_ -= fragments_.front().size();
  Buffer message = messages.build_message(FrameType::kStreamFragment, kNoLogIndex,
                                          filter_.select_rows(fragments_.front()).get_bytes());
  fragments_.pop_front();
  return message;
}

Buffer build_begin_message(const ChainMessageBuilder& messages, const RangeLog& log) {
  const RangeSnapshot snapshot = log.get_state().take_snapshot();
  Buffer message =
      messages.allocate_message(FrameType::kStreamBegin, log.get_applied_index(), get_encoded_size(snapshot));
  get_header<ChainHeader>(message).format_version = kStoredFormatVersion;
  encode_value(snapshot, get_chain_body(message).data());
  return message;
}

Buffer build_chunk_message(const ChainMessageBuilder& messages, const RowChunk& chunk, uint64_t chunk_number) {
  Buffer message = messages.allocate_message(FrameType::kStreamChunk, LogIndex{chunk_number},
                                             sizeof(ChunkHeader) + chunk.get_byte_count());
  get_header<ChainHeader>(message).table = chunk.table;
  get_header<ChainHeader>(message).format_version = kStoredFormatVersion;
  const Buffer body = get_chain_body(message);
  get_header<ChunkHeader>(body) = {chunk.next.position, chunk.next.table,
                                   static_cast<uint32_t>(chunk.get_records(RecordKind::kRow).size())};
  chunk.export_records(body.data() + sizeof(ChunkHeader));
  return message;
}

Buffer build_echo_message(const ChainMessageBuilder& messages, LogIndex index, const StreamEcho& echo) {
  Buffer message = messages.allocate_message(FrameType::kStreamEcho, index, get_encoded_size(echo));
  encode_value(echo, get_chain_body(message).data());
  return message;
}

std::optional<ChunkView> view_chunk(const Buffer& message, const TableSet& tables) {
  const RowTable* table = tables.find_table(get_header<ChainHeader>(message).table);
  const Buffer body = get_chain_body(message);
  if (table == nullptr) return std::nullopt;
  if (get_header<ChainHeader>(message).format_version == 0) {
    if (body.size() % get_record_bytes(table->get_spec()) != 0) return std::nullopt;
    return ChunkView{{body.get_bytes()}};
  }
  if (body.size() < sizeof(ChunkHeader)) return std::nullopt;
  const auto& header = get_header<ChunkHeader>(body);
  const std::span<const std::byte> records = body.get_bytes().subspan(sizeof(ChunkHeader));
  const size_t row_bytes = header.row_count * table->get_record_bytes();
  if (row_bytes > records.size() ||
      (records.size() - row_bytes) % table->get_record_bytes(RecordKind::kPushCounter) != 0) {
    return std::nullopt;
  }
  return ChunkView{{records.first(row_bytes), records.subspan(row_bytes)},
                   RowCursor{header.next_table, header.next_position}};
}

bool load_stream_message(const Buffer& frame, MemorySource& memory, std::unique_ptr<RangeLog>& log) {
  static_assert(offsetof(RequestHeader, index) == offsetof(ChainHeader, index));
  const auto& header = get_header<ChainHeader>(frame);
  if (header.frame.type == FrameType::kStreamBegin) {
    const auto snapshot = decode_snapshot_message(frame);
    if (!snapshot) return false;
    log = std::make_unique<RangeLog>(memory, header.index, *snapshot);
    log->get_state().tables.set_copy_cursor(RowCursor{});
  }
  if (!log) return false;
  RangeState& state = log->get_state();
  switch (header.frame.type) {
    case FrameType::kRequest:
      return log->try_append(frame) || header.index <= log->get_last_index();
    case FrameType::kStreamApply:
      log->apply_entries(header.index);
      return header.index <= log->get_applied_index();
    case FrameType::kStreamFragment:
      state.sessions.restore_fragment(get_chain_body(frame));
      break;
    case FrameType::kStreamChunk:
      return load_chunk(frame, state.tables);
    case FrameType::kStreamEnd:
      state.tables.set_copy_cursor(std::nullopt);
      break;
    default:
      break;
  }
  return true;
}

bool replay_stream_message(const Buffer& frame, MemorySource& memory, std::unique_ptr<RangeLog>& log) {
  constexpr uint64_t kStepBytes = 256 * kKiB;  // A sweep examines a whole partition, however few records it is given.
  constexpr uint64_t kExaminedRowsPerNewRow = 8;
  if (!log || get_frame_type(frame) != FrameType::kStreamApply) return load_stream_message(frame, memory, log);
  TableSet& tables = log->get_state().tables;
  const uint64_t first_step = tables.get_created_bytes() / kStepBytes;
  if (!load_stream_message(frame, memory, log)) return false;
  const uint64_t created_bytes = (tables.get_created_bytes() / kStepBytes - first_step) * kStepBytes;
  const uint64_t mean_row_bytes = std::max<uint64_t>(tables.get_stored_bytes() / (tables.get_row_count() + 1), 1);
  tables.sweep_rows(kExaminedRowsPerNewRow * created_bytes / mean_row_bytes);
  return true;
}

}  // namespace chainps
