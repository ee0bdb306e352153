#include <numeric>
#include <ranges>

#include "cluster/checkpoint_files.h"
#include "cluster/operator_actions.h"
#include "cluster/power.h"
#include "scenarios/checkpoint_steps.h"

// Simulation::finish() checks the cut of every increment. These tests also compare increments with whole checkpoints.
namespace chainps::simulation {
namespace {

const SimulationOptions kIncrementOptions{.cluster = {.server_count = 4, .spare_count = 2, .range_count = 2},
                                          .workload = {.worker_count = 0}};

/// One table, and a chain of checkpoints of it.
class IncrementChain {
 public:
  explicit IncrementChain(Scenario& scenario, const RowPolicy& policy = {})
      : scenario_(scenario),
        worker_(scenario.open_worker("chain")),
        spec_{.name = "chain", .dim = 64, .row_policy = policy} {
    create_table();
  }

  void push_rows(uint64_t first_id, size_t row_count) {
    ScratchRows rows{.table = &table_, .ids = std::vector<uint64_t>(row_count)};
    std::iota(rows.ids.begin(), rows.ids.end(), first_id);
    scenario_.wait_for_success(worker_.push({}, rows));
    scenario_.wait_for_success(worker_.flush());
  }

  void replace_table() {
    scenario_.wait_for_success(worker_.request_tables(TableAction::kDrop, spec_, [](const TableRecord&) {}));
    create_table();
  }

  /// Returns the manifest of the next checkpoint of the chain.
  const Manifest& extend_chain() {
    last_ = &take_checkpoint(last_ != nullptr ? std::optional(last_->get_parent_reference()) : std::nullopt);
    return last_->coordinator.get_manifest();
  }

  /// Extends the chain, and returns the number of its files that are increments.
  size_t count_next_increments() {
    const Manifest& manifest = extend_chain();
    EXPECT_EQ(read_last_rows(),
              read_saved_rows(scenario_.cluster.checkpoint_disk, take_checkpoint({}).options.directory));
    return std::ranges::count_if(manifest.ranges | std::views::join, &RangeFile::is_increment);
  }

  [[nodiscard]] SavedRows read_last_rows() const {
    return read_saved_rows(scenario_.cluster.checkpoint_disk, last_->options.directory);
  }

  /// Returns the ids of the rows in the last checkpoint of the chain.
  [[nodiscard]] std::vector<uint64_t> list_last_ids() const {
    std::vector<uint64_t> ids;
    for (const auto& [key, row] : read_last_rows()) {
      if (key.first == table_.id) ids.push_back(key.second);
    }
    return ids;
  }

 private:
  void create_table() {
    scenario_.wait_for_success(
        worker_.request_tables(TableAction::kCreate, spec_, [this](const TableRecord& table) { table_ = table; }));
  }

  const Checkpointer& take_checkpoint(const std::optional<CheckpointParent>& parent) {
    const Checkpointer& checkpointer = scenario_.start_checkpoint({.is_shared = true, .parent = parent});
    scenario_.wait_until("the checkpoint", [&] { return checkpointer.coordinator.get_outcome().has_value(); });
    if (!checkpointer.has_succeeded())
      throw Violation("checkpoint: {}", checkpointer.coordinator.get_outcome()->message);
    scenario_.scheduler.run_for(20ms);  // The servers end their tasks.
    return checkpointer;
  }

