#include "chain/copy_stream.h"

#include <algorithm>

#include "base/test_hooks.h"
#include "chain/stream_messages.h"

namespace chainps {
namespace {

size_t count_streams(const ClusterMap& map, ServerId joiner) {
  return std::ranges::count_if(map.ranges, [&](const RangeConfig& range) { return range.has_joiner(joiner); });
}

}  // namespace

CopyStream::CopyStream(const ServerContext& server, const RangeConfig& config, const RangeLog& log, ServerId joiner)
    : transport_(server.transport),
      messages_{config.id, config.epoch},
      log_(log),
      link_(server.acquire_link(config, joiner, LinkDirection::kDownstream)),
      window_(server.limits.copy_window_bytes / count_streams(server.map, joiner)) {}

void CopyStream::advance_stream() {
  if (is_broken_ || !link_->is_open()) return;
  if (!std::exchange(is_started_, true)) send_snapshot();
  send_entries();
  if (announced_applied_index_ < log_.get_applied_index()) {
    announced_applied_index_ = log_.get_applied_index();
    link_->send_frame(messages_.build_message(FrameType::kStreamApply, announced_applied_index_));
  }
  if (!is_ended_ && !log_.get_state().tables.is_shared()) send_rows();
}

void CopyStream::send_snapshot() {
  sent_index_ = echoed_index_ = announced_applied_index_ = log_.get_applied_index();
  compensated_bytes_ = log_.get_state().tables.get_created_bytes();
  for (Buffer& message : build_snapshot_messages(messages_, log_)) link_->send_frame(std::move(message));
}

void CopyStream::send_entries() {
  while (sent_index_ < log_.get_last_index()) link_->send_frame(log_.stamp_entry(++sent_index_, messages_.epoch));
}

void CopyStream::send_rows() {
  // As many bytes as pushes create are sent outside the window, so the scan ends at any rate of row creation.
  const uint64_t created_bytes = log_.get_state().tables.get_created_bytes();
  while (compensated_bytes_ < created_bytes) {
    record_probe("row_created_during_copy");
    const size_t byte_count = send_chunk(std::min(window_.get_chunk_bytes(), created_bytes - compensated_bytes_),
                                         window_.get_sent_chunk_number());
    compensated_bytes_ = byte_count == 0 ? created_bytes : compensated_bytes_ + byte_count;
  }
  while (!window_.is_full()) {
    if (send_chunk(window_.get_chunk_bytes(), window_.get_sent_chunk_number() + 1) == 0) {
      is_ended_ = true;
      link_->send_frame(messages_.build_message(FrameType::kStreamEnd, 0));
      return;
    }
    window_.record_chunk(transport_.get_time());
  }
}

size_t CopyStream::send_chunk(size_t byte_limit, uint64_t chunk_number) {
  const auto chunk = scan_.take_chunk(log_.get_state().tables, byte_limit);
  if (!chunk) return 0;
  link_->send_frame(build_chunk_message(messages_, *chunk, chunk_number));
  return chunk->get_byte_count();
}

void CopyStream::handle_echo(const Buffer& echo) {
  const auto& header = get_header<ChainHeader>(echo);
  echoed_index_ = std::clamp(header.index, echoed_index_, sent_index_);
  if (const auto chunk_number = decode_value<uint64_t>(get_chain_body(echo).get_bytes())) {
    window_.record_echo(*chunk_number, transport_.get_time());
  }
  is_joiner_full_ = header.is_memory_full != 0;
}

}  // namespace chainps
