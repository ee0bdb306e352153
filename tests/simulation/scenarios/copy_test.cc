#include <gtest/gtest-spi.h>

#include "base/test_hooks.h"
#include "scenarios/scenario.h"
#include "workload/row_encoding.h"

namespace chainps::simulation {
namespace {

const SimulationOptions kSlowCopy{.cluster = {.range_count = 1, .limits = {.copy_window_bytes = 1}},
                                  .workload = {.initial_row_count = 400},
                                  .checks_latency = true};

using CopyStage = testing::TestWithParam<FrameType>;
INSTANTIATE_TEST_SUITE_P(Frames, CopyStage,
                         testing::Values(FrameType::kSync, FrameType::kStreamBegin, FrameType::kStreamChunk,
                                         FrameType::kStreamApply, FrameType::kStreamEcho, FrameType::kStreamEnd));

TEST_P(CopyStage, SourceCrashes) {
  run_scenario(kSlowCopy, [](Scenario& scenario) {
    SimulatedServer& source = scenario.get_member(kTail);
    scenario.get_member(kHead).crash();
    scenario.wait_for_delivery(match_frames(GetParam()));
    source.crash();
  });
}

TEST_P(CopyStage, JoinerCrashes) {
  run_scenario(kSlowCopy, [](Scenario& scenario) {
    scenario.get_member(kHead).crash();
    scenario.wait_for_delivery(match_frames(GetParam()));
    scenario.get_joiner().crash();
  });
}

TEST_P(CopyStage, StreamBreaks) {
  run_scenario(kSlowCopy, [](Scenario& scenario) {
    scenario.get_member(kHead).crash();
    scenario.wait_for_delivery(match_frames(GetParam()));
    scenario.network.reset_connections(scenario.get_joiner().get_host(), {});
  });
}

TEST(Copy, ContinuesAfterItsSourceCrashesOrItsStreamBreaks) {
  for (const bool crashes_source : {true, false}) {
    SimulationOptions options = kSlowCopy;
    options.workload.new_row_percent = 0;
    run_scenario(options, [&](Scenario& scenario) {
      SimulatedServer& source = scenario.get_member(kTail);
      scenario.get_member(kHead).crash();
      for (int count = 0; count < 200; ++count) scenario.wait_for_delivery(match_frames(FrameType::kStreamChunk));
      SimulatedServer& joiner = scenario.get_joiner();
      const auto get_row_count = [&] {
        const Role* role = joiner.find_role(scenario.get_range());
        return role != nullptr && role->get_log() != nullptr ? role->get_log()->get_state().tables.get_row_count() : 0;
      };
      const Epoch epoch = scenario.get_range().epoch;
      const uint64_t row_count = get_row_count();
      ASSERT_GE(row_count, 100);
      crashes_source ? source.crash() : scenario.network.reset_connections(joiner.get_host(), {});
      scenario.wait_until("the next epoch", [&] { return scenario.get_range().epoch > epoch; });
      // Copying those rows again would take one chunk each.
      for (int count = 0; count < 60; ++count) scenario.wait_for_delivery(match_frames(FrameType::kStreamChunk));
      EXPECT_GT(get_row_count(), row_count);
    });
  }
}

TEST(Copy, JoinerRestartsBetweenItsReportAndItsPromotion) {
  run_scenario(kSlowCopy, [](Scenario& scenario) {
    scenario.get_member(kHead).crash();
    scenario.wait_for_delivery(match_frames(FrameType::kStreamEnd));
    SimulatedServer& joiner = scenario.get_joiner();
    scenario.scheduler.run_for(NetworkOptions{}.max_latency);
    scenario.cluster.restart_server(joiner);
  });
}

TEST(Copy, IncludesTablesAndRowsCreatedMeanwhile) {
  run_scenario(kSlowCopy, [](Scenario& scenario) {
    Worker& worker = scenario.open_worker("writer");
    scenario.get_member(kMiddle).crash();
    scenario.wait_for_delivery(match_frames(FrameType::kStreamChunk));
    scenario.wait_for_success(scenario.workload.create_table(worker, make_tracked_table_spec("late")));
    while (!scenario.get_range().joiners.empty()) {
      scenario.wait_for_success(worker.push({scenario.create_row(), scenario.create_row(), scenario.create_row()}));
    }
    EXPECT_TRUE(take_probe_counts().contains("row_created_during_copy"));
  });
}

TEST(Copy, AnEvictedMemberRejoinsAndThenReceivesTheMapThatRemovedIt) {
  run_scenario(kSlowCopy, [](Scenario& scenario) {
    SimulatedServer& server = scenario.get_member(kMiddle);
    const RuleId isolation = scenario.isolate_process(server);
    scenario.wait_for_eviction(server);
    scenario.wait_for_repair();
    const RuleId delayed_manager = scenario.hold_frames(scenario.cluster.get_manager(0), server);
    scenario.network.remove_rule(isolation);
    scenario.wait_until("its promotion", [&] { return scenario.get_range().has_member(server.info.id); });
    scenario.network.remove_rule(delayed_manager);
    scenario.train_for(100ms);
    EXPECT_TRUE(scenario.cluster.is_repaired());
  });
}

TEST(Copy, TheEpochChangesAgainBeforeSyncEnds) {
  run_scenario(kSlowCopy, [](Scenario& scenario) {
    SimulatedServer& head = scenario.get_member(kHead);
    scenario.hold_frames(head, scenario.get_member(kTail), match_frames(FrameType::kSync));
    scenario.get_member(kMiddle).crash();
    scenario.wait_for_delivery(match_frames(FrameType::kLogOffer));
    scenario.train_for(1ms);
    head.crash();
  });
}

TEST(Copy, ARangeIsNotReportedLostWhileTheReportOfACaughtUpJoinerIsInFlight) {
  run_scenario(kSlowCopy, [](Scenario& scenario) {
    scenario.get_member(kHead).crash();
    scenario.wait_for_delivery(match_frames(FrameType::kStreamBegin));
    scenario.hold_frames(match_frames(FrameType::kServerHeartbeat));
    scenario.wait_for_delivery(match_frames(FrameType::kStreamEnd));
    scenario.crash_members();
    scenario.train_for(100ms);
    EXPECT_FALSE(scenario.get_range().is_lost);
    scenario.end_faults();
    scenario.expect_progress();
  });
}

TEST(Copy, ARangeIsReportedLostIfEveryMemberCrashesBeforeTheCopyEnds) {
  run_scenario(kSlowCopy, [](Scenario& scenario) {
    scenario.get_member(kHead).crash();
    scenario.wait_for_delivery(match_frames(FrameType::kStreamChunk));
    scenario.crash_members();
    scenario.wait_until("the report of the loss", [&] { return scenario.get_range().is_lost; });
  });
}

/// Delivers a whole copy stream after its epoch has ended, and withholds the stream of the next epoch.
void deliver_stale_stream(Scenario& scenario) {
  const RuleId rule = scenario.hold_frames(match_frames(FrameType::kStreamBegin));
  for (int count = 0; count < 2; ++count) {
    SimulatedServer& head = scenario.get_member(kHead);
    head.crash();
    scenario.wait_for_eviction(head);
    scenario.train_for(10ms);
  }
  scenario.hold_frames([epoch = scenario.get_range().epoch](const Buffer& frame) {
    return get_frame_type(frame) == FrameType::kStreamBegin && get_header<ChainHeader>(frame).epoch == epoch;
  });
  scenario.network.remove_rule(rule);
  scenario.wait_for_delivery(match_frames(FrameType::kStreamEnd));
  EXPECT_EQ(scenario.get_joiner().find_role(scenario.get_range())->get_phase(), ReplicaPhase::kCopying);
}

TEST(Copy, AJoinerIgnoresTheStreamOfAnEarlierEpoch) {
  static const SimulationOptions kOptions{.cluster = {.range_count = 1, .limits = {}}};
  run_scenario(kOptions, deliver_stale_stream);
  set_seeded_bug("no_epoch_check");
  EXPECT_NONFATAL_FAILURE(run_scenario(kOptions, deliver_stale_stream, 1), "kCopying");
  set_seeded_bug("");
}

TEST(Copy, LargeSnapshotMessagesOfManyRangesAreEncodedInSeveralIterations) {
  SimulationOptions options{.cluster = {.server_count = 3, .spare_count = 1, .range_count = 12, .max_thread_count = 1},
                            .checks_latency = true};
  options.cluster.limits.stream_start_bytes = 1;
  run_scenario(options, [](Scenario& scenario) {
    take_probe_counts();
    scenario.get_member(kHead).crash();
    scenario.wait_for_repair();
    EXPECT_TRUE(take_probe_counts().contains("stream_start_deferred"));
  });
}

}  // namespace
}  // namespace chainps::simulation
