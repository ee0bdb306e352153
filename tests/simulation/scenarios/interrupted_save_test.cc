#include "cluster/power.h"
#include "cluster/server_stops.h"
#include "scenarios/scenario.h"

// SIGKILL ends the saves of all servers when each has written one of its three replicas.
namespace chainps::simulation {
namespace {

bool has_marker_file(const SimulatedServer& server) {
  return std::ranges::any_of(server.data_disk.files,
                             [](const auto& entry) { return entry.first.ends_with(".stopped"); });
}

void end_roles(SimulatedServer& server) {
  for (ServerNode& node : server.nodes) node.begin_stop();
}

void interrupt_saves(Scenario& scenario, const std::vector<SimulatedServer*>& servers) {
  for (SimulatedServer* server : servers) {
    server->data_disk.added_latency = 600ms;
    end_roles(*server);
    begin_server_stop(scenario, *server);
  }
  scenario.wait_until("the first markers", [&] {
    for (SimulatedServer* server : servers) {
      if (server->is_alive() && has_marker_file(*server)) server->crash();
    }
    return std::ranges::none_of(servers, &SimulatedServer::is_alive);
  });
  for (SimulatedServer* server : servers) {
    EXPECT_FALSE(server->has_stopped);
    server->data_disk.added_latency = {};
  }
  restore_power(scenario.cluster);
  scenario.wait_for_repair();
  scenario.expect_progress();
}

const SimulationOptions kOneHeadPerServerOptions{.cluster = {.server_count = 3, .range_count = 3}};

TEST(InterruptedSave, TheFirstReplicasOfAllServersCoverEveryRange) {
  run_scenario(kOneHeadPerServerOptions,
               [](Scenario& scenario) { interrupt_saves(scenario, scenario.cluster.list_live_servers()); });
}

TEST(InterruptedSave, ARebuildPassesASyncedEpochThatNoMemberHasAdopted) {
  run_scenario(kOneHeadPerServerOptions, [](Scenario& scenario) {
    const std::vector<SimulatedServer*> servers = scenario.cluster.list_live_servers();
    end_roles(*servers.front());
    scenario.wait_until("the synced epoch", [&] { return scenario.get_range().is_synced(); });
    interrupt_saves(scenario, servers);
  });
}

}  // namespace
}  // namespace chainps::simulation
