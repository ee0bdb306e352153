#include "base/test_hooks.h"
#include "scenarios/scenario.h"
#include "workload/operations.h"

namespace chainps::simulation {
namespace {

/// Stalls what `worker` sends to range 0 from its next `operation` on. Other ranges have other heads.
RuleId hold_requests(Scenario& scenario, const Worker& worker, Operation operation) {
  return scenario.hold_frames(worker, scenario.get_member(kHead), match_frames(operation));
}

RuleId hold_replies(Scenario& scenario, const Worker& worker) {
  return scenario.network.add_rule(
      {.destinations = {&worker.get_host()}, .frame_filter = match_frames(FrameType::kReply)});
}

/// Pushes step 1 to new rows of ranges 0 and 1.
TrackedRows push_first_step(Scenario& scenario, Worker& worker) {
  TrackedRows rows{scenario.create_row(0), scenario.create_row(1)};
  scenario.wait_for_success(worker.push(rows));
  return rows;
}

TEST(Session, TwoThousandWorkersRetryAfterLosingTheirAcknowledgements) {
  const WorkloadOptions workload{.worker_count = 2000, .max_call_interval = 1000h, .operation_mask = kPushAndPullMask};
  const auto script = [](Scenario& scenario) {
    scenario.expect_progress();
    const RuleId rule = scenario.hold_frames(match_frames(FrameType::kReply));
    for (Worker* worker : scenario.workload.list_live_workers()) worker->push(scenario.workload.draw_rows_to_push());
    scenario.scheduler.run_for(10ms);
    scenario.network.reset_connections(scenario.get_member(kTail).get_host(), {});
    scenario.get_member(kHead).crash();
    scenario.network.remove_rule(rule);
    scenario.expect_progress();
    EXPECT_GE(take_probe_counts()["duplicate_fragment"], 2000);
  };
  run_scenario({.cluster = {.range_count = 1}, .workload = workload, .checks_latency = true}, script, 1);
}

TEST(Session, AnOldPushIsRetriedOnceAJoinerHasBecomeTheHead) {
  run_scenario({.cluster = {.spare_count = 1}}, [](Scenario& scenario) {
    Worker& worker = scenario.open_worker("writer");
    const TrackedRows rows = push_first_step(scenario, worker);
    const RuleId rule = hold_replies(scenario, worker);
    const Call& push = worker.push(rows);
    scenario.train_for(5ms);
    worker.pause();
    scenario.get_member(kHead).crash();
    scenario.wait_for_repair();
    ASSERT_TRUE(scenario.get_member(kHead).info.starts_as_spare);

    scenario.network.reset_connections(worker.get_host(), {});
    scenario.network.remove_rule(rule);
    worker.resume();
    scenario.wait_for_success(push);
    EXPECT_EQ(scenario.count_applied_pushes(worker, rows[0]), 2);
  });
}

TEST(Session, ARetryIsNotAcknowledgedBeforeTheOriginalReachesTheTail) {
  run_scenario({.checks_latency = true}, [](Scenario& scenario) {
    Worker& worker = scenario.open_worker("writer");
    scenario.hold_frames(scenario.get_member(kHead), scenario.get_member(kMiddle));
    const Call& push = worker.push({scenario.create_row()});
    scenario.train_for(700ms);
    EXPECT_TRUE(take_probe_counts().contains("request_timed_out"));
    EXPECT_FALSE(push.status.has_value());
    scenario.get_member(kHead).crash();
    scenario.wait_for_success(push);
  });
}

TEST(Session, AManagerDropsThePartlyStagedPushOfADeadWorker) {
  run_scenario({}, [](Scenario& scenario) {
    Worker& worker = scenario.open_worker("writer");
    const TrackedRows rows = push_first_step(scenario, worker);
    hold_requests(scenario, worker, Operation::kStage);
    worker.push(rows);
    scenario.train_for(5ms);
    worker.crash();

    Worker& reader = scenario.open_worker("reader");
    scenario.wait_for_success(reader.sync());
    EXPECT_EQ(scenario.count_applied_pushes(reader, rows[1]), 1);
  });
}

TEST(Session, AManagerCompletesTheFullyStagedPushOfASilentWorker) {
  run_scenario({}, [](Scenario& scenario) {
    Worker& worker = scenario.open_worker("writer");
    const TrackedRows rows = push_first_step(scenario, worker);
    worker.crash(CrashKind::kPowerLoss);

    Worker& reader = scenario.open_worker("reader");
    EXPECT_EQ(scenario.count_applied_pushes(reader, rows[1]), 0);
    scenario.wait_for_success(reader.sync());
    EXPECT_EQ(scenario.count_applied_pushes(reader, rows[1]), 1);
  });
}

TEST(Session, AManagerRecoversASilentWorkerAfterMostServersLostPowerWithoutAReplica) {
  for (const uint32_t replica_count : {1, 3}) {
    const ClusterOptions cluster{
        .server_count = replica_count + 1, .spare_count = 5, .range_count = 2, .replica_count = replica_count};
    const auto script = [](Scenario& scenario) {
      Worker& worker = scenario.open_worker("writer");
      const TrackedRows rows = push_first_step(scenario, worker);
      worker.crash(CrashKind::kPowerLoss);
      for (SimulatedServer* server : scenario.cluster.list_live_servers()) {
        if (scenario.cluster.get_map().count_held_ranges(server->info.id) == 0) server->crash(CrashKind::kPowerLoss);
      }
      Worker& reader = scenario.open_worker("reader");
      scenario.wait_for_success(reader.sync());
      EXPECT_EQ(scenario.count_applied_pushes(reader, rows[1]), 1);
    };
    run_scenario({.cluster = cluster}, script, 3);
  }
}

TEST(Session, ASyncFailsOnceALostRangePreventsTheRecoveryThatItAwaits) {
  run_scenario({}, [](Scenario& scenario) {
    Worker& reader = scenario.open_worker("reader");
    Worker& worker = scenario.open_worker("writer");
    scenario.wait_for_success(worker.push({scenario.create_row(2)}));
    worker.crash(CrashKind::kPowerLoss);
    const Call& sync = reader.sync();
    scenario.train_for(100ms);
    scenario.crash_members();
    EXPECT_EQ(scenario.wait_for_call(sync).code, StatusCode::kDataLoss);
  });
}

TEST(Session, AWorkerDiesDuringRecovery) {
  for (const Operation operation : {Operation::kFence, Operation::kResolve}) {
    run_scenario({}, [operation](Scenario& scenario) {
      Worker& first_process = scenario.open_worker("writer");
      push_first_step(scenario, first_process);
      first_process.crash();
      Worker& second_process = scenario.workload.start_worker("writer");
      hold_requests(scenario, second_process, operation);
      scenario.train_for(100ms);
      second_process.crash();
      EXPECT_EQ(scenario.open_worker("writer").get_record().get_open_call().step, 1);
    });
  }
}

TEST(Session, AWorkerThatWasFencedWhilePausedNoticesNothing) {
  run_scenario({}, [](Scenario& scenario) {
    Worker& worker = scenario.open_worker("writer");
    const TrackedRows rows = push_first_step(scenario, worker);
    const RuleId rule = hold_requests(scenario, worker, Operation::kStage);
    const Call& push = worker.push(rows);
    scenario.train_for(5ms);
    worker.pause();
    scenario.train_for(kOwnerSilenceTimeout + 1s);

    scenario.network.remove_rule(rule);
    worker.resume();
    scenario.wait_for_success(push);
    EXPECT_TRUE(take_probe_counts().contains("push_resent_after_recovery"));
  });
}

TEST(Session, APausedWorkerDelaysTheSyncOfAnotherByLessThanTwoSeconds) {
  for (const bool crashes_manager : {false, true}) {
    run_scenario({}, [&](Scenario& scenario) {
      Worker& worker = scenario.open_worker("writer");
      Worker& reader = scenario.open_worker("reader");
      const TrackedRows rows = push_first_step(scenario, worker);
      if (crashes_manager) scenario.cluster.get_manager(0).crash();
      scenario.wait_for_success(worker.push(rows));
      worker.pause();
      const Call& sync = reader.sync();
      scenario.train_for(1950ms);
      EXPECT_TRUE(sync.status);
      EXPECT_EQ(scenario.count_applied_pushes(reader, rows[0]), 2);
      worker.resume();
    });
  }
}

Worker& open_worker_behind_gateway(Scenario& scenario) {
  Worker& worker = scenario.workload.start_worker("writer");
  scenario.network.add_rule({.sources = {&worker.get_host()},
                             .destinations = {&scenario.get_member(kHead).get_host()},
                             .is_bidirectional = true,
                             .effect = RuleEffect::kRefuse});
  scenario.wait_for_success(worker.get_record().get_open_call());
  return worker;
}

TEST(Session, AFailedWorkerBehindAGatewayDelaysTheSyncOfAnotherByLessThanTwoSeconds) {
  for (const bool is_crash : {false, true}) {
    run_scenario({}, [&](Scenario& scenario) {
      Worker& worker = open_worker_behind_gateway(scenario);
      Worker& reader = scenario.open_worker("reader");
      const TrackedRows rows{scenario.create_row()};
      for (int count = 0; count < 2; ++count) scenario.wait_for_success(worker.push(rows));
      if (is_crash) {
        worker.crash();
      } else {
        worker.pause();
      }
      const Call& sync = reader.sync();
      scenario.train_for(1950ms);
      EXPECT_TRUE(sync.status);
      EXPECT_EQ(scenario.count_applied_pushes(reader, rows[0]), 2);
      if (!is_crash) worker.resume();
    });
  }
}

void check_sync_fences_no_waiting_worker(bool uses_gateway) {
  const SimulationOptions options{.cluster = {.server_count = 8, .range_count = 8}, .workload = {.worker_count = 0}};
  run_scenario(options, [&](Scenario& scenario) {
    const std::vector<RangeConfig> ranges = scenario.cluster.get_map().ranges;
    const auto other_range = std::ranges::find_if(ranges, [&](const RangeConfig& range) {
      return std::ranges::none_of(range.members, [&](ServerId member) { return ranges[0].has_member(member); });
    });
    ASSERT_NE(other_range, ranges.end());
    Worker& worker = uses_gateway ? open_worker_behind_gateway(scenario) : scenario.open_worker("writer");
    Worker& reader = scenario.open_worker("reader");
    const TrackedRows rows{scenario.create_row(), scenario.create_row(other_range - ranges.begin())};
    scenario.wait_for_success(worker.push(rows));
    scenario.wait_for_success(worker.flush());

    for (const ServerId member : other_range->members)
      scenario.hold_frames(worker, scenario.cluster.get_server(member));
    worker.push(rows);
    scenario.train_for(50ms);
    const Call& sync = reader.sync();
    EXPECT_FALSE(scenario.wait_for_frame(match_frames(Operation::kFence), 3s));
    EXPECT_FALSE(sync.status);
    scenario.network.remove_all_rules();
    scenario.wait_for_success(sync);
  });
}

TEST(Session, ASyncFencesNoLiveWorkerThatWaitsForAnotherRange) {
  check_sync_fences_no_waiting_worker(/*uses_gateway=*/false);
}

TEST(Session, ASyncFencesNoLiveWorkerBehindAGateway) { check_sync_fences_no_waiting_worker(/*uses_gateway=*/true); }

TEST(Session, LargePushesBeyondTheDiskLimitNeverWaitForEachOtherInACycle) {
  SimulationOptions options{
      .workload = {
          .worker_count = 8, .max_rows_per_call = 12, .max_call_interval = 20ms, .operation_mask = kPushAndPullMask}};
  options.cluster.limits.pending_push_bytes = 1;
  run_scenario(options, [](Scenario& scenario) {
    // Each of two pushes reaches one range first. The second push of a worker has one row per fragment.
    const std::array workers = {&scenario.open_worker("first"), &scenario.open_worker("second")};
    for (Worker* worker : workers) push_first_step(scenario, *worker);
    for (size_t index = 0; index < workers.size(); ++index) {
      scenario.hold_frames(*workers[index], scenario.cluster.get_server(scenario.get_range(index).members.front()));
      workers[index]->push(
          {scenario.create_row(0), scenario.create_row(0), scenario.create_row(1), scenario.create_row(1)});
    }
    scenario.train_for(80ms);
    scenario.network.remove_all_rules();
    for (int count = 0; count < 3; ++count) {
      scenario.expect_progress(5s);
      scenario.train_for(500ms);
    }
  });
}

TEST(Session, ManagersThatCrashAfterAFenceDoNotBlockTheQueueOfLargePushes) {
  SimulationOptions options{.workload = {.worker_count = 0}};
  options.cluster.limits.pending_push_bytes = 1;
  for (const std::vector<uint32_t>& manager_indexes : {std::vector<uint32_t>{0}, {1}, {2}, {0, 1, 2}}) {
    run_scenario(options, [&](Scenario& scenario) {
      const std::array workers = {&scenario.open_worker("first"), &scenario.open_worker("second")};
      for (Worker* worker : workers) push_first_step(scenario, *worker);
      for (size_t index = 0; index < workers.size(); ++index) {
        scenario.hold_frames(*workers[index], scenario.cluster.get_server(scenario.get_range(index).members.front()));
        workers[index]->push(
            {scenario.create_row(0), scenario.create_row(0), scenario.create_row(1), scenario.create_row(1)});
      }
      scenario.scheduler.run_for(80ms);
      scenario.network.remove_all_rules();
      scenario.hold_frames(match_frames(Operation::kResolve));
      scenario.wait_for_delivery(match_frames(Operation::kFence));
      scenario.scheduler.run_for(50ms);
      for (const uint32_t index : manager_indexes) scenario.cluster.get_manager(index).crash();
      // The isolation keeps a RESOLVE that is in flight from arriving.
      scenario.network.remove_all_rules();
      for (const uint32_t index : manager_indexes) scenario.isolate_process(scenario.cluster.get_manager(index));
      scenario.expect_progress(manager_indexes.size() == 1 ? 2s : 12s);
    });
  }
}

TEST(Session, AWorkerWhoseClockIsAheadDoesNotStarveBeyondTheDiskLimit) {
  SimulationOptions options{.workload = {.worker_count = 0}};
  options.cluster.limits.pending_push_bytes = 1;
  run_scenario(options, [](Scenario& scenario) {
    const auto push_rows = [&](Worker& worker) { worker.push({scenario.create_row(), scenario.create_row()}); };
    std::vector<Worker*> workers(8);
    for (size_t index = 0; index < workers.size(); ++index)
      workers[index] = &scenario.open_worker(fmt::format("busy-{}", index));
    Worker& skewed_worker = scenario.open_worker("skewed");
    skewed_worker.step_clock(2000h);
    push_first_step(scenario, skewed_worker);
    for (int iteration = 0; iteration <= 200 || skewed_worker.get_pending_call_count() > 0; ++iteration) {
      ASSERT_LT(iteration, 10'000);
      if (iteration == 200) push_rows(skewed_worker);
      for (Worker* worker : workers) {
        if (worker->get_pending_call_count() == 0) push_rows(*worker);
      }
      scenario.scheduler.run_for(100us);
    }
  });
}

TEST(Session, NewClientsStarveNoWorkerWhoseClockIsAhead) {
  SimulationOptions options{.workload = {.worker_count = 0}};
  options.cluster.limits.pending_push_bytes = 1;
  run_scenario(options, [](Scenario& scenario) {
    const auto push_rows = [&](Worker& worker) { worker.push({scenario.create_row(), scenario.create_row()}); };
    Worker& blocking_worker = scenario.open_worker("blocking");
    Worker& skewed_worker = scenario.open_worker("skewed");
    skewed_worker.step_clock(2000h);
    for (Worker* worker : {&blocking_worker, &skewed_worker}) push_first_step(scenario, *worker);
    // A push that cannot reach range 1 holds the queue of range 0.
    const auto start_stalled_push = [&](Worker& worker) {
      const RuleId rule =
          scenario.hold_frames(worker, scenario.cluster.get_server(scenario.get_range(1).members.front()));
      worker.push({scenario.create_row(0), scenario.create_row(0), scenario.create_row(1)});
      scenario.scheduler.run_for(10ms);
      return rule;
    };
    const RuleId rule = start_stalled_push(blocking_worker);
    push_rows(skewed_worker);
    scenario.scheduler.run_for(10ms);
    Worker& new_worker = scenario.open_worker("new");
    push_first_step(scenario, new_worker);
    start_stalled_push(new_worker);
    ASSERT_EQ(skewed_worker.get_pending_call_count(), 1);
    scenario.network.remove_rule(rule);
    scenario.scheduler.run_for(50ms);
    EXPECT_EQ(skewed_worker.get_pending_call_count(), 0);
  });
}

TEST(Session, AFragmentOfASupersededProcessArrivesAfterItsSequenceWasReused) {
  run_scenario({}, [](Scenario& scenario) {
    Worker& old_process = scenario.open_worker("writer");
    const TrackedRows rows = push_first_step(scenario, old_process);
    const RuleId rule = hold_requests(scenario, old_process, Operation::kStage);
    const Call& old_push = old_process.push(rows);

    Worker& new_process = scenario.open_worker("writer");
    scenario.wait_for_success(new_process.push({rows[1]}));
    scenario.network.remove_rule(rule);
    EXPECT_EQ(scenario.wait_for_call(old_push).code, StatusCode::kSuperseded);
    EXPECT_EQ(scenario.count_applied_pushes(new_process, rows[0]), 1);
  });
}

TEST(Session, ADelayedResolveDropsNoNewerFragment) {
  run_scenario({}, [](Scenario& scenario) {
    const RuleId rule = hold_requests(scenario, scenario.workload.start_worker("writer"), Operation::kResolve);
    scenario.train_for(100ms);
    Worker& new_process = scenario.open_worker("writer");
    const TrackedRows rows = push_first_step(scenario, new_process);
    scenario.network.remove_rule(rule);
    scenario.train_for(5ms);
    EXPECT_EQ(scenario.count_applied_pushes(new_process, rows[0]), 1);
  });
}

TEST(Session, APushThatIsRefusedForMemoryAffectsNoLaterPush) {
  run_scenario({}, [](Scenario& scenario) {
    Worker& worker = scenario.open_worker("writer");
    const TrackedRows rows = push_first_step(scenario, worker);
    scenario.wait_for_success(worker.flush());
    scenario.exhaust_memory(scenario.get_member(kHead));

    const Call& refused_push = worker.push({scenario.create_row(0), rows[1]});
    const Call& later_push = worker.push(rows);
    EXPECT_EQ(scenario.wait_for_call(refused_push).code, StatusCode::kResourceExhausted);
    scenario.wait_for_success(later_push);
    EXPECT_EQ(scenario.count_applied_pushes(worker, rows[1]), 2);
  });
}

TEST(Session, WithRangeAtomicityALateCommitOfARefusedPushHidesNoPushOfTheNextProcess) {
  run_scenario({.workload = {.atomicity = Atomicity::kRange}}, [](Scenario& scenario) {
    Worker& old_process = scenario.open_worker("writer");
    scenario.exhaust_memory(scenario.get_member(kHead));
    EXPECT_EQ(scenario.wait_for_call(old_process.push({scenario.create_row(0)})).code, StatusCode::kResourceExhausted);
    hold_requests(scenario, old_process, Operation::kPull);
    old_process.pull({scenario.create_row(0)});

    Worker& new_process = scenario.open_worker("writer");
    scenario.end_faults();
    scenario.train_for(10ms);
    TrackedRow* row = scenario.create_row(0);
    scenario.wait_for_success(new_process.push({row}));
    EXPECT_EQ(scenario.count_applied_pushes(new_process, row), 1);
  });
}

}  // namespace
}  // namespace chainps::simulation
