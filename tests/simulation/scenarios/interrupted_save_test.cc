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

/// Whether the marker of `server` lists the snapshots of all ranges of `map` that it heads.
bool has_saved_first_copies(const SimulatedServer& server, const ClusterMap& map) {
  const auto marker =
      std::ranges::find_if(server.data_disk.files, [](const auto& entry) { return entry.first.ends_with(".stopped"); });
  if (marker == server.data_disk.files.end()) return false;
  const std::vector<std::byte>& content = marker->second->content;
  const std::string_view text(reinterpret_cast<const char*>(content.data()), content.size());
  return std::ranges::all_of(map.ranges, [&](const RangeConfig& range) {
    return range.members.front() != server.info.id ||
           text.find(fmt::format("{:016x}.snapshot", range.arc.last)) != std::string_view::npos;
  });
}

TEST(InterruptedSave, TheLogsOfAPairCompleteTheSnapshotsOfTheFirstServerToStop) {
  run_scenario({.cluster = {.server_count = 3, .range_count = 24}}, [](Scenario& scenario) {
    const std::vector<SimulatedServer*> servers = scenario.cluster.list_live_servers();
    const ClusterMap map = scenario.cluster.get_map();
    const auto kill_servers_with_first_copies = [&] {
      for (SimulatedServer* server : servers) {
        if (server->is_alive() && has_saved_first_copies(*server, map)) server->crash();
      }
      return std::ranges::none_of(servers, &SimulatedServer::is_alive);
    };
    for (SimulatedServer* server : servers) server->data_disk.added_latency = 20ms;
    servers[0]->data_disk.added_latency = 600ms;
    begin_server_stop(scenario, *servers[0]);
    scenario.wait_until("the synced epoch", [&] { return scenario.get_range().is_synced(); });
    scenario.train_for(scenario.scheduler.get_random().draw_duration(20ms, 200ms));
    for (SimulatedServer* server : {servers[1], servers[2]}) {
      server->data_disk.added_latency = 600ms;
      begin_server_stop(scenario, *server);
    }
    scenario.wait_until("the first copies", kill_servers_with_first_copies);
    for (SimulatedServer* server : servers) server->data_disk.added_latency = {};
    restore_power(scenario.cluster);
    scenario.wait_for_repair();
    scenario.expect_progress();
  });
}

TEST(InterruptedSave, ServersThatStopInTurnNeedToSaveOnlyTheRangesThatTheyHeaded) {
  run_scenario(
      {.cluster = {.server_count = 5, .range_count = 20}},
      [](Scenario& scenario) {
        const std::vector<SimulatedServer*> servers = scenario.cluster.list_live_servers();
        const ClusterMap map = scenario.cluster.get_map();
        const auto hang_disks_with_first_copies = [&] {
          for (SimulatedServer* server : servers) server->data_disk.is_hung = has_saved_first_copies(*server, map);
          return std::ranges::all_of(servers, [](const SimulatedServer* server) { return server->data_disk.is_hung; });
        };
        for (SimulatedServer* server : servers) {
          server->data_disk.added_latency = 600ms;
          begin_server_stop(scenario, *server);
          scenario.scheduler.run_until(hang_disks_with_first_copies, 1500ms);  // The copies of a repair end meanwhile.
        }
        scenario.wait_until("the first copies", hang_disks_with_first_copies);
        for (SimulatedServer* server : servers) {
          server->crash();
          server->data_disk.end_faults();
        }
        restore_power(scenario.cluster);
        scenario.wait_for_repair();
        scenario.expect_progress();
      },
      /*seed_count=*/2);
}

TEST(InterruptedSave, ASaveThatNeverEndsDelaysARepairOnlyUntilTheMapIsIdle) {
  run_scenario(
      {.cluster = {.server_count = 4, .range_count = 4}},
      [](Scenario& scenario) {
        SimulatedServer& server = scenario.get_member(kHead);
        server.data_disk.is_hung = true;
        begin_server_stop(scenario, server);
        scenario.wait_for_eviction(server);
        scenario.wait_until("the repair", [&] { return scenario.get_range().former_members.empty(); });
        EXPECT_FALSE(server.has_stopped);
        server.data_disk.end_faults();
      },
      /*seed_count=*/2);
}

TEST(InterruptedSave, ASyncedEpochContinuesABackgroundSnapshot) {
  run_scenario(kOneHeadPerServerOptions, [](Scenario& scenario) {
    SimulatedServer& head = scenario.get_member(kHead);
    const auto list_snapshot_paths = [&] {
      std::vector<std::string> paths;
      for (const auto& [path, file] : head.data_disk.files) {
        if (path.ends_with(fmt::format("{:016x}.snapshot", scenario.get_range().arc.last))) paths.push_back(path);
      }
      return paths;
    };
    begin_background_save(head);
    scenario.train_for(50ms);
    const std::vector<std::string> background_paths = list_snapshot_paths();
    EXPECT_EQ(background_paths.size(), 1);
    scenario.get_member(kTail).crash();
    scenario.wait_until("the synced epoch", [&] { return scenario.get_range().is_synced(); });
    scenario.train_for(200ms);
    EXPECT_EQ(list_snapshot_paths(), background_paths);
    scenario.crash_members();
    restore_power(scenario.cluster);
    scenario.wait_for_repair();
    scenario.expect_progress();
  });
}

}  // namespace
}  // namespace chainps::simulation
