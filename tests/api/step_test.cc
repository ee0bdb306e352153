// Failed and repeated pushes, and their completions.

#include <atomic>
#include <future>
#include <thread>

#include "api/cluster_fixture.h"

namespace chainps {
namespace {

using enum StatusCode;
using testing::Each;

class StepTest : public ClusterTest {
 protected:
  std::vector<TablePush> make_failing_push() {
    const Table table = create_table("_dropped", kDim);
    client_.drop_table(table.get_spec().name);
    return {{table, ids_, gradients_}};
  }

  static void wait_until_ready(const Future& future) {
    ASSERT_TRUE(poll_until([&] { return future.is_ready(); }, 1min, 1ms));
  }
};

TEST_F(StepTest, TheDefaultStepFollowsThatOfAFailedPush) {
  wait_until_ready(client_.push_async(make_failing_push()));
  EXPECT_EQ(client_.push_async(increment_).get_step(), 2U);
  expect_error(kNotFound, "step 1 failed", [&] { client_.flush(); });
}

TEST_F(StepTest, TheFailureOfATimedOutPushIsReportedOnce) {
  const std::vector<TablePush> failing_push = make_failing_push();
  std::optional<Future> future;
  {
    const Outage outage;
    future = client_.push_async(failing_push);
    EXPECT_THROW(future->wait(1ms), PushTimeoutError);
  }
  wait_until_ready(*future);
  expect_error(kNotFound, "dropped", [&] { client_.push(increment_, {.step = 1}); });
  client_.push(increment_, {.step = 1});
  client_.push(increment_, {.step = 1});
  client_.flush();
  client_.push(increment_);
  EXPECT_THAT(pull_counts(client_), Each(2));
}

TEST_F(StepTest, AFlushDoesNotReportTheFailureOfAnotherThreadsBlockingPush) {
  const std::vector<TablePush> failing_push = make_failing_push();
  // The pushing thread cannot take its outcome while it is in check_interrupt.
  std::promise<void> wait_start;
  std::promise<void> flush_end;
  std::atomic<bool> blocks_next_check = false;
  Client client = connect_client({.check_interrupt = [&] {
    if (!blocks_next_check.exchange(false)) return;
    wait_start.set_value();
    flush_end.get_future().wait();
  }});
  std::jthread thread;
  {
    const Outage outage;
    blocks_next_check = true;
    thread = std::jthread([&] { expect_error(kNotFound, "dropped", [&] { client.push(failing_push); }); });
    wait_start.get_future().wait();
  }
  EXPECT_NO_THROW(client.flush());
  flush_end.set_value();
}

TEST_F(StepTest, TheFutureOfARepeatIsNotReadyBeforeItsCompletionHasRun) {
  client_.push(increment_, {.step = 1});
  std::promise<void> check_end;
  const Future repeat = client_.push_async(increment_, {.step = 1}, [&](const Status& status) {
    EXPECT_TRUE(status.is_ok());
    check_end.get_future().wait();
  });
  EXPECT_FALSE(repeat.is_ready());
  check_end.set_value();
  repeat.wait();
  EXPECT_EQ(repeat.get_step(), 1U);
  EXPECT_THAT(pull_counts(client_), Each(1));
}

TEST_F(StepTest, CompletionsThatPushAfterTheSessionHasEndedDoNotNest) {
  const Client successor = connect_client({.worker_id = name_});
  int completion_count = 0;
  int depth = 0;
  int max_depth = 0;
  std::promise<void> chain_end;
  Completion start_next_push;
  start_next_push = [&](const Status&) {
    max_depth = std::max(max_depth, ++depth);
    if (++completion_count == 100) return chain_end.set_value();
    client_.push_async(increment_, {}, start_next_push);
    --depth;
  };
  client_.push_async(increment_, {}, start_next_push);
  chain_end.get_future().wait();
  expect_error(kSuperseded, "newer client", [&] { client_.close(); });
  EXPECT_LE(max_depth, 2);
}

TEST_F(StepTest, RangeAtomicityAppliesPipelinedPushesInStepOrder) {
  const std::vector<float> values(gradients_.size(), 100);
  for (const bool merges_pushes : {false, true}) {
    Client client = connect_client({.atomicity = Atomicity::kRange, .merge_pushes = merges_pushes});
    client.push(increment_);
    // The ranges refuse the assignment until they have the definition of its second table.
    const Table new_table = create_table(merges_pushes ? "_merged" : "_plain", kDim);
    client.assign_async({{table_, ids_, values}, {new_table, ids_, values}});
    client.push(increment_);
    EXPECT_THAT(pull_counts(client), Each(101));
    client.push_async(increment_);
    client.assign({{table_, ids_, values}});
    EXPECT_THAT(pull_counts(client), Each(100));
  }
}

TEST_F(StepTest, ListsTheLastStepOfAWorkerWithRangeAtomicity) {
  Client worker = connect_client({.worker_id = name_ + "_worker", .atomicity = Atomicity::kRange});
  worker.push(increment_, {.step = 7});
  const std::vector<WorkerProgress> workers = client_.list_workers();
  const auto progress = std::ranges::find(workers, worker.get_worker_hash(), &WorkerProgress::worker_hash);
  ASSERT_NE(progress, workers.end());
  EXPECT_EQ(progress->last_step, 7U);
}

}  // namespace
}  // namespace chainps
