#include <future>

#include "api/cluster_fixture.h"

namespace chainps {
namespace {

using testing::Each;

class SharedSessionTest : public ClusterTest {
 protected:
  SharedSessionTest() {
    const auto connect_rank = [this](uint32_t rank) {
      return connect_client({.worker_id = name_ + "-node", .ranks_per_session = 2, .local_rank = rank});
    };
    auto second = std::async(std::launch::async, connect_rank, 1);
    first_.emplace(connect_rank(0));
    second_.emplace(second.get());
  }

  std::optional<Client> first_;
  std::optional<Client> second_;  // It is closed first, because rank 0 waits for that.
};

TEST_F(SharedSessionTest, APullIsNeverOlderThanAnEarlierPushPullThatWaitsForAnotherRank) {
  const Table other_table = create_table("-other", kDim);
  std::vector<float> earlier_rows(gradients_.size());
  std::vector<float> later_rows(gradients_.size());
  const PushPullFutures step = first_->push_pull_async(increment_, {{table_, ids_, earlier_rows}});
  const Future pull = first_->pull_async({{table_, ids_, later_rows}});
  EXPECT_THAT(pull_rows(*first_, other_table, ids_), Each(0));
  EXPECT_THAT(pull_counts(*second_), Each(0));
  second_->push(increment_);
  step.pull.wait();
  pull.wait();
  EXPECT_THAT(earlier_rows, Each(2));
  EXPECT_THAT(later_rows, Each(2));
}

TEST_F(SharedSessionTest, PipelinedDefaultStepsStayEqualIfOnlyOneRankRepeatsAFailedPush) {
  const Table dropped_table = create_table("-dropped", kDim);
  client_.drop_table(name_ + "-dropped");
  const auto fail_step = [&] {
    const Future push = first_->push_async({{dropped_table, ids_, gradients_}});
    expect_error(StatusCode::kNotFound, "", [&] { second_->push({}); });
    expect_error(StatusCode::kNotFound, "", [&] { push.wait(); });
  };
  fail_step();
  fail_step();  // Both ranks repeat their data, so this is step 1 too.
  for (Client* rank : {&*second_, &*first_}) {
    rank->push_async(rank == &*first_ ? increment_ : std::vector<TablePush>());
    for (int index = 0; index < 2; ++index) rank->push_async(increment_);
  }
  for (Client* rank : {&*first_, &*second_}) {
    rank->flush();
    EXPECT_EQ(rank->get_last_step(), 4U);
  }
  EXPECT_EQ(first_->push_async({}).get_step(), 5U);
  EXPECT_EQ(second_->push_async({}).get_step(), 5U);
  EXPECT_THAT(pull_counts(*second_), Each(5));
}

}  // namespace
}  // namespace chainps
