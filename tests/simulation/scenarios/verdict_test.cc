#include "base/test_hooks.h"
#include "cluster/operator_actions.h"
#include "scenarios/scenario.h"

namespace chainps::simulation {
namespace {

const SimulationOptions kLongCopyOptions{.cluster = {.limits = {.copy_window_bytes = 1}},
                                         .workload = {.initial_row_count = 1000}};

RuleId stop_sidecars(Scenario& scenario, Hosts hosts) {
  return scenario.network.add_rule(
      {.sources = std::move(hosts), .is_bidirectional = true, .effect = RuleEffect::kStopProxy});
}

RuleId cause_false_verdicts(Scenario& scenario, const std::vector<ServerId>& servers) {
  scenario.cluster.permit_false_verdicts();
  Hosts hosts;
  for (const ServerId server : servers) hosts.push_back(&scenario.cluster.get_server(server).get_host());
  const RuleId rule = stop_sidecars(scenario, hosts);
  for (const ServerId server : servers) {
    scenario.wait_until("the verdict", [&] { return scenario.cluster.get_map().has_crashed(server); });
  }
  return rule;
}

TEST(Verdict, ManagersWhoseProxiesRestartChangeNothing) {
  for (const Duration outage : {50ms, 3000ms}) {
    for (uint32_t manager_count = 1; manager_count <= Cluster::kManagerCount; ++manager_count) {
      run_scenario({}, [&](Scenario& scenario) {
        const MapVersion version = scenario.cluster.get_map().version;
        Hosts hosts;
        for (uint32_t index = 0; index < manager_count; ++index)
          hosts.push_back(&scenario.cluster.get_manager(index).get_host());
        const RuleId rule = stop_sidecars(scenario, hosts);
        scenario.train_for(outage);
        scenario.network.remove_rule(rule);
        scenario.train_for(2s);
        EXPECT_EQ(scenario.cluster.get_map().version, version);
      });
    }
  }
}

TEST(Verdict, AServerWhoseHeartbeatsArriveHasNotCrashed) {
  run_scenario({.checks_latency = true}, [](Scenario& scenario) {
    const SimulatedServer& server = scenario.get_member(kMiddle);
    scenario.network.add_rule({.destinations = {&server.get_host()}, .effect = RuleEffect::kStopProxy});
    scenario.train_for(5s);
    EXPECT_EQ(scenario.cluster.get_map().find_server(server.info.id)->state, ServerState::kEvicted);
  });
}

TEST(Verdict, AServerThatOnlyItsNeighboursHearHasNotCrashed) {
  run_scenario({.checks_latency = true}, [](Scenario& scenario) {
    const MapVersion version = scenario.cluster.get_map().version;
    for (uint32_t index = 0; index < Cluster::kManagerCount; ++index) {
      scenario.network.add_rule({.sources = {&scenario.get_member(kHead).get_host()},
                                 .destinations = {&scenario.cluster.get_manager(index).get_host()},
                                 .is_bidirectional = true,
                                 .effect = RuleEffect::kStopProxy});
    }
    scenario.train_for(3s);
    EXPECT_EQ(scenario.cluster.get_map().version, version);
  });
}

TEST(Verdict, AProcessExitNeedsNoTimeout) {
  run_scenario({}, [](Scenario& scenario) {
    SimulatedServer& server = scenario.get_member(kMiddle);
    server.crash();
    scenario.scheduler.run_for(kHeartbeatInterval / 2);
    EXPECT_TRUE(scenario.cluster.get_map().has_crashed(server.info.id));
  });
}

TEST(Verdict, AFalselyCrashedFormerMemberSavesItsRange) {
  run_scenario(kLongCopyOptions, [](Scenario& scenario) {
    Worker& worker = scenario.open_worker("writer");
    const RuleId rule = cause_false_verdicts(scenario, {scenario.get_member(kMiddle).info.id});
    TrackedRow* row = scenario.create_row();
    scenario.wait_for_success(worker.push({row}));
    scenario.crash_members();
    scenario.network.remove_rule(rule);
    EXPECT_EQ(scenario.count_applied_pushes(worker, row), 1);
    EXPECT_TRUE(take_probe_counts().contains("rebuild"));
  });
}

TEST(Verdict, LateHeartbeatsOfAnEarlierProcessOnItsDiskAreNoEvidence) {
  run_scenario({.cluster = {.durability = Durability::kDisk}}, [](Scenario& scenario) {
    SimulatedServer& earlier_process = scenario.get_member(kMiddle);
    const auto is_earlier_heartbeat = [id = earlier_process.info.id](const Buffer& frame) {
      return get_frame_type(frame) == FrameType::kServerHeartbeat &&
             decode_message<ServerHeartbeat>(frame)->server.id == id;
    };
    scenario.network.add_rule({.destinations = {&scenario.cluster.get_manager(0).get_host()},
                               .effect = RuleEffect::kDelay,
                               .delay = 8s,
                               .frame_filter = is_earlier_heartbeat});
    scenario.train_for(2s);
    SimulatedServer& server = scenario.cluster.restart_server(earlier_process);
    scenario.train_for(5s);
    ASSERT_EQ(scenario.cluster.get_map().find_server(earlier_process.info.id), nullptr);
    server.pause();
    scenario.train_for(3s);
    EXPECT_EQ(scenario.cluster.get_map().find_server(server.info.id)->state, ServerState::kEvicted);
  });
}

TEST(Verdict, AShortOutageOfAllMembersFailsNoCall) {
  run_scenario({}, [](Scenario& scenario) {
    scenario.network.remove_rule(cause_false_verdicts(scenario, scenario.get_range().members));
    scenario.train_for(4s);
    EXPECT_FALSE(scenario.cluster.has_reported_loss());
  });
}

TEST(Verdict, ALostRangeReturnsWithOneMemberAndEveryPush) {
  run_scenario({}, [](Scenario& scenario) {
    Worker& worker = scenario.open_worker("writer");
    TrackedRow* row = scenario.create_row();
    scenario.wait_for_success(worker.push({row}));
    const std::vector<ServerId> members = scenario.get_range().members;
    const RuleId rule = cause_false_verdicts(scenario, members);
    EXPECT_EQ(scenario.wait_for_call(worker.push({row, scenario.create_row(3)})).code, StatusCode::kDataLoss);
    for (const ChainPosition position : {kHead, kTail}) scenario.cluster.get_server(members[position]).crash();
    scenario.network.remove_rule(rule);
    scenario.wait_for_repair();
    scenario.train_for(2s);
    EXPECT_EQ(scenario.count_applied_pushes(worker, row), 1);
    EXPECT_EQ(scenario.open_worker("writer").get_record().get_open_call().step, 1);
  });
}

TEST(Verdict, AFullJoinerLogKeepsAFalselyCrashedFormerMember) {
  const SimulationOptions options{
      .cluster = {.range_count = 1, .limits = {.joiner_log_bytes = 0, .copy_window_bytes = 1}},
      .workload = {.initial_row_count = 1000},
      .network = {.max_latency = 5ms}};
  run_scenario(options, [](Scenario& scenario) {
    for (SimulatedServer* server : scenario.cluster.list_live_servers()) server->data_disk.capacity_bytes = 0;
    const RuleId rule = cause_false_verdicts(scenario, {scenario.get_member(kMiddle).info.id});
    scenario.train_for(500ms);
    ASSERT_FALSE(scenario.get_range().joiners.empty());
    scenario.crash_members();
    scenario.network.remove_rule(rule);
    scenario.cluster.end_disk_faults();
    scenario.wait_until("the repair", [&] { return scenario.cluster.is_repaired(); });
  });
}

TEST(Verdict, ARemovedServerStaysRemoved) {
  run_scenario({}, [](Scenario& scenario) {
    const SimulatedServer& server = scenario.get_member(kMiddle);
    const RuleId rule = cause_false_verdicts(scenario, {server.info.id});
    scenario.wait_for_repair();
    scenario.train_for(1s);
    for (int attempt = 0; attempt < 3; ++attempt) {  // A manager that is reading the store answers kUnavailable.
      request_server_action(scenario, ServerAction::kRemove, server);
      scenario.train_for(20ms);
    }
    scenario.wait_until("the removal", [&] { return scenario.cluster.get_map().is_removed(server.info.id); });
    scenario.network.remove_rule(rule);
    scenario.train_for(3s);
    EXPECT_TRUE(scenario.cluster.get_map().is_removed(server.info.id));
  });
}

TEST(Verdict, ServersThatResumeAfterTheirAddressesWereReusedChangeNothing) {
  run_scenario({}, [](Scenario& scenario) {
    const std::vector<ServerId> originals = scenario.get_range().members;
    for (const ServerId id : originals) {
      SimulatedServer& original = scenario.cluster.get_server(id);
      original.pause();
      scenario.cluster.permit_false_verdicts();
      scenario.network.assign_address(original.info.address, {&scenario.cluster.clone_server(original).get_host()});
      scenario.train_for(3s);
      scenario.wait_for_repair();
    }
    const std::vector<RangeConfig> ranges = scenario.cluster.get_map().ranges;
    for (const ServerId id : originals) scenario.cluster.get_server(id).resume();
    scenario.train_for(5s);
    EXPECT_TRUE(scenario.cluster.get_map().ranges == ranges);
  });
}

}  // namespace
}  // namespace chainps::simulation
