#pragma once

#include <functional>
#include <memory>

#include "chain/joiner_log.h"
#include "disk/replica_writer.h"

namespace chainps {

/// The newest durable snapshot that a server has written of a range in a synced epoch, with the entries after it.
struct SyncedSnapshot {
  DataFile file;
  Epoch epoch{};
};

/// Keeps a member's entries on disk during synced epochs, with durability = "memory". See RangeConfig::is_synced().
///
/// A snapshot takes too long for requests to wait for it. Each epoch therefore starts with a file in the format of a
/// joiner log, which a rebuild replays on a former member's replica. That file ends with a kStreamEnd once the
/// snapshot is durable, so that a rebuild notices if the snapshot is missing. The ReplicaWriter then compacts the
/// entries however long the epoch lasts.
///
/// Invariant: each entry up to get_durable_index() is in this epoch's log file, or in a snapshot of this epoch or a
/// later one. A rebuild starts from the most advanced snapshot, so it does not need the entries that a log file lacks.
class SyncedEpochWriter final : public LogPersistence {
 public:
  /// `config`, `joiner_log` and `snapshot` outlive the writer. The last two keep its files for as long as a rebuild may
  /// need them. `early_snapshot` is null, or has followed `log` until now.
  SyncedEpochWriter(const ServerContext& server, const RangeConfig& config, RangeLog& log, JoinerLog& joiner_log,
                    SyncedSnapshot& snapshot, std::unique_ptr<ReplicaWriter> early_snapshot);

  /// A range splits only after its repair, so the parts need no files.
  [[nodiscard]] std::unique_ptr<LogPersistence> split_off(const Arc& /*arc*/, RangeLog& /*part*/) const override {
    return nullptr;
  }
  void append_entry(const Buffer& entry) override;
  void record_epoch(Epoch epoch) override;
  // Only a former member's entries are replaced, and its writer has been destroyed.
  void suspend_writes() override {}
  void start_snapshot() override {}
  void compact_if_due() override;
  [[nodiscard]] uint64_t get_push_limit() const override;
  [[nodiscard]] std::optional<LogIndex> get_durable_index() const override;
  void set_observer(std::function<void()> observer) override { observer_ = std::move(observer); }

  /// Returns null unless the snapshot has begun. Only destruction may follow.
  std::unique_ptr<ReplicaWriter> release_replica_writer() { return std::move(replica_writer_); }

 private:
  void append_log_entries(LogIndex first_index);
  void try_start_snapshot();
  void handle_snapshot_sync();
  void handle_log_sync();
  void notify_observer() const;

  const ServerContext& server_;
  const RangeConfig& config_;
  RangeLog& log_;
  JoinerLog& joiner_log_;
  SyncedSnapshot& snapshot_;
  std::function<void()> observer_;
  Epoch epoch_{};
  std::unique_ptr<ReplicaWriter> replica_writer_;
  bool has_only_early_snapshot_ = replica_writer_ != nullptr;  // It names no synced epoch yet.
  std::unique_ptr<LogWriter> log_file_;
  std::optional<uint64_t> log_end_bytes_;  // Set once `replica_writer_` is durable in `epoch_`.
  std::shared_ptr<void> snapshot_token_;
  uint32_t rank_ = compute_snapshot_rank(config_, server_.id);
  std::shared_ptr<void> rank_token_ = server_.disk.rank_tokens.at(rank_);  // Until the first snapshot is durable.
  Timer snapshot_timer_{server_.transport, [this] { try_start_snapshot(); }};
  LogIndex logged_applied_index_{};
};

}  // namespace chainps
