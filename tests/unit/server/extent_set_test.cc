#include "server/extent_set.h"

#include <gtest/gtest.h>

namespace chainps {
namespace {

TEST(ExtentSetTest, TakesFromTheSmallestSufficientExtent) {
  ExtentSet set;
  set.add_extent({0, 100});
  set.add_extent({200, 50});
  EXPECT_EQ(set.take_bytes(101), std::nullopt);
  EXPECT_EQ(set.take_bytes(40), (Extent{200, 40}));
  EXPECT_EQ(set.take_bytes(40), (Extent{0, 40}));
  EXPECT_EQ(set.take_bytes(10), (Extent{240, 10}));
}

TEST(ExtentSetTest, CoalescesWithBothNeighbors) {
  ExtentSet set;
  for (const size_t offset : {0, 20, 10}) set.add_extent({offset, 10});
  EXPECT_EQ(set.take_bytes(30), (Extent{0, 30}));
  EXPECT_EQ(set.take_bytes(1), std::nullopt);
}

TEST(ExtentSetTest, WholePagesAreAligned) {
  ExtentSet set;
  set.add_extent({1, 2 * kHugePageBytes - 2});
  set.add_extent({3 * kHugePageBytes - 1, kHugePageBytes + 3});
  EXPECT_EQ(set.get_whole_page_count(), 1U);
  EXPECT_EQ(set.take_whole_page(), (Extent{3 * kHugePageBytes, kHugePageBytes}));
  EXPECT_EQ(set.get_whole_page_count(), 0U);
  EXPECT_EQ(set.take_bytes(1), (Extent{3 * kHugePageBytes - 1, 1}));
  EXPECT_EQ(set.take_bytes(2), (Extent{4 * kHugePageBytes, 2}));
}

}  // namespace
}  // namespace chainps
