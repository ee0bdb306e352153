#include "chain/copy_stream.h"

#include <gtest/gtest.h>

#include "unit/ring/test_maps.h"

namespace chainps {
namespace {

class InterfaceShareTest : public testing::Test {
 protected:
  void set_participants(size_t range_index, std::initializer_list<uint64_t> members,
                        std::initializer_list<uint64_t> joiners) {
    RangeConfig& range = map_.ranges[range_index];
    range.members.clear();
    for (const uint64_t member : members) range.members.push_back(ServerId{member});
    for (const uint64_t joiner : joiners) range.joiners.push_back(ServerId{joiner});
  }

  [[nodiscard]] size_t count_links(size_t range_index, uint64_t joiner) const {
    return count_sharing_links(map_, map_.ranges[range_index], ServerId{joiner});
  }

 private:
  ClusterMap map_ = create_initial_map(make_servers(8), 8, 3);
};

TEST_F(InterfaceShareTest, ARepairHasOneButAMoveHasNone) {
  set_participants(0, {1, 2}, {7});
  set_participants(1, {3, 1, 2}, {8});
  EXPECT_EQ(count_links(0, 7), 1);
  EXPECT_EQ(count_links(1, 8), 0);
}

TEST_F(InterfaceShareTest, IsDividedAmongTheLinksOfTheSourceOrOfTheJoiner) {
  set_participants(0, {1, 2}, {7});
  set_participants(1, {1, 2}, {8});
  set_participants(2, {1, 3}, {8});
  set_participants(3, {1, 4}, {8});
  EXPECT_EQ(count_links(0, 7), 2);
  EXPECT_EQ(count_links(1, 8), 3);
}

TEST_F(InterfaceShareTest, IsNotDividedWithLessUrgentCopies) {
  set_participants(0, {2}, {7, 8});
  set_participants(1, {1, 3}, {7});
  EXPECT_EQ(count_links(0, 7), 1);
  EXPECT_EQ(count_links(0, 8), 2);
  EXPECT_EQ(count_links(1, 7), 2);
}

}  // namespace
}  // namespace chainps
