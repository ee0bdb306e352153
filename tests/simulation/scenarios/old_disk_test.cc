#include "base/containers.h"
#include "cluster/power.h"
#include "faults/frame_filters.h"
#include "scenarios/scenario.h"
#include "workload/operations.h"

// Data directories that return old or empty.
namespace chainps::simulation {
namespace {

SimulationOptions make_old_disk_options(uint32_t server_count) {
  return {.cluster = {.server_count = server_count, .range_count = 1, .durability = Durability::kDisk},
          .workload = {.operation_mask = kPushAndPullMask}};
}

void push_one_row(Scenario& scenario) {
  scenario.wait_for_success(scenario.open_worker("writer").push({scenario.create_row()}));
}

/// Cuts the power after a push that the disk of `server` then lacks. The store and the managers keep running,
/// because after a restart those would wait for every disk, and so hide the rules of a rebuild.
void cut_power_with_old_disk(Scenario& scenario, SimulatedServer& server) {
  const VirtualDisk::Image image = server.data_disk.take_image();
  push_one_row(scenario);
  cut_power_of_servers(scenario.cluster, scenario.scheduler.get_random());
  server.data_disk.restore_image(image);
}

void restore_power_except(Scenario& scenario, const std::vector<const SimulatedServer*>& absent_servers) {
  for (SimulatedServer* server : scenario.cluster.list_stopped_servers()) {
    if (!contains_value(absent_servers, server)) scenario.cluster.restart_server(*server);
  }
  for (uint32_t index = 0; index < Cluster::kManagerCount; ++index) {
    if (!scenario.cluster.get_manager(index).is_alive()) scenario.cluster.restart_manager(index);
  }
}

/// Expects that range 0 stays out of service, and returns the reason that status gives.
std::string wait_for_stall_reason(Scenario& scenario) {
  scenario.scheduler.run_for(10s);
  for (const ServerId member : scenario.get_range().members)
    EXPECT_FALSE(scenario.cluster.get_server(member).is_alive());
  return scenario.cluster.get_manager(0).node.get_status().stalled_ranges.at(0).reason;
}

void request_removal(Scenario& scenario, const std::vector<ServerId>& servers, bool accepts_data_loss) {
  const ServerActionRequest request{0, ServerAction::kRemove, servers, accepts_data_loss};
  for (const std::string& address : scenario.cluster.get_manager_addresses()) {
    scenario.raw_client.send_to_manager(address, encode_message(request));
  }
}

/// Expects that range 0 stays out of service and that status suggests the removal of `servers`, and requests that.
void run_suggested_removal(Scenario& scenario, const std::vector<ServerId>& servers) {
  const std::string reason = wait_for_stall_reason(scenario);
  for (const ServerId server : servers) {
    EXPECT_NE(reason.find(fmt::format("{:016x}", to_underlying(server))), std::string::npos) << reason;
  }
  request_removal(scenario, servers, /*accepts_data_loss=*/true);
}

TEST(OldDisk, LosesNothingAtAnyChainPosition) {
  for (const ChainPosition position : {kHead, kMiddle, kTail}) {
    run_scenario(make_old_disk_options(3),
                 [&](Scenario& scenario) { cut_power_with_old_disk(scenario, scenario.get_member(position)); });
  }
}

TEST(OldDisk, TwoOfThemLoseNothingIfTheThirdStartsAtTheSameTime) {
  run_scenario(make_old_disk_options(3), [](Scenario& scenario) {
    SimulatedServer& head = scenario.get_member(kHead);
    SimulatedServer& middle = scenario.get_member(kMiddle);
    const VirtualDisk::Image image = middle.data_disk.take_image();
    cut_power_with_old_disk(scenario, scenario.get_member(kTail));
    middle.data_disk.restore_image(image);
    restore_power_except(scenario, {&head});
    scenario.wait_until("the verdict", [&] { return scenario.cluster.get_map().has_crashed(middle.info.id); });
    scenario.scheduler.run_for(600ms);
  });
}

TEST(OldDisk, TwoOfThemWaitForTheThirdWhetherOrNotTheManagersRestart) {
  for (const bool restarts_managers : {false, true}) {
    run_scenario(make_old_disk_options(3), [&](Scenario& scenario) {
      const std::array old_servers = {&scenario.get_member(kMiddle), &scenario.get_member(kTail)};
      const std::array images = {old_servers[0]->data_disk.take_image(), old_servers[1]->data_disk.take_image()};
      push_one_row(scenario);
      scenario.train_for(200ms);
      scenario.crash_members();
      if (restarts_managers) scenario.cluster.restart_managers();
      for (const size_t index : {0, 1}) {
        old_servers[index]->data_disk.restore_image(images[index]);
        scenario.cluster.restart_server(*old_servers[index]);
      }
      const std::string head_id = fmt::format("{:016x}", to_underlying(scenario.get_member(kHead).info.id));
      EXPECT_NE(wait_for_stall_reason(scenario).find(head_id), std::string::npos);
    });
  }
}

TEST(OldDisk, TwoThatLackOnlyThePushAfterTheLastHeartbeatWaitForTheThird) {
  run_scenario(make_old_disk_options(3), [](Scenario& scenario) {
    SimulatedServer& head = scenario.get_member(kHead);
    SimulatedServer& middle = scenario.get_member(kMiddle);
    const VirtualDisk::Image image = middle.data_disk.take_image();
    cut_power_with_old_disk(scenario, scenario.get_member(kTail));
    middle.data_disk.restore_image(image);
    restore_power_except(scenario, {&head});
    const std::string head_id = fmt::format("{:016x}", to_underlying(head.info.id));
    EXPECT_NE(wait_for_stall_reason(scenario).find(head_id), std::string::npos);
  });
}

TEST(OldDisk, BesideAnUnreadableOneServesNothingAfterTheManagersHaveFailedToo) {
  for (const Durability durability : {Durability::kMemory, Durability::kDisk}) {
    SimulationOptions options = make_old_disk_options(3);
    options.cluster.durability = durability;
    Scenario scenario(options, /*seed=*/1, /*is_traced=*/false);
    scenario.start();
    SimulatedServer& paused = scenario.get_member(kTail);
    paused.pause();
    scenario.wait_for_eviction(paused);
    scenario.train_for(500ms);
    SimulatedServer& corrupt_server = scenario.get_member(kMiddle);
    cut_power_with_old_disk(scenario, scenario.get_member(kHead));
    scenario.cluster.restart_managers();
    for (const auto& [path, file] : corrupt_server.data_disk.files) {
      if (path.ends_with(".snapshot") || path.ends_with(".joiner-log")) file->content.at(40) ^= std::byte{1};
    }
    restore_power(scenario.cluster);
    const std::string corrupt_id = fmt::format("{:016x}", to_underlying(corrupt_server.info.id));
    const std::string reason = wait_for_stall_reason(scenario);
    EXPECT_NE(reason.find(corrupt_id), std::string::npos) << reason;
  }
}

// Expected failure: every byte is as after a power loss at the time of the old disk.
TEST(OldDisk, TheLastOneLosesNoPushAfterTheLastHeartbeat) {
  SimulationOptions options = make_old_disk_options(3);
  options.workload.worker_count = 0;
  Scenario scenario(options, /*seed=*/1, /*is_traced=*/false);
  scenario.start();
  SimulatedServer& paused = scenario.get_member(kTail);
  paused.pause();
  scenario.wait_for_eviction(paused);
  Worker& worker = scenario.open_worker("writer");
  scenario.train_for(500ms);
  scenario.hold_frames(match_frames(FrameType::kServerHeartbeat));
  const VirtualDisk::Image image = scenario.get_member(kHead).data_disk.take_image();
  scenario.wait_for_success(worker.push({scenario.create_row()}));
  worker.crash();
  cut_power_of_servers(scenario.cluster, scenario.scheduler.get_random());
  scenario.get_member(kHead).data_disk.restore_image(image);
  scenario.get_member(kMiddle).data_disk.restore_image({});
  scenario.end_faults();
  scenario.wait_for_repair();
  EXPECT_THROW(scenario.finish(), Violation);
}

TEST(OldDisk, AServerWithTheDirectoryIdOfAnotherIsNotAdmitted) {
  run_scenario(make_old_disk_options(3), [](Scenario& scenario) {
    SimulatedServer& first = scenario.cluster.add_server();
    first.crash();
    first.data_disk.restore_image({.id = scenario.get_member(kHead).data_disk.id});
    SimulatedServer& clone = scenario.cluster.restart_server(first);
    scenario.train_for(3s);
    EXPECT_EQ(scenario.cluster.get_map().find_server(clone.info.id), nullptr);
    EXPECT_NE(scenario.cluster.get_manager(0).node.get_status().servers.back().fault.find("disk-id"),
              std::string::npos);
    clone.crash();
    clone.data_disk.restore_image({});
  });
}

TEST(OldDisk, RestartsOfTwoServersKeepOneCopyOfTheirFiles) {
  for (const Durability durability : {Durability::kMemory, Durability::kDisk}) {
    SimulationOptions options = make_old_disk_options(3);
    options.cluster.durability = durability;
    options.cluster.limits.compaction_slack_bytes = kGiB;
    const auto script = [](Scenario& scenario) {
      SimulatedServer& absent_server = scenario.get_member(kTail);
      absent_server.pause();
      scenario.wait_for_eviction(absent_server);
      for (int count = 0; count < 4; ++count) {
        scenario.train_for(1s);
        for (const ServerId member : scenario.get_range().members) {
          SimulatedServer& server = scenario.cluster.get_server(member);
          EXPECT_EQ(list_data_directory(server.data_disk).list_writers(DataFileKind::kSnapshot), std::vector{member});
          scenario.cluster.restart_server(server);
        }
        scenario.wait_until("two new members", [&] {
          return std::ranges::count_if(scenario.get_range().members, [&](ServerId member) {
                   return scenario.cluster.get_server(member).is_alive();
                 }) == 2;
        });
      }
    };
    run_scenario(options, script, 3);
  }
}

TEST(OldDisk, WaitsForASecondDiskEvenIfTheThirdIsEmpty) {
  for (const bool is_middle_empty : {false, true}) {
    run_scenario(make_old_disk_options(6), [&](Scenario& scenario) {
      SimulatedServer& head = scenario.get_member(kHead);
      SimulatedServer& middle = scenario.get_member(kMiddle);
      cut_power_with_old_disk(scenario, scenario.get_member(kTail));
      if (is_middle_empty) middle.data_disk.restore_image({});
      restore_power_except(scenario, {&head, is_middle_empty ? nullptr : &middle});
      const std::string head_id = fmt::format("{:016x}", to_underlying(head.info.id));
      EXPECT_NE(wait_for_stall_reason(scenario).find(head_id), std::string::npos);
      restore_power(scenario.cluster);
      scenario.wait_for_repair();
    });
  }
}

TEST(OldDisk, ALongerLogOfAnEarlierEpochIsNotTheMostAdvanced) {
  SimulationOptions options = make_old_disk_options(4);
  options.workload.worker_count = 0;
  run_scenario(options, [](Scenario& scenario) {
    SimulatedServer& head = scenario.get_member(kHead);
    Worker& worker = scenario.open_worker("first");
    const RuleId rule = scenario.hold_frames(head, scenario.get_member(kMiddle));
    for (int count = 0; count < 40; ++count) worker.pull({scenario.create_row()});
    scenario.scheduler.run_for(50ms);
    worker.crash();
    const LogIndex old_last_index = head.find_role(scenario.get_range())->get_log()->get_last_index();
    const VirtualDisk::Image image = head.data_disk.take_image();
    head.pause();
    scenario.wait_for_eviction(head);
    scenario.wait_for_repair();
    scenario.network.remove_rule(rule);
    head.resume();
    scenario.wait_until("the return of the head", [&] { return scenario.get_range().has_member(head.info.id); });
    push_one_row(scenario);
    scenario.wait_for_repair();
    ASSERT_LT(head.find_role(scenario.get_range())->get_log()->get_last_index(), old_last_index);
    cut_power(scenario.cluster, scenario.scheduler.get_random());
    head.data_disk.restore_image(image);
  });
}

TEST(OldDisk, TheJoinerLogsCompleteTheFilesOfASoleMember) {
  SimulationOptions options = make_old_disk_options(5);
  options.cluster.limits = {.copy_window_bytes = 1, .snapshot_step_bytes = 1};
  options.workload.initial_row_count = 1000;
  run_scenario(options, [](Scenario& scenario) {
    SimulatedServer& head = scenario.get_member(kHead);
    Worker& worker = scenario.open_worker("writer");
    scenario.get_member(kMiddle).crash();
    scenario.get_member(kTail).crash();
    scenario.wait_until("two joiners", [&] { return scenario.get_range().joiners.size() == 2; });
    const VirtualDisk::Image image = head.data_disk.take_image();
    scenario.wait_for_success(worker.push({scenario.create_row()}));
    ASSERT_EQ(scenario.get_range().members.size(), 1);
    cut_power(scenario.cluster, scenario.scheduler.get_random());
    head.data_disk.restore_image(image);
  });
}

TEST(OldDisk, LosesNothingIfAllDisksReturnAtOtherAddresses) {
  run_scenario(make_old_disk_options(3), [](Scenario& scenario) {
    cut_power_with_old_disk(scenario, scenario.get_member(kTail));
    scenario.cluster.restart_managers();
    for (SimulatedServer* server : scenario.cluster.list_stopped_servers()) scenario.cluster.move_disk(*server);
    scenario.wait_for_repair();
  });
}

TEST(EmptyDisk, OfTheLastServerToStopBlocksNothing) {
  run_scenario(make_old_disk_options(3), [](Scenario& scenario) {
    const std::vector<SimulatedServer*> servers = scenario.cluster.list_live_servers();
    for (SimulatedServer* server : servers) {
      server->crash();
      scenario.train_for(200ms);
    }
    servers.back()->data_disk.restore_image({});
  });
}

/// The managers lose power with the last two members, one of which returns empty.
void cut_power_of_pair_with_empty_disk(Scenario& scenario, bool is_other_disk_old) {
  SimulatedServer& first = scenario.get_member(kTail);
  first.crash();
  scenario.wait_for_eviction(first);
  scenario.train_for(200ms);
  VirtualDisk& disk = scenario.get_member(kHead).data_disk;
  const VirtualDisk::Image image = disk.take_image();
  push_one_row(scenario);
  for (Worker* worker : scenario.workload.list_live_workers()) worker->crash();
  cut_power(scenario.cluster, scenario.scheduler.get_random());
  if (is_other_disk_old) disk.restore_image(image);
  scenario.get_member(kMiddle).data_disk.restore_image({});
}

SimulationOptions make_named_disk_options() {
  SimulationOptions options = make_old_disk_options(3);
  options.cluster.has_explicit_names = true;
  return options;
}

TEST(EmptyDisk, OfOneOfTwoMembersNeedsNoOperatorAfterAPowerLossOfTheManagers) {
  run_scenario(make_named_disk_options(),
               [](Scenario& scenario) { cut_power_of_pair_with_empty_disk(scenario, /*is_other_disk_old=*/false); });
}

// Expected failure: no node can tell this from the previous test.
TEST(EmptyDisk, BesideAnOldOneLosesNoPushAfterAPowerLossOfTheManagers) {
  Scenario scenario(make_named_disk_options(), /*seed=*/1, /*is_traced=*/false);
  scenario.start();
  cut_power_of_pair_with_empty_disk(scenario, /*is_other_disk_old=*/true);
  scenario.end_faults();
  scenario.wait_for_repair();
  EXPECT_THROW(scenario.finish(), Violation);
}

TEST(EmptyDisk, TwoOfThemDoNotProveThatTheThirdIsCurrent) {
  for (const uint32_t server_count : {3, 6}) {
    run_scenario(make_old_disk_options(server_count), [](Scenario& scenario) {
      const std::vector erased_servers = {scenario.get_member(kHead).info.id, scenario.get_member(kTail).info.id};
      cut_power(scenario.cluster, scenario.scheduler.get_random());
      for (const ServerId server : erased_servers) scenario.cluster.get_server(server).data_disk.restore_image({});
      restore_power(scenario.cluster);
      run_suggested_removal(scenario, erased_servers);
    });
  }
}

TEST(MissingDisk, StatusSuggestsTheRemovalOfHalfOfTheServers) {
  run_scenario(make_old_disk_options(4), [](Scenario& scenario) {
    std::vector<const SimulatedServer*> absent_servers;
    for (const SimulatedServer* server : scenario.cluster.list_live_servers()) {
      if (server != &scenario.get_member(kHead) && server != &scenario.get_member(kTail))
        absent_servers.push_back(server);
    }
    cut_power(scenario.cluster, scenario.scheduler.get_random());
    restore_power_except(scenario, absent_servers);
    run_suggested_removal(scenario, {absent_servers[0]->info.id, absent_servers[1]->info.id});
    scenario.expect_progress();
  });
}

TEST(EmptyDisk, OneDiskSufficesOnceAnOperatorHasRemovedTheOthers) {
  run_scenario(make_old_disk_options(6), [](Scenario& scenario) {
    const std::vector<const SimulatedServer*> absent_servers = {&scenario.get_member(kHead),
                                                                &scenario.get_member(kTail)};
    cut_power_of_servers(scenario.cluster, scenario.scheduler.get_random());
    restore_power_except(scenario, absent_servers);
    for (const bool accepts_data_loss : {false, true}) {
      for (const SimulatedServer* server : absent_servers) {
        EXPECT_NE(wait_for_stall_reason(scenario).find("--accept-data-loss"), std::string::npos);
        request_removal(scenario, {server->info.id}, accepts_data_loss);
      }
    }
    scenario.wait_for_repair();
  });
}

}  // namespace
}  // namespace chainps::simulation
