#include "cluster/map_history.h"

#include "scenarios/scenario.h"

namespace chainps::simulation {
namespace {

// The check applies only to successive maps, which it recognizes by the lineage that the managers write.
TEST(MapHistory, RejectsASuccessorThatDropsALiveMember) {
  run_scenario({.cluster = {.server_count = 3, .range_count = 1}}, [](Scenario& scenario) {
    const ClusterMap map = scenario.cluster.get_map();
    scenario.get_member(kTail).crash();
    scenario.wait_until("the next map", [&] { return scenario.cluster.get_map().version > map.version; });
    ClusterMap successor = scenario.cluster.get_map_history().get_maps().at(map.version + 1);
    successor.servers = map.servers;

    const auto has_failed = [](ServerId /*server*/) { return false; };
    MapHistory history(has_failed, has_failed);
    history.record_map(map);
    EXPECT_THROW(history.record_map(successor), Violation);
  });
}

}  // namespace
}  // namespace chainps::simulation
