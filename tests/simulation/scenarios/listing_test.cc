#include <set>

#include "cluster/operator_actions.h"
#include "scenarios/scenario.h"
#include "session/listing_calls.h"

namespace chainps::simulation {
namespace {

/// Injects the fault when about half of the ids are listed.
void expect_complete_listing(const std::function<void(Scenario&)>& inject_fault, bool starts_after_split = false) {
  run_scenario({.cluster = {.range_count = 2}, .workload = {.worker_count = 0}}, [&](Scenario& scenario) {
    TrackedRows rows(120);
    std::ranges::generate(rows, [&] { return scenario.create_row(); });
    ASSERT_TRUE(!starts_after_split || try_split_range(scenario, RingPosition{1} << 62));
    if (starts_after_split) scenario.scheduler.run_for(200ms);
    Worker& worker = scenario.open_worker("writer");
    worker.push(rows);
    scenario.wait_for_success(worker.flush());
    std::set<uint64_t> expected_ids;
    for (const TrackedRow& row : scenario.workload.get_history().rows) {
      if (row.table == rows[0]->table && !row.pushes.empty()) expected_ids.insert(row.id);
    }

    constexpr uint32_t kIdsPerRequest = 2;
    std::vector<uint64_t> ids;
    std::optional<Status> status;
    worker.get_session().run_range_call<ListIdsCall>([&](const Status& result) { status = result; }, rows[0]->table->id,
                                                     ids, kIdsPerRequest);
    while (ids.size() < expected_ids.size() / 2) scenario.wait_for_delivery([](const Buffer&) { return true; });
    const RuleId rule = scenario.hold_frames(worker, scenario.get_member(kHead));
    inject_fault(scenario);
    ASSERT_FALSE(status.has_value());
    scenario.scheduler.run_for(100ms);
    scenario.network.remove_rule(rule);
    scenario.wait_until("the end of the listing", [&] { return status.has_value(); });
    EXPECT_TRUE(status->is_ok());
    EXPECT_EQ(std::set(ids.begin(), ids.end()), expected_ids);
    EXPECT_EQ(ids.size(), expected_ids.size());
  });
}

TEST(Listing, OmitsNoIdWhenTheRangeSplits) {
  expect_complete_listing([](Scenario& scenario) { ASSERT_TRUE(try_split_range(scenario, RingPosition{1} << 62)); });
}

TEST(Listing, OmitsNoIdWhenThePartsOfASplitMerge) {
  const auto merge_parts = [](Scenario& scenario) {
    ASSERT_TRUE(try_plan_merges(scenario));
    scenario.wait_until("the merge", [&] { return scenario.cluster.get_map().ranges.size() == 2; });
  };
  expect_complete_listing(merge_parts, /*starts_after_split=*/true);
}

TEST(Listing, OmitsNoIdWhenTheTailCrashes) {
  expect_complete_listing([](Scenario& scenario) { scenario.get_member(kTail).crash(); });
}

}  // namespace
}  // namespace chainps::simulation
