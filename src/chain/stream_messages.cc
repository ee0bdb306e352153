#include "chain/stream_messages.h"

namespace chainps {

std::vector<Buffer> build_snapshot_messages(const RangeEpoch& messages, const RangeLog& log) {
  const RangeSnapshot snapshot = log.get_state().take_snapshot();
  std::vector frames{
      messages.allocate_message(FrameType::kStreamBegin, log.get_applied_index(), get_encoded_size(snapshot))};
  encode_value(snapshot, get_chain_body(frames.front()).data());
  for (const Buffer& fragment : log.get_state().sessions.list_fragments()) {
    frames.push_back(messages.build_message(FrameType::kStreamFragment, 0, fragment.get_bytes()));
  }
  return frames;
}

Buffer build_chunk_message(const RangeEpoch& messages, const RowChunk& chunk, uint64_t chunk_number) {
  Buffer message = messages.allocate_message(FrameType::kStreamChunk, chunk_number, chunk.get_byte_count());
  get_header<ChainHeader>(message).table = chunk.table;
  chunk.export_records(get_chain_body(message).data());
  return message;
}

}  // namespace chainps
