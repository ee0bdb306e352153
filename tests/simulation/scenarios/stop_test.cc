#include "base/test_hooks.h"
#include "cluster/operator_actions.h"
#include "cluster/power.h"
#include "cluster/server_stops.h"
#include "scenarios/scenario.h"

namespace chainps::simulation {
namespace {

const SimulationOptions kThreeServerOptions{.cluster = {.server_count = 3, .range_count = 2}};

void stop_servers(Scenario& scenario, const std::vector<SimulatedServer*>& servers) {
  for (SimulatedServer* server : servers) begin_server_stop(scenario, *server);
  scenario.wait_until("the exits", [&] { return std::ranges::none_of(servers, &SimulatedServer::is_alive); });
}

void stop_every_server(Scenario& scenario) { stop_servers(scenario, scenario.cluster.list_live_servers()); }

void stop_every_manager(Scenario& scenario) {
  scenario.cluster.get_store().restart_members();
  for (uint32_t index = 0; index < Cluster::kManagerCount; ++index) scenario.cluster.get_manager(index).crash();
}

void start_every_manager(Scenario& scenario) {
  for (uint32_t index = 0; index < Cluster::kManagerCount; ++index) scenario.cluster.restart_manager(index);
}

bool has_live_member(Scenario& scenario) {
  return std::ranges::any_of(scenario.get_range().members,
                             [&](ServerId member) { return scenario.cluster.get_server(member).is_alive(); });
}

TEST(OrderlyStop, TrainingContinuesAfterEveryNodeHasStoppedAndTheFilesAreRemoved) {
  for (const bool stops_managers : {false, true}) {
    run_scenario({}, [&](Scenario& scenario) {
      if (stops_managers) stop_every_manager(scenario);
      stop_every_server(scenario);
      scenario.scheduler.run_for(10s);
      EXPECT_FALSE(scenario.get_range().is_lost);
      restore_power(scenario.cluster);
      scenario.wait_for_repair();
      scenario.train_for(1s);
      for (const SimulatedServer* server : scenario.cluster.list_live_servers()) {
        for (const auto& [path, file] : server->data_disk.files)
          EXPECT_TRUE(path.starts_with("data/configuration-") || path.ends_with(".started"));
      }
    });
  }
}

TEST(OrderlyStop, AStopCompletesTheSnapshotsThatBeganWhileItsServerServed) {
  run_scenario({.cluster = {.server_count = 3, .range_count = 1, .max_thread_count = 1}}, [](Scenario& scenario) {
    const auto list_snapshots = [](const SimulatedServer& server) {
      std::vector<std::string> paths;
      for (const auto& [path, file] : server.data_disk.files) {
        if (path.ends_with(".snapshot")) paths.push_back(path);
      }
      return paths;
    };
    const std::vector<SimulatedServer*> servers = scenario.cluster.list_live_servers();
    for (SimulatedServer* server : servers) begin_early_save(*server);
    scenario.train_for(1s);
    const std::vector<std::string> early_snapshots = list_snapshots(*servers.front());
    EXPECT_EQ(early_snapshots.size(), 1);
    stop_every_manager(scenario);
    stop_every_server(scenario);
    EXPECT_EQ(list_snapshots(*servers.front()), early_snapshots);
    restore_power(scenario.cluster);
  });
}

TEST(OrderlyStop, SurvivesASecondStopInEachEpochOfTheRestart) {
  for (uint64_t epoch_count = 0; epoch_count <= 3; ++epoch_count) {
    run_scenario({}, [&](Scenario& scenario) {
      stop_every_server(scenario);
      const Epoch epoch = scenario.get_range().epoch + epoch_count;
      restore_power(scenario.cluster);
      scenario.wait_until("the epoch", [&] { return scenario.get_range().epoch >= epoch; });
      scenario.train_for(scenario.scheduler.get_random().draw_duration(1ms, 50ms));
      stop_every_server(scenario);
    });
  }
}

TEST(OrderlyStop, TheFirstMemberAfterARestartMayCrash) {
  run_scenario(kThreeServerOptions, [](Scenario& scenario) {
    stop_every_server(scenario);
    SimulatedServer& first = scenario.cluster.restart_server(scenario.get_member(kHead));
    scenario.train_for(3s);
    first.crash();
    restore_power(scenario.cluster);
    scenario.wait_until("the repair", [&] { return scenario.cluster.is_repaired(); });
  });
}

TEST(OrderlyStop, TheFilesOfAnEarlierStopWaitForThoseOfTheLast) {
  run_scenario(kThreeServerOptions, [](Scenario& scenario) {
    const std::vector<SimulatedServer*> servers = scenario.cluster.list_live_servers();
    stop_servers(scenario, {servers[0]});
    scenario.expect_progress();
    stop_every_server(scenario);
    scenario.cluster.restart_server(*servers[0]);
    scenario.cluster.add_server();
    scenario.train_for(5s);
    EXPECT_FALSE(has_live_member(scenario));
    EXPECT_FALSE(scenario.get_range().is_lost);
  });
}

TEST(OrderlyStop, OutdatedFilesAreNotServedWhenTheLaterServersCrash) {
  run_scenario(kThreeServerOptions, [](Scenario& scenario) {
    SimulatedServer& stopped_server = scenario.get_member(kTail);
    stop_servers(scenario, {&stopped_server});
    scenario.expect_progress();
    scenario.crash_members();
    scenario.cluster.restart_server(stopped_server);
    scenario.cluster.add_server();
    scenario.train_for(5s);
    EXPECT_FALSE(has_live_member(scenario));
    restore_power(scenario.cluster);
    scenario.wait_until("the repair", [&] { return scenario.cluster.is_repaired(); });
  });
}

TEST(OrderlyStop, ADataDirectoryFromAnEarlierStopIsNotServed) {
  const auto script = [](Scenario& scenario) {
    SimulatedServer& server = scenario.get_member(kTail);
    stop_every_server(scenario);
    const auto old_files = server.data_disk.files;
    restore_power(scenario.cluster);
    scenario.wait_for_repair();
    scenario.expect_progress();
    stop_every_manager(scenario);
    stop_every_server(scenario);
    server.data_disk.files = old_files;
    scenario.cluster.restart_server(server);
    start_every_manager(scenario);
    scenario.train_for(5s);
    EXPECT_FALSE(has_live_member(scenario));
  };
  SimulationOptions options = kThreeServerOptions;
  options.cluster.has_explicit_names = true;
  run_scenario(options, script);
  run_scenario(kThreeServerOptions, [&](Scenario& scenario) {
    script(scenario);
    restore_power(scenario.cluster);
    start_removing_dead_witnesses(scenario);  // A default name does not prove that the machine has returned.
  });
}

TEST(OrderlyStop, TheServersRefillAnEtcdThatWasLostWhileTheyWereStopped) {
  run_scenario({}, [](Scenario& scenario) {
    stop_every_manager(scenario);
    stop_every_server(scenario);
    scenario.cluster.get_store().restore_snapshot({});
  });
}

TEST(OrderlyStop, RestartsWithoutAMachineThatDoesNotReturn) {
  run_scenario({}, [](Scenario& scenario) {
    stop_every_manager(scenario);
    stop_every_server(scenario);
    scenario.isolate_process(scenario.get_member(kTail));
    for (SimulatedServer* server : scenario.cluster.list_stopped_servers()) {
      if (server != &scenario.get_member(kTail)) scenario.cluster.restart_server(*server);
    }
    start_every_manager(scenario);
    scenario.scheduler.run_for(3s);
    accept_loss_of_server(scenario, scenario.get_member(kTail));
    scenario.wait_for_repair();
  });
}

TEST(OrderlyStop, HalfOfTheMachinesServeOnceAnOperatorHasRemovedTheOthers) {
  run_scenario({.cluster = {.server_count = 4}}, [](Scenario& scenario) {
    stop_every_manager(scenario);
    stop_every_server(scenario);
    ServerActionRequest request{.action = ServerAction::kRemove, .accepts_data_loss = true};
    for (SimulatedServer* server : scenario.cluster.list_stopped_servers()) {
      if (request.servers.size() == 2) {
        scenario.cluster.restart_server(*server);
      } else {
        scenario.isolate_process(*server);
        request.servers.push_back(server->info.id);
      }
    }
    start_every_manager(scenario);
    scenario.train_for(5s);
    EXPECT_FALSE(has_live_member(scenario));
    scenario.raw_client.send_to_manager(scenario.cluster.get_manager_addresses()[0], encode_message(request));
    scenario.expect_progress(5s);
  });
}

TEST(OrderlyStop, AJoinerLogSurvivesWhetherOrNotItHasSpilled) {
  for (const size_t joiner_log_bytes : {size_t{600}, size_t{kMiB}}) {
    const ServerLimits limits{.joiner_log_bytes = joiner_log_bytes, .copy_window_bytes = 1};
    run_scenario({.cluster = {.server_count = 4, .range_count = 1, .limits = limits}}, [](Scenario& scenario) {
      SimulatedServer& former_member = scenario.get_member(kMiddle);
      begin_server_stop(scenario, former_member);
      scenario.wait_for_eviction(former_member);
      scenario.exhaust_memory(scenario.get_joiner());  // Stalls the copy. A server that is full earlier is no joiner.
      scenario.wait_until("the exit", [&] { return !former_member.is_alive(); });
      scenario.train_for(200ms);
      scenario.expect_progress();
      scenario.crash_members();
      stop_every_server(scenario);
      restore_power(scenario.cluster);
      scenario.wait_until("the rebuild", [&] { return scenario.cluster.is_repaired(); });
      EXPECT_TRUE(take_probe_counts().contains("joiner_log_file_read"));
    });
  }
}

TEST(OrderlyStop, ADamagedJoinerLogOrStopMarkerIsNotTakenForFewerEntries) {
  using Files = decltype(VirtualDisk::files);
  const auto find_file = [](Files& files, std::string_view extension) {
    return std::ranges::find_if(files, [&](const auto& entry) { return entry.first.ends_with(extension); });
  };
  const std::vector<std::function<void(Files&)>> damages = {
      [&](Files& files) { find_file(files, ".joiner-log")->second->content[100] ^= std::byte{1}; },
      [&](Files& files) { find_file(files, ".joiner-log")->second->content.resize(100); },
      [&](Files& files) { files.erase(find_file(files, ".joiner-log")); },
      [&](Files& files) { find_file(files, ".stopped")->second->content.clear(); }};
  for (const size_t joiner_log_bytes : {size_t{0}, size_t{kMiB}}) {
    const ServerLimits limits{.joiner_log_bytes = joiner_log_bytes, .copy_window_bytes = 1};
    for (const auto& damage_files : damages) {
      const auto script = [&](Scenario& scenario) {
        SimulatedServer& former_member = scenario.get_member(kMiddle);
        begin_server_stop(scenario, former_member);
        scenario.wait_for_eviction(former_member);
        SimulatedServer& joiner = scenario.get_joiner();
        scenario.exhaust_memory(joiner);  // Stalls the copy.
        scenario.train_for(200ms);
        scenario.expect_progress();
        scenario.cluster.get_store().is_available = false;
        stop_every_server(scenario);
        scenario.cluster.get_store().is_available = true;
        damage_files(joiner.data_disk.files);
        for (SimulatedServer* server : {&former_member, &joiner}) scenario.cluster.restart_server(*server);
        scenario.train_for(5s);
        EXPECT_FALSE(has_live_member(scenario));
      };
      run_scenario({.cluster = {.server_count = 4, .range_count = 1, .limits = limits}}, script, 2);
    }
  }
}

TEST(OrderlyStop, AServerWithAFullDiskExitsOnlyOnceItHasSaved) {
  run_scenario(kThreeServerOptions, [](Scenario& scenario) {
    for (SimulatedServer* server : scenario.cluster.list_live_servers()) {
      server->data_disk.capacity_bytes = 100;
      begin_server_stop(scenario, *server);
    }
    scenario.scheduler.run_for(5s);
    EXPECT_EQ(scenario.cluster.list_live_servers().size(), 3);
  });
}

TEST(OrderlyStop, AServerThatInheritsTheLatestMapIsAdmittedAfterADelay) {
  run_scenario(kThreeServerOptions, [](Scenario& scenario) {
    SimulatedServer& server = scenario.get_member(kTail);
    stop_servers(scenario, {&server});
    scenario.train_for(1s);
    // The next two processes send heartbeats and receive the map, but nobody can connect to them.
    const RuleId rule =
        scenario.network.add_rule({.destinations = {&server.get_host()}, .effect = RuleEffect::kStopProxy});
    SimulatedServer& successor = scenario.cluster.restart_server(server);
    scenario.train_for(1s);
    stop_servers(scenario, {&successor});
    scenario.cluster.restart_server(server);
    scenario.train_for(3s);
    scenario.network.remove_rule(rule);
    scenario.wait_for_repair();
  });
}

TEST(OrderlyStop, LosesNothingIfTheLastServerToStopReturnsEmpty) {
  for (const uint32_t server_count : {3, 5}) {
    run_scenario({.cluster = {.server_count = server_count}}, [](Scenario& scenario) {
      const std::vector<SimulatedServer*> servers = scenario.cluster.list_live_servers();
      for (SimulatedServer* server : servers) {
        stop_servers(scenario, {server});
        scenario.train_for(scenario.scheduler.get_random().draw_duration(1ms, 500ms));
      }
      servers.back()->data_disk.restore_image({});
      for (SimulatedServer* server : servers) scenario.cluster.restart_server(*server);
      scenario.wait_until("the repair", [&] { return scenario.cluster.is_repaired(); });
    });
  }
}

TEST(OrderlyStop, AJoinerThatStopsBeforeItsFirstMapStillPermitsTheRebuild) {
  run_scenario({.cluster = {.server_count = 3, .range_count = 1}}, [](Scenario& scenario) {
    SimulatedServer& spare = scenario.cluster.add_server(/*is_spare=*/true);
    const RuleId rule = scenario.network.add_rule(
        {.destinations = {&spare.get_host()}, .frame_filter = match_frames(FrameType::kMapUpdate)});
    // The managers admit only a server that hears them, so the map is written directly.
    ClusterMap map = scenario.cluster.get_map();
    map.servers.push_back({spare.info, ServerState::kSpare});
    publish_successor_map(scenario, map);
    SimulatedServer& former_member = scenario.get_member(kHead);
    stop_servers(scenario, {&former_member});
    scenario.wait_until("the joiner", [&] { return scenario.get_range().has_joiner(spare.info.id); });
    scenario.crash_members();
    stop_servers(scenario, {&spare});
    EXPECT_EQ(spare.nodes.front().get_map().version, MapVersion{0});
    scenario.network.remove_rule(rule);
    for (SimulatedServer* server : scenario.cluster.list_stopped_servers()) scenario.cluster.restart_server(*server);
    scenario.wait_until("the repair", [&] { return scenario.cluster.is_repaired(); });
    scenario.train_for(1s);
    for (const auto& [path, file] : spare.data_disk.files) EXPECT_FALSE(path.ends_with(".stopped"));
  });
}

TEST(OrderlyStop, WorkersLeaveARebuildEpochAlthoughTheirLastReplyWasFromASilentServer) {
  run_scenario({.cluster = {.server_count = 6, .range_count = 2}}, [](Scenario& scenario) {
    Worker& worker = scenario.open_worker("writer");
    scenario.wait_for_success(worker.pull({scenario.create_row(1)}));
    for (const ServerId member : scenario.get_range(1).members)
      scenario.hold_frames(scenario.cluster.get_server(member), worker, match_frames(FrameType::kMapUpdate));
    std::vector<SimulatedServer*> members;
    for (const ChainPosition position : {kHead, kMiddle, kTail}) members.push_back(&scenario.get_member(position));
    scenario.cluster.get_store().is_available = false;
    stop_servers(scenario, members);
    scenario.cluster.get_store().is_available = true;
    for (SimulatedServer* server : members) scenario.cluster.restart_server(*server);
    scenario.wait_until("the rebuild", [&] { return scenario.get_range().rebuild.has_value(); });
    scenario.cluster.get_store().is_available = false;
    const Call& push = worker.push({scenario.create_row()});
    scenario.scheduler.run_for(3s);
    scenario.cluster.get_store().is_available = true;
    scenario.scheduler.run_for(5s);
    EXPECT_TRUE(push.has_status(StatusCode::kOk));
  });
}

TEST(OrderlyStop, AMemberThatStopsBeforeItsFirstMapIsAnEmptyFormerMember) {
  Scenario scenario({.cluster = {.server_count = 4, .range_count = 1}}, 1, false);
  Cluster& cluster = scenario.cluster;
  scenario.wait_until("the first map", [&] { return cluster.get_map().version != kNoMapVersion; });
  SimulatedServer& former_member = scenario.get_member(kHead);
  const RuleId map_rule = scenario.network.add_rule(
      {.destinations = {&former_member.get_host()}, .frame_filter = match_frames(FrameType::kMapUpdate)});
  const RuleId copy_rule = scenario.hold_frames(match_frames(FrameType::kStreamBegin));
  stop_servers(scenario, {&former_member});
  scenario.wait_for_eviction(former_member);
  scenario.crash_members();
  scenario.network.remove_rule(map_rule);
  cluster.restart_server(former_member);
  scenario.wait_until("the rebuild", [&] { return scenario.get_range().rebuild.has_value(); });
  scenario.network.remove_rule(copy_rule);
  scenario.start();
  scenario.finish();
  EXPECT_TRUE(cluster.is_repaired());
}

}  // namespace
}  // namespace chainps::simulation
