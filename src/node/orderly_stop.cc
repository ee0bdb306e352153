#include "node/orderly_stop.h"

#include <algorithm>

#include "base/check.h"
#include "base/test_hooks.h"
#include "node/replica_set.h"

namespace chainps {

OrderlyStop::OrderlyStop(const ServerContext& server, std::vector<std::unique_ptr<Replica>> replicas,
                         MapVersion map_version)
    : server_(server),
      replicas_(std::move(replicas)),
      map_version_(map_version),
      saver_timer_(server.transport, [this] { start_savers(); }) {
  for (const auto& replica : replicas_) replica->stop_serving();
  if (server.is_durable()) return;
  const auto replacements =
      std::ranges::stable_partition(replicas_, std::not_fn(&Replica::prepare_snapshot_replacement));
  first_replacement_index_ = replicas_.size() - replacements.size();
  saver_timer_.fire_within(0s);
  if (replacements.empty()) return;
  server.directory.get_file_system().measure_free_bytes(server.directory.get_path(), [this](uint64_t free_bytes) {
    has_space_for_all_replicas_ = free_bytes >= server_.memory.get_allocated_bytes();
    saver_timer_.fire_within(0s);
  });
}

void OrderlyStop::permit_replacements() {
  if (!std::exchange(are_replacements_permitted_, true) && writes_files()) saver_timer_.fire_within(0s);
}

void OrderlyStop::restart_save() {
  if (phase_ == StopPhase::kStopped) return;
  record_probe("save_restarted");
  ++restart_count_;
  are_replicas_saved_ = false;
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
    if (const DataFile file = savers_[index].take_saved_snapshot()) replicas_[index]->remove_replaced_snapshots(file);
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
  while (active_count < kMaxActiveSaverCount && savers_.size() < replicas_.size()) {
    const bool is_sequential = savers_.size() >= first_replacement_index_ && !has_space_for_all_replicas_;
    if (is_sequential && (!are_replacements_permitted_ || !is_map_stored || active_count > 0)) return;
    savers_.emplace_back(server_, *replicas_[savers_.size()], [this] { saver_timer_.fire_within(0s); });
    if (restart_count_ > 0) savers_.back().restart_writes();
    if (!savers_.back().is_finished()) ++active_count;
  }
  are_replicas_saved_ = active_count == 0;
}

bool OrderlyStop::are_files_durable() const {
  return !writes_files() || (are_replicas_saved_ && server_.stored_map_version >= map_version_);
}

void OrderlyStop::add_files(StopMarker& marker) const {
  // A rebuild takes the marker's list for all that this server held, so it must cover every replica in full.
  CHAINPS_CHECK(!writes_files() || savers_.size() == replicas_.size());
  CHAINPS_CHECK(std::ranges::all_of(savers_, &ReplicaSaver::is_finished));
  for (const ReplicaSaver& saver : savers_) std::ranges::copy(saver.get_files(), std::back_inserter(marker.files));
}

void OrderlyStop::write_marker(const StopMarker& marker) {
  // A marker that survived a power loss without its files, or without the map, would vouch for missing data.
  CHAINPS_CHECK(are_files_durable());
  if (phase_ == StopPhase::kStopped || std::exchange(is_writing_marker_, true)) return;
  if (!writes_files()) return handle_marker_write(restart_count_, {});
  // Even without a map this server may be a joiner. Its marker then proves to a rebuild that its log is empty.
  DataDirectory& directory = server_.directory;
  const DataFileName name{server_.map.cluster_id, server_.map.version,      StopMarker::kFileNumber, server_.id,
                          {0, UINT64_MAX},        DataFileKind::kStopMarker};
  directory.get_file_system().replace_file(directory.get_path(name), encode_record_file(encode_message(marker)),
                                           std::bind_front(&OrderlyStop::handle_marker_write, this, restart_count_));
}

void OrderlyStop::handle_marker_write(uint64_t restart_count, const Status& status) {
  if (restart_count != restart_count_) return;  // That marker lists the files of an abandoned save.
  is_writing_marker_ = false;
  if (!status.is_ok()) return server_.directory.record_write_error(status);
  // The process may exit from now on, so no replica may remain only in memory.
  CHAINPS_CHECK(!writes_files() || are_replicas_saved_);
  phase_ = StopPhase::kStopped;
  server_.report_timer.fire_within(0s);
}

StopNotice OrderlyStop::build_notice() const { return {server_.id, phase_, server_.directory.get_save_error()}; }

}  // namespace chainps
