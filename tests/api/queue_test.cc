#include <cmath>
#include <thread>

#include "api/cluster_fixture.h"
#include "chainps/shard_queue.h"
#include "queue/batch_pushes.h"

namespace chainps {
namespace {

using testing::Each;
using testing::ElementsAre;

/// Batch i of the shard named n adds 1 to the row `n * kBatchCount + i`.
class QueueTest : public ClusterTest {
 protected:
  static constexpr uint64_t kBatchCount = 4;

  static std::vector<std::string> make_names(size_t count) {
    std::vector<std::string> names;
    for (const uint64_t index : make_ids(count)) names.push_back(std::to_string(index));
    return names;
  }

  void push_batch(ShardLease& lease, uint64_t batch_index) {
    const std::vector<uint64_t> ids{std::stoull(lease.get_name()) * kBatchCount + batch_index};
    lease.push({{table_, ids, std::span(gradients_).first(kDim)}});
  }

  bool train_shard(ShardLease& lease) {
    for (uint64_t index = lease.get_start_index(); index < kBatchCount && lease.begin_batch(index); ++index) {
      push_batch(lease, index);
    }
    return lease.complete();
  }

  std::vector<float> count_batches(size_t shard_count) {
    client_.sync();
    return pull_rows(client_, table_, make_ids(shard_count * kBatchCount));
  }

