#include "cluster/power.h"
#include "cluster/server_stops.h"
#include "scenarios/scenario.h"

// Stops of servers whose directories still have the files of the previous stop.
namespace chainps::simulation {
namespace {

/// No map changes meanwhile, so the files of all servers are equally current.
void stop_servers_in_one_epoch(Scenario& scenario) {
  scenario.cluster.get_store().is_available = false;
  for (SimulatedServer* server : scenario.cluster.list_live_servers()) begin_server_stop(scenario, *server);
  scenario.wait_until("the exits", [&] { return scenario.cluster.list_live_servers().empty(); });
  scenario.cluster.get_store().is_available = true;
}

std::vector<std::string> list_written_paths(const SimulatedServer& server, DataFileKind kind) {
  std::vector<std::string> paths;
  for (const auto& [path, file] : server.data_disk.files) {
    const auto name = DataFileName::parse_text(path.substr(path.rfind('/') + 1));
    if (name && name->server == server.info.id && name->kind == kind) paths.push_back(path);
  }
  return paths;
}

TEST(SecondStop, ACrashBeforeTheMarkerLeavesAUsableSnapshotOfEachRange) {
  run_scenario({.cluster = {.server_count = 3, .range_count = 4}}, [](Scenario& scenario) {
    SimulatedServer& first = scenario.get_member(kHead);
    stop_servers_in_one_epoch(scenario);
    const size_t snapshot_count = list_written_paths(first, DataFileKind::kSnapshot).size();
    SimulatedServer& second = scenario.cluster.restart_server(first);
    scenario.train_for(15s);
    begin_server_stop(scenario, second);
    scenario.wait_until("the removal of a snapshot",
                        [&] { return list_written_paths(first, DataFileKind::kSnapshot).size() < snapshot_count; });
    second.crash();
    EXPECT_TRUE(list_written_paths(second, DataFileKind::kStopMarker).empty());
    // The third process adopts maps that no longer name the second, and must keep its snapshots for the fourth.
    SimulatedServer& third = scenario.cluster.restart_server(second);
    scenario.train_for(15s);
    scenario.cluster.restart_server(third);
    scenario.cluster.add_server();
    scenario.cluster.add_server();
    scenario.expect_progress(30s);
  });
}

}  // namespace
}  // namespace chainps::simulation
