#include "bench/report.h"

#include <gtest/gtest.h>

#include "bench/capacity_search.h"
#include "bench/cluster_monitor.h"
#include "ring/placement.h"

namespace chainps::bench {
namespace {

/// Two workers with 1 ms calls, each due every 100 ms for 10 s.
History make_history() {
  History history{
      .spec = {.workload_text = "name = 'test'\nseed = 1\nservers = 4\nworkers = 2\nduration_s = 10\n"
                                "step_interval_ms = 100\nphase = 'aligned'\n[[tensors]]\nname = 'a'\nsize = 1"},
      .server_count = 4};
  for (uint32_t index = 0; index < 2; ++index) {
    WorkerHistory& worker = history.workers.emplace_back(WorkerHistory{.worker = index});
    for (uint32_t due_ms = 0; due_ms < 10'000; due_ms += 100) worker.pushes.push_back({due_ms, 1});
    worker.pulls = worker.pushes;
  }
  return history;
}

TEST(Report, SeparatesTheStallTheCopyAndTheQuietTime) {
  History history = make_history();
  history.faults = {{{.at_s = 2.95}, {"server-1"}}};
  history.trace = {.evictions = {{"server-1", 3.05, 6.95}, {"server-2", 9.0}},
                   .copy_intervals = {{3.05, 6.95}},
                   .repair_traffic = {{6.95, 1000}, {9.5, 7}}};
  history.workers[0].pushes[30].latency_ms = 350;
  history.workers[0].pushes[31].latency_ms = 250;
  history.workers[1].pushes[40].latency_ms = 20;
  history.workers[1].pushes[60].latency_ms = 9;

  const Report report = make_report(history, CheckResult());
  EXPECT_EQ(report["steps_due"], 200);
  EXPECT_EQ(report["push_ms"]["p50"], 1);
  EXPECT_EQ(report["push_ms"]["p99"], 20);
  EXPECT_EQ(report["copy_push_ms"]["max"], 20);
  EXPECT_EQ(report["quiet_push_ms"]["max"], 9);
  EXPECT_EQ(report["faults"][0]["stall_ms"], 350);
  EXPECT_EQ(report["faults"][0]["repair_s"], 4);
  EXPECT_EQ(report["faults"][0]["copied_bytes"], 1000);
  EXPECT_EQ(report["evictions"], 2);
  EXPECT_EQ(report["unexplained_evictions"], 1);

  history.faults.clear();  // As if another program had killed the server.
  EXPECT_EQ(make_report(history, CheckResult())["copy_push_ms"]["max"], 20);
}

TEST(Report, ACallInFlightAtAFaultIsNotQuiet) {
  History history = make_history();
  history.faults = {{{.at_s = 2.95}}};
  history.workers[0].pushes[29].latency_ms = 300;
  history.workers[1].pushes[29].latency_ms = 40;  // It ends before the fault.
  EXPECT_EQ(make_report(history, CheckResult())["quiet_push_ms"]["max"], 40);
}

TEST(Report, CatchUpLastsUntilTheLastSlowPeriodBeforeTheNextSeparateFault) {
  History history = make_history();
  history.faults = {{{.at_s = 1}}, {{.at_s = 1.05}}, {{.at_s = 5}}, {{.at_s = 8}}};
  for (const size_t index : {10, 11, 34, 79, 99}) history.workers[0].pushes[index].latency_ms = 51;
  history.workers[0].pushes[60].latency_ms = 50;
  const Report faults = make_report(history, CheckResult())["faults"];
  EXPECT_EQ(faults[0]["catch_up_s"], 2.5);
  EXPECT_EQ(faults[1]["catch_up_s"], 2.45);
  EXPECT_EQ(faults[2]["catch_up_s"], 0);
  EXPECT_TRUE(faults[3]["catch_up_s"].is_null());
}

TEST(Report, LeavesOutTheStepsOfAPausedOrDeadWorker) {
  History history = make_history();
  history.faults = {{.fault = {.at_s = 1, .action = FaultAction::kPause, .duration_s = 3}, .workers = {0}},
                    {.fault = {.at_s = 8, .action = FaultAction::kKill}, .workers = {1}}};
  history.workers[0].pushes[10] = {.due_ms = 1000, .latency_ms = 3000, .duration_ms = 3000};
  history.workers[0].counters.completed_step_count = 95;
  history.workers[1].counters.completed_step_count = 80;
  const Report report = make_report(history, CheckResult());
  EXPECT_EQ(report["faults"][0]["stall_ms"], 1);
  EXPECT_EQ(report["push_ms"]["max"], 1);
  EXPECT_EQ(report["steps_due"], 70 + 80);
  EXPECT_EQ(report["steps_completed"], 65 + 80);
  EXPECT_TRUE(is_successful(report));
}

TEST(Report, ACallOfOverTwoSecondsIsAViolationButTheBacklogBehindItIsNot) {
  History history = make_history();
  history.workers[0].pulls[10] = {.due_ms = 1000, .latency_ms = 2500, .duration_ms = 2500};
  history.workers[0].pushes[11] = {.due_ms = 1100, .latency_ms = 2401, .duration_ms = 1};
  history.workers[1].pushes[10] = {.due_ms = 1000, .latency_ms = 2001, .duration_ms = 2001};
  history.workers[1].pushes[50] = {.due_ms = 5000, .latency_ms = 2000, .duration_ms = 2000};
  const Report report = make_report(history, CheckResult());
  EXPECT_EQ(report["violations"]["late_calls"], 2);
  EXPECT_FALSE(is_successful(report));
}

TEST(Report, OnlyARestartThatTheBenchDidNotCauseExcusesALateCall) {
  History history = make_history();
  history.workers[0].pushes[10] = {.due_ms = 1000, .latency_ms = 3000, .duration_ms = 3000};
  history.workers[0].pushes[60] = {.due_ms = 6000, .latency_ms = 3000, .duration_ms = 3000};
  history.trace.restarts = {{1.1, 3.9}};
  EXPECT_EQ(make_report(history, CheckResult())["violations"]["late_calls"], 1);
  history.faults = {{{.at_s = 1, .action = FaultAction::kRestart, .count = 3}}};
  EXPECT_EQ(make_report(history, CheckResult())["violations"]["late_calls"], 2);
}

/// Three reachable servers that are the members of two ranges.
StatusResponse make_healthy_status() {
  const std::vector<ServerInfo> servers = {{ServerId{1}, "a"}, {ServerId{2}, "b"}, {ServerId{3}, "c"}};
  StatusResponse status{.map = create_initial_map(servers, 2, 3)};
  for (const ServerInfo& server : servers) status.servers.push_back({.info = server, .is_reachable = true});
  return status;
}

TEST(ClusterMonitor, ARangeThatListsAnEvictedMemberIsNotRepaired) {
  const StatusResponse healthy = make_healthy_status();
  StatusResponse degraded = healthy;
  degraded.map.servers[0].state = ServerState::kEvicted;
  ClusterTrace trace;
  record_changes(healthy, degraded, 1, trace);
  record_changes(degraded, healthy, 7, trace);
  EXPECT_EQ(trace.evictions.at(0).repaired_s, 7);
}

TEST(ClusterMonitor, ARangeIsUnhealthyIfItIsStalledOrCouldHaveMoreMembers) {
  StatusResponse status = make_healthy_status();
  EXPECT_EQ(count_unhealthy_ranges(status, 5), 0);
  status.map.servers[0].state = ServerState::kEvicted;
  EXPECT_EQ(count_unhealthy_ranges(status, 0), 2);
  status.servers[0].is_reachable = false;
  EXPECT_EQ(count_unhealthy_ranges(status, 3), 2);
  EXPECT_EQ(count_unhealthy_ranges(status, 2), 0);
  status.stalled_ranges = {{RangeId{1}}};
  EXPECT_EQ(count_unhealthy_ranges(status, 2), 1);
}

TEST(Report, FailsOnAViolationOrAnError) {
  History history = make_history();
  EXPECT_TRUE(is_successful(make_report(history, CheckResult())));
  EXPECT_FALSE(is_successful(make_report(history, CheckResult{.partial_count = 1})));
  EXPECT_FALSE(is_successful(make_report(history, CheckResult{.unhealthy_range_count = 1})));
  history.errors = {"no target"};
  EXPECT_FALSE(is_successful(make_report(history, CheckResult())));
}

TEST(CapacitySearch, ConvergesInFewProbesFromEitherSide) {
  for (const double saturated_ms : {0.5, 80.0, 190.0, 900.0}) {
    const double expected_ms = 1.1 * saturated_ms;
    int probe_count = 0;
    const double found_ms = search_step_interval_ms(200, [&](double interval_ms) {
      ++probe_count;
      return ProbeResult{interval_ms >= expected_ms, std::min(1.0, interval_ms / saturated_ms)};
    });
    EXPECT_GE(found_ms, expected_ms);
    EXPECT_LE(found_ms, 1.02 * expected_ms);
    EXPECT_LE(probe_count, 10);
  }
}

TEST(CapacitySearch, AColdFirstProbeDoesNotBoundTheResult) {
  bool is_cold = true;
  const double found_ms = search_step_interval_ms(200, [&](double interval_ms) {
    return ProbeResult{!std::exchange(is_cold, false) && interval_ms >= 11, std::min(1.0, interval_ms / 10)};
  });
  EXPECT_LE(found_ms, 1.02 * 11);
}

}  // namespace
}  // namespace chainps::bench
