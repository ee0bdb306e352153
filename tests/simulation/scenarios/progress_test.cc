#include "base/test_hooks.h"
#include "scenarios/scenario.h"
#include "workload/operations.h"

// Servers that send heartbeats and answer pings, but hold up their ranges.
namespace chainps::simulation {
namespace {

SimulationOptions make_progress_options(Durability durability, uint32_t server_count = 5) {
  return {.cluster = {.server_count = server_count, .durability = durability},
          .workload = {.operation_mask = kPushAndPullMask}};
}

bool is_in_service(Scenario& scenario, const SimulatedServer& server) {
  return scenario.cluster.get_map().is_available(server.info.id);
}

StatusResponse get_cluster_status(Scenario& scenario) { return scenario.cluster.get_manager(0).node.get_status(); }

std::string get_reported_fault(Scenario& scenario, const SimulatedServer& server) {
  const StatusResponse status = get_cluster_status(scenario);
  return find_element(status.servers, server.info, &ServerStatus::info)->fault;
}

void expect_progress_for(Scenario& scenario, Duration duration, Duration call_timeout) {
  for (const TimePoint end_time = scenario.scheduler.get_time() + duration; scenario.scheduler.get_time() < end_time;) {
    scenario.expect_progress(call_timeout);
    scenario.scheduler.run_for(100ms);
  }
}

TEST(Progress, AMemberWhoseDiskHangsIsReplacedAndStaysOut) {
  for (const uint32_t server_count : {3, 5}) {
    for (const ChainPosition position : {kHead, kMiddle, kTail}) {
      const auto script = [&](Scenario& scenario) {
        scenario.train_for(1s);
        SimulatedServer& server = scenario.get_member(position);
        server.data_disk.is_hung = true;
        scenario.expect_progress();
        expect_progress_for(scenario, 4s, 500ms);
        EXPECT_FALSE(is_in_service(scenario, server));
        EXPECT_NE(get_reported_fault(scenario, server).find("data directory"), std::string::npos);
        server.data_disk.resume_operations();
        scenario.wait_until("the readmission", [&] { return is_in_service(scenario, server); });
      };
      run_scenario(make_progress_options(Durability::kDisk, server_count), script, 2);
    }
  }
}

TEST(Progress, AMemberWithASlowDiskIsReplaced) {
  const auto script = [](Scenario& scenario) {
    SimulatedServer& server = scenario.get_member(kMiddle);
    server.data_disk.added_latency = 300ms;
    scenario.wait_for_eviction(server);
    scenario.expect_progress(500ms);
  };
  run_scenario(make_progress_options(Durability::kDisk), script, 3);
}

TEST(Progress, OverloadEvictsNobody) {
  SimulationOptions options = make_progress_options(Durability::kDisk);
  options.cluster.spare_count = 5;  // Their idle disks must not make the others seem slow.
  const auto script = [](Scenario& scenario) {
    const MapVersion version = scenario.cluster.get_map().version;
    for (SimulatedServer* server : scenario.cluster.list_live_servers()) {
      server->data_disk.added_latency = scenario.scheduler.get_random().draw_duration(600ms, 2s);
    }
    scenario.train_for(15s);
    for (SimulatedServer* server : scenario.cluster.list_live_servers()) server->data_disk.added_latency = {};
    scenario.train_for(3s);
    EXPECT_EQ(scenario.cluster.get_map().version, version);
  };
  run_scenario(options, script, 5);
}

TEST(Progress, StatusReportsAStallThatNoEvictionWouldEnd) {
  const auto script = [](Scenario& scenario) {
    const MapVersion version = scenario.cluster.get_map().version;
    Worker& worker = scenario.open_worker("writer");
    for (SimulatedServer* server : scenario.cluster.list_live_servers()) server->data_disk.is_hung = true;
    worker.push({scenario.create_row()});
    scenario.train_for(3s);
    const StatusResponse status = get_cluster_status(scenario);
    EXPECT_FALSE(status.is_healthy);
    EXPECT_TRUE(status.stalled_ranges.at(0).reason.starts_with("no progress for 2 s"))
        << status.stalled_ranges.at(0).reason;
    scenario.end_faults();
    scenario.train_for(1s);
    EXPECT_TRUE(get_cluster_status(scenario).is_healthy);
    EXPECT_EQ(scenario.cluster.get_map().version, version);
  };
  run_scenario(make_progress_options(Durability::kDisk), script, 3);
}

TEST(Progress, AServerThatRefusesTheMapTakesNoPart) {
  for (const Durability durability : {Durability::kMemory, Durability::kDisk}) {
    const auto script = [](Scenario& scenario) {
      scenario.train_for(1s);
      scenario.get_member(kTail).crash();
      SimulatedServer& server = scenario.cluster.add_misconfigured_server();
      expect_progress_for(scenario, 5s, 1s);
      EXPECT_FALSE(is_in_service(scenario, server));
      EXPECT_NE(get_reported_fault(scenario, server).find("durability"), std::string::npos);
      server.crash();
    };
    run_scenario(make_progress_options(durability, 3), script, 3);
  }
}

TEST(Progress, AJoinerWhoseCopyAlwaysBreaksIsReplaced) {
  SimulationOptions options = make_progress_options(Durability::kMemory);
  options.cluster.range_count = 1;
  options.cluster.limits.copy_window_bytes = 1;
  run_scenario(options, [](Scenario& scenario) {
    scenario.train_for(1s);
    scenario.get_member(kHead).crash();
    scenario.wait_until("the copy", [&] { return !scenario.get_range().joiners.empty(); });
    SimulatedServer& joiner = scenario.get_joiner();
    for (int reset_count = 0; is_in_service(scenario, joiner); ++reset_count) {
      ASSERT_LT(reset_count, 20);
      scenario.wait_for_delivery(match_frames(FrameType::kStreamChunk));
      scenario.network.reset_connections(joiner.get_host(), {&scenario.get_member(kMiddle).get_host()});
    }
    scenario.wait_for_repair();
  });
}

}  // namespace
}  // namespace chainps::simulation
