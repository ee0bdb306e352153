#include <thread>

#include "api/cluster_fixture.h"

namespace chainps {
namespace {

using enum StatusCode;
using testing::Each;
using TimeoutTest = ClusterTest;

constexpr Duration kTimeoutDuration = 20ms;

TEST_F(TimeoutTest, EveryCallTimesOutAndAnAbandonedPullWritesNothing) {
  std::vector<float> output(gradients_.size(), -1);
  {
    const Outage outage;
    expect_error(kTimeout, "connect timed out", [&] { connect_client({.timeout = kTimeoutDuration}); });
    expect_error(kTimeout, "get_table timed out", [&] { client_.get_table(name_, kTimeoutDuration); });
    expect_error(kTimeout, "sync timed out", [&] { client_.sync(kTimeoutDuration); });
    expect_error(kTimeout, "pull timed out after 0.02 s",
                 [&] { client_.pull({{table_, ids_, output}}, kTimeoutDuration); });
    const Future pull = client_.pull_async({{table_, ids_, output}});
    expect_error(kTimeout, "pending", [&] { pull.wait(kTimeoutDuration); });
    pull.cancel();
    expect_error(kCancelled, "cancelled", [&] { pull.wait(); });
  }
  EXPECT_THAT(pull_counts(client_), Each(0));
  EXPECT_THAT(output, Each(-1));
}

TEST_F(TimeoutTest, ARetryLoopAppliesThePushOnce) {
  {
    const Outage outage;
    EXPECT_THAT([&] { client_.push(increment_, {.timeout = kTimeoutDuration}); },
                testing::Throws<PushTimeoutError>(testing::Property(&PushTimeoutError::get_step, 1)));
    expect_error(kConflict, "step=1", [&] { client_.push(increment_); });
    expect_error(kConflict, "different data", [&] { client_.push({}, {.step = 1}); });
    EXPECT_THROW(client_.push(increment_, {.step = 1, .timeout = kTimeoutDuration}), PushTimeoutError);
  }
  client_.push(increment_, {.step = 1});
  client_.push_async(increment_, {.step = 1}).wait();
  client_.push(increment_);
  EXPECT_THAT(pull_counts(client_), Each(2));
}

TEST_F(TimeoutTest, AnInterruptEndsABlockedCallLikeATimeout) {
  struct Interrupt {};
  bool is_interrupted = false;
  Client client = connect_client({.check_interrupt = [&] {
    if (is_interrupted) throw Interrupt{};
  }});
  {
    const Outage outage;
    is_interrupted = true;
    EXPECT_THROW(pull_counts(client), Interrupt);
    EXPECT_THROW(client.push(increment_), Interrupt);
    is_interrupted = false;
  }
  expect_error(kConflict, "step=1", [&] { client.push(increment_); });
  client.push(increment_, {.step = 1});
  EXPECT_THAT(pull_counts(client), Each(1));
}

TEST_F(TimeoutTest, SubmissionWaitsWhileTooManyBytesArePending) {
  Client client = connect_client({.max_pending_bytes = kMiB});
  int push_count = 0;
  {
    const Outage outage;
    expect_error(kTimeout, "max_pending_bytes", [&] {
      for (; push_count < 1000; ++push_count) client.push_async(increment_, {.timeout = kTimeoutDuration});
    });
  }
  client.push(increment_);
  EXPECT_THAT(pull_counts(client), Each(push_count + 1));
}

TEST_F(TimeoutTest, ClosingWithAPendingPushAppliesAllOfItOrNone) {
  Client observer = connect_client();
  {
    const Outage outage;
    const Future push = client_.push_async(increment_);
    expect_error(kTimeout, "close timed out", [&] { client_.close(kTimeoutDuration); });
    expect_error(kClosed, "closed", [&] { push.wait(); });
  }
  const uint64_t last_step = connect_client({.worker_id = name_}).get_last_step();
  observer.sync();
  EXPECT_THAT(pull_counts(observer), Each(last_step));
}

TEST_F(TimeoutTest, AConcurrentCloseWaitsForTheFlushToo) {
  std::jthread first_close;
  {
    const Outage outage;
    client_.push_async(increment_);
    first_close = std::jthread([&] { client_.close(); });
    const auto is_closed = [&] {
      try {
        client_.pull_async({});
        return false;
      } catch (const Error&) {
        return true;
      }
    };
    ASSERT_TRUE(poll_until(is_closed, 1min, 1ms));
    expect_error(kTimeout, "close timed out", [&] { client_.close(kTimeoutDuration); });
  }
  client_.close();
  EXPECT_EQ(client_.get_last_step(), 1U);
}

}  // namespace
}  // namespace chainps
