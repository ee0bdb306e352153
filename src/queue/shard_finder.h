#pragma once

#include <memory>
#include <mutex>
#include <random>
#include <vector>

#include "queue/held_lease.h"

namespace chainps {

/// Chooses a worker's next shard. It only reads, apart from hints, so its choices affect nothing but speed and order.
///
/// New shards are found in a window at the claim hint. Released and expired ones are found by a sweep of all unfinished
/// shards below it, which one worker makes per half lease timeout, and idle ones at each poll. Thread-safe.
class ShardFinder {
 public:
  struct Result {
    std::unique_ptr<HeldLease> lease;
    bool is_finished = false;
    std::chrono::milliseconds retry_delay{};
  };

  explicit ShardFinder(std::shared_ptr<QueueStore> store) : store_(std::move(store)) {}

  /// See ShardQueue::try_acquire_shard().
  Result acquire_shard(const std::vector<uint64_t>& peer_workers);
  bool has_waiting_shard();

 private:
  /// Returns the new shards of the first window that has any, or a random one among the next choice_count_.
  std::vector<ShardRecord> find_new_shards(const QueueHeader& header);
  /// Returns the unfinished shards below next_index_.
  std::vector<ShardRecord> sweep_shards();
  /// Returns those of `shards` that this worker may take, in the order of priority.
  [[nodiscard]] std::vector<ShardRecord> select_available_shards(std::vector<ShardRecord> shards,
                                                                 const std::vector<uint64_t>& peer_workers) const;
  /// Returns null after a collision with another worker.
  std::unique_ptr<HeldLease> take_any_shard(const std::vector<ShardRecord>& shards, QueueWrite hints);
  Result describe_idle_queue(const QueueHeader& header, const std::vector<ShardRecord>& unfinished_shards);

  std::shared_ptr<QueueStore> store_;
  std::mutex mutex_;  // Guards the members below.
  std::mt19937_64 random_{std::random_device()()};
  uint64_t next_index_ = 0;  // No shard below it is new.
  /// The worker chooses at random among this many shards. It grows with collisions, as when all workers start at once.
  uint64_t choice_count_ = 1;
  uint32_t idle_poll_count_ = 0;
  // Of the rows of outcomes below end_row_id_, only these have unfinished shards. Unlike a hint, this knowledge must be
  // exact, so it is never stored: a checkpoint could have it without the pushes that it describes.
  std::vector<uint64_t> open_row_ids_;
  uint64_t end_row_id_ = 0;
};

/// The limit on the window of new shards, beyond which no worker takes one.
inline constexpr uint64_t kMaxClaimWindowSize = 4096;

}  // namespace chainps
