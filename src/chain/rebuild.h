#pragma once

#include <deque>
#include <map>
#include <optional>
#include <vector>

#include "chain/joiner_log.h"
#include "chain/role.h"
#include "disk/replica_loader.h"

// The two roles of a rebuild epoch. Having adopted it, the sources echo nothing in older epochs, so no old chain can
// acknowledge an entry that their logs lack. The constructors' `config` and `joiner_log` outlive the roles.
namespace chainps {

/// The files that this process has written of a replica.
struct ReplicaFiles {
  std::vector<DataFile> files;
  LogIndex durable_index{};
};

/// Serves its joiner logs to the target, one batch per request.
class RebuildSource final : public Role {
 public:
  RebuildSource(const ServerContext& server, const RangeConfig& config, const JoinerLog& joiner_log);

  void handle_link_close(Link& link) override;
  void handle_link_frame(Link& link, Buffer frame) override;
  [[nodiscard]] ReplicaPhase get_phase() const override { return phase_; }
  [[nodiscard]] RangeLog* get_log() const override { return nullptr; }
  std::unique_ptr<RangeLog> release_log() override { return nullptr; }

 private:
  void send_batch(const Status& status, const std::vector<Buffer>& frames);

  const ServerContext& server_;
  const RangeConfig& config_;
  const JoinerLog& joiner_log_;
  std::shared_ptr<Link> target_;
  std::optional<JoinerLogReader> reader_;
  ReplicaPhase phase_ = ReplicaPhase::kIdle;
};

/// Replays, on a former member's replica, the sources' joiner logs of each epoch that it may lack. At each index,
/// the entry received in the latest epoch wins. It applies only what a tail had applied. That bounds its memory, and
/// leaves the replica valid if the rebuild is abandoned.
class RebuildTarget final : public Role {
 public:
  /// The replica is `own_log` or, if that has been unloaded, in `own_files`, unless the rebuild names a crashed server
  /// whose files this one has inherited.
  RebuildTarget(const ServerContext& server, const RangeConfig& config, std::unique_ptr<RangeLog>& own_log,
                const ReplicaFiles& own_files, const JoinerLog& joiner_log);

  void handle_link_open(Link& link) override;
  void handle_link_frame(Link& link, Buffer frame) override;
  [[nodiscard]] ReplicaPhase get_phase() const override;
  [[nodiscard]] RangeLog* get_log() const override { return former_log_.get(); }
  [[nodiscard]] ServerId find_awaited_removal() const override;
  std::unique_ptr<RangeLog> release_log() override;

 private:
  /// The epochs that one source supplies.
  struct Step {
    Epoch first_epoch{};
    Epoch last_epoch{};
    ServerId source{};
    std::shared_ptr<Link> link;      // Null if this server is the source.
    bool has_all_log_files = false;  // Those of a member are not read while it lives, or after its stop.
    ServerId crashed_member{};       // The synced member whose files the source has, if any.
  };

  void plan_steps();
  void handle_loaded_log(ReplicaLoader::Result result);
  [[nodiscard]] bool is_reading_from(const Link& link) const;
  void start_step();
  void finish_step();
  void request_batch(bool is_first);
  void handle_batch(const Status& status, const std::vector<Buffer>& frames);
  /// Call it if the log of the current step continues in a missing snapshot. Returns false unless another source has a
  /// log of the same epochs.
  ///
  /// Invariant: a rebuild that has skipped a log ends only once an operator has removed its writer, which needs
  /// --accept-data-loss. The other log has every push unless its directory is faulty too, but nothing can prove that.
  bool try_skip_step();
  /// Returns false if entries before `frame` are missing, or if it ends a log whose snapshot is missing.
  bool replay_frame(const Buffer& frame);

  const ServerContext& server_;
  const RangeConfig& config_;
  const JoinerLog& joiner_log_;
  std::unique_ptr<RangeLog> loaded_log_;
  std::unique_ptr<RangeLog>& former_log_;
  LogIndex min_own_index_;       // Of the unloaded replica.
  Epoch first_epoch_{};          // `former_log_` holds every entry that was acknowledged before this epoch.
  Epoch last_complete_epoch_{};  // The latest in which `former_log_` was a member's replica.
  std::optional<ReplicaLoader> loader_;
  std::vector<std::shared_ptr<Link>> finished_links_;  // A source would report a released link as broken.
  std::deque<Step> steps_;                             // The unfinished ones.
  std::map<Epoch, size_t> intact_log_counts_;  // By Step::last_epoch: those with all log files that were not skipped.
  std::vector<ServerId> skipped_writers_;
  std::optional<JoinerLogReader> local_reader_;
  ReplicaPhase phase_ = ReplicaPhase::kCopying;
};

}  // namespace chainps
