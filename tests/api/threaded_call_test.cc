// Calls that are large enough for the client's helper threads. The thread sanitizer runs them too.
#include <thread>

#include "api/cluster_fixture.h"
#include "base/hash.h"

namespace chainps {
namespace {

class ThreadedCallTest : public ClusterTest {
 protected:
  static constexpr uint32_t kThreadedDim = 65;
  static constexpr size_t kThreadedIdCount = 24'000;

  ThreadedCallTest() {
    for (size_t index = 0; index < kThreadedIdCount; ++index) {
      large_ids_.push_back(mix_bits(index) % kThreadedIdCount);
      for (size_t column = 0; column < kThreadedDim; ++column) {
        gradients_.push_back(static_cast<float>((index + column) % 16));
        sums_[large_ids_.back() * kThreadedDim + column] += gradients_.back();
      }
    }
  }

  void expect_push_count(Client& client, const Table& table, float push_count) {
    std::vector<float> expected;
    for (const uint64_t id : large_ids_) {
      for (size_t column = 0; column < kThreadedDim; ++column)
        expected.push_back(-push_count * sums_[id * kThreadedDim + column]);
    }
    EXPECT_TRUE(pull_rows(client, table, large_ids_) == expected);
  }

  std::vector<uint64_t> large_ids_;
  std::vector<float> gradients_;
  std::vector<float> sums_ = std::vector<float>(kThreadedIdCount * kThreadedDim);
};

TEST_F(ThreadedCallTest, ConcurrentCallersWithDuplicateIdsGetExactRows) {
  Client client = connect_client({.thread_count = 3});
  std::vector<std::jthread> callers;
  for (const Table& table : {create_table("/first", kThreadedDim), create_table("/second", kThreadedDim)}) {
    callers.emplace_back([&, table] {
      for (const float push_count : {1, 2}) {
        client.push({{table, large_ids_, gradients_}});
        expect_push_count(client, table, push_count);
      }
    });
  }
}

TEST_F(ThreadedCallTest, ACancelledPullWritesNothingAfterwards) {
  Client client = connect_client({.thread_count = 3});
  const Table table = create_table("/cancelled", kThreadedDim);
  client.push({{table, large_ids_, gradients_}});
  for (const Duration delay : {0ms, 1ms, 3ms, 10ms}) {
    std::vector<float> output(gradients_.size());
    const Future pull = client.pull_async({{table, large_ids_, output}});
    std::this_thread::sleep_for(delay);
    pull.cancel();
    std::ranges::fill(output, 1);
    expect_push_count(client, table, 1);
    EXPECT_EQ(std::ranges::count(output, 1), output.size());
  }
}

}  // namespace
}  // namespace chainps
