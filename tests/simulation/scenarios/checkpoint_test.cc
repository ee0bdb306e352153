#include "membership/store/stored_record.h"
#include "scenarios/checkpoint_steps.h"
#include "scenarios/scenario.h"
#include "wire/codec.h"

// Simulation::finish() checks the cut of every checkpoint that was confirmed.
namespace chainps::simulation {
namespace {

FrameFilter match_phase(CheckpointPhase phase) {
  return [phase](const Buffer& frame) {
    const auto request = decode_message<CheckpointRequest>(frame);
    return request && request->phase == phase;
  };
}

TEST(Checkpoint, HoldsWholePushesWhileRowsAreCreatedAndAPushIsAborted) {
  run_scenario(
      {.workload = {.new_row_percent = 60}},
      [](Scenario& scenario) {
        Worker& worker = scenario.open_worker("aborted");
        const Checkpointer& checkpointer = scenario.start_checkpoint({});
        scenario.train_for(scenario.scheduler.get_random().draw_duration(10ms, 80ms));
        scenario.hold_frames(worker, scenario.get_member(kHead));
        worker.push({scenario.create_row(0), scenario.create_row(1)});
        scenario.train_for(5ms);
        worker.crash(CrashKind::kPowerLoss);
        scenario.open_worker("aborted").push({scenario.create_row(0), scenario.create_row(1)});
        EXPECT_EQ(wait_for_checkpoint(scenario, checkpointer), StatusCode::kOk);
      },
      50);
}

// Range 0 reaches its stop mark before the first push, and range 1 after the second.
TEST(Checkpoint, HoldsAPushThatASyncPutBeforeAnIncludedOne) {
  const auto script = [&](Scenario& scenario) {
    Worker& first = scenario.open_worker("first");
    Worker& second = scenario.open_worker("second");
    const Checkpointer& checkpointer = scenario.start_checkpoint({.is_shared = true});
    const auto is_stop_request = [](const Buffer& frame) {
      const auto request = decode_message<CheckpointRequest>(frame);
      return request && request->phase == CheckpointPhase::kStop;
    };
    const SimulatedServer& late_head = scenario.cluster.get_server(scenario.get_range(1).members.front());
    const RuleId rule = scenario.hold_frames(checkpointer, late_head, is_stop_request);
    scenario.wait_for_delivery(is_stop_request);
    scenario.scheduler.run_for(20ms);

    first.push({scenario.create_row(0)});
    scenario.wait_for_success(first.sync());
    second.push({scenario.create_row(1)});
    scenario.wait_for_success(second.flush());
    scenario.scheduler.run_for(20ms);  // The head applies the commit after the tail has answered it.
    scenario.network.remove_rule(rule);
    scenario.wait_until("the end of the checkpoint",
                        [&] { return checkpointer.coordinator.get_outcome().has_value(); });

    Cut cut;
    cut.add_commits(checkpointer.coordinator.get_manifest().cut);
    EXPECT_TRUE(cut.contains_push(hash_worker_name("second"), second.get_session().get_commit().sequence));
    EXPECT_TRUE(cut.contains_push(hash_worker_name("first"), first.get_session().get_commit().sequence));
  };
  run_scenario({.cluster = {.range_count = 2}, .workload = {.worker_count = 0}}, script);
}

TEST(Checkpoint, CompletesAmidMergedPushesAlthoughItsCutTakesSeconds) {
  SimulationOptions options{.workload = {.atomicity = Atomicity::kRange}};
  options.workload.merge_pushes = true;
  options.workload.worker_count = 3;
  options.cluster.limits.merge_delay = 5ms;
  const auto script = [](Scenario& scenario) {
    const Checkpointer& checkpointer = scenario.start_checkpoint({});
    const auto is_sync_request = [](const Buffer& frame) {
      const auto request = decode_message<CheckpointRequest>(frame);
      return request && request->phase == CheckpointPhase::kSync;
    };
    const RuleId rule = scenario.hold_frames(is_sync_request);
    scenario.train_for(2s);
    scenario.network.remove_rule(rule);
    const Status status = wait_for_attempt(scenario, checkpointer);
    EXPECT_TRUE(status.is_ok() || status.message == "a table was dropped during the cut") << status.message;
  };
  run_scenario(options, script, 3);
}

TEST(Checkpoint, ItsManifestMayBeLargerThanARequest) {
  const auto script = [](Scenario& scenario) {
    std::vector<SessionRecord> records(2 * kMaxRequestBytes / sizeof(WorkerCommit));
    for (uint64_t id = 0; SessionRecord& record : records) record = {.worker = WorkerId{++id}, .commit = {1, 1}};
    for (const ChainPosition position : {kHead, kMiddle, kTail}) {
      SessionTable& sessions =
          scenario.get_member(position).find_role(scenario.get_range())->get_log()->get_state().sessions;
      sessions.restore_records(records, sessions.get_owner_floor(), sessions.get_deleted_bounds());
    }
    scenario.hold_frames([](const Buffer& frame) {
      return get_frame_type(frame) == FrameType::kCheckpointRequest && frame.size() > kMaxRequestBytes;
    });
    const Checkpointer& checkpointer = scenario.start_checkpoint({});
    EXPECT_EQ(wait_for_checkpoint(scenario, checkpointer), StatusCode::kOk);
    EXPECT_GE(checkpointer.coordinator.get_manifest().cut.size(), records.size());
  };
  run_scenario({.cluster = {.range_count = 1}}, script, 1);
}

TEST(Checkpoint, FailsOnAFullDiskOrACrashWithoutHarmingTrainingOrThePreviousOne) {
  run_scenario({.checks_latency = true}, [](Scenario& scenario) {
    VirtualDisk& disk = scenario.cluster.checkpoint_disk;
    EXPECT_EQ(wait_for_checkpoint(scenario, scenario.start_checkpoint({})), StatusCode::kOk);
    const size_t file_count = disk.files.size();

    disk.capacity_bytes = disk.count_used_bytes() * 3 / 2;
    EXPECT_EQ(wait_for_checkpoint(scenario, scenario.start_checkpoint({})), StatusCode::kIoError);
    EXPECT_EQ(disk.files.size(), file_count);
    disk.capacity_bytes = SIZE_MAX;

    const Checkpointer& interrupted = scenario.start_checkpoint({});
    scenario.wait_for_delivery(match_phase(CheckpointPhase::kStop));
    scenario.get_member(kTail).crash(CrashKind::kPowerLoss);
    EXPECT_EQ(wait_for_checkpoint(scenario, interrupted), StatusCode::kUnavailable);
    scenario.wait_for_repair();
    EXPECT_EQ(wait_for_checkpoint(scenario, scenario.start_checkpoint({})), StatusCode::kOk);
  });
}

TEST(Checkpoint, SurvivesACrashAfterItsFirstFileWithoutHarmingTraining) {
  run_scenario({.checks_latency = true}, [](Scenario& scenario) {
    const Checkpointer& checkpointer = scenario.start_checkpoint({});
    scenario.wait_until("the first file", [&] { return !scenario.cluster.checkpoint_disk.files.empty(); });
    scenario.get_member(kTail).crash(CrashKind::kPowerLoss);
    EXPECT_EQ(wait_for_checkpoint(scenario, checkpointer), StatusCode::kOk);
  });
}

TEST(Checkpoint, ScansOnlyTheRangesOfAFailedServerAgain) {
  for (const bool is_shared : {true, false}) {
    int completed_count = 0;
    run_scenario({.cluster = {.range_count = 6}}, [&](Scenario& scenario) {
      const auto& files = scenario.cluster.checkpoint_disk.files;
      SimulatedServer& server = scenario.get_member(kHead);
      const Checkpointer& checkpointer = scenario.start_checkpoint({.is_shared = is_shared});
      scenario.hold_frames(server, checkpointer, match_frames(FrameType::kCheckpointResponse));
      scenario.wait_until("all files", [&] { return files.size() == (is_shared ? 6 : 18); });
      const auto earlier_files = files;
      server.crash(CrashKind::kPowerLoss);
      const Status status = wait_for_attempt(scenario, checkpointer);
      if (status.message == "a table was dropped during the cut") return;
      ASSERT_TRUE(status.is_ok()) << status.message;
      ++completed_count;

      const Manifest& manifest = checkpointer.coordinator.get_manifest();
      size_t file_count = 1;
      for (const std::vector<RangeFile>& copies : manifest.ranges) file_count += copies.size();
      EXPECT_EQ(files.size(), file_count);
      for (const auto& [path, file] : earlier_files) {
        const bool is_abandoned = path.find(fmt::format("{:016x}", to_underlying(server.info.id))) != std::string::npos;
        EXPECT_EQ(files.contains(path) ? files.at(path) : nullptr, is_abandoned ? nullptr : file) << path;
      }
      scenario.network.remove_all_rules();
    });
    EXPECT_GT(completed_count, 0);
  }
}

TEST(Checkpoint, HoldsATableThatTheCatalogHasLost) {
  run_scenario(
      {},
      [](Scenario& scenario) {
        // In some seeds, no heartbeat has passed the new table to a server's registry yet.
        VirtualStore& store = scenario.cluster.get_store();
        VirtualStore::Records snapshot = store.records;
        snapshot.erase(get_catalog_page_key(0));
        store.restore_snapshot(snapshot);
        for (uint32_t index = 0; index < Cluster::kManagerCount; ++index) scenario.cluster.restart_manager(index);
        EXPECT_EQ(wait_for_checkpoint(scenario, scenario.start_checkpoint({})), StatusCode::kOk);
        // Creating a lost table again finds its rows.
        Worker& worker = scenario.open_worker("creator");
        for (const TableRecord* table : std::vector(scenario.workload.get_tracked_tables()))
          scenario.wait_for_success(scenario.workload.create_table(worker, table->spec));
      },
      30);
}

TEST(Checkpoint, FailsIfAServerAbandonsItDuringTheCatalogRequest) {
  run_scenario(
      {},
      [](Scenario& scenario) {
        const Checkpointer& checkpointer = scenario.start_checkpoint({});
        for (uint32_t index = 0; index < Cluster::kManagerCount; ++index)
          scenario.hold_frames(scenario.cluster.get_manager(index), checkpointer,
                               match_frames(FrameType::kTableResponse));
        scenario.train_for(500ms);
        scenario.get_member(kHead).step_clock(2 * kCheckpointSilenceTimeout);
        scenario.wait_for_delivery([](const Buffer& frame) {
          const auto response = decode_message<CheckpointResponse>(frame);
          return response && !response->status.is_ok();
        });
        scenario.network.remove_all_rules();
        EXPECT_EQ(wait_for_checkpoint(scenario, checkpointer), StatusCode::kUnavailable);
      },
      30);
}

TEST(Checkpoint, CompletesWithoutAServerThatFailsDuringPublication) {
  for (const bool is_shared : {true, false}) {
    run_scenario({.workload = {.worker_count = 0}}, [&](Scenario& scenario) {
      const Checkpointer& checkpointer = scenario.start_checkpoint({.is_shared = is_shared});
      SimulatedServer& server = scenario.cluster.get_server(scenario.cluster.get_map().servers.front().info.id);
      scenario.hold_frames(checkpointer, server, match_phase(CheckpointPhase::kPublish));
      scenario.wait_for_delivery(match_phase(CheckpointPhase::kPublish));
      server.crash();
      EXPECT_EQ(wait_for_checkpoint(scenario, checkpointer), StatusCode::kOk);
      scenario.network.remove_all_rules();
    });
  }
}

TEST(Checkpoint, ALateAttemptNeitherReplacesNorRemovesAManifest) {
  run_scenario({.workload = {.worker_count = 0}}, [](Scenario& scenario) {
    const Checkpointer& first = scenario.start_checkpoint({.is_shared = true});
    const RuleId rule = scenario.hold_frames(match_phase(CheckpointPhase::kPublish));
    scenario.wait_until("the synced files", [&] { return !first.coordinator.get_manifest().ranges.empty(); });
    scenario.scheduler.run_for(200ms);
    // The content stands for the manifest of an attempt that has finished meanwhile.
    VirtualDisk& disk = scenario.cluster.checkpoint_disk;
    const std::string path = fmt::format("{}/{}", first.options.directory, kManifestName);
    const auto manifest = std::make_shared<VirtualDisk::File>(VirtualDisk::File{{std::byte{1}}, 1, true});
    disk.files[path] = manifest;
    scenario.network.remove_rule(rule);
    EXPECT_EQ(wait_for_checkpoint(scenario, first), StatusCode::kConflict);
    ASSERT_TRUE(disk.files.contains(path));
    EXPECT_EQ(disk.files.at(path), manifest);
  });
}

TEST(Checkpoint, FailsIfItsCoordinatorWasPausedWhileAnotherOneRan) {
  run_scenario({.workload = {.worker_count = 0}}, [](Scenario& scenario) {
    // The barrier after the scan stays pending, so the coordinator's keep-alives still ask for the scan.
    scenario.hold_frames(match_frames(Operation::kBarrier));
    Checkpointer& paused = scenario.start_checkpoint({});
    scenario.scheduler.run_for(1s);
    paused.pause();
    scenario.scheduler.run_for(kCheckpointSilenceTimeout + 1s);
    Checkpointer& other = scenario.start_checkpoint({});
    scenario.scheduler.run_for(1s);
    other.crash();
    scenario.scheduler.run_for(1s);
    paused.resume();
    scenario.scheduler.run_for(1s);
    scenario.network.remove_all_rules();
    EXPECT_EQ(wait_for_checkpoint(scenario, paused), StatusCode::kUnavailable);
  });
}

TEST(Checkpoint, FailsIfATableIsDroppedAfterItsCut) {
  run_scenario({.workload = {.worker_count = 0}}, [](Scenario& scenario) {
    Worker& worker = scenario.open_worker("dropper");
    const TableSpec spec{.name = "old", .dim = 1};
    scenario.wait_for_success(worker.request_tables(TableAction::kCreate, spec, [](const TableRecord&) {}));
    const Checkpointer& checkpointer = scenario.start_checkpoint({});
    const RuleId rule = scenario.hold_frames(match_phase(CheckpointPhase::kSync));
    scenario.wait_for_delivery(match_phase(CheckpointPhase::kStop));
    scenario.scheduler.run_for(200ms);
    scenario.wait_for_success(worker.request_tables(TableAction::kDrop, spec, [](const TableRecord&) {}));
    scenario.network.remove_rule(rule);
    EXPECT_EQ(wait_for_attempt(scenario, checkpointer).code, StatusCode::kUnavailable);
  });
}

TEST(Checkpoint, ToASlowDiskDelaysNoCall) {
  run_scenario({.checks_latency = true}, [](Scenario& scenario) {
    scenario.cluster.checkpoint_disk.min_latency = scenario.cluster.checkpoint_disk.max_latency = 3s;
    EXPECT_EQ(wait_for_checkpoint(scenario, scenario.start_checkpoint({.is_shared = true})), StatusCode::kOk);
  });
}

TEST(Checkpoint, LeavesNoFilesIfItsCoordinatorFallsSilent) {
  run_scenario({}, [](Scenario& scenario) {
    Checkpointer& checkpointer = scenario.start_checkpoint({});
    scenario.wait_until("the first file", [&] { return !scenario.cluster.checkpoint_disk.files.empty(); });
    checkpointer.crash(CrashKind::kPowerLoss);
    scenario.train_for(kCheckpointSilenceTimeout + 1s);
    scenario.expect_progress();
    EXPECT_TRUE(scenario.cluster.checkpoint_disk.files.empty());
  });
}

}  // namespace
}  // namespace chainps::simulation
