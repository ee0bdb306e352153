#include "node/orderly_stop.h"

#include <algorithm>

#include "base/check.h"
#include "base/test_hooks.h"
#include "node/replica_set.h"

namespace chainps {

namespace {
/// A save that takes less writes only its complete marker.
constexpr Duration kPartialMarkerInterval = 500ms;
constexpr uint32_t kLogTier = 0;
/// The lower tiers precede the first marker.
constexpr uint32_t kFirstRankedTier = 2;
}  // namespace

OrderlyStop::OrderlyStop(const ServerContext& server, std::vector<std::unique_ptr<Replica>> replicas,
                         MapVersion map_version)
    : server_(server),
      replicas_(std::move(replicas)),
      map_version_(map_version),
      saver_timer_(server.transport, [this] { start_savers(); }),
      next_marker_time_(server.transport.get_time() + kPartialMarkerInterval) {
  for (const auto& replica : replicas_) replica->stop_serving();
  for (const auto& replica : replicas_) {
    saves_.push_back({replica.get(), ReplicaSaver::Part::kJoinerLog, kLogTier});
    if (replica->get_log() == nullptr) continue;
    const bool is_replacement = !server.is_durable() && replica->prepare_snapshot_replacement();
    // With disk durability, the files of every range continue in a snapshot.
    uint32_t tier = is_replacement ? kLogTier + 1 : kLogTier;
    if (!replica->has_synced_snapshot() && !server.is_durable()) {
      // A complete early snapshot needs only one sync, and would go on compacting until its turn.
      const ReplicaWriter* early_snapshot = replica->get_early_snapshot();
      const bool is_written = early_snapshot != nullptr && early_snapshot->has_complete_snapshot();
      tier = kFirstRankedTier + (is_written ? 0 : compute_snapshot_rank(replica->get_config(), server.id)) +
             (is_replacement ? kSnapshotRankCount : 0);
    }
    saves_.push_back({replica.get(), ReplicaSaver::Part::kSnapshot, tier, is_replacement});
  }
  std::ranges::stable_sort(saves_, {}, &PlannedSave::tier);
  if (server.is_durable()) return;
  saver_timer_.fire_within(0s);
  if (std::ranges::none_of(saves_, &PlannedSave::is_replacement)) return;
  server.directory.get_file_system().measure_free_bytes(server.directory.get_path(), [this](uint64_t free_bytes) {
    has_space_for_all_replicas_ = free_bytes >= server_.memory.get_allocated_bytes();
    saver_timer_.fire_within(0s);
  });
}

void OrderlyStop::add_progress(SaveProgress& progress) const {
  if (!writes_files()) return;
  if (unfinished_tier_ < progress.unfinished_tier) {
    progress.unfinished_tier = unfinished_tier_;
    progress.unfinished_thread_index = server_.thread_index;
  }
  // A marker that survived a power loss without the map would vouch for files that the next process cannot find.
  if (server_.stored_map_version < map_version_) progress.are_files_durable = progress.may_write_marker = false;
  if (unfinished_tier_ != SaveProgress::kNoTier) progress.are_files_durable = false;
  for (size_t index = 0; index < saves_.size(); ++index) {
    if (is_saved(index)) {
      std::ranges::copy(savers_[index].get_files(), std::back_inserter(progress.marker.files));
      continue;
    }
    // The process exits after the complete marker, so no replica may then remain only in memory.
    CHAINPS_CHECK(!progress.are_files_durable);
    if (saves_[index].tier < kFirstRankedTier) progress.may_write_marker = false;
    for (const JoinerLog::EpochFile& log : saves_[index].replica->get_joiner_log().get_files()) {
      if (log.member_bytes > 0) progress.marker.files.push_back(SavedFile::describe_file(*log.file, log.member_bytes));
    }
  }
}

void OrderlyStop::permit_writes(const SaveProgress& progress) {
  const std::pair previous_tiers(permitted_tier_, exclusive_tier_);
  permitted_tier_ = progress.unfinished_tier;
  if (progress.unfinished_thread_index == server_.thread_index) exclusive_tier_ = progress.unfinished_tier;
  if (writes_files() && previous_tiers != std::pair(permitted_tier_, exclusive_tier_)) saver_timer_.fire_within(0s);
}

void OrderlyStop::restart_save() {
  if (phase_ == StopPhase::kStopped) return;
  record_probe("save_restarted");
  ++restart_count_;
  unfinished_tier_ = 0;
  listed_files_.clear();
  is_writing_marker_ = false;
  has_checked_synced_snapshots_ = true;  // They may be missing, so they replace nothing.
  for (ReplicaSaver& saver : savers_) saver.restart_writes();
  saver_timer_.fire_within(0s);
}

void OrderlyStop::remove_replaced_snapshots() {
  if (server_.is_durable()) return;
  // The next process finds the replacements only through the stored map.
  CHAINPS_CHECK(server_.stored_map_version >= map_version_);
  if (!std::exchange(has_checked_synced_snapshots_, true)) {
    for (const auto& replica : replicas_) replica->remove_replaced_snapshots(nullptr);
  }
  for (size_t index = 0; index < savers_.size(); ++index) {
    if (const DataFile file = savers_[index].take_saved_snapshot())
      saves_[index].replica->remove_replaced_snapshots(file);
  }
  server_.directory.remove_released_files();
}

void OrderlyStop::start_savers() {
  const bool is_map_stored = server_.stored_map_version >= map_version_;
  if (is_map_stored) {
    remove_replaced_snapshots();
  } else {
    saver_timer_.fire_within(kHeartbeatInterval);
  }
  auto active_count = std::ranges::count(savers_, false, &ReplicaSaver::is_finished);
  while (active_count < kMaxActiveSaverCount && savers_.size() < saves_.size()) {
    const PlannedSave& save = saves_[savers_.size()];
    if (save.tier > permitted_tier_) break;
    const bool is_sequential = save.is_replacement && !has_space_for_all_replicas_;
    if (is_sequential && (save.tier != exclusive_tier_ || !is_map_stored || active_count > 0)) break;
    savers_.emplace_back(server_, *save.replica, save.part, [this] { saver_timer_.fire_within(0s); });
    if (restart_count_ > 0) savers_.back().restart_writes();
    if (!savers_.back().is_finished()) ++active_count;
  }
  size_t index = 0;
  while (is_saved(index)) ++index;
  unfinished_tier_ = index < saves_.size() ? saves_[index].tier : SaveProgress::kNoTier;
}

void OrderlyStop::write_marker(const SaveProgress& progress) {
  if (!progress.may_write_marker || phase_ == StopPhase::kStopped || is_writing_marker_) return;
  const StopMarker& marker = progress.marker;
  const TimePoint now = server_.transport.get_time();
  if (!progress.are_files_durable) {
    if (marker.files.empty() || marker.files == listed_files_ || now < next_marker_time_) return;
    record_probe("partial_stop_marker");
  }
  is_writing_marker_ = true;
  listed_files_ = marker.files;
  next_marker_time_ = now + kPartialMarkerInterval;
  if (!writes_files()) return handle_marker_write(restart_count_, /*is_complete=*/true, {});
  // Even without a map this server may be a joiner. Its marker then proves to a rebuild that its log is empty.
  DataDirectory& directory = server_.directory;
  const DataFileName name{server_.map.cluster_id, server_.map.version,      StopMarker::kFileNumber, server_.id,
                          {0, UINT64_MAX},        DataFileKind::kStopMarker};
  directory.get_file_system().replace_file(
      directory.get_path(name), encode_record_file(encode_message(marker)),
      std::bind_front(&OrderlyStop::handle_marker_write, this, restart_count_, progress.are_files_durable));
}

void OrderlyStop::handle_marker_write(uint64_t restart_count, bool is_complete, const Status& status) {
  if (restart_count != restart_count_) return;  // That marker lists the files of an abandoned save.
  is_writing_marker_ = false;
  if (!status.is_ok()) {
    listed_files_.clear();
    return server_.directory.record_write_error(status);
  }
  if (!is_complete) return;
  // The process may exit from now on, so no replica may remain only in memory.
  CHAINPS_CHECK(!writes_files() || unfinished_tier_ == SaveProgress::kNoTier);
  phase_ = StopPhase::kStopped;
  server_.report_timer.fire_within(0s);
}

StopNotice OrderlyStop::build_notice() const { return {server_.id, phase_, server_.directory.get_save_error()}; }

}  // namespace chainps
