#include "chain/rebuild.h"

#include <algorithm>

#include "base/log.h"
#include "base/test_hooks.h"

namespace chainps {
namespace {

[[nodiscard]] ReplicaPhase report_failure(const ServerContext& server, const RangeConfig& config,
                                          std::string_view reason) {
  write_log("cannot rebuild range {}: {}", to_underlying(config.id), reason);
  server.report_timer.fire_within(0s);
  return ReplicaPhase::kRebuildFailed;
}

}  // namespace

RebuildSource::RebuildSource(const ServerContext& server, const RangeConfig& config, const JoinerLog& joiner_log)
    : server_(server),
      config_(config),
      joiner_log_(joiner_log),
      target_(server.acquire_link(config, config.rebuild->target, LinkDirection::kUpstream)) {}

void RebuildSource::handle_link_close(Link& link) {
  if (&link == target_.get()) reader_.reset();
}

void RebuildSource::handle_link_frame(Link& link, Buffer frame) {
  if (&link != target_.get() || get_frame_type(frame) != FrameType::kJoinerLogRequest) return;
  if (get_header<ChainHeader>(frame).index == 0) reader_.emplace(joiner_log_, config_.arc);
  if (reader_) reader_->read_frames(std::bind_front(&RebuildSource::send_batch, this));
}

void RebuildSource::send_batch(const Status& status, const std::vector<Buffer>& frames) {
  if (!status.is_ok()) {
    phase_ = report_failure(server_, config_, status.message);
    return;
  }
  std::vector<std::byte> body;
  for (const Buffer& frame : frames) body.insert(body.end(), frame.data(), frame.data() + frame.size());
  target_->send_frame(
      ChainMessageBuilder{config_.id, config_.epoch}.build_message(FrameType::kJoinerLogBatch, 0, body));
}

RebuildTarget::RebuildTarget(const ServerContext& server, const RangeConfig& config,
                             std::unique_ptr<RangeLog>& own_standby, const JoinerLog& joiner_log)
    : server_(server),
      config_(config),
      joiner_log_(joiner_log),
      standby_(config.rebuild->standby == server.id ? own_standby : loaded_standby_) {
  plan_steps();
  if (phase_ != ReplicaPhase::kCopying) return;
  if (!standby_) {
    loader_.emplace(server, config, config.rebuild->standby,
                    std::bind_front(&RebuildTarget::handle_loaded_standby, this));
    return;
  }
  if (ReplicaStore* store = standby_->get_store()) store->suspend_writes();
  start_step();
}

void RebuildTarget::plan_steps() {
  const std::vector<ServerId>& sources = config_.rebuild->sources;
  Epoch first_epoch = config_.find_standby(config_.rebuild->standby)->eviction_epoch;
  for (const auto& [epoch, joiners] : config_.joiner_history) {
    if (epoch < first_epoch) continue;
    const auto source =
        std::ranges::find_first_of(sources, joiners, std::bind_front(&ClusterMap::holds_data, &server_.map));
    if (source == sources.end()) {
      phase_ = ReplicaPhase::kSourceCrashed;
      return;
    }
    auto link = *source == server_.id ? nullptr : server_.acquire_link(config_, *source, LinkDirection::kDownstream);
    steps_.push_back({std::exchange(first_epoch, epoch + 1), epoch, *source, std::move(link)});
  }
}

void RebuildTarget::handle_loaded_standby(const Status& status, std::unique_ptr<RangeLog> log) {
  if (!status.is_ok()) {
    phase_ = report_failure(server_, config_, status.message);
    return;
  }
  record_probe("replica_loaded");
  standby_ = std::move(log);
  start_step();
}

void RebuildTarget::start_step() {
  if (!steps_.empty()) {
    request_batch(/*is_first=*/true);
    return;
  }
  if (ReplicaStore* store = standby_->get_store()) store->start_snapshot();
  server_.attach_store(*standby_, config_.arc);
  server_.report_timer.fire_within(0s);
}

void RebuildTarget::request_batch(bool is_first) {
  if (Link* link = steps_.front().link.get()) {
    link->send_frame(
        ChainMessageBuilder{config_.id, config_.epoch}.build_message(FrameType::kJoinerLogRequest, is_first ? 0 : 1));
    return;
  }
  if (is_first) local_reader_.emplace(joiner_log_, config_.arc);
  local_reader_->read_frames(std::bind_front(&RebuildTarget::handle_batch, this));
}

bool RebuildTarget::is_reading_from(const Link& link) const {
  // kSourceCrashed is final, even if the last batch is in flight: a manager may have declared the range lost.
  return get_phase() == ReplicaPhase::kCopying && standby_ && !steps_.empty() && steps_.front().link.get() == &link;
}

void RebuildTarget::handle_link_open(Link& link) {
  if (is_reading_from(link)) start_step();
}

void RebuildTarget::handle_link_frame(Link& link, Buffer frame) {
  if (!is_reading_from(link) || get_frame_type(frame) != FrameType::kJoinerLogBatch) return;
  handle_batch({}, split_frames(get_chain_body(frame)));
}

void RebuildTarget::handle_batch(const Status& status, const std::vector<Buffer>& frames) {
  const Step& step = steps_.front();
  const bool is_contiguous = std::ranges::all_of(frames, [&](const Buffer& frame) {
    const Epoch epoch = get_header<ChainHeader>(frame).epoch;
    return epoch < step.first_epoch || epoch > step.last_epoch || replay_frame(frame);
  });
  if (!status.is_ok() || !is_contiguous) {
    phase_ = report_failure(server_, config_, is_contiguous ? status.message : "the joiner logs skip log entries");
  } else if (frames.empty() || get_header<ChainHeader>(frames.back()).epoch > step.last_epoch) {
    finished_links_.push_back(step.link);
    steps_.pop_front();
    start_step();
  } else {
    request_batch(/*is_first=*/false);
  }
}

bool RebuildTarget::replay_frame(const Buffer& frame) {
  const LogIndex index = get_header<ChainHeader>(frame).index;
  if (get_frame_type(frame) == FrameType::kStreamApply) {
    standby_->apply_entries(index, [](const Buffer&, const Outcome&) {});
  } else if (!standby_->try_append(frame) && !is_bug_seeded("rebuild_keeps_stale_entry")) {
    standby_->replace_entry(frame);
  }
  return index <= standby_->get_last_index();
}

ReplicaPhase RebuildTarget::get_phase() const {
  if (phase_ != ReplicaPhase::kCopying) return phase_;
  const auto has_crashed = [this](const Step& step) { return server_.map.has_crashed(step.source); };
  if (std::ranges::any_of(steps_, has_crashed)) return ReplicaPhase::kSourceCrashed;
  const bool is_complete = standby_ && steps_.empty() && standby_->get_durable_index() == standby_->get_last_index();
  return is_complete ? ReplicaPhase::kCaughtUp : ReplicaPhase::kCopying;
}

std::unique_ptr<RangeLog> RebuildTarget::release_log() {
  if (get_phase() != ReplicaPhase::kCaughtUp) return nullptr;
  record_probe("rebuild");
  return std::move(standby_);
}

}  // namespace chainps
