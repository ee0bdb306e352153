#include "chain/rebuild.h"

#include <algorithm>

#include "base/log.h"
#include "base/test_hooks.h"
#include "ring/accepted_loss.h"

namespace chainps {
namespace {

[[nodiscard]] ReplicaPhase report_failure(const ServerContext& server, const RangeConfig& config,
                                          std::string_view reason) {
  write_warning("cannot rebuild range {}: {}", to_underlying(config.id), reason);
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
  if (get_header<ChainHeader>(frame).index == kFirstBatch) reader_.emplace(joiner_log_, config_);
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
      ChainMessageBuilder{config_.id, config_.epoch}.build_message(FrameType::kJoinerLogBatch, kNoLogIndex, body));
}

RebuildTarget::RebuildTarget(const ServerContext& server, const RangeConfig& config, std::unique_ptr<RangeLog>& own_log,
                             const ReplicaFiles& own_files, const JoinerLog& joiner_log)
    : server_(server),
      config_(config),
      joiner_log_(joiner_log),
      former_log_(config.rebuild->former_member == server.id ? own_log : loaded_log_),
      min_own_index_(own_files.durable_index) {
  plan_steps();
  if (phase_ != ReplicaPhase::kCopying) return;
  if (server.directory.has_stopped_without_map(config.rebuild->former_member)) {
    // It was a member since the cluster started, and the range acknowledged nothing while it was.
    former_log_ = std::make_unique<RangeLog>(server.memory, server.limits.initial_index);
  }
  if (!former_log_) {
    loader_.emplace(server.disk, config, config.rebuild->former_member, ReplicaLoader::Mode::kLoad,
                    std::bind_front(&RebuildTarget::handle_loaded_log, this),
                    config.rebuild->former_member == server.id ? own_files.files : std::vector<DataFile>{});
    return;
  }
  if (LogPersistence* persistence = former_log_->get_persistence()) persistence->suspend_writes();
  start_step();
}

void RebuildTarget::plan_steps() {
  const Rebuild& rebuild = *config_.rebuild;
  first_epoch_ = config_.find_former_member(rebuild.former_member)->eviction_epoch;
  last_complete_epoch_ = first_epoch_ - 1;
  // Inherited files may be older than the eviction. Their epoch is known only once they are loaded.
  Epoch first_epoch = rebuild.former_member == server_.id ? first_epoch_ : config_.get_first_logged_epoch();
  for (const auto& [epoch, joiners, synced_members] : config_.joiner_history) {
    if (epoch < first_epoch) continue;
    for (const ServerId source : rebuild.sources) {
      // Crash verdicts do not matter here, because they may be withdrawn within the epoch.
      const auto has_log = [&, is_synced = !synced_members.empty()](ServerId writer) {
        const ServerInfo& holder = server_.map.find_server(source)->info;
        const ServerInfo& info = server_.map.find_server(writer)->info;
        return is_synced ? holder.has_files_of(info) : holder.has_data_of(info);
      };
      if (std::ranges::none_of(joiners, has_log) && std::ranges::none_of(synced_members, has_log)) continue;
      auto link = source == server_.id ? nullptr : server_.acquire_link(config_, source, LinkDirection::kDownstream);
      const auto crashed_member = std::ranges::find_if(synced_members, [&](ServerId member) {
        return has_log(member) &&
               !server_.map.find_server(source)->info.has_data_of(server_.map.find_server(member)->info);
      });
      Step& step = steps_.emplace_back(Step{first_epoch, epoch, source, std::move(link)});
      if (crashed_member != synced_members.end()) step.crashed_member = *crashed_member;
      step.has_all_log_files = step.crashed_member != ServerId{} || std::ranges::any_of(joiners, has_log);
      if (step.has_all_log_files) ++intact_log_counts_[epoch];
    }
    first_epoch = epoch + 1;
  }
  // The manager chose no source that it did not need. This may be a later map of the epoch, in which one was removed.
  const auto has_step = [this](ServerId source) { return std::ranges::count(steps_, source, &Step::source) > 0; };
  if (!std::ranges::all_of(rebuild.sources, has_step)) phase_ = ReplicaPhase::kSourceCrashed;
}

void RebuildTarget::handle_loaded_log(ReplicaLoader::Result result) {
  if (!result.status.is_ok()) {
    phase_ = report_failure(server_, config_, result.status.message);
    return;
  }
  record_probe("replica_loaded");
  former_log_ = std::move(result.log);
  if (config_.rebuild->former_member == server_.id) {
    record_probe("unloaded_replica_loaded");
    // A replica that was unloaded lacks no entry that it had applied, unless its files have been damaged since.
    if (result.position.last_index >= min_own_index_) return start_step();
    former_log_.reset();
    phase_ = report_failure(server_, config_, "the files of its former replica have lost entries");
    return;
  }
  if (result.position.epoch != kNoEpoch) first_epoch_ = result.position.epoch;
  const ServerInfo& info = server_.map.find_server(server_.id)->info;
  if (!contains_value(info.stopped_predecessors, config_.rebuild->former_member))
    last_complete_epoch_ = result.position.epoch;
  start_step();
}

void RebuildTarget::start_step() {
  if (!steps_.empty()) {
    request_batch(/*is_first=*/true);
    return;
  }
  write_log("range {}: rebuilt {} rows, up to index {}", to_underlying(config_.id),
            former_log_->get_state().tables.get_row_count(), former_log_->get_last_index());
  // Invariant: the catalog has the drops of every range, or the other ranges would accept pushes to a table that no
  // checkpoint saves. Version 0.2.0 recorded a drop in the catalog last, so its files may have one that is missing
  // there.
  for (const TableId table : former_log_->get_state().tables.get_dropped_tables())
    server_.rebuilt_drops.apply_update({.changes = {{.table = {table}, .is_drop = true}}});
  if (LogPersistence* persistence = former_log_->get_persistence()) persistence->start_snapshot();
  server_.attach_persistence(*former_log_, config_.arc);
  if (LogPersistence* persistence = former_log_->get_persistence()) persistence->record_epoch(config_.epoch);
  server_.report_timer.fire_within(0s);
}

void RebuildTarget::finish_step() {
  finished_links_.push_back(steps_.front().link);
  steps_.pop_front();
}

bool RebuildTarget::try_skip_step() {
  const Step& step = steps_.front();
  if (step.crashed_member == ServerId{} || --intact_log_counts_[step.last_epoch] == 0) return false;
  record_probe("incomplete_log_skipped");
  write_warning("range {}: the log of {} continues in a snapshot that is missing, so another log is used",
                to_underlying(config_.id), server_.map.format_names({step.source}));
  skipped_writers_.push_back(step.crashed_member);
  finish_step();
  start_step();
  return true;
}

ServerId RebuildTarget::find_awaited_removal() const {
  const auto writer =
      std::ranges::find_if_not(skipped_writers_, std::bind_front(&ClusterMap::is_removed, &server_.map));
  return steps_.empty() && writer != skipped_writers_.end() ? *writer : ServerId{};
}

void RebuildTarget::request_batch(bool is_first) {
  if (Link* link = steps_.front().link.get()) {
    link->send_frame(ChainMessageBuilder{config_.id, config_.epoch}.build_message(FrameType::kJoinerLogRequest,
                                                                                  is_first ? kFirstBatch : kNextBatch));
    return;
  }
  if (is_first) local_reader_.emplace(joiner_log_, config_);
  local_reader_->read_frames(std::bind_front(&RebuildTarget::handle_batch, this));
}

bool RebuildTarget::is_reading_from(const Link& link) const {
  return phase_ == ReplicaPhase::kCopying && former_log_ && !steps_.empty() && steps_.front().link.get() == &link;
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
  const auto refused_frame = std::ranges::find_if_not(frames, [&](const Buffer& frame) {
    const Epoch epoch = get_header<ChainHeader>(frame).epoch;
    return epoch < std::max(step.first_epoch, first_epoch_) || epoch > step.last_epoch || replay_frame(frame);
  });
  const bool is_contiguous = refused_frame == frames.end();
  if (!is_contiguous && get_frame_type(*refused_frame) == FrameType::kStreamEnd && try_skip_step()) return;
  if (!is_contiguous && is_loss_accepted(server_.map, config_)) {
    write_warning("range {} loses the entries after index {}, as an operator has accepted", to_underlying(config_.id),
                  former_log_->get_last_index());
    while (!steps_.empty()) finish_step();
    start_step();
  } else if (!status.is_ok() || !is_contiguous) {
    phase_ = report_failure(
        server_, config_,
        is_contiguous ? status.message : "the logs skip entries, or continue in a snapshot that is missing");
  } else if (frames.empty() || get_header<ChainHeader>(frames.back()).epoch > step.last_epoch) {
    finish_step();
    start_step();
  } else {
    request_batch(/*is_first=*/false);
  }
}

bool RebuildTarget::replay_frame(const Buffer& frame) {
  if (get_frame_type(frame) == FrameType::kStreamEnd)
    return get_header<ChainHeader>(frame).epoch <= last_complete_epoch_ || is_bug_seeded("missing_snapshot_is_ignored");
  const LogIndex index = get_header<ChainHeader>(frame).index;
  // A second joiner's log of the same epochs may be from an old disk, and end before the entry was superseded.
  const bool is_superseded =
      index > former_log_->get_applied_index() && index <= former_log_->get_last_index() &&
      get_header<RequestHeader>(former_log_->get_entry(index)).epoch > get_header<ChainHeader>(frame).epoch;
  if (get_frame_type(frame) == FrameType::kStreamApply) {
    former_log_->apply_entries(index);
  } else if (!former_log_->try_append(frame) && !is_superseded && !is_bug_seeded("rebuild_keeps_stale_entry")) {
    former_log_->replace_entry(frame);
  }
  return index <= former_log_->get_last_index();
}

ReplicaPhase RebuildTarget::get_phase() const {
  if (phase_ != ReplicaPhase::kCopying) return phase_;
  const auto has_crashed = [this](const Step& step) { return server_.map.has_crashed(step.source); };
  if (std::ranges::any_of(steps_, has_crashed)) return ReplicaPhase::kSourceCrashed;
  if (find_awaited_removal() != ServerId{}) return ReplicaPhase::kAwaitsRemoval;
  const bool is_complete =
      former_log_ && steps_.empty() && former_log_->get_durable_index() == former_log_->get_last_index();
  return is_complete ? ReplicaPhase::kCaughtUp : ReplicaPhase::kCopying;
}

std::unique_ptr<RangeLog> RebuildTarget::release_log() {
  if (get_phase() != ReplicaPhase::kCaughtUp) return nullptr;
  record_probe("rebuild");
  return std::move(former_log_);
}

}  // namespace chainps
