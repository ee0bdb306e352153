#include <gmock/gmock.h>

#include "cluster/power.h"
#include "scenarios/scenario.h"

namespace chainps::simulation {
namespace {

const SimulationOptions kCatalogOptions{.cluster = {.range_count = 4}, .workload = {.worker_count = 0}};

/// Returns the id of the table "item" after `action`, or 0 if there is none.
TableId request_item_table(Scenario& scenario, Worker& worker, TableAction action) {
  TableId id{};
  const auto record_id = [&](const TableRecord& table) { id = table.id; };
  const Status status = scenario.wait_for_call(worker.request_tables(action, {.name = "item", .dim = 1}, record_id));
  EXPECT_TRUE(status.is_ok() || action == TableAction::kGet) << status.message;
  return id;
}

size_t count_ranges_that_dropped(Scenario& scenario, TableId table) {
  return std::ranges::count_if(scenario.cluster.get_map().ranges, [&](const RangeConfig& range) {
    const Role* role = scenario.cluster.get_server(range.members.back()).find_role(range);
    return role->get_log()->get_state().tables.get_dropped_tables().contains(table);
  });
}

TEST(Catalog, LateCopiesOfRequestsChangeNothing) {
  const auto script = [](Scenario& scenario) {
    Random& random = scenario.scheduler.get_random();
    Worker& worker = scenario.open_worker("writer");
    TableId table{};
    for (int round = 0; round < 10; ++round) {
      // One manager handles the requests of this round, from a random one on, only after the round.
      const auto is_held = [delay = random.draw_duration(1us, 3ms), start_time = scenario.scheduler.get_time(),
                            &scenario](const Buffer& frame) {
        return get_frame_type(frame) == FrameType::kTableRequest && scenario.scheduler.get_time() >= start_time + delay;
      };
      const RuleId rule = scenario.hold_frames(worker, scenario.cluster.get_manager(round % 3), is_held);
      for (uint64_t count = random.draw_integer(1, 3); count > 0; --count) {
        const bool is_drop = table != TableId{};
        table = request_item_table(scenario, worker, is_drop ? TableAction::kDrop : TableAction::kCreate);
        if (is_drop) table = {};
      }
      scenario.network.remove_rule(rule);
      scenario.scheduler.run_for(1s);
      ASSERT_EQ(request_item_table(scenario, worker, TableAction::kGet), table);
    }
  };
  run_scenario(kCatalogOptions, script, 30);
}

TEST(Catalog, ADropOfADeadWorkerTakesEffectEverywhereOrNowhere) {
  for (const FrameFilter& filter : {match_frames(FrameType::kTableRequest), match_frames(Operation::kDropTable)}) {
    run_scenario(kCatalogOptions, [&](Scenario& scenario) {
      Worker& worker = scenario.open_worker("writer");
      const TableId table = request_item_table(scenario, worker, TableAction::kCreate);
      scenario.hold_frames(worker, scenario.get_member(kHead));
      worker.request_tables(TableAction::kDrop, {.name = "item"}, [](const TableRecord& /*table*/) {});
      scenario.wait_for_delivery(filter);
      worker.crash(CrashKind::kPowerLoss);
      for (uint32_t index = 0; index < Cluster::kManagerCount; ++index) scenario.cluster.restart_manager(index);
      scenario.scheduler.run_for(5s);

      const bool exists = request_item_table(scenario, scenario.open_worker("reader"), TableAction::kGet) == table;
      EXPECT_EQ(count_ranges_that_dropped(scenario, table), exists ? 0 : scenario.cluster.get_map().ranges.size());
    });
  }
}

TEST(Catalog, ARestartCompletesADropThatOnlyOneRangeHasRecorded) {
  SimulationOptions options = kCatalogOptions;
  options.cluster.durability = Durability::kDisk;
  run_scenario(options, [](Scenario& scenario) {
    const TableId table = request_item_table(scenario, scenario.open_worker("writer"), TableAction::kCreate);
    // Version 0.2.0 sent a drop to the ranges first, so a worker that died meanwhile left this state.
    const RangeConfig range = scenario.get_range();
    for (const ServerId member : range.members) {
      RangeLog& log = *scenario.cluster.get_server(member).find_role(range)->get_log();
      log.get_state().tables.drop_table(table);
      log.get_persistence()->start_snapshot();
    }
    scenario.scheduler.run_for(2s);
    cut_power(scenario.cluster, scenario.scheduler.get_random());
    restore_power(scenario.cluster);
    scenario.scheduler.run_for(10s);

    EXPECT_EQ(count_ranges_that_dropped(scenario, table), scenario.cluster.get_map().ranges.size());
    EXPECT_NE(request_item_table(scenario, scenario.open_worker("reader"), TableAction::kCreate), table);
  });
}

TEST(Catalog, ARepeatOfACancelledDropKeepsTheNextTable) {
  run_scenario(kCatalogOptions, [](Scenario& scenario) {
    Worker& worker = scenario.open_worker("writer");
    Worker& other_worker = scenario.open_worker("other");
    request_item_table(scenario, worker, TableAction::kCreate);
    const auto ignore_result = [](const Status& /*status*/, const std::vector<TableRecord>& /*tables*/) {};
    const CallId drop = worker.get_session().request_tables(TableAction::kDrop, {.name = "item"}, ignore_result);
    scenario.wait_for_delivery(match_frames(Operation::kDropTable));
    worker.get_session().finish_call(drop, {StatusCode::kTimeout});

    const TableId next_table = request_item_table(scenario, other_worker, TableAction::kCreate);
    request_item_table(scenario, worker, TableAction::kDrop);
    EXPECT_EQ(request_item_table(scenario, worker, TableAction::kGet), next_table);
  });
}

TEST(Catalog, ADropThatTimedOutInAPausedManagerNeverHappens) {
  run_scenario(kCatalogOptions, [](Scenario& scenario) {
    Worker& worker = scenario.open_worker("writer");
    const TableId table = request_item_table(scenario, worker, TableAction::kCreate);
    const auto ignore_result = [](const Status& /*status*/, const std::vector<TableRecord>& /*tables*/) {};
    const CallId drop = worker.get_session().request_tables(TableAction::kDrop, {.name = "item"}, ignore_result);
    const auto delivery = scenario.wait_for_frame(match_frames(FrameType::kTableResponse), 1s);
    VirtualProcess& manager = *delivery.value().source->process;
    manager.pause();
    scenario.scheduler.run_for(100ms);
    worker.get_session().finish_call(drop, {StatusCode::kTimeout});

    EXPECT_EQ(request_item_table(scenario, worker, TableAction::kCreate), table);
    manager.resume();
    scenario.scheduler.run_for(2s);
    EXPECT_EQ(request_item_table(scenario, worker, TableAction::kGet), table);
  });
}

TEST(Catalog, AnAnsweredCreationSurvivesAPowerLossThatWipesTheStore) {
  SimulationOptions options = kCatalogOptions;
  options.cluster.durability = Durability::kDisk;
  run_scenario(options, [](Scenario& scenario) {
    const TableId table = request_item_table(scenario, scenario.open_worker("writer"), TableAction::kCreate);
    cut_power(scenario.cluster, scenario.scheduler.get_random());
    scenario.cluster.get_store().restore_snapshot({});
    restore_power(scenario.cluster);
    EXPECT_EQ(request_item_table(scenario, scenario.open_worker("reader"), TableAction::kGet), table);
  });
}

TEST(Catalog, AnIssuedOwnerNumberSurvivesAPowerLossThatWipesTheStore) {
  SimulationOptions options = kCatalogOptions;
  options.cluster.durability = Durability::kDisk;
  run_scenario(options, [](Scenario& scenario) {
    scenario.scheduler.run_for(1s);
    scenario.open_worker("writer").crash();
    OwnerNumber issued_owner = 0;
    ASSERT_TRUE(decode_record(kOwnersKey, {}, scenario.cluster.get_store().records[kOwnersKey], issued_owner).is_ok());
    cut_power(scenario.cluster, scenario.scheduler.get_random());
    for (const ServerId member : scenario.get_range().members) {
      EXPECT_GE(read_configuration(scenario.cluster.get_server(member).data_disk).registry.highest_owner, issued_owner);
    }
    scenario.cluster.get_store().restore_snapshot({});
    restore_power(scenario.cluster);
    scenario.open_worker("writer");
  });
}

TEST(Catalog, AConnectDoesNotWaitForADiskServerThatIsCutFromTheManagersOnly) {
  SimulationOptions options = kCatalogOptions;
  options.cluster.server_count = 3;
  options.cluster.durability = Durability::kDisk;
  run_scenario(options, [](Scenario& scenario) {
    Cluster& cluster = scenario.cluster;
    scenario.scheduler.run_for(2s);
    const std::array heard_servers = {&scenario.get_member(kMiddle), &scenario.get_member(kTail)};
    for (uint32_t index = 0; index < Cluster::kManagerCount; ++index) {
      scenario.hold_frames(cluster.get_manager(index), scenario.get_member(kHead));
      scenario.hold_frames(scenario.get_member(kHead), cluster.get_manager(index));
    }
    const auto read_stored_owner = [](const SimulatedServer* server) {
      return read_configuration(server->data_disk).registry.highest_owner;
    };
    const OwnerNumber earlier_owner = read_stored_owner(heard_servers[0]);
    const TimePoint start_time = scenario.scheduler.get_time();
    scenario.open_worker("writer");
    EXPECT_LT(scenario.scheduler.get_time() - start_time, 1s);
    for (const SimulatedServer* server : heard_servers) EXPECT_GT(read_stored_owner(server), earlier_owner);
  });
}

TEST(Catalog, ACreationIsPromptWhileServersAreCutFromManagers) {
  SimulationOptions options = kCatalogOptions;
  options.cluster.server_count = 3;
  options.cluster.spare_count = 0;
  for (const bool is_one_server : {false, true}) {
    run_scenario(options, [&](Scenario& scenario) {
      Worker& worker = scenario.open_worker("creator");
      scenario.scheduler.run_for(2s);
      const MapVersion version = scenario.cluster.get_map().version;
      for (const ChainPosition position : {kHead, kMiddle, kTail}) {
        const SimulatedServer& server = scenario.get_member(is_one_server ? kHead : position);
        scenario.hold_frames(server, scenario.cluster.get_manager(position));
        scenario.hold_frames(scenario.cluster.get_manager(position), server);
      }
      const Call& creation =
          worker.request_tables(TableAction::kCreate, {.name = "other", .dim = 1}, [](const TableRecord& /*table*/) {});
      scenario.scheduler.run_for(1950ms);
      EXPECT_TRUE(creation.status && creation.status->is_ok());
      EXPECT_EQ(scenario.cluster.get_map().version != version, is_one_server);
    });
  }
}

TEST(Catalog, AStoredTableIsFoundWhileAnotherCreationWaitsForAServer) {
  SimulationOptions options = kCatalogOptions;
  options.cluster.server_count = 3;
  run_scenario(options, [](Scenario& scenario) {
    Worker& worker = scenario.open_worker("reader");
    const TableId table = request_item_table(scenario, worker, TableAction::kCreate);
    scenario.scheduler.run_for(2s);
    for (const ChainPosition position : {kHead, kMiddle, kTail})
      scenario.hold_frames(scenario.get_member(position), scenario.cluster.get_manager(position));
    scenario.hold_frames(match_frames(FrameType::kSuspectList));  // It would relay what the servers have stored.
    const Call& creation = scenario.open_worker("creator").request_tables(
        TableAction::kCreate, {.name = "other", .dim = 1}, [](const TableRecord& /*table*/) {});
    scenario.scheduler.run_for(3s);
    EXPECT_EQ(request_item_table(scenario, worker, TableAction::kGet), table);
    EXPECT_FALSE(creation.status.has_value());
  });
}

}  // namespace
}  // namespace chainps::simulation
