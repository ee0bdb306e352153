#include "checkpoint/handover.h"

#include "cluster/checkpoint_files.h"
#include "scenarios/scenario.h"
#include "wire/codec.h"

// Each server has its own checkpoint disk. The tests play the managers, whose maps may be stale.
namespace chainps::simulation {
namespace {

class HandoverRun {
 public:
  explicit HandoverRun(Scenario& scenario)
      : scenario_(scenario), random_(scenario.scheduler.get_random()), servers_(scenario.cluster.list_live_servers()) {
    save_checkpoint();
    map_ = scenario.cluster.get_map();
  }

  [[nodiscard]] const std::vector<SimulatedServer*>& get_servers() const { return servers_; }
  [[nodiscard]] const Manifest& get_manifest() const { return checkpoints_.front()->coordinator.get_manifest(); }
  [[nodiscard]] bool is_released(ServerId server) const { return catalog_.is_released(server); }
  CheckpointCatalog& get_catalog() { return catalog_; }
  ClusterMap& get_map() { return map_; }
  VirtualDisk& get_disk(ServerId server) { return scenario_.cluster.get_server(server).checkpoint_disk; }
  std::shared_ptr<VirtualDisk::File>& get_file(const RangeFile& file) {
    return get_disk(file.server).files.at(get_path(*checkpoints_.front(), file));
  }

  /// Also copies the files to the disk from which Simulation::finish() checks the cut.
  void save_checkpoint() {
    const Checkpointer* checkpointer = nullptr;
    do {
      checkpointer = &scenario_.start_checkpoint({});
      scenario_.wait_until("the checkpoint", [&] { return checkpointer->coordinator.get_outcome().has_value(); });
    } while (!checkpointer->has_succeeded());
    for (const SimulatedServer* server : servers_) {
      for (const auto& [path, file] : server->checkpoint_disk.files)
        scenario_.cluster.checkpoint_disk.files.try_emplace(path, std::make_shared<VirtualDisk::File>(*file));
    }
    const Manifest& manifest = checkpointer->coordinator.get_manifest();
    if (catalog_.record_saved(checkpointer->options.directory, CheckpointOrigin::kManual, manifest, false).is_ok())
      checkpoints_.push_back(checkpointer);
  }

  /// Advances the map to one in which the drain of `server` is complete.
  void drain_server(ServerId server) {
    map_.version = MapVersion{to_underlying(map_.version) + 1};
    map_.find_server(server)->is_drain_requested = true;
    for (RangeConfig& range : map_.ranges) std::erase(range.members, server);
  }

  /// Runs a handover on the newest map. `interrupt` runs whenever that waits for the servers.
  HandoverResult run_handover(const std::function<void()>& interrupt = [] {}) {
    const ClusterMap map = map_;
    const CheckpointCatalog catalog = catalog_;
    const HandoverServers servers(map, catalog);
    CheckpointHandover handover(scenario_.raw_client.get_loop(), [&](const Condition& condition) {
      scenario_.scheduler.run_for(random_.draw_duration(10us, 2ms));
      interrupt();
      scenario_.wait_until("the answers of the servers", condition);
    });
    HandoverResult result = handover.hand_over_checkpoints(catalog, servers);
    result.apply_to_catalog(servers, map, catalog_);
    check_checkpoints();
    return result;
  }

  /// The unreleased servers must have a durable and intact copy of each range, and the manifest.
  void check_checkpoints() const {
    for (const Checkpointer* checkpointer : checkpoints_) {
      const std::string manifest_path = fmt::format("{}/{}", checkpointer->options.directory, kManifestName);
      if (!has_copy(manifest_path)) throw Violation("handover: only released servers have {}", manifest_path);
      for (const std::vector<RangeFile>& copies : checkpointer->coordinator.get_manifest().ranges) {
        if (std::ranges::none_of(copies,
                                 [&](const RangeFile& file) { return has_copy(get_path(*checkpointer, file)); }))
          throw Violation("handover: only released servers have {}", get_path(*checkpointer, copies.front()));
      }
    }
  }

