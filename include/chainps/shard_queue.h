#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "chainps/client.h"

namespace chainps {

struct FailedPushes;
class HeldLease;
class QueueStore;
class ShardFinder;

struct QueueOptions {
  /// Another worker may take over a shard whose holder has neither pushed nor begun a batch for this long. It doubles
  /// with each failed attempt, up to 16 times.
  std::chrono::milliseconds lease_timeout = std::chrono::seconds(30);
  /// A shard fails after this many attempts without progress between them.
  uint32_t max_attempt_count = 5;

  bool operator==(const QueueOptions&) const = default;
};

enum class ShardState : uint8_t { kPending, kLeased, kFailed };

struct ShardProgress {
  std::string name;
  ShardState state = ShardState::kPending;
  uint64_t batch_index = 0;  // At which the next holder begins.
  uint64_t worker_hash = 0;  // Of the current or last holder.
  uint32_t failure_count = 0;
  std::string last_error;
};

/// The five counts add up to `shard_count`.
struct QueueProgress {
  uint64_t shard_count = 0;
  uint64_t pending_count = 0;
  uint64_t leased_count = 0;
  uint64_t completed_count = 0;
  uint64_t skipped_count = 0;
  uint64_t failed_count = 0;
  bool is_sealed = false;
  bool is_finished = false;           // It is sealed, and every shard is completed or skipped.
  std::vector<ShardProgress> shards;  // Those that a worker has begun, and that are neither completed nor skipped.
};

/// The exclusive right to push the batches of one shard. Not thread-safe. Its destructor calls release().
///
/// Once the lease has ended, as by a takeover, its pushes succeed but apply nothing: the next holder makes them.
class ShardLease {
 public:
  ShardLease(ShardLease&&) noexcept;
  ShardLease& operator=(ShardLease&&) = delete;
  ~ShardLease();

  [[nodiscard]] const std::string& get_name() const { return name_; }
  /// Returns the index of the first batch to read. Earlier holders may have made some or all of its pushes.
  [[nodiscard]] uint64_t get_start_index() const;

  /// Declares that all earlier batches are trained, and renews the lease, so call it repeatedly while waiting for data.
  /// Returns false if the lease has ended. That of an endless shard ends after `lease_timeout` if another shard waits.
  bool begin_batch(uint64_t batch_index);
  /// Like Client::push(), and stores the shard's position in the same push. Skips those that an earlier holder has
  /// applied, and throws for those that have failed before them, so a batch must make the same calls each time.
  /// After a timeout, wait for the future or retry with the step.
  void push(std::vector<TablePush> pushes, const PushOptions& options = {});
  /// Declares that all batches are trained. Returns false if the lease had ended.
  bool complete();
  /// Returns the shard to the queue. With an `error`, or without any progress, that counts as a failed attempt.
  void release(std::string_view error = {});

  // For language bindings that send the pushes themselves, each after its predecessor has completed.
  /// Like release(), for a caller that only logs the error. The next flush still reports the pushes that have failed.
  void release_in_finalizer(std::string_view error = {});
  /// Like that, but counts no attempt, because a peer of this worker has failed and the shard has not.
  void abandon();
  /// Returns the offset up to which earlier holders have applied the batch, or UINT64_MAX if they have finished it.
  [[nodiscard]] uint64_t get_applied_offset(uint64_t batch_index) const;
  [[nodiscard]] std::vector<FailedPushes> list_earlier_failures(uint64_t batch_index) const;
  /// Returns whether an earlier holder has stored a position with `is_load` in this batch, or in a later one.
  [[nodiscard]] bool has_applied_load(uint64_t batch_index) const;
  /// Returns the part that makes a push belong to this lease. It is valid until the next call.
  TablePush make_position_part(uint64_t batch_index, uint64_t offset, const std::vector<FailedPushes>& failures,
                               bool is_load);

 private:
  friend class ShardQueue;
  struct Pushes;

  ShardLease(std::shared_ptr<ShardFinder> finder, std::unique_ptr<HeldLease> lease);

  std::shared_ptr<ShardFinder> finder_;
  std::unique_ptr<HeldLease> lease_;
  std::string name_;
  uint64_t batch_index_;
  std::unique_ptr<Pushes> pushes_;
  std::chrono::steady_clock::time_point rotation_time_;
};

struct ShardAcquisition {
  std::optional<ShardLease> lease;
  bool is_finished = false;                 // As in QueueProgress.
  std::chrono::milliseconds retry_delay{};  // If there is no lease, and the queue is not finished.
};

/// Divides named shards of a stream, such as files, among any number of workers, so that each batch is applied exactly
/// once. Its state is in tables, so a checkpoint has the positions that fit its rows. See docs/streams.md.
///
/// Methods are thread-safe and throw Error. The client must outlive the queue and its leases, and must not be moved.
class ShardQueue {
 public:
  /// Idempotent. Other `options` under the same name are kConflict.
  static ShardQueue create(Client& client, const std::string& name, const QueueOptions& options = {});
  static ShardQueue open(Client& client, const std::string& name);
  static void drop(Client& client, const std::string& name);
  static std::vector<std::string> list_names(Client& client);

  /// Differs from that of a dropped queue with the same name.
  [[nodiscard]] uint32_t get_id() const;

  /// Appends those of `names` that the queue has never had, and returns their number. Each has 1 to 4096 bytes.
  /// Workers take turns at endless shards, so there may be fewer workers than those.
  uint64_t add_shards(const std::vector<std::string>& names, bool is_endless = false);
  /// Ends the stream. Adding a new shard is then kConflict.
  void seal();
  /// Ends these shards where they are, even if they are leased or have failed.
  void skip_shards(const std::vector<std::string>& names);
  /// Gives those of `names` that have failed their attempts again.
  void retry_shards(const std::vector<std::string>& names);
  [[nodiscard]] QueueProgress get_progress() const;

  /// Waits for a shard, and returns nullopt once the queue is finished. Throws kConflict if only failed shards remain.
  std::optional<ShardLease> acquire_shard();
  /// Like acquire_shard(), but does not wait, and takes no shard from `peer_workers`.
  ShardAcquisition try_acquire_shard(const std::vector<uint64_t>& peer_workers = {});

  // For jobs, whose ranks restart together and need not wait for their former leases to expire.
  /// Takes over this shard from any holder. Returns nullopt if it is completed or skipped.
  std::optional<ShardLease> take_shard(const std::string& name);
  /// Ends the leases of these workers, each as a failed attempt.
  void revoke_leases(const std::vector<uint64_t>& worker_hashes);

 private:
  explicit ShardQueue(const std::shared_ptr<QueueStore>& store);

  std::shared_ptr<QueueStore> store_;
  std::shared_ptr<ShardFinder> finder_;
};

}  // namespace chainps
