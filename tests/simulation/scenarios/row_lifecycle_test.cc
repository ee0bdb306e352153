#include <gtest/gtest-spi.h>

#include <set>

#include "base/test_hooks.h"
#include "cluster/operator_actions.h"
#include "cluster/power.h"
#include "scenarios/scenario.h"
#include "session/listing_calls.h"

namespace chainps::simulation {
namespace {

constexpr Duration kTtl = 5s;
const SimulationOptions kLifecycleOptions{.cluster = {.server_count = 4, .spare_count = 2, .range_count = 2},
                                          .workload = {.worker_count = 1}};

/// Pushes each id of a table with a ttl_s once, and checks each listing against the times of those pushes.
class ExpiringTable {
 public:
  explicit ExpiringTable(Scenario& scenario) : scenario_(scenario), worker_(scenario.open_worker("expiring")) {
    const TableSpec spec{.name = "expiring", .dim = 4, .row_policy = {.ttl_s = to_seconds(kTtl)}};
    scenario.wait_for_success(
        worker_.request_tables(TableAction::kCreate, spec, [this](const TableRecord& table) { table_ = table; }));
  }

  void churn_for(Duration duration) {
    for (const TimePoint end_time = get_time() + duration; get_time() < end_time; scenario_.scheduler.run_for(150ms)) {
      ScratchRows rows{&table_};
      for (int count = 0; count < 20; ++count) {
        rows.ids.push_back(rows_.size());
        rows_.push_back({get_time()});
      }
      scenario_.wait_for_success(worker_.push({}, rows));
      check_rows();
    }
  }

  /// Returns the number of rows.
  size_t check_rows() {
    std::vector<uint64_t> ids;
    std::optional<Status> status;
    scenario_.wait_for_success(worker_.flush());
    worker_.get_session().run_range_call<ListIdsCall>([&](const Status& result) { status = result; }, table_.id, ids);
    scenario_.wait_until("the listing", [&] { return status.has_value(); });
    const std::set listed_ids(ids.begin(), ids.end());
    for (uint64_t id = 0; id < rows_.size(); ++id) {
      const bool exists = listed_ids.contains(id);
      if (exists && rows_[id].has_expired) throw Violation("expiry: row {} has returned", id);
      if (!exists && get_time() < rows_[id].push_time + kTtl + downtime_)
        throw Violation("expiry: row {} of {} is gone", id, format_time(rows_[id].push_time));
      rows_[id].has_expired = !exists;
    }
    return listed_ids.size();
  }

  /// Applies to all rows, so call it before the first has expired.
  void add_downtime(Duration duration) { downtime_ += duration; }

 private:
  struct Row {
    TimePoint push_time;
    bool has_expired = false;
  };

  [[nodiscard]] TimePoint get_time() const { return scenario_.scheduler.get_time(); }

