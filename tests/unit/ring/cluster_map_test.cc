#include "ring/cluster_map.h"

#include <gtest/gtest.h>

#include <functional>

#include "unit/ring/test_maps.h"

namespace chainps {
namespace {

/// Validates version 6, as modified by `change`, against version 5.
StatusCode validate_change(const std::function<void(ClusterMap&)>& change) {
  ClusterMap current = create_initial_map(make_servers(4), 4, 3);
  current.version = MapVersion{5};
  current.lineage = {40, 50};
  ClusterMap next = current;
  next.version = MapVersion{6};
  next.lineage.push_back(60);
  change(next);
  return validate_successor_map(current, next).code;
}

TEST(SuccessorMap, AcceptsNewEpochsAndSkippedVersions) {
  EXPECT_EQ(StatusCode::kOk, validate_change([](ClusterMap& map) {
              ++map.ranges[0].epoch;
              map.ranges[0].members.pop_back();
            }));
  EXPECT_EQ(StatusCode::kOk, validate_change([](ClusterMap& map) { map.version = MapVersion{100}; }));
}

TEST(SuccessorMap, RejectsAnotherHistory) {
  EXPECT_EQ(StatusCode::kWrongCluster, validate_change([](ClusterMap& map) { map.cluster_id = ClusterId{9}; }));
  EXPECT_EQ(StatusCode::kConflict, validate_change([](ClusterMap& map) { map.version = MapVersion{5}; }));
  EXPECT_EQ(StatusCode::kConflict, validate_change([](ClusterMap& map) { map.lineage[1] = 51; }));
  EXPECT_EQ(StatusCode::kConflict, validate_change([](ClusterMap& map) { map.ranges[1].members.pop_back(); }));
  EXPECT_EQ(StatusCode::kConflict, validate_change([](ClusterMap& map) { map.ranges[1].epoch = kNoEpoch; }));
  EXPECT_EQ(StatusCode::kConflict, validate_change([](ClusterMap& map) { map.ranges.clear(); }));
}

TEST(SuccessorMap, RejectsMalformedMaps) {
  constexpr StatusCode kInvalid = StatusCode::kInvalidArgument;
  EXPECT_EQ(kInvalid, validate_change([](ClusterMap& map) { map.ranges.pop_back(); }));
  EXPECT_EQ(kInvalid, validate_change([](ClusterMap& map) { ++map.ranges[1].arc.first; }));
  EXPECT_EQ(kInvalid, validate_change([](ClusterMap& map) { map.servers.pop_back(); }));
  EXPECT_EQ(kInvalid, validate_change([](ClusterMap& map) { map.servers[0].info.thread_count = 0; }));
  EXPECT_EQ(kInvalid, validate_change([](ClusterMap& map) { map.ranges[0].joiners = make_ids({1}); }));
}

}  // namespace
}  // namespace chainps
