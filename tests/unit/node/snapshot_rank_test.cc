#include "disk/snapshot_rank.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <map>

namespace chainps {
namespace {

ServerId find_first_writer(const RangeConfig& range) {
  const auto is_first = [&](ServerId server) { return is_first_writer(range, server); };
  EXPECT_EQ(std::ranges::count_if(range.members, is_first), 1);
  return *std::ranges::find_if(range.members, is_first);
}

RangeConfig make_range_without_planned_head(uint32_t id) {
  RangeConfig range{.id = RangeId{id}};
  range.members = {ServerId{1}, ServerId{2}, ServerId{3}};
  range.planned_chain = {ServerId{4}, ServerId{1}, ServerId{2}};
  return range;
}

TEST(SnapshotRank, TheFirstWriterRemainsOneWhenAnotherMemberLeaves) {
  for (uint32_t id = 1; id <= 60; ++id) {
    const RangeConfig range = make_range_without_planned_head(id);
    const ServerId first_writer = find_first_writer(range);
    for (const ServerId member : range.members) {
      RangeConfig next = range;
      std::erase(next.members, member);
      next.former_members.push_back({member});
      const ServerId next_writer = find_first_writer(next);
      EXPECT_EQ(next_writer == first_writer, member != first_writer);
      EXPECT_EQ(compute_snapshot_rank(next, next_writer), member == first_writer ? 2 : 1);
    }
  }
}

TEST(SnapshotRank, TheMembersShareTheRangesOfAnAbsentHead) {
  std::map<ServerId, int> range_counts;
  for (uint32_t id = 1; id <= 300; ++id) ++range_counts[find_first_writer(make_range_without_planned_head(id))];
  for (const uint64_t server : {1, 2, 3}) EXPECT_NEAR(range_counts[ServerId{server}], 100, 25);
}

}  // namespace
}  // namespace chainps