  ShardQueue queue_ = ShardQueue::create(client_, name_, {.lease_timeout = 1h, .max_attempt_count = 2});
};

TEST_F(QueueTest, AddsEachNameOnceEvenAfterItIsCompleted) {
  const std::string long_name(4096, 'x');
  EXPECT_EQ(queue_.add_shards({long_name, "b", "b"}), 2U);
  auto lease = queue_.acquire_shard();
  EXPECT_EQ(lease->get_name(), long_name);
  EXPECT_TRUE(lease->complete());
  EXPECT_EQ(queue_.add_shards({long_name, "b", "c"}), 1U);
  queue_.seal();
  EXPECT_EQ(queue_.add_shards({"c"}), 0U);
  expect_error(StatusCode::kConflict, "sealed", [&] { queue_.add_shards({"d"}); });
  expect_error(StatusCode::kInvalidArgument, "4096", [&] { queue_.add_shards({long_name + "x"}); });
  expect_error(StatusCode::kConflict, "lease timeout of 3600 s", [&] { ShardQueue::create(client_, name_); });
  const QueueProgress progress = ShardQueue::open(client_, name_).get_progress();
  EXPECT_EQ(progress.completed_count, 1U);
  EXPECT_EQ(progress.pending_count, 2U);
  EXPECT_EQ(client_.get_last_step(), 0U);
}

TEST_F(QueueTest, APushAfterATimeoutIsSkippedByTheNextHolder) {
  queue_.add_shards(make_names(2));
  for (const bool is_retried : {false, true}) {
    auto lease = queue_.acquire_shard();
    std::optional<Future> future;
    try {
      const Outage outage;
      lease->push(increment_, {.timeout = 20ms});
    } catch (const PushTimeoutError& error) {
      future = error.get_future();
    }
    is_retried ? lease->push(increment_, {.step = future.value().get_step()}) : future.value().wait();
    lease->push(increment_);
    auto successor = queue_.take_shard(lease->get_name());
    for (int push_index = 0; push_index < 3; ++push_index) successor->push(increment_);
    EXPECT_TRUE(successor->complete());
    EXPECT_THAT(pull_counts(client_), Each(is_retried ? 6 : 3));
  }
}

TEST_F(QueueTest, TheNextHolderReceivesTheFailuresOfABatch) {
  queue_.add_shards(make_names(1));
  const std::vector<float> invalid_gradients(gradients_.size(), NAN);
  auto lease = queue_.acquire_shard();
  const auto push_invalid = [&] { lease->push({{table_, ids_, invalid_gradients}}); };
  for (size_t index = 0; index < kMaxFailedPushesCount; ++index) {
    for (int attempt = 0; attempt < 2; ++attempt) expect_error(StatusCode::kInvalidArgument, "nan", push_invalid);
    lease->push(increment_);
  }
  expect_error(StatusCode::kInvalidArgument, "nan", push_invalid);
  expect_error(StatusCode::kConflict, "at most 64", [&] { lease->push(increment_); });

  auto successor = queue_.take_shard("0");
  for (size_t index = 0; index < kMaxFailedPushesCount; ++index) {
    for (int attempt = 0; attempt < 2; ++attempt)
      expect_error(StatusCode::kInvalidArgument, "earlier run", [&] { successor->push(increment_); });
    successor->push(increment_);
  }
  successor->push(increment_);
  EXPECT_THAT(pull_counts(client_), Each(kMaxFailedPushesCount + 1));
  const Table positions = client_.get_table("chainps.queue." + std::to_string(queue_.get_id()) + "/positions");
  EXPECT_TRUE(successor->complete());
  EXPECT_LE(client_.count_rows(positions), 4U);
}

TEST_F(QueueTest, ATakeoverFencesOnlyThatShard) {
  queue_.add_shards(make_names(2));
  auto lost = queue_.acquire_shard();
  auto kept = queue_.acquire_shard();
  push_batch(*kept, 0);
  push_batch(*lost, 0);
  Client other = connect_client();
  auto successor = ShardQueue::open(other, name_).take_shard(lost->get_name());

  EXPECT_TRUE(lost->begin_batch(1));
  push_batch(*lost, 1);
  EXPECT_FALSE(lost->begin_batch(2));
  EXPECT_FALSE(lost->complete());
  EXPECT_TRUE(train_shard(*successor));
  for (uint64_t index = 1; index < kBatchCount && kept->begin_batch(index); ++index) push_batch(*kept, index);
  EXPECT_THAT(count_batches(2), Each(1));
}

TEST_F(QueueTest, AWorkerCanTakeOverItsOwnShard) {
  queue_.add_shards(make_names(1));
  auto lost = queue_.acquire_shard();
  push_batch(*lost, 0);
  auto successor = queue_.take_shard("0");
  lost->begin_batch(1);
  push_batch(*lost, 1);
  EXPECT_TRUE(train_shard(*successor));
  EXPECT_THAT(count_batches(1), Each(1));
}

TEST_F(QueueTest, AppliesEachBatchOnceDespiteConcurrentTakeovers) {
  constexpr size_t kShardCount = 40;
  std::vector<std::jthread> workers;
  workers.reserve(4);
  for (size_t index = 0; index < 4; ++index) {
    workers.emplace_back([&, index] {
      const std::string worker_id = index < 2 ? name_ + std::to_string(index) : "";
      Client client = connect_client({.worker_id = worker_id, .bfloat16 = index == 0});
      ShardQueue queue = ShardQueue::open(client, name_);
      queue.add_shards(make_names(kShardCount));
      // The last worker to take a shard completes it.
      for (const std::string& name : make_names(kShardCount)) {
        if (auto lease = queue.take_shard(name)) train_shard(*lease);
      }
    });
  }
  workers.clear();
  EXPECT_THAT(count_batches(kShardCount), Each(1));
  EXPECT_EQ(queue_.get_progress().completed_count, kShardCount);
}

TEST_F(QueueTest, ReportsAFailingShardUntilItIsRetriedOrSkipped) {
  queue_.add_shards({"bad"});
  queue_.seal();
  for (int round = 0; round < 2; ++round) {
    queue_.retry_shards({"bad"});
    for (int attempt = 0; attempt < 2; ++attempt) queue_.acquire_shard()->release("corrupt footer");
    expect_error(StatusCode::kConflict, R"("bad" at batch 0: corrupt footer)", [&] { queue_.acquire_shard(); });
    EXPECT_EQ(queue_.get_progress().failed_count, 1U);
  }
  expect_error(StatusCode::kNotFound, "no shard", [&] { queue_.skip_shards({"bad", "unknown"}); });
  queue_.skip_shards({"bad"});
  queue_.skip_shards({"bad"});
  EXPECT_FALSE(queue_.acquire_shard());
  EXPECT_EQ(queue_.get_progress().skipped_count, 1U);
}

TEST_F(QueueTest, ProgressResetsTheFailures) {
  queue_.add_shards(make_names(1));
  for (uint64_t index = 0; index < kBatchCount; ++index) {
    auto lease = queue_.acquire_shard();
    lease->begin_batch(index);
    push_batch(*lease, index);
    lease->release("preempted");
  }
  EXPECT_THAT(queue_.get_progress().shards, ElementsAre(testing::Field(&ShardProgress::failure_count, 1)));
}

TEST_F(QueueTest, OneWorkerTakesTurnsAtEndlessShards) {
  ShardQueue queue = ShardQueue::create(client_, name_ + "-log", {.lease_timeout = 1ms, .max_attempt_count = 1});
  queue.add_shards(make_names(3), /*is_endless=*/true);
  std::string order;
  for (int turn = 0; turn < 6; ++turn) {
    auto lease = queue.acquire_shard();
    order += lease->get_name();
    while (lease->begin_batch(0)) continue;
  }
  EXPECT_EQ(order, "012012");
}

TEST_F(QueueTest, DropDeletesAllItsTables) {
  const size_t table_count = client_.list_tables().size();
  ShardQueue::create(client_, name_ + "-other").add_shards({"a"});
  ShardQueue::drop(client_, name_ + "-other");
  EXPECT_EQ(client_.list_tables().size(), table_count);
  expect_error(StatusCode::kNotFound, "does not exist", [&] { ShardQueue::open(client_, name_ + "-other"); });
  EXPECT_EQ(ShardQueue::create(client_, name_ + "-other").add_shards({"a"}), 1U);
}

}  // namespace
}  // namespace chainps
