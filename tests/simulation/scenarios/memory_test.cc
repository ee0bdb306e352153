#include <numeric>

#include "base/test_hooks.h"
#include "scenarios/scenario.h"

namespace chainps::simulation {
namespace {

constexpr size_t kFreeBytes = 256 * kKiB;
constexpr size_t kWideRowBytes = 800;
constexpr SimulationOptions kManyRangeOptions{.cluster = {.range_count = 64, .max_thread_count = 1},
                                              .workload = {.worker_count = 0}};

/// A real server has its limit from the start, so this waits until the heads know it.
void limit_memory(Scenario& scenario, SimulatedServer& server) {
  scenario.exhaust_memory(server, kFreeBytes);
  scenario.scheduler.run_for(2 * kHeartbeatInterval);
}

const TableRecord* create_wide_table(Scenario& scenario, Worker& worker) {
  scenario.wait_for_success(scenario.workload.create_table(worker, {"wide", 64, Optimizer::make_adam(0.1F)}));
  return scenario.workload.get_scratch_table();
}

ScratchRows make_wide_rows(const TableRecord* table, uint64_t first_id, size_t byte_count) {
  ScratchRows rows{.table = table, .ids = std::vector<uint64_t>(byte_count / kWideRowBytes)};
  std::iota(rows.ids.begin(), rows.ids.end(), first_id);
  return rows;
}

std::vector<Worker*> open_workers(Scenario& scenario, size_t count) {
  std::vector<Worker*> workers(count);
  for (Worker*& worker : workers) worker = &scenario.open_worker("");
  return workers;
}

TEST(MemoryLimit, APushThatCannotFitIsRefusedAndReleasesItsMemoryAtOnce) {
  run_scenario(kManyRangeOptions, [](Scenario& scenario) {
    Worker& worker = scenario.open_worker("writer");
    const TableRecord* table = create_wide_table(scenario, worker);
    SimulatedServer& server = scenario.get_member(kTail);
    limit_memory(scenario, server);

    const Call& large_push = worker.push({scenario.create_row()}, make_wide_rows(table, 0, 4 * kFreeBytes));
    const Status status = scenario.wait_for_call(large_push);
    EXPECT_EQ(status.code, StatusCode::kResourceExhausted);
    EXPECT_NE(status.message.find("server '" + server.info.name + "'"), std::string::npos) << status.message;
    scenario.wait_for_success(worker.push({scenario.create_row()}, make_wide_rows(table, 0, kFreeBytes)));
    scenario.wait_for_success(worker.flush());
    scenario.scheduler.run_for(50ms);
    EXPECT_LE(server.memory.get_allocated_bytes(), server.memory.get_limit_bytes());
  });
}

TEST(MemoryLimit, ConcurrentPushesStayWithinTheLimitOfAnyMember) {
  for (const ChainPosition position : {kHead, kMiddle, kTail}) {
    run_scenario({.cluster = {.range_count = 1}, .workload = {.worker_count = 0}}, [&](Scenario& scenario) {
      const std::vector<Worker*> workers = open_workers(scenario, 24);
      const TableRecord* table = create_wide_table(scenario, *workers.front());
      SimulatedServer& server = scenario.get_member(position);
      limit_memory(scenario, server);

      for (uint64_t first_id = 0; Worker* worker : workers) {
        worker->push({scenario.create_row()}, make_wide_rows(table, first_id += 1000, kFreeBytes / 10));
      }
      scenario.wait_for_pending_calls();
      scenario.wait_for_success(workers.front()->sync());
      scenario.scheduler.run_for(50ms);
      EXPECT_LE(server.memory.get_allocated_bytes(), server.memory.get_limit_bytes());
      EXPECT_LT(server.memory.get_usage().get_free_bytes(), kFreeBytes / 8);
    });
  }
}

TEST(MemoryLimit, NewRowsThatManyWorkersPushCountOnce) {
  run_scenario(kManyRangeOptions, [](Scenario& scenario) {
    const std::vector<Worker*> workers = open_workers(scenario, 8);
    const TableRecord* table = create_wide_table(scenario, *workers.front());
    for (SimulatedServer* server : scenario.cluster.list_live_servers()) limit_memory(scenario, *server);

    // No push can commit while one head receives nothing from the workers, so all are staged at once.
    std::vector<const Call*> pushes;
    for (Worker* worker : workers) {
      scenario.hold_frames(*worker, scenario.get_member(kHead));
      pushes.push_back(&worker->push({scenario.create_row()}, make_wide_rows(table, 0, kFreeBytes)));
    }
    scenario.scheduler.run_for(300ms);
    scenario.network.remove_all_rules();
    for (const Call* push : pushes) scenario.wait_for_success(*push);
  });
}

TEST(MemoryLimit, ARepairGoesToTheOnlyServerWithMemory) {
  run_scenario({.cluster = {.server_count = 6, .range_count = 1}, .checks_latency = true}, [](Scenario& scenario) {
    const std::vector<ServerId> ring = scenario.cluster.get_map().ring;
    for (const size_t index : {3, 4}) scenario.cluster.get_server(ring[index]).memory.set_limit_bytes(kKiB);
    scenario.train_for(1s);
    SimulatedServer& crashed = scenario.get_member(kMiddle);
    crashed.crash();
    scenario.wait_for_eviction(crashed);
    EXPECT_EQ(scenario.get_range().joiners, std::vector{ring[5]});
    scenario.wait_for_repair();
  });
}

TEST(MemoryLimit, AJoinerThatRunsOutOfMemoryIsDroppedAndFailsNoPush) {
  for (const uint32_t server_count : {4, 5}) {
    run_scenario(
        {.cluster = {.server_count = server_count, .range_count = 1}, .checks_latency = true},
        [&](Scenario& scenario) {
          scenario.train_for(1s);
          SimulatedServer& former_member = scenario.get_member(kMiddle);
          former_member.pause();
          scenario.wait_for_eviction(former_member);
          SimulatedServer& joiner = scenario.get_joiner();
          joiner.memory.set_limit_bytes(kKiB);
          scenario.train_for(3s);
          EXPECT_TRUE(take_probe_counts().contains("copy_abandoned"));
          EXPECT_EQ(joiner.memory.get_allocated_bytes(), 0);
          EXPECT_EQ(scenario.get_range().members.size(), server_count - 2);
          EXPECT_TRUE(scenario.get_range().joiners.empty());

          const Epoch epoch = scenario.get_range().epoch;
          scenario.train_for(5s);
          EXPECT_EQ(scenario.get_range().epoch, epoch);
        },
        3);
  }
}

TEST(MemoryLimit, ASpareReplacesAServerThatWasAtItsLimit) {
  run_scenario({.cluster = {.server_count = 3, .spare_count = 1}, .workload = {.worker_count = 0}},
               [](Scenario& scenario) {
                 const size_t limit_bytes = scenario.get_member(kTail).memory.get_allocated_bytes();
                 for (SimulatedServer* server : scenario.cluster.list_live_servers())
                   server->memory.set_limit_bytes(limit_bytes);
                 scenario.train_for(1s);
                 scenario.get_member(kTail).crash();
                 scenario.wait_for_repair();
               });
}

TEST(MemoryLimit, ARestartedServerRelievesASpareThatIsTooSmall) {
  run_scenario({.cluster = {.server_count = 3, .spare_count = 1}}, [](Scenario& scenario) {
    SimulatedServer& crashed = scenario.get_member(kTail);
    scenario.exhaust_memory(*scenario.cluster.list_live_servers().back(), crashed.memory.get_allocated_bytes() / 2);
    scenario.train_for(200ms);
    crashed.crash();
    scenario.train_for(2s);
    EXPECT_FALSE(scenario.cluster.is_repaired());
    scenario.expect_progress();
    scenario.cluster.restart_server(crashed);
    scenario.wait_for_repair();
  });
}

TEST(MemoryLimit, AReturningServerWithoutMemoryForACopyBesideItsFormerMemberRejoins) {
  run_scenario({.cluster = {.server_count = 3, .range_count = 1}, .workload = {.worker_count = 0}},
               [](Scenario& scenario) {
                 SimulatedServer& former_member = scenario.get_member(kTail);
                 scenario.exhaust_memory(former_member);
                 former_member.pause();
                 scenario.wait_for_eviction(former_member);
                 former_member.resume();
                 scenario.wait_for_repair();
               });
}

}  // namespace
}  // namespace chainps::simulation
