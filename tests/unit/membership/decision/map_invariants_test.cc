#include "membership/decision/map_invariants.h"

#include <gtest/gtest.h>

#include "unit/ring/test_maps.h"

namespace chainps {
namespace {

/// In epoch 2, s1 is the former member of the members s2 and s3, and s4 is a joiner. Each test completes epoch 3 in
/// `range`.
class MapInvariantsDeathTest : public testing::Test {
 public:
  static ClusterMap make_repairing_map() {
    ClusterMap map = create_initial_map(make_servers(5), 1, 3);
    RangeConfig& range = map.ranges[0];
    range.epoch = Epoch{2};
    range.members = make_ids({2, 3});
    range.joiners = make_ids({4});
    range.former_members = {{ServerId{1}, Epoch{2}}};
    range.joiner_history = {{Epoch{2}, range.joiners}};
    return map;
  }

  MapInvariantsDeathTest() { range.epoch = range.joiner_history[0].epoch = Epoch{3}; }
  void assert_invariants(const PhaseReports& reports = {}) const { assert_map_invariants(current, next, reports); }

  ClusterMap current = make_repairing_map();
  ClusterMap next = current;
  RangeConfig& range = next.ranges[0];
};

TEST_F(MapInvariantsDeathTest, NewMemberNeedsACaughtUpReportOfThePreviousEpoch) {
  range = {.arc = range.arc, .epoch = Epoch{3}, .members = make_ids({2, 3, 4})};
  assert_invariants({{RangeId{0}, Epoch{2}, ServerId{4}, ReplicaPhase::kCaughtUp}});
  EXPECT_DEATH(assert_invariants({{RangeId{0}, Epoch{1}, ServerId{4}, ReplicaPhase::kCaughtUp}}), "caught_up_report");
  range.members = make_ids({2, 3, 5});
  EXPECT_DEATH(assert_invariants({{RangeId{0}, Epoch{2}, ServerId{5}, ReplicaPhase::kCaughtUp}}), "has_joiner");
}

TEST_F(MapInvariantsDeathTest, NewOrderNeedsANewEpoch) {
  range.members = make_ids({3, 2});
  assert_invariants();
  range.epoch = Epoch{2};
  EXPECT_DEATH(assert_invariants(), "next.members == previous.members");
}

TEST_F(MapInvariantsDeathTest, FormerMemberKeepsItsEvictionEpoch) {
  range.former_members[0].eviction_epoch = Epoch{3};
  EXPECT_DEATH(assert_invariants(), "eviction_epoch");
}

TEST_F(MapInvariantsDeathTest, ServingEpochIsInTheJoinerHistory) {
  range.joiner_history[0].epoch = Epoch{2};
  EXPECT_DEATH(assert_invariants(), "joiner_history");
}

TEST_F(MapInvariantsDeathTest, RebuildHasASourceForEveryEpoch) {
  range.members.clear();
  range.joiners.clear();
  range.rebuild = Rebuild{.target = ServerId{1}, .sources = make_ids({4}), .former_member = ServerId{1}};
  assert_invariants();
  range.rebuild->sources = make_ids({5});
  EXPECT_DEATH(assert_invariants(), "has_source");
}

}  // namespace
}  // namespace chainps
