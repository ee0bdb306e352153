#include "base/test_hooks.h"
#include "scenarios/scenario.h"

namespace chainps::simulation {
namespace {

Buffer make_barrier_request() { return make_request({.operation = Operation::kBarrier}); }

using FaultyMember = testing::TestWithParam<ChainPosition>;
INSTANTIATE_TEST_SUITE_P(Members, FaultyMember, testing::Values(kHead, kMiddle, kTail));

TEST_P(FaultyMember, AnswersNoStaleReadAfterItsEviction) {
  run_scenario({}, [](Scenario& scenario) {
    Worker& writer = scenario.open_worker("writer");
    Worker& stale_reader = scenario.open_worker("reader");
    const RuleId no_new_map = scenario.network.add_rule(
        {.sources = {&stale_reader.get_host()}, .frame_filter = match_frames(FrameType::kMapRequest)});
    stale_reader.pause();
    SimulatedServer& member = scenario.get_member(GetParam());
    member.pause();
    scenario.wait_for_eviction(member);
    TrackedRow* row = scenario.create_row();
    scenario.wait_for_success(writer.push({row}));
    scenario.wait_for_success(writer.flush());

    member.resume();
    stale_reader.resume();
    scenario.scheduler.schedule_task(100ms, [&] { scenario.network.remove_rule(no_new_map); });
    EXPECT_EQ(scenario.count_applied_pushes(stale_reader, row), 1);
    scenario.train_for(100ms);
  });
}

TEST_P(FaultyMember, BehindARefusingFirewallIsNotDeclaredCrashed) {
  run_scenario({.checks_latency = true}, [](Scenario& scenario) {
    const SimulatedServer& member = scenario.get_member(GetParam());
    scenario.isolate_process(member, RuleEffect::kRefuse);
    scenario.network.reset_connections(member.get_host(), {});
    scenario.wait_for_eviction(member);
    EXPECT_NE(scenario.get_range().find_former_member(member.info.id), nullptr);
    scenario.expect_progress();
  });
}

TEST_P(FaultyMember, ThatIsSlowButAliveIsReplaced) {
  run_scenario({}, [](Scenario& scenario) {
    SimulatedServer& member = scenario.get_member(GetParam());
    scenario.network.add_rule(
        {.sources = {&member.get_host()}, .is_bidirectional = true, .effect = RuleEffect::kDelay, .delay = 200ms});
    scenario.wait_for_eviction(member);
    scenario.expect_progress();
  });
}

TEST_P(FaultyMember, ThatHearsNoManagerLearnsEpochsFromItsNeighbours) {
  run_scenario({.checks_latency = true}, [](Scenario& scenario) {
    for (uint32_t index = 0; index < Cluster::kManagerCount; ++index) {
      scenario.hold_frames(scenario.cluster.get_manager(index), scenario.get_member(GetParam()));
    }
    scenario.get_member(GetParam() == kMiddle ? kHead : kMiddle).crash();
    scenario.wait_for_repair();
  });
}

TEST(Partition, ACutChainLinkIsBypassedWhileHeartbeatsPass) {
  for (const auto& [cuts_downstream, cuts_upstream] : {std::pair(true, false), {false, true}, {true, true}}) {
    run_scenario({.checks_latency = true},
                 [downstream = cuts_downstream, upstream = cuts_upstream](Scenario& scenario) {
                   if (downstream) scenario.hold_frames(scenario.get_member(kHead), scenario.get_member(kMiddle));
                   if (upstream) scenario.hold_frames(scenario.get_member(kMiddle), scenario.get_member(kHead));
                   scenario.train_for(8s);
                 });
  }
}

TEST(Partition, AWorkerThatIsCutFromTheTailIsAnsweredThroughTheHead) {
  run_scenario({.cluster = {.range_count = 1}, .checks_latency = true}, [](Scenario& scenario) {
    Worker& worker = scenario.open_worker("writer");
    scenario.hold_frames(scenario.get_member(kTail), worker);
    TrackedRow* row = scenario.create_row();
    scenario.wait_for_success(worker.push({row}));
    EXPECT_EQ(scenario.count_applied_pushes(worker, row), 1);
    EXPECT_TRUE(take_probe_counts().contains("relayed_reply"));
  });
}

TEST(Partition, ALinkThatLosesEntriesReconnectsWithinItsEpoch) {
  run_scenario({.checks_latency = true}, [](Scenario& scenario) {
    const MapVersion version = scenario.cluster.get_map().version;
    const SimulatedServer& middle = scenario.get_member(kMiddle);
    const SimulatedServer& tail = scenario.get_member(kTail);
    const RuleId rule = scenario.hold_frames(middle, tail, match_frames(Operation::kStage));
    scenario.train_for(400ms);
    scenario.network.reset_connections(middle.get_host(), {&tail.get_host()});
    scenario.network.remove_rule(rule);
    scenario.expect_progress();
    EXPECT_EQ(scenario.cluster.get_map().version, version);
  });
}

TEST(Partition, DelayedHeartbeatsEvictNobody) {
  run_scenario({.checks_latency = true}, [](Scenario& scenario) {
    const MapVersion version = scenario.cluster.get_map().version;
    scenario.network.add_rule({.sources = {&scenario.get_member(kTail).get_host()},
                               .effect = RuleEffect::kDelay,
                               .delay = 2s,
                               .frame_filter = match_frames(FrameType::kServerHeartbeat)});
    for (SimulatedServer* server : scenario.cluster.list_live_servers()) server->set_iteration_duration(20ms);
    scenario.train_for(4s);
    EXPECT_EQ(scenario.cluster.get_map().version, version);
  });
}

TEST(Partition, TheLastReachableServerAnswersRetry) {
  run_scenario({.cluster = {.server_count = 3}}, [](Scenario& scenario) {
    scenario.isolate_process(scenario.get_member(kMiddle));
    scenario.isolate_process(scenario.get_member(kTail));
    for (int attempt = 0; attempt < 3; ++attempt) {
      EXPECT_EQ(scenario.raw_client.call_head(scenario.cluster.get_map(), scenario.get_range(), make_barrier_request()),
                ReplyCode::kRetry);
      scenario.train_for(1s);
    }
  });
}

TEST(Partition, TwoMembersThatAreCutFromTheirJoinerKeepServing) {
  run_scenario({.cluster = {.server_count = 6, .range_count = 6}}, [](Scenario& scenario) {
    SimulatedServer& head = scenario.get_member(kHead);
    for (const SimulatedServer* server : scenario.cluster.list_live_servers()) {
      if (scenario.get_range().has_member(server->info.id)) continue;
      for (const ChainPosition source : {kMiddle, kTail}) {
        scenario.hold_frames(scenario.get_member(source), *server, match_frames(FrameType::kStreamEnd));
      }
    }
    head.crash();
    scenario.wait_for_eviction(head);
    const std::vector<ServerId> members = scenario.get_range().members;
    for (const SimulatedServer* server : scenario.cluster.list_live_servers()) {
      if (contains_value(members, server->info.id)) continue;
      for (const ServerId member : members) {
        scenario.network.add_rule({.sources = {&server->get_host()},
                                   .destinations = {&scenario.cluster.get_server(member).get_host()},
                                   .is_bidirectional = true});
      }
    }
    scenario.train_for(5s);
    const MapVersion version = scenario.cluster.get_map().version;
    scenario.train_for(5s);
    EXPECT_EQ(scenario.cluster.get_map().version, version);
    EXPECT_EQ(scenario.raw_client.call_head(scenario.cluster.get_map(), scenario.get_range(), make_barrier_request()),
              ReplyCode::kOk);
  });
}

TEST(Partition, TrainingContinuesAfterACrashOnTheEvictedSideOfACut) {
  for (uint32_t crashed_index = 0; crashed_index < 4; ++crashed_index) {
    run_scenario({.cluster = {.server_count = 8, .range_count = 8}}, [&](Scenario& scenario) {
      const std::vector<ServerId> ring = scenario.cluster.get_map().ring;
      for (const ServerId first : std::span(ring).first(4)) {
        for (const ServerId second : std::span(ring).last(4)) {
          scenario.network.add_rule({.sources = {&scenario.cluster.get_server(first).get_host()},
                                     .destinations = {&scenario.cluster.get_server(second).get_host()},
                                     .is_bidirectional = true});
        }
      }
      std::vector<ServerId> evicted;
      scenario.wait_until("the eviction of one side", [&] {
        evicted = ring;
        std::erase_if(evicted, std::bind_front(&ClusterMap::is_available, &scenario.cluster.get_map()));
        return evicted.size() >= 4;
      });
      scenario.train_for(scenario.scheduler.get_random().draw_duration(1ms, 500ms));
      scenario.cluster.get_server(evicted[crashed_index])
          .crash(scenario.scheduler.get_random().draw_boolean() ? CrashKind::kPowerLoss : CrashKind::kProcessExit);
      for (int round = 0; round < 10; ++round) {
        scenario.expect_progress(5s);
        scenario.train_for(500ms);
      }
    });
  }
}

TEST(Partition, AnIsolatedServerDoesNotKeepOutTheTwoOthers) {
  run_scenario({.cluster = {.server_count = 3}}, [](Scenario& scenario) {
    const auto cut_link = [&](const SimulatedServer& first, const SimulatedServer& second) {
      scenario.network.add_rule(
          {.sources = {&first.get_host()}, .destinations = {&second.get_host()}, .is_bidirectional = true});
    };
    SimulatedServer& head = scenario.get_member(kHead);
    SimulatedServer& middle = scenario.get_member(kMiddle);
    SimulatedServer& tail = scenario.get_member(kTail);
    middle.pause();
    scenario.wait_for_eviction(middle);
    cut_link(head, tail);
    scenario.train_for(3s);
    ASSERT_NE(scenario.cluster.get_map().is_available(head.info.id),
              scenario.cluster.get_map().is_available(tail.info.id));
    cut_link(scenario.cluster.get_map().is_available(head.info.id) ? head : tail, middle);
    middle.resume();
    scenario.expect_progress(5s);
  });
}

TEST(Partition, AWorkerReplacesAHalfOpenHandshakeWithTheHead) {
  run_scenario({.checks_latency = true}, [](Scenario& scenario) {
    SimulatedServer& head = scenario.get_member(kHead);
    head.pause();  // Its kernel still accepts the connection.
    const Worker& worker = scenario.workload.start_worker("late");
    scenario.train_for(50ms);
    const RuleId rule = scenario.network.add_rule(
        {.sources = {&head.get_host()}, .destinations = {&worker.get_host()}, .effect = RuleEffect::kRefuse});
    head.resume();
    scenario.train_for(10ms);
    scenario.network.remove_rule(rule);
  });
}

TEST(Partition, AReplyOnAHalfOpenConnectionCostsNoTimeout) {
  run_scenario({.cluster = {.range_count = 1, .replica_count = 1}}, [](Scenario& scenario) {
    Worker& worker = scenario.open_worker("reader");
    TrackedRow* row = scenario.create_row();
    // The refusal resets only the worker's end of the connection.
    const RuleId rule = scenario.network.add_rule({.sources = {&worker.get_host()}, .effect = RuleEffect::kRefuse});
    worker.pull({row});
    scenario.scheduler.run_for(1ms);
    scenario.network.remove_rule(rule);
    for (int count = 0; count < 3; ++count) {
      worker.pull({row});
      scenario.expect_progress(200ms);
    }
  });
}

}  // namespace
}  // namespace chainps::simulation
