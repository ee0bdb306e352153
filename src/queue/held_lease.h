#pragma once

#include <memory>
#include <optional>
#include <string>

#include "queue/queue_store.h"

// The protocol of one lease.
//
//   free ──▶ held ──▶ free or failed     the holder syncs, and then releases it
//            held ──▶ revoked ──▶ held   anyone revokes it; anyone fences the holder's session, and then takes it
//            held ──▶ absent             the holder finishes the shard
//
// Invariant: when a lease becomes held, every push under an earlier one is decided, and every range knows that. So the
// new holder reads the final position, and a checkpoint that has one of its pushes has all earlier ones of the shard.
// Clocks only decide when a lease is revoked, which is safe at any time.
namespace chainps {

/// Whether a worker may take the lease: it is free, or its holder has been silent for too long.
bool is_lease_available(const QueueStore& store, const ShardRecord& shard);

class HeldLease {
 public:
  /// Takes the lease from any holder, and sends `write` with the swap. Returns null if it differs from `shard` by then.
  static std::unique_ptr<HeldLease> take(std::shared_ptr<QueueStore> store, const ShardRecord& shard,
                                         std::optional<QueueWrite> write = {});
  /// Like take(), but reads the lease and retries. Returns null if the shard is finished.
  static std::unique_ptr<HeldLease> seize(const std::shared_ptr<QueueStore>& store, uint64_t index);

  HeldLease(std::shared_ptr<QueueStore> store, const ShardRecord& shard, std::string name, bool is_takeover);

  [[nodiscard]] const QueueStore& get_store() const { return *store_; }
  /// With the position at which the lease began.
  [[nodiscard]] const ShardRecord& get_shard() const { return shard_; }
  [[nodiscard]] const std::string& get_name() const { return name_; }
  /// A takeover is noticed at the next write.
  [[nodiscard]] bool has_ended() const;

  /// Counts a takeover as a failed attempt of the former holder. Returns false if that has ended the lease.
  bool record_takeover();
  /// Of the batch at which the lease began.
  [[nodiscard]] const std::vector<FailedPushes>& get_earlier_failures() const { return earlier_failures_; }
  [[nodiscard]] uint64_t get_load_end_index() const { return load_end_index_; }
  /// Returns the write with which a push stores its position.
  QueueWrite make_position_write(uint64_t batch_index, uint64_t offset, const std::vector<FailedPushes>& failures,
                                 bool is_load = false);
  /// The result refers to `position_write`.
  [[nodiscard]] TablePush make_part(const QueueWrite& position_write) const;
  /// Returns whether `write` was applied.
  bool send_write(const QueueWrite& write);
  /// Declares that the batches before `batch_index` are trained. Stores that if a renewal is due.
  void renew(uint64_t batch_index);
  /// Returns whether `outcome` was stored.
  bool finish(ShardOutcome outcome);

  enum class Attempt : uint8_t {
    kUncounted,
    kFailed,
    kFailedWithoutProgress,  // Is not counted if this holder has advanced the position.
    kFirst,                  // Forgets earlier failures.
  };
  /// The lease counts as ended even if this throws, and then expires.
  void release(Attempt attempt, std::string_view error = {}, Timeout timeout = {});

 private:
  /// Returns the stored position, advanced to the finished batches unless a push has failed.
  Position read_current_position(Timeout timeout);
  void store_position(Position& position, std::string_view error, Timeout timeout);
  void swap_lease(LeaseState state, Timeout timeout);

  std::shared_ptr<QueueStore> store_;
  ShardRecord shard_;
  std::string name_;
  std::shared_ptr<PushGuard> guard_;
  bool is_takeover_;
  bool is_released_ = false;
  uint64_t finished_batch_count_ = 0;
  Position last_position_;  // Of the last write, which may be pending or have failed.
  std::vector<FailedPushes> earlier_failures_;
  uint64_t load_end_index_ = 0;    // See LoadRecord.
  size_t batch_record_count_ = 0;  // That may be stored.
};

}  // namespace chainps
