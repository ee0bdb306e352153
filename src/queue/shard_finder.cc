#include "queue/shard_finder.h"

#include <numeric>

#include "base/containers.h"
#include "base/error.h"
#include "queue/shard_catalog.h"

namespace chainps {
namespace {

constexpr uint64_t kMinClaimWindowSize = 16;
constexpr int64_t kMaxIdleBackoffMs = 256;
constexpr int64_t kMaxRetryDelayMs = 5000;

/// Interrupted finite shards come first, which keeps their number small. The others follow by their time of waiting.
auto get_priority_key(const ShardRecord& shard) {
  return std::tuple(shard.lease.holder == 0 || shard.lease.is_endless != 0, shard.lease.unix_time_ms, shard.index);
}

bool is_failed(const ShardRecord& shard) { return shard.lease.state == LeaseState::kFailed; }

}  // namespace

ShardFinder::Result ShardFinder::acquire_shard(const std::vector<uint64_t>& peer_workers) {
  const std::lock_guard lock(mutex_);
  while (true) {
    const QueueHeader header = store_->read_header();
    repair_catalog(store_, header);
    std::vector<ShardRecord> shards = find_new_shards(header);
    QueueWrite hints = store_->begin_write();
    hints.assign_record(kClaimHintId, Hint{next_index_});

    const int64_t now = get_unix_time_ms();
    if (shards.empty() || std::abs(now - header.sweep_time_ms) > store_->get_options().lease_timeout.count() / 2) {
      const std::vector<ShardRecord> unfinished_shards = sweep_shards();
      const std::vector<ShardRecord> old_shards = select_available_shards(unfinished_shards, peer_workers);
      if (old_shards.empty() && shards.empty()) return describe_idle_queue(header, unfinished_shards);
      const bool takes_old_shard =
          shards.empty() || (!old_shards.empty() && get_priority_key(old_shards[0]) < get_priority_key(shards[0]));
      const bool leaves_old_shard = old_shards.size() > (takes_old_shard ? 1 : 0);
      hints.assign_record(kSweepHintId, Hint{leaves_old_shard ? 0 : static_cast<uint64_t>(now)});
      if (takes_old_shard) shards = old_shards;
    }
    idle_poll_count_ = 0;
    auto lease = take_any_shard(shards, std::move(hints));
    if (lease && lease->record_takeover()) return {std::move(lease)};
  }
}

bool ShardFinder::has_waiting_shard() {
  const std::lock_guard lock(mutex_);
  return !find_new_shards(store_->read_header()).empty() ||
         !select_available_shards(sweep_shards(), {store_->get_client().get_worker_hash()}).empty();
}

std::vector<ShardRecord> ShardFinder::find_new_shards(const QueueHeader& header) {
  const uint64_t shard_count = header.extent.shard_count;
  next_index_ = std::min(std::max(next_index_, header.claim_index), shard_count);
  for (uint64_t size = kMinClaimWindowSize; next_index_ < shard_count; size *= 4) {
    size = std::min({size, kMaxClaimWindowSize, shard_count - next_index_});
    std::vector<uint64_t> indexes(size);
    std::iota(indexes.begin(), indexes.end(), next_index_);
    // A wider choice is only sampled, or thousands of workers would each read thousands of shards.
    const uint64_t choice_count = std::min(choice_count_, shard_count - next_index_);
    for (uint64_t count = 0; choice_count > size && count < kMinClaimWindowSize; ++count) {
      indexes.push_back(next_index_ + size + random_() % (choice_count - size));
    }
    std::vector<ShardRecord> shards = store_->read_shards(indexes);
    std::erase_if(shards, [](const ShardRecord& shard) {
      return shard.lease.state != LeaseState::kFree || shard.lease.holder != 0;
    });
    const uint64_t end_index = next_index_ + size;
    next_index_ = shards.empty() ? end_index : std::min(shards.front().index, end_index);
    if (shards.empty()) continue;
    if (shards.back().index >= end_index && random_() % choice_count >= size) return {shards.back()};
    std::erase_if(shards, [&](const ShardRecord& shard) { return shard.index >= end_index; });
    if (!shards.empty()) return shards;
  }
  return {};
}

std::vector<ShardRecord> ShardFinder::sweep_shards() {
  while (end_row_id_ * kShardsPerOutcomeRow < next_index_) open_row_ids_.push_back(end_row_id_++);
  const std::vector<ShardOutcome> outcomes = store_->read_outcomes(open_row_ids_);
  std::vector<uint64_t> indexes;
  std::vector<uint64_t> open_row_ids;
  auto outcome = outcomes.begin();
  for (const uint64_t row_id : open_row_ids_) {
    bool is_open = false;
    for (uint64_t index = row_id * kShardsPerOutcomeRow; index < (row_id + 1) * kShardsPerOutcomeRow; ++index) {
      if (*outcome++ != ShardOutcome::kUnfinished) continue;
      is_open = true;
      if (index < next_index_) indexes.push_back(index);
    }
    if (is_open) open_row_ids.push_back(row_id);
  }
  open_row_ids_ = std::move(open_row_ids);
  return store_->read_shards(indexes);
}

std::vector<ShardRecord> ShardFinder::select_available_shards(std::vector<ShardRecord> shards,
                                                              const std::vector<uint64_t>& peer_workers) const {
  std::erase_if(shards, [&](const ShardRecord& shard) {
    return !is_lease_available(*store_, shard) ||
           (shard.lease.state == LeaseState::kHeld && contains_value(peer_workers, shard.lease.holder));
  });
  std::ranges::sort(shards, {}, get_priority_key);
  return shards;
}

std::unique_ptr<HeldLease> ShardFinder::take_any_shard(const std::vector<ShardRecord>& shards, QueueWrite hints) {
  auto lease = HeldLease::take(store_, shards[random_() % std::min(choice_count_, shards.size())], std::move(hints));
  choice_count_ =
      lease ? std::max<uint64_t>(choice_count_ * 3 / 4, 1) : std::min(8 * choice_count_, kMaxClaimWindowSize);
  return lease;
}

ShardFinder::Result ShardFinder::describe_idle_queue(const QueueHeader& header,
                                                     const std::vector<ShardRecord>& unfinished_shards) {
  if (header.extent.is_sealed != 0 && unfinished_shards.empty()) {
    store_->get_client().sync();  // The worker's next pull reflects the whole stream.
    return {.is_finished = true};
  }
  if (header.extent.is_sealed != 0 && std::ranges::all_of(unfinished_shards, is_failed)) {
    const ShardProgress shard = store_->describe_shards({unfinished_shards.front()}).front();
    throw_error(StatusCode::kConflict,
                "queue {:?} has only failed shards left ({}), such as {:?} at batch {}: {}; retry or skip them",
                store_->get_name(), unfinished_shards.size(), shard.name, shard.batch_index, shard.last_error);
  }
  // A poll reads every unfinished shard, so a millisecond for each limits an idle worker to about 200 KB/s.
  const int64_t backoff_ms = std::min(int64_t{4} << std::min(idle_poll_count_++, 16U), kMaxIdleBackoffMs);
  const int64_t delay_ms = std::min(std::max<int64_t>(backoff_ms, std::ssize(unfinished_shards)), kMaxRetryDelayMs);
  return {.retry_delay = std::chrono::milliseconds(std::uniform_int_distribution(delay_ms / 2, delay_ms)(random_))};
}

}  // namespace chainps
