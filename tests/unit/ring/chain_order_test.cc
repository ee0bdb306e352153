#include "ring/chain_order.h"

#include <gtest/gtest.h>

#include "unit/ring/test_maps.h"

namespace chainps {
namespace {

/// Replaces server 3 of 8 by a joiner, and returns the number of ranges of which servers 1 to 5 are the tail.
std::vector<int> count_tails_during_repair(uint32_t range_count) {
  ClusterMap map = create_initial_map(make_servers(8, 1), range_count, 3);
  std::vector<RangeConfig*> ranges;
  for (RangeConfig& range : map.ranges) {
    if (std::erase(range.members, ServerId{3}) > 0) range.joiners = make_ids({9});
    ranges.push_back(&range);
  }
  order_degraded_chains(map, ranges);
  std::vector<int> counts(8);
  for (const RangeConfig& range : map.ranges) ++counts[to_underlying(range.members.back()) - 1];
  counts.resize(5);
  return counts;
}

TEST(ChainOrder, PredecessorDoesNotInheritAllTailWork) {
  EXPECT_EQ(count_tails_during_repair(8), (std::vector{2, 1, 0, 1, 1}));     // In ring order: 1, 2, 0, 1, 1.
  EXPECT_EQ(count_tails_during_repair(64), (std::vector{11, 9, 0, 9, 11}));  // In ring order: 8, 12, 0, 12, 8.
}

}  // namespace
}  // namespace chainps
