#include "chain/replica.h"

#include <algorithm>

#include "base/check.h"
#include "base/containers.h"
#include "base/log.h"
#include "base/test_hooks.h"
#include "chain/joiner.h"
#include "range/merge.h"

namespace chainps {
namespace {

std::string_view get_role_name(const RangeConfig& config, ServerId server) {
  if (config.has_member(server)) return "a member";
  if (config.has_joiner(server)) return "a joiner";
  if (config.rebuild && config.rebuild->target == server) return "the target of a rebuild";
  if (config.rebuild && contains_value(config.rebuild->sources, server)) return "a source of a rebuild";
  return config.find_former_member(server) != nullptr ? "a former member" : "a former joiner";
}

/// Whether `next` relies on a joiner log that `previous` told `server` to discard. Then etcd has lost `previous`.
bool needs_discarded_log(const RangeConfig& previous, const RangeConfig& next, ServerId server) {
  return std::ranges::any_of(next.joiner_history, [&](const EpochJoiners& entry) {
    return entry.epoch < previous.get_first_logged_epoch() && contains_value(entry.joiners, server);
  });
}

}  // namespace

bool Replica::is_needed(const RangeConfig& config, ServerId server) { return config.refers_to(server); }

bool Replica::has_all_rows() const {
  return idle_log_ || config_.has_member(server_.id) || (role_ && role_->get_phase() == ReplicaPhase::kCaughtUp);
}

void Replica::adopt_config(const RangeConfig& config) {
  if (needs_discarded_log(config_, config, server_.id))
    joiner_log_.mark_missing_before(config_.get_first_logged_epoch());
  if (config.epoch != config_.epoch) start_epoch(config);
  config_ = config;

  // A joiner may be catching up with the replica that it kept as a former member.
  if (config.find_former_member(server_.id) == nullptr && !config.has_joiner(server_.id)) drop_idle_log();
  joiner_log_.discard_before(config.get_first_logged_epoch());
  if (config.snapshot_epoch == kNoEpoch) synced_snapshot_ = {};
}

void Replica::handle_tick() {
  for (RangeLog* log : {idle_log_.get(), get_log()}) {
    if (log != nullptr && !is_replay_log_useful(*log)) log->set_replay_log(nullptr);
  }
  if (early_snapshot_ && role_ && early_snapshot_->has_backpressure()) early_snapshot_->compact_if_due();
  if (role_) role_->handle_tick();
  unload_former_replica_if_due();
  // Each restart before the end of a repair would add a copy. With disk durability, a promotion needs a durable
  // replica.
  const bool has_durable_replica = server_.is_durable() || synced_snapshot_.epoch != kNoEpoch;
  if (!config_.former_members.empty() && config_.members.size() > 1 && config_.has_member(server_.id) &&
      has_durable_replica && server_.stored_map_version == server_.map.version && !is_bug_seeded("keep_old_files")) {
    server_.directory.remove_superseded_files(config_.arc);
  }
}

void Replica::drop_idle_log() {
  idle_log_.reset();
  former_files_ = {};
}

void Replica::record_former_files() {
  const auto* writer = idle_log_ ? dynamic_cast<const ReplicaWriter*>(idle_log_->get_persistence()) : nullptr;
  const std::optional<LogIndex> index = writer != nullptr ? writer->get_durable_index() : std::nullopt;
  if (server_.is_durable() && index && *index >= idle_log_->get_applied_index())
    former_files_ = {writer->list_files(), *index};
}

// Invariant: a former replica never keeps the copies that would end a repair from fitting. With disk durability, a
// range needs that replica until it has all its members, but its files suffice for a rebuild: a member syncs each entry
// before the tail acknowledges it. Only a catch-up needs it in memory, and that begins with the server's admission.
void Replica::unload_former_replica_if_due() {
  const ClusterMap& map = server_.map;
  if (!idle_log_ || !server_.is_durable() || !map.is_available(server_.id) || (role_ && role_->is_catching_up()) ||
      std::ranges::none_of(config_.members, std::bind_front(&ClusterMap::is_available, &map))) {
    return unload_time_.reset();
  }
  const TimePoint now = server_.transport.get_time();
  if (!unload_time_) unload_time_ = now + server_.limits.copy_memory_timeout / 2;
  // A rebuild from memory is faster, so the replica stays while a copy of everything would fit.
  const MemoryUsage usage = server_.memory.get_usage();
  if (now < *unload_time_ || usage.used_bytes <= usage.get_free_bytes() || is_bug_seeded("former_replica_stays_loaded"))
    return;
  record_former_files();
  if (former_files_.files.empty()) return;
  record_probe("former_replica_unloaded");
  write_log("range {}: the former replica is kept on disk only, to leave memory for copies", to_underlying(config_.id));
  idle_log_.reset();
}

void Replica::start_replay_log(Epoch first_epoch) {
  if (idle_log_->get_replay_log() != nullptr) return;
  if (is_bug_seeded("replay_log_has_gap")) first_epoch = kFirstEpoch;
  idle_log_->set_replay_log(
      std::make_unique<ReplayLog>(server_.memory, server_.replay_log_bytes, first_epoch, server_.transport.get_time()));
}

bool Replica::is_replay_log_useful(const RangeLog& log) const {
  const ReplayLog* replay_log = log.get_replay_log();
  // A rebuild in which an operator has accepted a loss continues with other entries than some former member has
  // applied.
  if (replay_log == nullptr || config_.rebuild) return false;
  const auto may_return = [&](const FormerMember& former_member) {
    return former_member.server != server_.id && !server_.map.has_crashed(former_member.server) &&
           former_member.eviction_epoch >= replay_log->get_first_epoch();
  };
  if (std::ranges::none_of(config_.former_members, may_return)) return false;
  return replay_log->get_byte_count() <= log.get_state().tables.get_state_bytes() &&
         !server_.exceeds_replay_log_budget();
}

void Replica::end_arc() {
  release_early_snapshot();
  end_role(/*keeps_log=*/true);
  role_.reset();
}

bool Replica::is_merged_part(const MergedPart& part) const {
  const RangeLog* log = get_log();
  return config_.is_sealed && config_.arc == part.arc && config_.merge_version == part.merge_version &&
         log != nullptr && log->get_applied_index() == part.last_index && log->get_last_index() == part.last_index;
}

std::unique_ptr<Replica> Replica::merge_parts(std::span<Replica* const> parts, const RangeConfig& merged) {
  record_probe("merge");
  const ServerContext& server = parts.front()->server_;
  std::vector<LogPart> logs;
  std::vector<const ReplicaWriter*> writers;
  for (Replica* part : parts) {
    part->end_arc();
    logs.push_back({part->idle_log_.get(), part->config_.arc});
    if (server.is_durable())
      writers.push_back(&dynamic_cast<const ReplicaWriter&>(*part->idle_log_->get_persistence()));
  }
  std::unique_ptr<RangeLog> log = merge_logs(server.memory, logs);
  if (server.is_durable())
    log->set_persistence(std::make_unique<ReplicaWriter>(server.disk, merged.arc, *log, writers));
  auto replica = std::make_unique<Replica>(server, std::move(log));
  replica->config_.epoch = parts.front()->config_.epoch;
  return replica;
}

std::unique_ptr<Replica> Replica::split_off(const RangeConfig& part) {
  record_probe("split");
  end_arc();
  auto replica = std::make_unique<Replica>(
      server_, idle_log_ ? std::make_unique<RangeLog>(*idle_log_, part.id, part.arc) : nullptr);
  if (idle_log_) {
    RangeLog& part_log = *replica->idle_log_;
    if (const LogPersistence* whole = idle_log_->get_persistence())
      part_log.set_persistence(whole->split_off(part.arc, part_log));
    server_.attach_persistence(part_log, part.arc);
  }
  replica->config_.epoch = config_.epoch;
  return replica;
}

void Replica::leave_chain() {
  if (head_ == nullptr) return;
  head_->refuse_held_requests();
  head_->refuse_retained_entries();
}

// Invariant: only a stop marker makes an early snapshot readable, because it may lack acknowledged entries until the
// stop. A rebuild reads the unlisted files of the participants of synced epochs, so those write none. One that a synced
// epoch continues names kFirstEpoch until it has all earlier entries, and a rebuild takes that for no snapshot.
bool Replica::may_write_early_snapshot(const RangeConfig& config) const {
  return !server_.is_durable() && config.has_member(server_.id) && !config.has_synced_participant(server_.id);
}

void Replica::start_early_snapshot() {
  if (early_snapshot_ || !may_write_early_snapshot(config_)) return;
  early_snapshot_ = std::make_unique<ReplicaWriter>(server_.disk, config_.arc, *get_log());
  get_log()->set_background_writer(early_snapshot_.get());
}

void Replica::start_background_snapshot() {
  start_early_snapshot();
  if (early_snapshot_) early_snapshot_->enable_backpressure();
}

void Replica::discard_background_snapshot() {
  if (early_snapshot_ && early_snapshot_->has_backpressure()) release_early_snapshot();
}

std::unique_ptr<ReplicaWriter> Replica::release_early_snapshot() {
  if (early_snapshot_) get_log()->set_background_writer(nullptr);
  return std::move(early_snapshot_);
}

void Replica::stop_serving() {
  leave_chain();
  head_ = nullptr;
  // A joiner or a rebuild target that has caught up may be a member in a map that it has not seen.
  if (auto log = role_ ? role_->release_log() : nullptr) idle_log_ = std::move(log);
  if (idle_log_ && idle_log_->get_persistence() != nullptr) idle_log_->get_persistence()->set_observer({});
  role_.reset();
  auto* synced_writer = idle_log_ ? dynamic_cast<SyncedEpochWriter*>(idle_log_->get_persistence()) : nullptr;
  if (synced_writer == nullptr || has_synced_snapshot()) return;
  // The log must not come to end in a snapshot that the stop marker may lack. Only the first copy of a range may take
  // the disk's time ahead of its turn.
  if (is_first_writer(config_, server_.id) && !server_.directory.has_replaceable_snapshot(config_))
    early_snapshot_ = synced_writer->release_replica_writer();
  if (early_snapshot_) early_snapshot_->set_observer({});
  idle_log_->set_persistence(nullptr);
}

bool Replica::prepare_snapshot_replacement() {
  if (!idle_log_) return false;
  // Unfinished snapshots beside those of earlier synced epochs could fill the disk in every retry.
  const bool has_earlier_snapshot = synced_snapshot_.file && synced_snapshot_.epoch != config_.epoch;
  if (!has_earlier_snapshot && !server_.directory.has_replaceable_snapshot(config_))
    return synced_snapshot_.file && idle_log_->get_persistence() == nullptr;
  idle_log_->set_persistence(nullptr);
  return true;
}

std::unique_ptr<ReplicaWriter> Replica::start_final_snapshot() {
  if (!idle_log_) return nullptr;
  auto* synced_writer = dynamic_cast<SyncedEpochWriter*>(idle_log_->get_persistence());
  auto writer = synced_writer != nullptr ? synced_writer->release_replica_writer() : nullptr;
  // If the server crashes before its stop marker, this file takes the place of `synced_snapshot_` in a rebuild.
  const bool is_synced_member = config_.is_synced() && config_.has_member(server_.id);
  const Epoch epoch = is_synced_member ? config_.epoch : std::max(kFirstEpoch, synced_snapshot_.epoch);
  if (early_snapshot_) {
    record_probe("early_snapshot_completed");
    writer = release_early_snapshot();
  }
  if (!writer) writer = std::make_unique<ReplicaWriter>(server_.disk, config_.arc, *idle_log_);
  writer->record_epoch(epoch);
  idle_log_->set_persistence(nullptr);
  return writer;
}

void Replica::remove_replaced_snapshots(const DataFile& final_snapshot) {
  if (final_snapshot) synced_snapshot_.file = final_snapshot;
  if (synced_snapshot_.file) server_.directory.remove_replaced_snapshots(config_, synced_snapshot_.file);
}

void Replica::end_role(bool keeps_log) {
  if (head_ != nullptr) std::exchange(head_, nullptr)->refuse_held_requests();
  if (auto log = role_ && keeps_log ? role_->release_log() : nullptr) {
    idle_log_ = std::move(log);
    former_files_ = {};
  }
  if (idle_log_ && idle_log_->get_persistence() != nullptr) idle_log_->get_persistence()->set_observer({});
}

void Replica::start_epoch(const RangeConfig& config) {
  // A synced epoch continues the early snapshot, or servers that stop one after another would begin theirs again.
  std::unique_ptr<ReplicaWriter> early_snapshot = may_write_early_snapshot(config) ? nullptr : release_early_snapshot();
  if (!config.has_member(server_.id) || !config.is_synced()) early_snapshot.reset();
  // A server that was evicted after the last epoch that it adopted was a member, even if it skipped its promotion.
  const FormerMember* former_member = config.find_former_member(server_.id);
  const bool was_evicted = former_member != nullptr && former_member->eviction_epoch > config_.epoch;
  // Otherwise etcd has lost its promotion. Its replica has replaced the one that `config` relies on, and may be the
  // last.
  const bool was_member = former_member != nullptr && config_.has_member(server_.id) && config_.arc == config.arc;
  const bool keeps_log = config.has_member(server_.id) || was_evicted || was_member;
  if (!config.has_member(server_.id)) leave_chain();
  if (head_ == nullptr && config.epoch > kFirstEpoch)
    owner_connect_deadline_ = server_.transport.get_time() + kOwnerSilenceTimeout;
  // Invariant: a copy continues only while its joiner is in the acknowledgement path of every epoch. Each entry that
  // the range has applied is then the one that the joiner holds at that index.
  const bool continues_copy =
      role_ && config.has_joiner(server_.id) && config.epoch == config_.epoch + 1 && config.arc == config_.arc;
  std::unique_ptr<RangeLog> partial_copy = continues_copy ? role_->release_partial_copy() : nullptr;
  end_role(keeps_log);
  // Only a map that etcd has lost can have dropped the replica of a former member. A rebuild that needs it then fails.
  CHAINPS_CHECK(idle_log_ || !config.has_member(server_.id));
  if (!server_.is_durable() && idle_log_ && !(config.has_member(server_.id) && config.is_synced()))
    idle_log_->set_persistence(nullptr);
  if (keeps_log && idle_log_) {
    server_.attach_persistence(*idle_log_, config.arc);
    start_replay_log(config_.epoch + 1);
  } else if (former_member == nullptr) {
    drop_idle_log();
  }
  config_ = config;
  if (idle_log_ && !is_replay_log_useful(*idle_log_)) idle_log_->set_replay_log(nullptr);
  if (config.epoch > kFirstEpoch) {
    write_log("range {} epoch {}: this server is {}; members [{}], joiners [{}]", to_underlying(config.id),
              config.epoch, get_role_name(config, server_.id), server_.map.format_names(config.members),
              server_.map.format_names(config.joiners));
  }
  if (config.has_member(server_.id) && config.is_synced() && idle_log_->get_persistence() == nullptr) {
    idle_log_->set_persistence(std::make_unique<SyncedEpochWriter>(server_, config_, *idle_log_, joiner_log_,
                                                                   synced_snapshot_, std::move(early_snapshot)));
  }
  role_ = create_role(std::move(partial_copy));  // The old role holds its links until the new one has acquired them.
}

std::unique_ptr<Role> Replica::create_role(std::unique_ptr<RangeLog> partial_copy) {
  if (config_.has_member(server_.id)) {
    if (LogPersistence* persistence = idle_log_->get_persistence()) persistence->record_epoch(config_.epoch);
    auto member = std::make_unique<Member>(server_, config_, std::move(idle_log_));
    if (member->is_head()) head_ = member.get();
    return member;
  }
  if (config_.has_joiner(server_.id) && !config_.members.empty()) {
    return std::make_unique<Joiner>(server_, config_, idle_log_, joiner_log_, std::move(partial_copy));
  }
  // A server that an operator has removed may be alive, but the map no longer lists it as a former member.
  if (!config_.rebuild || server_.map.is_removed(server_.id)) return nullptr;
  if (config_.rebuild->target == server_.id) {
    record_former_files();  // The rebuild suspends the writes, and may be abandoned.
    return std::make_unique<RebuildTarget>(server_, config_, idle_log_, former_files_, joiner_log_);
  }
  if (!contains_value(config_.rebuild->sources, server_.id)) return nullptr;
  return std::make_unique<RebuildSource>(server_, config_, joiner_log_);
}

std::vector<SessionRecord> Replica::sweep_fragments() {
  RangeLog* log = get_log();
  if (log == nullptr) return {};
  std::vector<SessionRecord> sessions = log->get_state().sessions.sweep_fragments();
  if (head_ == nullptr || server_.transport.get_time() < owner_connect_deadline_) sessions.clear();
  return sessions;
}

ReplicaReport Replica::build_report() const {
  ReplicaReport report{config_.id, config_.epoch, role_ ? role_->get_phase() : ReplicaPhase::kIdle};
  report.snapshot_epoch = synced_snapshot_.epoch;
  if (const RangeLog* log = get_log()) {
    report.applied_index = log->get_applied_index();
    report.last_index = log->get_last_index();
    report.row_count = log->get_state().tables.get_row_count();
    report.state_bytes = log->get_state().tables.get_state_bytes();
    if (const ReplayLog* replay_log = log->get_replay_log()) {
      report.replay_epoch = replay_log->get_first_epoch();
      report.replay_bytes = replay_log->get_byte_count();
    }
  }
  return report;
}

}  // namespace chainps
