#include "chain/joiner.h"

#include "base/check.h"
#include "base/test_hooks.h"

namespace chainps {

Joiner::Joiner(const ServerContext& server, const RangeConfig& config, JoinerLog& joiner_log)
    : server_(server),
      config_(config),
      joiner_log_(joiner_log),
      tail_(server.acquire_link(config, config.members.back(), LinkDirection::kUpstream)),
      echo_timer_(server.transport, [this] { send_echo(); }) {}

ReplicaPhase Joiner::get_phase() const {
  if (is_caught_up_) return ReplicaPhase::kCaughtUp;
  return server_.map.has_crashed(config_.members.back()) ? ReplicaPhase::kSourceCrashed : ReplicaPhase::kCopying;
}

void Joiner::handle_link_frame(Link& link, Buffer frame) {
  if (&link != tail_.get()) return;
  if (get_frame_type(frame) == FrameType::kStreamBegin) {
    begin_copy(frame);
  } else if (log_) {
    continue_copy(frame);
  }
}

void Joiner::begin_copy(const Buffer& frame) {
  const auto snapshot = decode_value<RangeSnapshot>(get_chain_body(frame).get_bytes());
  CHAINPS_CHECK(snapshot.has_value());
  log_ = std::make_unique<RangeLog>(server_.memory, get_header<ChainHeader>(frame).index, *snapshot);
  log_->get_state().tables.set_missing_rows(MissingRows::kSkip);
}

void Joiner::continue_copy(const Buffer& frame) {
  const auto& header = get_header<ChainHeader>(frame);
  RangeState& state = log_->get_state();
  switch (get_frame_type(frame)) {
    case FrameType::kRequest:
      CHAINPS_CHECK(log_->try_append(frame));
      if (!config_.standbys.empty() && !is_bug_seeded("no_joiner_log")) joiner_log_.append_entry(frame);
      echo_timer_.fire_within(0s);
      break;
    case FrameType::kStreamFragment:
      state.sessions.restore_fragment(get_chain_body(frame));
      break;
    case FrameType::kStreamChunk:
      state.tables.import_records(header.table, get_chain_body(frame).get_bytes());
      received_chunk_number_ = header.index;
      echo_timer_.fire_within(0s);
      break;
    case FrameType::kStreamApply:
      log_->apply_entries(header.index, [](const Buffer&, const Outcome&) {});
      break;
    case FrameType::kStreamEnd:
      if (get_phase() == ReplicaPhase::kSourceCrashed) break;
      state.tables.set_missing_rows(MissingRows::kCreate);
      is_caught_up_ = true;
      server_.report_timer.fire_within(0s);
      break;
    default:
      break;
  }
}

void Joiner::send_echo() {
  // A full joiner log stops the entries, and full memory stops the chunks, until there is space again.
  const bool is_log_full = joiner_log_.get_byte_count() > server_.limits.joiner_log_bytes;
  const bool is_memory_full = server_.memory.is_full();
  if (is_log_full || is_memory_full) echo_timer_.fire_within(kHeartbeatInterval);
  if (!is_memory_full) echoed_chunk_number_ = received_chunk_number_;

  Buffer echo = RangeEpoch{config_.id, config_.epoch}.build_message(FrameType::kStreamEcho,
                                                                    is_log_full ? 0 : log_->get_last_index(),
                                                                    std::as_bytes(std::span(&echoed_chunk_number_, 1)));
  get_header<ChainHeader>(echo).is_memory_full = is_memory_full ? 1 : 0;
  tail_->send_frame(std::move(echo));
}

}  // namespace chainps
