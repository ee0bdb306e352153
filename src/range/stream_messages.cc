#include "range/stream_messages.h"

namespace chainps {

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
  Buffer message = messages.allocate_message(FrameType::kStreamChunk, LogIndex{chunk_number}, chunk.get_byte_count());
  get_header<ChainHeader>(message).table = chunk.table;
  chunk.export_records(get_chain_body(message).data());
  return message;
}

bool load_stream_message(const Buffer& frame, MemorySource& memory, std::unique_ptr<RangeLog>& log) {
  static_assert(offsetof(RequestHeader, index) == offsetof(ChainHeader, index));
  const auto& header = get_header<ChainHeader>(frame);
  if (header.frame.type == FrameType::kStreamBegin) {
    const auto snapshot = decode_snapshot_message(frame);
    if (!snapshot) return false;
    log = std::make_unique<RangeLog>(memory, header.index, *snapshot);
    log->get_state().tables.set_missing_rows(MissingRows::kSkip);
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
      state.tables.import_records(header.table, get_chain_body(frame).get_bytes());
      break;
    case FrameType::kStreamEnd:
      state.tables.set_missing_rows(MissingRows::kCreate);
      break;
    default:
      break;
  }
  return true;
}

}  // namespace chainps