  Scenario& scenario_;
  Worker& worker_;
  TableSpec spec_;
  TableRecord table_;
  const Checkpointer* last_ = nullptr;
};

TEST(Increment, HasAtMostTwoPercentOfTheBytesForOnePercentOfTheRowsWithinOneSecond) {
  const auto script = [](Scenario& scenario) {
    IncrementChain chain(scenario);
    chain.push_rows(0, 3000);
    const uint64_t whole_bytes = chain.extend_chain().count_bytes();
    for (const uint64_t first_id : {0, 500, 1000}) {
      chain.push_rows(first_id, 30);
      EXPECT_LE(chain.extend_chain().count_bytes(), whole_bytes / 50);
    }
    EXPECT_EQ(chain.count_next_increments(), 2);
  };
  run_scenario(kIncrementOptions, script, 2);
}

TEST(Increment, ContinuesThroughAFailoverASplitAndADroppedTable) {
  run_scenario(kIncrementOptions, [](Scenario& scenario) {
    IncrementChain chain(scenario);
    chain.push_rows(0, 100);
    chain.extend_chain();
    chain.push_rows(90, 20);
    scenario.get_member(kHead).crash();
    scenario.wait_for_repair();
    std::ignore = chain.count_next_increments();  // A joiner that has become a head writes its range whole.
    chain.push_rows(10, 20);
    scenario.wait_until("a split", [&] { return try_split_range(scenario, RingPosition{1} << 61); });
    chain.push_rows(20, 20);
    EXPECT_EQ(chain.count_next_increments(), 3);
    chain.replace_table();
    chain.push_rows(5, 1);
    EXPECT_EQ(chain.count_next_increments(), 3);
    EXPECT_EQ(chain.list_last_ids(), std::vector<uint64_t>{5});
  });
}

TEST(Increment, TheSuccessorOfAFailedHeadContinuesItsChain) {
  run_scenario({.cluster = {.server_count = 3, .spare_count = 0, .range_count = 2}, .workload = {.worker_count = 0}},
               [](Scenario& scenario) {
                 IncrementChain chain(scenario);
                 chain.push_rows(0, 100);
                 chain.extend_chain();
                 chain.push_rows(90, 20);
                 SimulatedServer& head = scenario.get_member(kHead);
                 head.crash();
                 scenario.wait_for_eviction(head);
                 EXPECT_EQ(chain.count_next_increments(), 2);
                 scenario.cluster.restart_server(head);
               });
}

TEST(Increment, ARangeWhoseReplicasHaveRestartedIsWrittenWhole) {
  SimulationOptions options = kIncrementOptions;
  options.cluster.durability = Durability::kDisk;
  const auto script = [](Scenario& scenario) {
    IncrementChain chain(scenario);
    chain.push_rows(0, 100);
    chain.extend_chain();
    cut_power(scenario.cluster, scenario.scheduler.get_random());
    restore_power(scenario.cluster);
    chain.push_rows(90, 20);
    scenario.wait_for_repair();
    EXPECT_EQ(chain.count_next_increments(), 0);
    EXPECT_EQ(chain.count_next_increments(), 2);
  };
  run_scenario(options, script, 3);
}

TEST(Increment, OmitsTheRowsOfItsAncestorsThatHaveExpired) {
  const auto script = [](Scenario& scenario) {
    IncrementChain chain(scenario, {.ttl_s = 10});
    chain.push_rows(0, 100);
    chain.extend_chain();
    scenario.scheduler.run_for(7s);
    chain.push_rows(99, 2);
    chain.extend_chain();
    EXPECT_EQ(chain.list_last_ids().size(), 101);
    scenario.scheduler.run_for(7s);
    EXPECT_TRUE(chain.extend_chain().parent);
    EXPECT_EQ(chain.list_last_ids(), (std::vector<uint64_t>{99, 100}));
  };
  run_scenario(kIncrementOptions, script, 3);
}

TEST(Increment, OmitsEvictedRowsAndKeepsPushCounters) {
  const auto script = [](Scenario& scenario) {
    IncrementChain chain(scenario, {.max_row_count = 100, .min_push_count = 2});
    for (uint64_t round = 0; round < 6; ++round) {
      chain.push_rows(round * 40, 80);
      scenario.scheduler.run_for(3s);
      EXPECT_EQ(chain.count_next_increments(), round == 0 ? 0 : 2);
    }
    EXPECT_LE(chain.list_last_ids().size(), 102);
  };
  run_scenario(kIncrementOptions, script, 3);
}

}  // namespace
}  // namespace chainps::simulation
