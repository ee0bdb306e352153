#include "cluster/operator_actions.h"
#include "scenarios/scenario.h"
#include "workload/operations.h"

namespace chainps::simulation {
namespace {

/// Table requests and verification need a manager; training does not.
const WorkloadOptions kTrainingOnly{.operation_mask = kPushAndPullMask};

TEST(ControlPlane, AManagerDiesTogetherWithAServer) {
  run_scenario({.checks_latency = true}, [](Scenario& scenario) {
    scenario.cluster.get_manager(0).crash(CrashKind::kPowerLoss);
    scenario.get_member(kHead).crash(CrashKind::kPowerLoss);
    scenario.wait_for_repair();
  });
}

TEST(ControlPlane, AServerDiesDuringAnElectionInTheStore) {
  run_scenario({.checks_latency = true}, [](Scenario& scenario) {
    scenario.cluster.get_store().is_available = false;
    scenario.get_member(kHead).crash();
    scenario.train_for(1s);
  });
}

TEST(ControlPlane, TrainingContinuesWithoutManagersAndStore) {
  run_scenario({.workload = kTrainingOnly, .checks_latency = true}, [](Scenario& scenario) {
    const MapVersion version = scenario.cluster.get_map().version;
    scenario.cluster.get_store().is_available = false;
    for (uint32_t index = 0; index < Cluster::kManagerCount; ++index) scenario.cluster.get_manager(index).crash();
    scenario.train_for(3s);

    scenario.cluster.get_store().is_available = true;
    for (uint32_t index = 0; index < Cluster::kManagerCount; ++index) scenario.cluster.restart_manager(index);
    scenario.train_for(2s);
    EXPECT_EQ(scenario.cluster.get_map().version, version);
  });
}

TEST(ControlPlane, RestartedManagersReissueNothingAfterTheStoreIsRolledBackOrWiped) {
  for (const bool is_wiped : {false, true}) {
    run_scenario({}, [is_wiped](Scenario& scenario) {
      VirtualStore& store = scenario.cluster.get_store();
      const VirtualStore::Records snapshot = is_wiped ? VirtualStore::Records{} : store.records;
      scenario.get_member(kHead).crash();
      scenario.wait_for_repair();
      scenario.wait_for_success(scenario.open_worker("writer").push({scenario.create_row()}));

      store.restore_snapshot(snapshot);
      for (uint32_t index = 0; index < Cluster::kManagerCount; ++index) scenario.cluster.restart_manager(index);
      scenario.get_member(kTail).crash();
      const MapVersion version = scenario.cluster.get_map().version;
      scenario.train_for(3s);
      EXPECT_EQ(scenario.cluster.get_map().version, version);
      start_removing_dead_witnesses(scenario);
      EXPECT_EQ(scenario.open_worker("writer").get_record().get_open_call().step, 1);
    });
  }
}

TEST(ControlPlane, ALongQuarantineEndsEarlyIfARangeLacksAReplica) {
  run_scenario(
      {.cluster = {.server_count = 4, .spare_count = 0}},
      [](Scenario& scenario) {
        scenario.hold_frames(scenario.get_member(kHead), scenario.get_member(kMiddle));
        scenario.train_for(150s);  // Repeated evictions double the quarantine to 128 s.
        scenario.network.remove_all_rules();
        scenario.get_member(kTail).crash();
        scenario.train_for(31s);
        EXPECT_TRUE(scenario.cluster.is_repaired());
      },
      2);
}

TEST(ControlPlane, APausedOrIsolatedManagerEvictsNobody) {
  run_scenario({.checks_latency = true}, [](Scenario& scenario) {
    const MapVersion version = scenario.cluster.get_map().version;
    SimulatedManager& manager = scenario.cluster.get_manager(0);
    manager.pause();
    scenario.train_for(2s);
    manager.resume();
    for (const SimulatedServer* server : scenario.cluster.list_live_servers()) scenario.hold_frames(*server, manager);
    scenario.train_for(6s);
    scenario.network.remove_all_rules();
    scenario.train_for(1s);
    EXPECT_EQ(scenario.cluster.get_map().version, version);
  });
}

TEST(ControlPlane, RepairSurvivesSwapsThatTimeOutButSucceed) {
  run_scenario({}, [](Scenario& scenario) {
    scenario.cluster.get_store().ambiguous_percent = 60;
    scenario.get_member(kHead).crash();
    scenario.get_member(kTail).crash();
    scenario.wait_for_repair();
  });
}

TEST(ControlPlane, ClockStepsEvictNobody) {
  run_scenario({.checks_latency = true}, [](Scenario& scenario) {
    const MapVersion version = scenario.cluster.get_map().version;
    for (VirtualProcess* process : scenario.network.list_processes()) {
      process->step_clock(1h);
      scenario.train_for(scenario.scheduler.get_random().draw_duration(1ms, 300ms));
    }
    scenario.train_for(1s);
    EXPECT_EQ(scenario.cluster.get_map().version, version);
  });
}

TEST(ControlPlane, ANewServerCannotConfirmTheMapForTheOnlyWitness) {
  run_scenario({.cluster = {.server_count = 3, .range_count = 1}}, [](Scenario& scenario) {
    SimulatedServer& witness = scenario.get_member(kMiddle);
    for (const ChainPosition position : {kHead, kTail}) scenario.get_member(position).crash();
    scenario.train_for(2s);
    ASSERT_EQ(scenario.get_range().list_participants(), std::vector{witness.info.id});
    const MapVersion version = scenario.cluster.get_map().version;
    witness.pause();
    scenario.cluster.get_store().restart_members();
    scenario.cluster.restart_managers();
    scenario.cluster.add_server();
    scenario.train_for(5s);
    EXPECT_EQ(scenario.cluster.get_map().version, version);
  });
}

TEST(ControlPlane, ARebuiltReplicaSurvivesTheLossOfItsPromotion) {
  run_scenario({.cluster = {.server_count = 4, .range_count = 1}}, [](Scenario& scenario) {
    SimulatedServer& target = scenario.get_member(kMiddle);
    target.pause();
    scenario.wait_for_eviction(target);
    SimulatedServer& source = scenario.get_joiner();
    scenario.crash_members();
    scenario.train_for(1s);
    target.resume();
    scenario.wait_until("the rebuild", [&] { return scenario.get_range().rebuild.has_value(); });
    const VirtualStore::Records image = scenario.cluster.get_store().records;
    scenario.wait_until("the end of the rebuild", [&] {
      const Role* role = target.find_role(scenario.get_range());
      return role != nullptr && role->get_phase() == ReplicaPhase::kCaughtUp;
    });
    scenario.isolate_process(source, RuleEffect::kRefuse);
    for (const Worker* worker : scenario.workload.list_live_workers())
      scenario.isolate_process(*worker, RuleEffect::kRefuse);
    scenario.wait_until("the promotion", [&] {
      return scenario.get_range().has_member(target.info.id) && target.find_role(scenario.get_range()) != nullptr;
    });

    scenario.network.remove_all_rules();
    scenario.isolate_process(target, RuleEffect::kRefuse);
    restore_store(scenario, image, RecoveryCause::kRestart);
    scenario.cluster.restart_managers();
    start_removing_dead_witnesses(scenario);
    scenario.scheduler.run_for(5s);
    EXPECT_TRUE(scenario.cluster.get_map().recoveries.empty());
  });
}

}  // namespace
}  // namespace chainps::simulation