 private:
  static std::string get_path(const Checkpointer& checkpointer, const RangeFile& file) {
    const CheckpointId id = checkpointer.coordinator.get_manifest().id;
    return fmt::format("{}/{}", checkpointer.options.directory, get_range_file_name(id, file));
  }

  [[nodiscard]] bool has_copy(const std::string& path) const {
    return std::ranges::any_of(servers_, [&](const SimulatedServer* server) {
      const VirtualDisk::Image image = server->checkpoint_disk.take_image();
      return !is_released(server->info.id) && image.files.contains(path) &&
             image.files.at(path).content == scenario_.cluster.checkpoint_disk.files.at(path)->content;
    });
  }

  Scenario& scenario_;
  Random& random_;
  std::vector<SimulatedServer*> servers_;
  std::vector<const Checkpointer*> checkpoints_;
  ClusterMap map_;  // The newest. A running handover keeps an earlier one.
  CheckpointCatalog catalog_;
};

const SimulationOptions kLocalStorageOptions{.cluster = {.server_count = 6, .has_local_checkpoint_disks = true}};

// While one handover runs, further servers drain, other managers release them, and checkpoints are saved.
TEST(Handover, ConcurrentDrainsLeaveEveryCheckpointOnTheLastServer) {
  const auto script = [](Scenario& scenario) {
    Random& random = scenario.scheduler.get_random();
    HandoverRun run(scenario);
    std::vector<ServerId> undrained;
    for (const SimulatedServer* server : run.get_servers()) undrained.push_back(server->info.id);
    const auto drain_random_server = [&] {
      const ServerId server = random.draw_element(undrained);
      std::erase(undrained, server);
      run.drain_server(server);
    };
    int checkpoint_count = 1;
    const auto interrupt = [&] {
      if (random.draw_boolean(5) && checkpoint_count++ < 3) run.save_checkpoint();
      if (undrained.size() == 1 || !random.draw_boolean(15)) return;
      drain_random_server();
      if (random.draw_boolean()) run.run_handover();
    };
    while (undrained.size() > 1) {
      for (auto count = random.draw_integer(1, 3); count > 0 && undrained.size() > 1; --count) drain_random_server();
      run.run_handover(interrupt);
    }
    run.run_handover();
    for (const SimulatedServer* server : run.get_servers())
      EXPECT_EQ(run.is_released(server->info.id), server->info.id != undrained.front());
  };
  run_scenario(kLocalStorageOptions, script, 60);
}

// The second manager has a false crash verdict on the first server, so its handover ignores that server's files.
TEST(Handover, AServerThatWasReleasedMeanwhileDoesNotCountAsAKeeper) {
  const auto script = [](Scenario& scenario) {
    HandoverRun run(scenario);
    std::vector<ServerId> holders;
    for (const RangeFile& file : run.get_manifest().ranges.front()) holders.push_back(file.server);
    for (const ServerId server : holders) run.drain_server(server);
    bool has_interrupted = false;
    run.run_handover([&] {
      if (std::exchange(has_interrupted, true)) return;
      // The first manager gives the first range to the first remaining server.
      const ServerId target = HandoverServers(run.get_map(), {}).remaining.front().id;
      run.drain_server(target);
      for (const ServerId server : holders) run.get_map().find_server(server)->state = ServerState::kCrashed;
      run.run_handover();
      EXPECT_TRUE(run.is_released(target));
    });
    EXPECT_FALSE(run.is_released(holders.front()));
  };
  run_scenario(kLocalStorageOptions, script);
}

TEST(Handover, DownloadsTheLastCopiesOfAllCheckpointsBeforeItVerifiesOthers) {
  run_scenario(kLocalStorageOptions, [](Scenario& scenario) {
    HandoverRun run(scenario);
    run.save_checkpoint();
    for (const RangeFile& file : run.get_manifest().ranges.front()) run.drain_server(file.server);
    const auto is_verification = [](const Buffer& frame) {
      const auto request = decode_message<KeepFileRequest>(frame);
      return request && !request->source;
    };
    const RuleId rule = scenario.hold_frames(is_verification);
    // The first verification times out, and stands for one that outlasts the grace period.
    const TimePoint deadline = scenario.scheduler.get_time() + 2s;
    const auto end_at_deadline = [&] {
      if (scenario.scheduler.get_time() >= deadline) throw Error(StatusCode::kTimeout, "the grace period has ended");
    };
    EXPECT_THROW(run.run_handover(end_at_deadline), Error);
    scenario.network.remove_rule(rule);
    for (const RangeFile& file : run.get_manifest().ranges.front()) run.get_disk(file.server).files.clear();
    run.check_checkpoints();
  });
}

TEST(Handover, CheckpointsOfOtherServersDoNotDelayARelease) {
  run_scenario(kLocalStorageOptions, [](Scenario& scenario) {
    HandoverRun run(scenario);
    Manifest manifest = run.get_manifest();
    const ServerId server = manifest.ranges.front().front().server;
    for (std::vector<RangeFile>& copies : manifest.ranges)
      std::erase_if(copies, [&](const RangeFile& file) { return file.server == server; });
    run.drain_server(server);
    run.run_handover([&] {
      manifest.id = CheckpointId{to_underlying(manifest.id) + 1};
      EXPECT_TRUE(run.get_catalog().record_saved("later", CheckpointOrigin::kManual, manifest, false).is_ok());
    });
    EXPECT_TRUE(run.is_released(server));
  });
}

TEST(Handover, ReplacesDamagedCopies) {
  run_scenario(kLocalStorageOptions, [](Scenario& scenario) {
    HandoverRun run(scenario);
    const std::vector<RangeFile>& copies = run.get_manifest().ranges.front();
    run.get_file(copies[0])->content.back() ^= std::byte{1};
    std::vector<std::byte>& content = run.get_file(copies[1])->content;
    content.resize(run.get_file(copies[1])->synced_bytes = content.size() / 2);
    run.drain_server(copies[0].server);
    run.drain_server(copies[2].server);
    EXPECT_TRUE(run.run_handover().failures.empty());
    EXPECT_TRUE(run.is_released(copies[0].server) && run.is_released(copies[2].server));
  });
}

TEST(Handover, KeepsTheHoldersWhileNoOtherDiskHasSpace) {
  run_scenario(kLocalStorageOptions, [](Scenario& scenario) {
    HandoverRun run(scenario);
    const std::vector<RangeFile>& copies = run.get_manifest().ranges.front();
    for (const RangeFile& file : copies) run.drain_server(file.server);
    for (SimulatedServer* server : run.get_servers())
      server->checkpoint_disk.capacity_bytes = server->checkpoint_disk.count_used_bytes();
    EXPECT_EQ(run.run_handover().failures.size(), copies.size());
    for (SimulatedServer* server : run.get_servers()) server->checkpoint_disk.end_faults();
    scenario.train_for(3s);  // The servers repeat the outcome of a job for 2 s.
    EXPECT_TRUE(run.run_handover().failures.empty());
    EXPECT_TRUE(run.is_released(copies.front().server));
  });
}

TEST(Handover, SurvivesAPowerLossOfAnyServerDuringTheCopies) {
  const auto script = [](Scenario& scenario) {
    Random& random = scenario.scheduler.get_random();
    HandoverRun run(scenario);
    for (const RangeFile& file : run.get_manifest().ranges.front()) run.drain_server(file.server);
    SimulatedServer& victim = *random.draw_element(run.get_servers());
    run.run_handover([&] {
      if (!victim.is_alive() || !random.draw_boolean(25)) return;
      victim.crash(CrashKind::kPowerLoss);
      victim.checkpoint_disk.lose_power(random);
    });
    run.run_handover();
    for (const RangeFile& file : run.get_manifest().ranges.front())
      EXPECT_TRUE(run.is_released(file.server) || file.server == victim.info.id);
  };
  run_scenario(kLocalStorageOptions, script, 60);
}

}  // namespace
}  // namespace chainps::simulation