  Scenario& scenario_;
  Worker& worker_;
  TableRecord table_;
  std::vector<Row> rows_;  // By id.
  Duration downtime_{};
};

void churn_through_failures(Scenario& scenario) {
  ExpiringTable table(scenario);
  table.churn_for(kTtl + 2s);
  for (const ChainPosition position : {kHead, kTail}) {
    scenario.get_member(position).crash();
    table.churn_for(2s);
    scenario.wait_for_repair();
  }
  scenario.wait_until(
      "a split", [&] { return try_split_range(scenario, scenario.get_range().arc.first + (RingPosition{1} << 60)); });
  table.churn_for(2s);
  scenario.wait_until("a planned merge", [&] { return try_plan_merges(scenario); });
  table.churn_for(2s);
  if (scenario.cluster.get_map().ranges.size() != 2) throw Violation("the parts have not merged");
  scenario.scheduler.run_for(kTtl + 3s);
  if (const size_t row_count = table.check_rows()) throw Violation("expiry: {} rows remain", row_count);
}

TEST(RowLifecycle, RowsExpireOnTimeThroughFailoversCopiesASplitAndAMerge) {
  run_scenario(kLifecycleOptions, churn_through_failures, 5);
}

TEST(RowLifecycle, TheCheckCatchesEarlyExpiry) {
  set_seeded_bug("expire_early");
  Scenario scenario(kLifecycleOptions, 1, /*is_traced=*/false);
  scenario.start();
  EXPECT_THROW(churn_through_failures(scenario), Violation);
  set_seeded_bug("");
}

TEST(RowLifecycle, ReplicasResetTheirPushCountersAlikeDuringCopies) {
  run_scenario(
      kLifecycleOptions,
      [](Scenario& scenario) {
        Worker& worker = scenario.open_worker("counting");
        TableRecord table;
        const TableSpec spec{.name = "counting", .dim = 4, .row_policy = {.max_row_count = 10, .min_push_count = 2}};
        scenario.wait_for_success(
            worker.request_tables(TableAction::kCreate, spec, [&](const TableRecord& record) { table = record; }));
        RuleId copy_rule{};
        for (uint64_t step = 0; step < 30; ++step) {
          if (step == 8) {
            copy_rule = scenario.hold_frames(match_frames(FrameType::kStreamEnd));
            scenario.get_member(kTail).crash();
          }
          if (step == 9) scenario.network.remove_rule(copy_rule);
          ScratchRows rows{&table};
          for (uint64_t id = 18 * step; id < 18 * step + 20; ++id) rows.ids.push_back(id);
          const Call& call = worker.push({}, rows);
          scenario.scheduler.run_for(150ms);
          if (step != 8) scenario.wait_for_success(call);
        }
        EXPECT_TRUE(take_probe_counts().contains("push_counters_reset"));
      },
      4);
}

TEST(RowLifecycle, DowntimeDoesNotCount) {
  SimulationOptions options = kLifecycleOptions;
  options.cluster.durability = Durability::kDisk;
  const auto script = [](Scenario& scenario) {
    ExpiringTable table(scenario);
    table.churn_for(1s);
    cut_power(scenario.cluster, scenario.scheduler.get_random());
    scenario.scheduler.run_for(4 * kTtl);
    table.add_downtime(4 * kTtl);
    restore_power(scenario.cluster);
    EXPECT_GT(table.check_rows(), 0);
    scenario.wait_for_repair();
    scenario.scheduler.run_for(kTtl + 3s);
    EXPECT_EQ(table.check_rows(), 0);
  };
  run_scenario(options, script, 3);
}

TEST(RowLifecycle, TheDowntimeOfAnotherRangeDoesNotCount) {
  const auto script = [](Scenario& scenario) {
    ExpiringTable table(scenario);
    table.churn_for(1s);
    std::vector<RuleId> rules;
    for (const ServerId member : scenario.get_range().members)
      rules.push_back(scenario.isolate_process(scenario.cluster.get_server(member)));
    scenario.scheduler.run_for(4 * kTtl);
    table.add_downtime(4 * kTtl - 2s);  // The managers need a moment to notice it.
    for (const RuleId rule : rules) scenario.network.remove_rule(rule);
    EXPECT_GT(table.check_rows(), 0);
    scenario.wait_for_repair();
    scenario.scheduler.run_for(kTtl + 3s);
    EXPECT_EQ(table.check_rows(), 0);
  };
  run_scenario({.cluster = {.server_count = 6, .range_count = 6}, .workload = {.worker_count = 1}}, script, 3);
}

TEST(RowLifecycle, AnOutageThatNoMapCanShowDoesNotCount) {
  const auto script = [](Scenario& scenario) {
    ExpiringTable table(scenario);
    scenario.cluster.get_store().is_available = false;
    table.churn_for(kTtl + 3s);
    EXPECT_LT(table.check_rows(), 900) << "pushes alone must advance the time";
    const size_t row_count = table.check_rows();
    const RuleId rule = scenario.isolate_process(scenario.get_member(kHead));
    scenario.scheduler.run_for(4 * kTtl);
    scenario.network.remove_rule(rule);
    EXPECT_GT(table.check_rows(), row_count / 2);
    scenario.cluster.get_store().is_available = true;
    scenario.scheduler.run_for(kTtl + 5s);
    EXPECT_EQ(table.check_rows(), 0);
  };
  run_scenario({.cluster = {.server_count = 6, .range_count = 6}, .workload = {.worker_count = 0}}, script, 3);
}

// Expected to fail: a ClockGrant outlasts the start of the outage.
TEST(RowLifecycle, TheFirstSecondsOfAnOutageDoNotCount) {
  const auto script = [](Scenario& scenario) {
    ExpiringTable table(scenario);
    table.churn_for(1s);
    scenario.cluster.get_store().is_available = false;
    const RuleId rule = scenario.isolate_process(scenario.get_member(kHead));
    scenario.scheduler.run_for(4 * kTtl);
    table.add_downtime(4 * kTtl);
    scenario.network.remove_rule(rule);
    scenario.cluster.get_store().is_available = true;
    bool has_expired_early = false;
    try {
      while (table.check_rows() > 0) scenario.scheduler.run_for(100ms);
    } catch (const Violation& violation) {
      has_expired_early = std::string_view(violation.what()).ends_with("is gone");
    }
    EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(has_expired_early), "has_expired_early");
  };
  run_scenario({.cluster = {.server_count = 6, .range_count = 6}, .workload = {.worker_count = 0}}, script, 1);
}

TEST(RowLifecycle, IdleTimeCountsTowardsATtlThatIsAddedLater) {
  const auto script = [](Scenario& scenario) {
    TableRecord table;
    const auto store_table = [&](const TableRecord& record) { table = record; };
    Worker& worker = scenario.open_worker("idle");
    scenario.wait_for_success(worker.request_tables(TableAction::kCreate, {"item", 1}, store_table));
    for (const uint64_t id : {1, 2}) {
      scenario.wait_for_success(worker.push({}, {.table = &table, .ids = {id}}));
      scenario.scheduler.run_for(20s);
    }
    scenario.wait_for_success(
        worker.request_tables(TableAction::kAlter, {"item"}, store_table, {.row_policy = RowPolicy{.ttl_s = 30}}));
    const auto list_ids_after = [&](Duration duration) {
      scenario.scheduler.run_for(duration);
      std::vector<uint64_t> ids;
      bool is_listed = false;
      worker.get_session().run_range_call<ListIdsCall>([&](const Status&) { is_listed = true; }, table.id, ids);
      scenario.wait_until("the listing", [&] { return is_listed; });
      return ids;
    };
    EXPECT_EQ(list_ids_after(2s), std::vector<uint64_t>{2});
    EXPECT_EQ(list_ids_after(7900ms), std::vector<uint64_t>{2});
    EXPECT_EQ(list_ids_after(4s), std::vector<uint64_t>{});
  };
  run_scenario({.cluster = {.range_count = 1}, .workload = {.worker_count = 0}}, script, 3);
}

TEST(RowLifecycle, AnAlterationOfADeadWorkerTakesEffectEverywhereOrNowhere) {
  for (const FrameFilter& filter : {match_frames(FrameType::kTableRequest), match_frames(Operation::kCreateTable)}) {
    const auto script = [&](Scenario& scenario) {
      TableRecord table;
      const auto store_table = [&](const TableRecord& record) { table = record; };
      Worker& worker = scenario.open_worker("operator");
      scenario.wait_for_success(worker.request_tables(TableAction::kCreate, {"item", 1}, store_table));
      scenario.hold_frames(worker, scenario.get_member(kHead));
      worker.request_tables(TableAction::kAlter, {"item"}, store_table, {.row_policy = RowPolicy{.ttl_s = 60}});
      scenario.wait_for_delivery(filter);
      worker.crash(CrashKind::kPowerLoss);
      for (uint32_t index = 0; index < Cluster::kManagerCount; ++index) scenario.cluster.restart_manager(index);
      scenario.scheduler.run_for(5s);

      scenario.wait_for_success(
          scenario.open_worker("reader").request_tables(TableAction::kGet, {"item"}, store_table));
      for (const RangeConfig& range : scenario.cluster.get_map().ranges) {
        const TableSet& tables =
            scenario.cluster.get_server(range.members.front()).find_role(range)->get_log()->get_state().tables;
        EXPECT_EQ(tables.find_table(table.id) != nullptr ? tables.get_version(table.id) : 0, table.get_version());
      }
    };
    run_scenario({.cluster = {.range_count = 2}, .workload = {.worker_count = 0}}, script, 5);
  }
}

}  // namespace
}  // namespace chainps::simulation
