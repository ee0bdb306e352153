#include "chainps/shard_queue.h"

#include <numeric>
#include <thread>

#include "base/containers.h"
#include "base/error.h"
#include "queue/shard_catalog.h"
#include "queue/shard_finder.h"

namespace chainps {
namespace {

struct QueueSurvey {
  QueueProgress progress;  // Without its `shards`, and the counts that follow from those.
  std::vector<ShardRecord> begun_shards;
};

QueueSurvey survey_queue(const QueueStore& store) {
  const QueueHeader header = store.read_header();
  QueueSurvey survey{{.shard_count = header.extent.shard_count, .is_sealed = header.extent.is_sealed != 0}};
  QueueProgress& progress = survey.progress;
  std::vector<uint64_t> row_ids((progress.shard_count + kShardsPerOutcomeRow - 1) / kShardsPerOutcomeRow);
  std::iota(row_ids.begin(), row_ids.end(), 0);
  const std::vector<ShardOutcome> outcomes = store.read_outcomes(row_ids);
  const auto published_outcomes = std::span(outcomes).first(progress.shard_count);
  progress.completed_count = std::ranges::count(published_outcomes, ShardOutcome::kCompleted);
  progress.skipped_count = std::ranges::count(published_outcomes, ShardOutcome::kSkipped);

  // The search ends with a whole window of new shards above the claim hint.
  bool has_begun_shard = true;
  for (uint64_t index = 0; index < progress.shard_count && (has_begun_shard || index <= header.claim_index);) {
    std::vector<uint64_t> indexes;
    for (; index < progress.shard_count && indexes.size() < kMaxClaimWindowSize; ++index) {
      if (outcomes[index] == ShardOutcome::kUnfinished) indexes.push_back(index);
    }
    has_begun_shard = false;
    for (const ShardRecord& shard : store.read_shards(indexes)) {
      if (shard.lease.holder == 0) continue;
      survey.begun_shards.push_back(shard);
      has_begun_shard = true;
    }
  }
  return survey;
}

}  // namespace

ShardQueue::ShardQueue(const std::shared_ptr<QueueStore>& store)
    : store_(store), finder_(std::make_shared<ShardFinder>(store)) {}

ShardQueue ShardQueue::create(Client& client, const std::string& name, const QueueOptions& options) {
  return ShardQueue(QueueStore::open(client, name, options));
}

ShardQueue ShardQueue::open(Client& client, const std::string& name) {
  return ShardQueue(QueueStore::open(client, name, std::nullopt));
}

void ShardQueue::drop(Client& client, const std::string& name) { QueueStore::drop(client, name); }

std::vector<std::string> ShardQueue::list_names(Client& client) { return QueueStore::list_names(client); }

uint32_t ShardQueue::get_id() const { return to_underlying(store_->get_id()); }

uint64_t ShardQueue::add_shards(const std::vector<std::string>& names, bool is_endless) {
  return add_catalog_shards(store_, names, is_endless);
}

void ShardQueue::seal() { seal_catalog(store_); }

void ShardQueue::skip_shards(const std::vector<std::string>& names) {
  for (const uint64_t index : get_shard_indexes(store_, names)) {
    while (const auto lease = HeldLease::seize(store_, index)) {
      if (lease->finish(ShardOutcome::kSkipped)) break;
    }
  }
  store_->get_client().flush();
}

void ShardQueue::retry_shards(const std::vector<std::string>& names) {
  for (const ShardRecord& shard : store_->read_shards(get_shard_indexes(store_, names))) {
    if (shard.lease.state != LeaseState::kFailed) continue;
    if (const auto lease = HeldLease::take(store_, shard)) lease->release(HeldLease::Attempt::kFirst);
  }
}

QueueProgress ShardQueue::get_progress() const {
  auto [progress, begun_shards] = survey_queue(*store_);
  progress.shards = store_->describe_shards(begun_shards);
  // The name of a shard that has just finished reads as zeros.
  std::erase_if(progress.shards, [](const ShardProgress& shard) { return shard.name.starts_with('\0'); });
  progress.leased_count = std::ranges::count(progress.shards, ShardState::kLeased, &ShardProgress::state);
  progress.failed_count = std::ranges::count(progress.shards, ShardState::kFailed, &ShardProgress::state);
  const uint64_t unfinished_count = progress.shard_count - progress.completed_count - progress.skipped_count;
  progress.pending_count = unfinished_count - progress.leased_count - progress.failed_count;
  progress.is_finished = progress.is_sealed && unfinished_count == 0;
  return progress;
}

std::optional<ShardLease> ShardQueue::acquire_shard() {
  while (true) {
    ShardAcquisition acquisition = try_acquire_shard();
    if (acquisition.lease || acquisition.is_finished) return std::move(acquisition.lease);
    std::this_thread::sleep_for(acquisition.retry_delay);
  }
}

ShardAcquisition ShardQueue::try_acquire_shard(const std::vector<uint64_t>& peer_workers) {
  ShardFinder::Result result = finder_->acquire_shard(peer_workers);
  if (!result.lease) return {std::nullopt, result.is_finished, result.retry_delay};
  return {ShardLease(finder_, std::move(result.lease))};
}

std::optional<ShardLease> ShardQueue::take_shard(const std::string& name) {
  auto lease = HeldLease::seize(store_, get_shard_indexes(store_, {name}).front());
  if (!lease) return std::nullopt;
  return ShardLease(finder_, std::move(lease));
}

void ShardQueue::revoke_leases(const std::vector<uint64_t>& worker_hashes) {
  for (const ShardRecord& shard : survey_queue(*store_).begun_shards) {
    const bool has_holder = shard.lease.state == LeaseState::kHeld || shard.lease.state == LeaseState::kRevoked;
    if (!has_holder || !contains_value(worker_hashes, shard.lease.holder)) continue;
    const auto lease = HeldLease::take(store_, shard);
    if (lease && lease->record_takeover()) lease->release(HeldLease::Attempt::kUncounted);
  }
}

}  // namespace chainps
