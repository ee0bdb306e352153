#include "chain/copy_stream.h"

#include <algorithm>
#include <set>
#include <tuple>

#include "base/test_hooks.h"

namespace chainps {
namespace {

/// A sole member favours one joiner, which is promoted as soon as it is complete and then feeds the other. The choice
/// alternates between ranges, so that both joiners are busy.
CopyQueue::Rank get_copy_rank(const RangeConfig& range, ServerId joiner) {
  const bool is_second =
      range.members.size() == 1 && joiner != range.joiners[to_underlying(range.id) % range.joiners.size()];
  return {range.members.size() + (is_second ? 1 : 0), range.id};
}

/// Counts the links of the copies for which `is_counted(range, joiner)` holds.
template <class Predicate>
size_t count_copy_links(const ClusterMap& map, const Predicate& is_counted) {
  std::set<std::tuple<ServerId, uint32_t, ServerId, uint32_t>> links;
  for (const RangeConfig& range : map.ranges) {
    for (const ServerId joiner : range.joiners) {
      if (range.members.empty() || !is_counted(range, joiner)) continue;
      const ServerInfo& source = map.find_server(range.members.back())->info;
      const ServerInfo& destination = map.find_server(joiner)->info;
      links.insert({source.id, range.get_thread_index(source), joiner, range.get_thread_index(destination)});
    }
  }
  return links.size();
}

size_t count_joiner_links(const ClusterMap& map, ServerId server) {
  return count_copy_links(map, [&](const RangeConfig& /*range*/, ServerId joiner) { return joiner == server; });
}

/// This much is sent outside the window, so that a scan gains at least as fast as pushes create rows.
uint64_t get_creation_credit(const RangeLog& log) { return 2 * log.get_state().tables.get_created_bytes(); }

}  // namespace

size_t count_sharing_links(const ClusterMap& map, const RangeConfig& config, ServerId joiner) {
  if (config.members.size() >= map.replica_count) return 0;
  const auto is_as_urgent = [&, rank = get_copy_rank(config, joiner)](const RangeConfig& range, ServerId other) {
    return get_copy_rank(range, other).first <= rank.first;
  };
  const auto has_same_source = [&](const RangeConfig& range, ServerId other) {
    return range.members.back() == config.members.back() && is_as_urgent(range, other);
  };
  const auto has_same_joiner = [&](const RangeConfig& range, ServerId other) {
    return other == joiner && is_as_urgent(range, other);
  };
  return std::max(count_copy_links(map, has_same_source), count_copy_links(map, has_same_joiner));
}

CopyStream::CopyStream(const ServerContext& server, const RangeConfig& config, const RangeLog& log, ServerId joiner)
    : transport_(server.transport),
      starts_(server.stream_starts),
      max_start_bytes_(server.limits.stream_start_bytes),
      messages_{config.id, config.epoch},
      log_(log),
      link_(server.acquire_link(config, joiner, LinkDirection::kDownstream)),
      rank_(get_copy_rank(config, joiner)),
      max_window_bytes_(server.limits.copy_window_bytes / count_joiner_links(server.map, joiner)),
      source_{config.members.size() == 1, count_sharing_links(server.map, config, joiner)},
      copy_delay_(server.limits.copy_delay / (config.members.size() > 1 ? 1 : 4)) {
  // Invariant: two disks have a snapshot before an entry is acknowledged, because a rebuild needs one as its base.
  // Until the range has applied an entry, its former members may have none, so a sole member awaits the joiner's
  // promotion.
  awaits_promotion_ =
      server.is_durable() && config.members.size() == 1 && log.get_applied_index() == server.limits.initial_index;
  if (const FormerMember* former_member = config.find_former_member(joiner))
    eviction_epoch_ = former_member->eviction_epoch;
}

void CopyStream::advance_stream() {
  if (is_broken_ || !link_->is_open()) return;
  if (!is_started_ && !try_start_stream()) return record_probe("stream_start_deferred");
  send_entries();
  send_fragments();
  if (!fragments_.empty()) {
    compensated_bytes_ = get_creation_credit(log_);  // Credit that accumulated would be sent in one burst.
    return record_probe("fragments_await_window");
  }
  if (announced_applied_index_ < log_.get_applied_index()) {
    announced_applied_index_ = log_.get_applied_index();
    link_->send_frame(messages_.build_message(FrameType::kStreamApply, announced_applied_index_));
  }
  if (!window_ || is_replay_refused_) return;
  if (replay_end_) {
    send_replay_log();
  } else if (is_copy_delayed()) {
    record_probe("copy_delayed");
    compensated_bytes_ = get_creation_credit(log_);
  } else {
    send_rows();
  }
}

void CopyStream::handle_link_close() {
  is_broken_ = is_started_;
  window_ = nullptr;
}

bool CopyStream::try_start_stream() {
  if (starts_.iteration_time != transport_.get_time()) starts_ = {transport_.get_time()};
  if (starts_.byte_count >= max_start_bytes_) return false;
  is_started_ = true;
  window_ = std::make_unique<CopyWindow>(link_->get_copy_queue(), rank_, max_window_bytes_, epoch_start_time_, source_);
  sent_index_ = echoed_index_ = announced_applied_index_ = log_.get_applied_index();
  compensated_bytes_ = get_creation_credit(log_);
  Buffer begin_message = build_begin_message(messages_, log_);
  starts_.byte_count += begin_message.size();
  link_->send_frame(std::move(begin_message));
  fragments_ = FragmentBacklog(log_);
  fragments_.add_credit(window_->get_chunk_bytes());
  const ReplayLog* replay_log = log_.get_replay_log();
  if (replay_log == nullptr || replay_log->get_first_epoch() > eviction_epoch_) return true;
  replay_end_ = replay_log->get_entry_count();
  link_->send_frame(messages_.build_message(FrameType::kStreamReplay));
  return true;
}

void CopyStream::send_replay_log() {
  const ReplayLog* replay_log = log_.get_replay_log();
  // Its limits thereby bound the entries that the joiner queues as well. The next epoch copies the rows.
  if (replay_log == nullptr) {
    record_probe("replay_log_dropped_during_catch_up");
    return handle_link_close();
  }
  while (replay_cursor_ < *replay_end_ && !window_->is_full()) {
    link_->send_frame(replay_log->build_message(messages_, window_->get_sent_chunk_number() + 1, replay_cursor_,
                                                *replay_end_, window_->get_chunk_bytes()));
    window_->record_chunk(transport_.get_time());
  }
  if (replay_cursor_ == *replay_end_) end_stream();
}

bool CopyStream::is_copy_delayed() const {
  const ReplayLog* replay_log = log_.get_replay_log();
  return !awaits_promotion_ && replay_log != nullptr &&
         transport_.get_time() < replay_log->get_start_time() + copy_delay_;
}

void CopyStream::end_stream() {
  window_ = nullptr;
  link_->send_frame(messages_.build_message(FrameType::kStreamEnd));
}

void CopyStream::send_entries() {
  while (sent_index_ < log_.get_last_index()) {
    fragments_.add_credit(log_.get_entry(++sent_index_).size());
    link_->send_frame(log_.stamp_entry(sent_index_, messages_.epoch));
  }
}

void CopyStream::send_fragments() {
  // A fragment may be far larger than the window, so only one copy of the link uses its window for them.
  while (fragments_.has_credit() || (!fragments_.empty() && window_->is_first() && !window_->is_full())) {
    const bool uses_window = !fragments_.has_credit();
    Buffer message = fragments_.take_message(messages_);
    for (size_t offset = 0; uses_window && offset < message.size(); offset += window_->get_chunk_bytes()) {
      window_->record_chunk(transport_.get_time());
    }
    get_header<ChainHeader>(message).index = LogIndex{window_->get_sent_chunk_number()};
    link_->send_frame(std::move(message));
  }
}

void CopyStream::send_rows() {
  const uint64_t credit_bytes = get_creation_credit(log_);
  while (compensated_bytes_ < credit_bytes) {
    record_probe("row_created_during_copy");
    const auto byte_count = send_chunk(std::min(window_->get_chunk_bytes(), credit_bytes - compensated_bytes_),
                                       window_->get_sent_chunk_number());
    compensated_bytes_ = byte_count.value_or(0) == 0 ? credit_bytes : compensated_bytes_ + *byte_count;
  }
  while (!window_->is_full()) {
    if (!send_chunk(window_->get_chunk_bytes(), window_->get_sent_chunk_number() + 1)) return end_stream();
    window_->record_chunk(transport_.get_time());
  }
}

std::optional<size_t> CopyStream::send_chunk(size_t byte_limit, uint64_t chunk_number) {
  const auto chunk = scan_.take_chunk(log_.get_state().tables, byte_limit);
  if (!chunk) return std::nullopt;
  link_->send_frame(build_chunk_message(messages_, *chunk, chunk_number));
  return chunk->get_byte_count();
}

void CopyStream::handle_echo(const Buffer& echo) {
  const auto& header = get_header<ChainHeader>(echo);
  if (!awaits_promotion_) echoed_index_ = std::clamp(header.index, echoed_index_, sent_index_);
  if (const auto body = decode_value<StreamEcho>(get_chain_body(echo).get_bytes()); body && window_) {
    if (body->resumed_cursor) {
      scan_.skip_to(*body->resumed_cursor);
      copy_delay_ = {};  // No former member was going to replace this joiner in the previous epoch either.
    }
    const SourceLoad load{transport_.get_thread_times().busy_time, transport_.get_process_sent_bytes()};
    window_->record_source_load(load, transport_.get_time());
    window_->record_echo(body->chunk_number, transport_.get_time());
  }
}

}  // namespace chainps
