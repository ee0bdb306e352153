// Random loops over a queue. The last run of each batch tells which of its pushes must have been applied, each once.

#include <cmath>
#include <random>

#include "api/cluster_fixture.h"
#include "chainps/shard_queue.h"
#include "checkpoint_tools/save.h"
#include "os/process.h"

namespace chainps {
namespace {

/// The nth push of a batch adds 1 to column n of the batch's row, so all its pushes have the same ids.
class GeneratedLoopTest : public ClusterTest, public testing::WithParamInterface<uint64_t> {
 protected:
  static constexpr uint64_t kShardCount = 8;
  static constexpr uint64_t kBatchCount = 5;
  static constexpr uint64_t kRowCount = kShardCount * kBatchCount;
  static constexpr uint64_t kCheckpointIteration = 10;
  static constexpr uint64_t kRollbackIteration = 25;

  struct Interrupt {};

  void connect_worker() {
    queue_.reset();
    worker_.emplace(connect_client({.worker_id = "generated", .check_interrupt = [this] {
                                      if (std::exchange(is_interrupt_due_, false)) throw Interrupt{};
                                    }}));
    Optimizer optimizer = Optimizer::make_sgd(1);
    optimizer.max_gradient_norm = 10;
    counts_ = worker_->create_table({name_ + "-counts", kDim, optimizer});
    queue_ = ShardQueue::create(*worker_, name_, {.lease_timeout = 1h, .max_attempt_count = 1000});
  }

  bool draw_event(uint64_t percent) { return random_() % 100 < percent; }

  /// Leaves the loop at random, as `break` or a crash does.
  void train_shard(ShardLease& lease) {
    for (uint64_t index = lease.get_start_index(); index < kBatchCount; ++index) {
      ASSERT_TRUE(lease.begin_batch(index));
      inject_rollback();
      const uint64_t id = std::stoull(lease.get_name()) * kBatchCount + index;
      const std::array next_ids{id + 1};
      const Future prefetch = worker_->pull_async({{*counts_, next_ids, prefetched_row_}});
      for (uint32_t column = 0; column < kDim; ++column) {
        if (draw_event(20)) send_unrelated_push();
        expected_counts_[id * kDim + column] = try_push(lease, id, column) ? 1 : 0;
        if (!draw_event(12)) continue;
        if (draw_event(50)) queue_->take_shard(lease.get_name());
        return prefetch.cancel();
      }
      prefetch.wait();
    }
    EXPECT_TRUE(lease.complete());
  }

  void inject_rollback() {
    const std::filesystem::path directory = get_data_directory() / ("saved-" + std::to_string(GetParam()));
    const std::filesystem::path cluster_file = cluster_->get_cluster_file_path();
    ++iteration_count_;
    if (iteration_count_ == kCheckpointIteration) {
      worker_->flush();
      save_checkpoint(ClusterFile::read(cluster_file), directory, kCheckpointTimeout);
      saved_unrelated_count_ = unrelated_count_;
    } else if (iteration_count_ == kRollbackIteration) {
      const std::string output =
          read_process_output({CHAINPS_EXECUTABLE, "rollback", "--cluster", cluster_file, "--to", directory});
      worker_->list_tables();
      FAIL() << "the client has survived the rollback: " << output;
    }
  }

  /// It is still pending when the lease pushes.
  void send_unrelated_push() {
    const std::array ids{kRowCount};
    worker_->push_async({{*counts_, ids, std::span(gradients_).first(kDim)}});
    ++unrelated_count_;
  }

  /// Returns whether the push has succeeded. A refusal need not recur when the batch is repeated.
  bool try_push(ShardLease& lease, uint64_t id, uint32_t column) {
    const std::array ids{id};
    std::array<float, kDim> gradient{};
    gradient.at(column) = draw_event(15) ? -100 : draw_event(15) ? NAN : -1;
    std::optional<Future> future;
    PushOptions options{.handle_submission = [&](const Future& submitted) { future = submitted; }};
    if (draw_event(40)) {
      worker_->flush();
      options.step = worker_->get_last_step() + 1 + random_() % 3;
    }
    const bool awaits_future = draw_event(50);  // No draw depends on whether a timeout occurs.
    const auto push = [&] { lease.push({{*counts_, ids, gradient}}, options); };
    try {
      if (!try_push_with_fault(push, options)) {
        options.timeout.reset();
        if (future) options.step = future->get_step();
        if (future && awaits_future) {
          future->wait();
        } else {
          push();
        }
      }
    } catch (const Error& error) {
      if (error.get_code() != StatusCode::kInvalidArgument) throw;
      return false;
    }
    return true;
  }

  /// Returns false if a timeout or an interrupt has left `push` without an outcome.
  bool try_push_with_fault(const std::function<void()>& push, PushOptions& options) {
    const uint64_t fault = random_() % 100;
    if (fault < 25) options.timeout = 0s;
    std::optional<Outage> outage;
    if (fault >= 97) outage.emplace();
    is_interrupt_due_ = outage.has_value();
    bool has_outcome = false;
    try {
      push();
      has_outcome = true;
    } catch (const Interrupt&) {
      return false;
    } catch (const Error& error) {
      is_interrupt_due_ = false;
      if (error.get_code() != StatusCode::kTimeout) throw;
    }
    is_interrupt_due_ = false;
    return has_outcome;
  }

  std::mt19937_64 random_{GetParam()};
  std::optional<Client> worker_;
  std::optional<Table> counts_;
  std::optional<ShardQueue> queue_;
  std::vector<float> expected_counts_ = std::vector<float>(kRowCount * kDim, -1);
  std::array<float, kDim> prefetched_row_{};
  float unrelated_count_ = 0;
  float saved_unrelated_count_ = 0;
  uint64_t iteration_count_ = 0;
  bool is_interrupt_due_ = false;
};

TEST_P(GeneratedLoopTest, AppliesEachAcknowledgedPushOnce) {
  connect_worker();
  for (const uint64_t index : make_ids(kShardCount)) queue_->add_shards({std::to_string(index)});
  queue_->seal();
  size_t rollback_count = 0;
  while (!queue_->get_progress().is_finished) {
    try {
      queue_->revoke_leases({worker_->get_worker_hash()});  // A release may have timed out.
      if (std::optional<ShardLease> lease = queue_->acquire_shard()) train_shard(*lease);
    } catch (const Error& error) {
      ASSERT_EQ(error.get_code(), StatusCode::kWrongCluster) << error.what();
      ++rollback_count;
      unrelated_count_ = saved_unrelated_count_;
      connect_worker();
    }
    ASSERT_FALSE(HasFailure());
  }
  worker_->sync();
  EXPECT_EQ(rollback_count, 1U);
  expected_counts_.resize(expected_counts_.size() + kDim, unrelated_count_);
  EXPECT_EQ(pull_rows(*worker_, *counts_, make_ids(kRowCount + 1)), expected_counts_);
}

INSTANTIATE_TEST_SUITE_P(Seeds, GeneratedLoopTest, testing::Range<uint64_t>(0, 3));

}  // namespace
}  // namespace chainps
