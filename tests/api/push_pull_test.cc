#include "api/cluster_fixture.h"

namespace chainps {
namespace {

using testing::Each;

class PushPullTest : public ClusterTest {
 protected:
  std::vector<float> rows_ = std::vector<float>(gradients_.size(), -1);
  const std::vector<TablePull> read_{{table_, ids_, rows_}};
};

TEST_F(PushPullTest, EqualsPushThenPullForEveryOptimizerWithoutPullMessages) {
  const std::vector<uint64_t> pulled_ids{7, 1000, 7, 99, 1001, 0};
  std::iota(gradients_.begin(), gradients_.end(), -20.5F);
  for (const Optimizer& optimizer :
       {Optimizer::make_sgd(0.1F), Optimizer::make_adagrad(0.1F), Optimizer::make_rowwise_adagrad(0.1F),
        Optimizer::make_adam(0.1F), Optimizer::make_ftrl(0.1F)}) {
    const std::string name = name_ + std::to_string(static_cast<int>(optimizer.kind));
    const Table table = client_.create_table({name, kDim, optimizer, Initializer::make_normal(0, 1)});
    for (const float learning_rate : {0.1F, 0.2F, 0.3F}) {
      std::vector<float> rows(pulled_ids.size() * kDim);
      const uint64_t pull_message_count = client_.get_counters().pull_message_count;
      client_.push_pull({{table, ids_, gradients_, learning_rate}}, {{table, pulled_ids, rows}});
      EXPECT_EQ(client_.get_counters().pull_message_count, pull_message_count);
      EXPECT_EQ(rows, pull_rows(client_, table, pulled_ids)) << name;
    }
  }
}

TEST_F(PushPullTest, ReflectsPendingPushesAndReadsWhatThePushDoesNotTouch) {
  client_.push_pull({}, read_);
  EXPECT_THAT(rows_, Each(0));
  for (int count = 0; count < 20; ++count) client_.push_async(increment_);
  client_.push_pull_async(increment_, read_).pull.wait();
  EXPECT_THAT(rows_, Each(21));
}

TEST_F(PushPullTest, ReflectsAPushWithSeveralFragmentsPerRange) {
  const Table table = create_table("wide", 1024);
  const std::vector<uint64_t> ids = make_ids(3000);
  std::vector<float> values(ids.size() * 1024, -1);
  client_.push_pull({{table, ids, values}}, {{table, ids, values}});
  EXPECT_EQ(std::ranges::count(values, 1.0F), std::ssize(values));
}

TEST_F(PushPullTest, ATimeoutCancelsThePullAndARetryAppliesNothing) {
  {
    const Outage outage;
    EXPECT_THROW(client_.push_pull(increment_, read_, {.timeout = 10ms}), PushTimeoutError);
  }
  client_.flush();
  EXPECT_THAT(rows_, Each(-1));
  expect_error(StatusCode::kConflict, "step=1", [&] { client_.push_pull(increment_, read_); });
  client_.push_pull(increment_, read_, {.step = 1});
  EXPECT_THAT(rows_, Each(1));
}

TEST_F(PushPullTest, AFailedPushFailsThePullButNotTheReverse) {
  const Table dropped = create_table("dropped", kDim);
  client_.drop_table(dropped.get_spec().name);
  const PushPullFutures futures = client_.push_pull_async({{dropped, ids_, gradients_}}, read_);
  expect_error(StatusCode::kNotFound, "dropped", [&] { futures.pull.wait(); });
  expect_error(StatusCode::kNotFound, "dropped", [&] { futures.push.wait(); });
  EXPECT_EQ(client_.get_last_step(), 0U);

  expect_error(StatusCode::kNotFound, "dropped", [&] { client_.push_pull(increment_, {{dropped, ids_, rows_}}); });
  EXPECT_EQ(client_.get_last_step(), 2U);
}

}  // namespace
}  // namespace chainps
