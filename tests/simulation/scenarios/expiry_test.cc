#include "scenarios/scenario.h"

namespace chainps::simulation {
namespace {

constexpr Duration kExpiryDelay = 2 * kAnonymousReconnectInterval;

SimulationOptions make_expiry_options(size_t disconnected_session_count) {
  return {.cluster = {.range_count = 3,
                      .limits = {.disconnected_session_count = disconnected_session_count,
                                 .session_expiry_delay = kExpiryDelay}},
          .workload = {.worker_count = 0}};
}

void expect_anonymous_record_count(Scenario& scenario, size_t expected_count) {
  for (const RangeConfig& range : scenario.cluster.get_map().ranges) {
    for (const ServerId member : range.members) {
      const RangeLog* log = scenario.cluster.get_server(member).find_role(range)->get_log();
      EXPECT_EQ(std::ranges::count_if(log->get_state().sessions.list_records(), is_anonymous, &SessionRecord::worker),
                expected_count);
    }
  }
}

void kill_anonymous_workers_during_pushes(Scenario& scenario, int worker_count) {
  for (int count = 0; count < worker_count; ++count) {
    Worker& worker = scenario.open_worker("");
    worker.push({scenario.create_row(0), scenario.create_row(1), scenario.create_row(2)});
    scenario.scheduler.run_for(scenario.scheduler.get_random().draw_duration(10us, 3ms));
    worker.crash();
  }
}

TEST(SessionExpiry, DeletesKilledWorkersButNotAnIdleOneWithANewHead) {
  for (const bool group_ranges : {false, true}) {
    SimulationOptions options = make_expiry_options(2);
    options.workload.group_ranges = group_ranges;
    run_scenario(
        options,
        [&](Scenario& scenario) {
          Worker& idle_worker = scenario.open_worker("");
          for (int count = 0; count < 10; ++count) {
            kill_anonymous_workers_during_pushes(scenario, 1);
            scenario.scheduler.run_for(600ms);  // All heads then keep the same, latest ones.
          }
          const SimulatedServer& new_head = scenario.cluster.restart_server(scenario.get_member(kHead));
          // Otherwise the idle worker's random id would decide whether it reaches that head through a gateway.
          if (group_ranges) {
            scenario.network.add_rule({.sources = {&idle_worker.get_host()},
                                       .destinations = {&new_head.get_host()},
                                       .is_bidirectional = true,
                                       .effect = RuleEffect::kRefuse});
          }
          scenario.scheduler.run_for(2 * kExpiryDelay);
          // Behind a gateway, the idle worker is one of the two disconnected workers that are kept.
          expect_anonymous_record_count(scenario, group_ranges ? 2 : 3);
          scenario.wait_for_success(idle_worker.push({scenario.create_row()}));
        },
        3);
  }
}

// The heads may notice a burst in different orders, and together delete more records than the limit requires.
TEST(SessionExpiry, DeletesABurstOfKilledWorkersButNotAnIdleOneWithANewHead) {
  for (const bool group_ranges : {false, true}) {
    SimulationOptions options = make_expiry_options(2);
    options.workload.group_ranges = group_ranges;
    run_scenario(
        options,
        [](Scenario& scenario) {
          Worker& idle_worker = scenario.open_worker("");
          kill_anonymous_workers_during_pushes(scenario, 10);
          scenario.cluster.restart_server(scenario.get_member(kHead));
          scenario.scheduler.run_for(2 * kExpiryDelay);
          const RangeLog* log = scenario.get_member(kHead).find_role(scenario.get_range())->get_log();
          const size_t record_count = log->get_state().sessions.get_record_count();
          EXPECT_LE(record_count, 3);
          expect_anonymous_record_count(scenario, record_count);
          scenario.wait_for_success(idle_worker.push({scenario.create_row()}));
        },
        3);
  }
}

TEST(SessionExpiry, AnotherManagerFinishesAPartialDeletion) {
  run_scenario(
      make_expiry_options(0),
      [](Scenario& scenario) {
        kill_anonymous_workers_during_pushes(scenario, 3);
        scenario.scheduler.run_for(kExpiryDelay - 1s);
        scenario.wait_for_delivery(match_frames(Operation::kCloseSession));
        for (uint32_t index = 0; index < Cluster::kManagerCount; ++index) {
          scenario.cluster.get_manager(index).crash(CrashKind::kPowerLoss);
          scenario.cluster.restart_manager(index);
        }
        scenario.scheduler.run_for(2 * kExpiryDelay);
        expect_anonymous_record_count(scenario, 0);
      },
      5);
}

TEST(SessionExpiry, SparesAWorkerThatReachesTheHeadThroughAGateway) {
  SimulationOptions options = make_expiry_options(0);
  options.cluster.range_count = 1;
  run_scenario(
      options,
      [](Scenario& scenario) {
        Worker& worker = scenario.open_worker("");
        worker.pause();
        scenario.network.reset_connections(worker.get_host(), {}, 100);
        scenario.scheduler.run_for(10ms);
        scenario.hold_frames(worker, scenario.get_member(kHead));
        worker.resume();
        for (Duration elapsed{}; elapsed < 2 * kExpiryDelay; elapsed += 1s) {
          scenario.wait_for_success(worker.push({scenario.create_row()}));
          scenario.scheduler.run_for(1s);
        }
      },
      3);
}

TEST(SessionExpiry, SparesAnIdleWorkerWhileAddedServersBecomeHeads) {
  SimulationOptions options = make_expiry_options(0);
  options.cluster.limits.session_expiry_delay = ServerLimits{}.session_expiry_delay;
  run_scenario(
      options,
      [&](Scenario& scenario) {
        Worker& worker = scenario.open_worker("");
        scenario.scheduler.run_for(2 * kAnonymousReconnectInterval);
        for (int count = 0; count < 3; ++count) scenario.cluster.add_server();
        scenario.scheduler.run_for(2 * options.cluster.limits.session_expiry_delay);
        scenario.wait_for_success(worker.push({scenario.create_row()}));
      },
      3);
}

TEST(SessionExpiry, WorkerThatReturnsGetsAnError) {
  run_scenario(
      make_expiry_options(0),
      [](Scenario& scenario) {
        Worker& worker = scenario.open_worker("");
        worker.pause();
        scenario.cluster.restart_server(scenario.get_member(kHead));
        scenario.scheduler.run_for(2 * kExpiryDelay);
        worker.resume();
        EXPECT_EQ(scenario.wait_for_call(worker.push({scenario.create_row()})).code, StatusCode::kSuperseded);
      },
      3);
}

}  // namespace
}  // namespace chainps::simulation
