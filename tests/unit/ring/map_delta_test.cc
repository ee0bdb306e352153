#include "ring/map_delta.h"

#include <gtest/gtest.h>

#include <random>

#include "unit/ring/test_maps.h"

namespace chainps {
namespace {

ClusterMap make_first_map() {
  ClusterMap map = create_initial_map(make_servers(30, 2), 30, 3);
  map.version = MapVersion{1};
  map.lineage = {1};
  return map;
}

ClusterMap make_successor(const ClusterMap& previous, ClusterMap next, uint64_t tag) {
  ++next.version;
  next.lineage.push_back(tag);
  record_map_ages(previous, next);
  return next;
}

/// Inserts, removes, moves or changes an element of each list. Later changes may undo earlier ones.
ClusterMap change_randomly(ClusterMap map, std::mt19937_64& random) {
  const auto draw_position = [&](auto& list) { return list.begin() + static_cast<ptrdiff_t>(random() % list.size()); };
  const auto change_list = [&](auto& list, const auto& new_element) {
    const uint64_t kind = random() % 4;
    if (kind == 0) list.insert(draw_position(list), new_element);
    if (kind == 1) list.erase(draw_position(list));
    if (kind == 2) std::iter_swap(draw_position(list), draw_position(list));
  };
  change_list(map.servers, ServerRecord{make_server(random())});
  change_list(map.ranges, RangeConfig{.id = RangeId{static_cast<uint32_t>(random())}});
  change_list(map.ring, ServerId{random()});
  map.servers[random() % 3].is_drain_requested ^= true;
  draw_position(map.ranges)->is_lost ^= true;
  return map;
}

TEST(MapDeltaTest, ADeltaAppliesToEveryVersionFromItsBase) {
  std::mt19937_64 random(1);  // NOLINT(bugprone-random-generator-seed)
  for (int history = 0; history < 20; ++history) {
    std::vector maps = {make_first_map()};
    while (maps.size() < 12)
      maps.push_back(make_successor(maps.back(), change_randomly(maps.back(), random), random()));
    ClusterMap next;
    for (size_t base = 0; base + 1 < maps.size(); ++base) {
      ASSERT_TRUE(has_map_delta(maps.back(), maps[base].version));
      const ClusterMap delta = make_map_delta(maps.back(), maps[base].version);
      for (size_t current = 0; current + 1 < maps.size(); ++current) {
        ASSERT_EQ(apply_map_delta(maps[current], delta, maps[base].version, next), current >= base);
        ASSERT_TRUE(current < base || next == maps.back());
      }
    }
  }
}

TEST(MapDeltaTest, ADeltaHasOnlyTheChanges) {
  const ClusterMap first = make_first_map();
  ClusterMap changed = first;
  changed.servers[5].state = ServerState::kEvicted;
  const ClusterMap delta = make_map_delta(make_successor(first, changed, 2), first.version);
  EXPECT_EQ(delta.servers, std::vector{changed.servers[5]});
  EXPECT_TRUE(delta.ranges.empty() && delta.ring.empty());
}

TEST(MapDeltaTest, ADeltaDoesNotApplyToAnotherBranch) {
  const ClusterMap first = make_first_map();
  const ClusterMap second = make_successor(first, first, 2);
  const ClusterMap delta = make_map_delta(make_successor(second, second, 3), first.version);
  ClusterMap next;
  EXPECT_TRUE(apply_map_delta(second, delta, first.version, next));
  EXPECT_FALSE(apply_map_delta(make_successor(first, first, 4), delta, first.version, next));
}

TEST(MapDeltaTest, AMapWithoutCurrentAgesOrLineageHasNoDelta) {
  const ClusterMap first = make_first_map();
  ClusterMap map = make_successor(first, first, 2);
  ++map.version;
  EXPECT_FALSE(has_map_delta(map, MapVersion{2}));
  map.lineage.clear();
  EXPECT_FALSE(has_map_delta(make_successor(map, map, 4), map.version));
}

}  // namespace
}  // namespace chainps
