#include "chain/rebuild.h"

#include <algorithm>

#include "base/test_hooks.h"

namespace chainps {

RebuildSource::RebuildSource(const ServerContext& server, const RangeConfig& config, ServerId target,
                             const JoinerLog& joiner_log)
    : messages_{config.id, config.epoch},
      joiner_log_(joiner_log),
      target_(server.acquire_link(config, target, LinkDirection::kUpstream)) {}

void RebuildSource::handle_link_frame(Link& link, Buffer frame) {
  if (&link != target_.get() || get_frame_type(frame) != FrameType::kJoinerLogRequest) return;
  const JoinerLog::Segment segment = joiner_log_.read_segment(get_header<ChainHeader>(frame).index);
  link.send_frame(
      messages_.build_message(FrameType::kJoinerLogBatch, segment.next_segment_number, segment.entries.get_bytes()));
}

RebuildTarget::RebuildTarget(const ServerContext& server, const RangeConfig& config,
                             const std::vector<ServerId>& sources, std::unique_ptr<RangeLog>& standby,
                             const JoinerLog& joiner_log)
    : server_(server),
      messages_{config.id, config.epoch},
      eviction_epoch_(config.find_standby(server.id)->eviction_epoch),
      standby_(standby) {
  for (LogIndex index = standby->get_applied_index() + 1; index <= standby->get_last_index(); ++index) {
    entries_[index] = standby->get_entry(index);
  }
  for (const ServerId source : sources) {
    if (source != server.id) {
      request_segment(
          sources_.emplace_back(Source{source, server.acquire_link(config, source, LinkDirection::kDownstream)}));
      continue;
    }
    for (auto segment = joiner_log.read_segment(0); !segment.entries.empty();
         segment = joiner_log.read_segment(segment.next_segment_number)) {
      merge_segment(segment.entries);
    }
  }
}

void RebuildTarget::request_segment(const Source& source) {
  if (source.is_finished) return;
  source.link->send_frame(messages_.build_message(FrameType::kJoinerLogRequest, source.next_segment_number));
}

void RebuildTarget::handle_link_open(Link& link) {
  for (const Source& source : sources_) {
    if (source.link.get() == &link) request_segment(source);
  }
}

void RebuildTarget::handle_link_frame(Link& link, Buffer frame) {
  const auto source = std::ranges::find(sources_, &link, [](const Source& item) { return item.link.get(); });
  if (source == sources_.end() || get_frame_type(frame) != FrameType::kJoinerLogBatch || !standby_) return;
  if (server_.map.has_crashed(source->server)) return;
  const Buffer segment = get_chain_body(frame);
  merge_segment(segment);
  source->next_segment_number = get_header<ChainHeader>(frame).index;
  source->is_finished = segment.empty();
  if (source->is_finished) server_.report_timer.fire_within(0s);
  request_segment(*source);
}

void RebuildTarget::merge_segment(const Buffer& segment) {
  for (size_t offset = 0; offset < segment.size();) {
    const auto& header = *reinterpret_cast<const RequestHeader*>(segment.data() + offset);
    if (header.epoch >= eviction_epoch_ && header.index > standby_->get_applied_index()) {
      Buffer& entry = entries_[header.index];
      if (entry.empty() ||
          (get_header<RequestHeader>(entry).epoch < header.epoch && !is_bug_seeded("rebuild_keeps_stale_entry"))) {
        entry = segment.slice(offset, header.frame.size);
      }
    }
    offset += header.frame.size;
  }
}

ReplicaPhase RebuildTarget::get_phase() const {
  for (const Source& source : sources_) {
    if (!source.is_finished && server_.map.has_crashed(source.server)) return ReplicaPhase::kSourceCrashed;
  }
  if (!std::ranges::all_of(sources_, &Source::is_finished)) return ReplicaPhase::kCopying;
  const bool is_complete =
      standby_ && (entries_.empty() || entries_.rbegin()->first == standby_->get_applied_index() + entries_.size());
  return is_complete ? ReplicaPhase::kCaughtUp : ReplicaPhase::kRebuildFailed;
}

std::unique_ptr<RangeLog> RebuildTarget::release_log() {
  if (get_phase() != ReplicaPhase::kCaughtUp) return nullptr;
  record_probe("rebuild");
  standby_->discard_retained_entries();
  for (auto& [index, entry] : entries_) standby_->try_append(std::move(entry));
  return std::move(standby_);
}

}  // namespace chainps
