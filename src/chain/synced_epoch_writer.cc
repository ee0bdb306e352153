#include "chain/synced_epoch_writer.h"

#include "base/test_hooks.h"

namespace chainps {

SyncedEpochWriter::SyncedEpochWriter(const ServerContext& server, const RangeConfig& config, RangeLog& log,
                                     JoinerLog& joiner_log, SyncedSnapshot& snapshot)
    : server_(server),
      config_(config),
      log_(log),
      joiner_log_(joiner_log),
      snapshot_(snapshot),
      replica_writer_(std::make_unique<ReplicaWriter>(server.disk, config.arc, log)) {
  replica_writer_->set_observer([this] { handle_snapshot_sync(); });
}

void SyncedEpochWriter::record_epoch(Epoch epoch) {
  epoch_ = epoch;
  has_log_ended_ = false;
  replica_writer_->record_epoch(epoch);
  log_file_ = std::make_unique<LogWriter>(server_.transport, server_.directory, joiner_log_.add_file(config_),
                                          [this](const LogWriter&) { notify_observer(); });
  append_log_entries(log_.get_applied_index() + 1);
}

void SyncedEpochWriter::append_entry(const Buffer& entry) {
  replica_writer_->append_entry(entry);
  if (!has_log_ended_) append_log_entries(log_.get_last_index());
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

std::optional<LogIndex> SyncedEpochWriter::get_durable_index() const {
  return has_log_ended_ ? replica_writer_->get_durable_index() : log_file_->get_synced_index();
}

void SyncedEpochWriter::handle_snapshot_sync() {
  // Even if it does not name `epoch_` yet, this file may be the only one with the entries of an earlier epoch.
  snapshot_.file = replica_writer_->get_current_file().get_file();
  if (!replica_writer_->get_durable_index()) return;
  if (!std::exchange(has_log_ended_, true)) {
    record_probe("synced_snapshot");
    snapshot_.epoch = epoch_;
    log_file_->append_frame(ChainMessageBuilder{config_.id, epoch_}.build_message(FrameType::kStreamEnd));
    log_file_->request_sync(log_.get_last_index());
  }
  notify_observer();
}

void SyncedEpochWriter::notify_observer() const {
  if (observer_) observer_();
}

}  // namespace chainps
