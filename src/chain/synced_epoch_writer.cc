#include "chain/synced_epoch_writer.h"

#include "base/test_hooks.h"

namespace chainps {
namespace {
/// Per thread. Each buffers a step of its file, behind which the logs of all ranges wait for the disk.
constexpr int64_t kMaxFirstSnapshotCount = 4;
}  // namespace

SyncedEpochWriter::SyncedEpochWriter(const ServerContext& server, const RangeConfig& config, RangeLog& log,
                                     JoinerLog& joiner_log, SyncedSnapshot& snapshot,
                                     std::unique_ptr<ReplicaWriter> early_snapshot)
    : server_(server),
      config_(config),
      log_(log),
      joiner_log_(joiner_log),
      snapshot_(snapshot),
      replica_writer_(std::move(early_snapshot)) {
  if (!replica_writer_) {
    snapshot_timer_.fire_within(0s);
    return;
  }
  record_probe("early_snapshot_continued");
  replica_writer_->set_observer([this] { handle_snapshot_sync(); });
}

void SyncedEpochWriter::try_start_snapshot() {
  const bool awaits_lower_rank = std::ranges::any_of(std::span(server_.disk.rank_tokens).first(rank_),
                                                     [](const auto& token) { return token.use_count() > 1; });
  if ((awaits_lower_rank || server_.disk.snapshot_token.use_count() > kMaxFirstSnapshotCount) &&
      !is_bug_seeded("all_snapshots_at_once"))
    return snapshot_timer_.fire_within(kHeartbeatInterval);
  snapshot_token_ = server_.disk.snapshot_token;
  replica_writer_ = std::make_unique<ReplicaWriter>(server_.disk, config_.arc, log_);
  replica_writer_->take_reserved_space();
  replica_writer_->set_observer([this] { handle_snapshot_sync(); });
  replica_writer_->record_epoch(epoch_);
}

void SyncedEpochWriter::record_epoch(Epoch epoch) {
  epoch_ = epoch;
  log_end_bytes_.reset();
  if (replica_writer_) replica_writer_->record_epoch(epoch);
  log_file_ = std::make_unique<LogWriter>(server_.transport, server_.directory, joiner_log_.add_file(config_),
                                          [this](const LogWriter&) { handle_log_sync(); });
  append_log_entries(log_.get_applied_index() + 1);
}

void SyncedEpochWriter::append_entry(const Buffer& entry) {
  if (replica_writer_) replica_writer_->append_entry(entry);
  if (!log_end_bytes_) append_log_entries(log_.get_last_index());
}

void SyncedEpochWriter::append_log_entries(LogIndex first_index) {
  if (std::exchange(logged_applied_index_, log_.get_applied_index()) != log_.get_applied_index()) {
    log_file_->append_frame(
        ChainMessageBuilder{config_.id, epoch_}.build_message(FrameType::kStreamApply, log_.get_applied_index()));
  }
  for (LogIndex index = first_index; index <= log_.get_last_index() && !is_bug_seeded("no_member_log"); ++index) {
    log_file_->append_frame(log_.stamp_entry(index, epoch_));
  }
  log_file_->request_sync(log_.get_last_index());
}

void SyncedEpochWriter::compact_if_due() {
  if (replica_writer_) replica_writer_->compact_if_due();
}

uint64_t SyncedEpochWriter::get_push_limit() const {
  if (replica_writer_) return replica_writer_->get_push_limit();
  // The first snapshot releases no file, so the second must fit beside it.
  return server_.directory.get_budget().get_push_limit(2 * count_live_bytes(log_), /*awaits_snapshot=*/true);
}

std::optional<LogIndex> SyncedEpochWriter::get_durable_index() const {
  return log_end_bytes_ ? replica_writer_->get_durable_index() : log_file_->get_synced_index();
}

void SyncedEpochWriter::handle_snapshot_sync() {
  if (has_only_early_snapshot_ && !replica_writer_->get_durable_index()) return;
  has_only_early_snapshot_ = false;
  // Even if it does not name `epoch_` yet, this file may be the only one with the entries of an earlier epoch.
  snapshot_.file = replica_writer_->get_current_file().get_file();
  if (!replica_writer_->get_durable_index()) return;
  if (!log_end_bytes_) {
    record_probe("synced_snapshot");
    snapshot_.epoch = epoch_;
    snapshot_token_.reset();
    rank_token_.reset();
    log_file_->append_frame(ChainMessageBuilder{config_.id, epoch_}.build_message(FrameType::kStreamEnd));
    log_file_->request_sync(log_.get_last_index());
    log_end_bytes_ = log_file_->get_byte_count();
  }
  notify_observer();
}

void SyncedEpochWriter::handle_log_sync() {
  joiner_log_.mark_member_file_synced(epoch_, log_file_->get_synced_bytes());
  if (log_end_bytes_ && log_file_->get_synced_bytes() >= *log_end_bytes_) log_file_.reset();
  notify_observer();
}

void SyncedEpochWriter::notify_observer() const {
  if (observer_) observer_();
}

}  // namespace chainps
