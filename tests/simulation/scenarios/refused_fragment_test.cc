#include <numeric>

#include "cluster/operator_actions.h"
#include "scenarios/scenario.h"

namespace chainps::simulation {
namespace {

// Without acknowledgements, only the tail would apply the fragment before the split. Simulation::finish() compares the
// replicas.
TEST(Split, NoMemberAppliesAPartOfARefusedFragment) {
  const auto script = [](Scenario& scenario) {
    Worker& worker = scenario.open_worker("subject");
    TableSpec spec{"limited", 1};
    spec.optimizer.max_gradient_norm = 1;
    TableRecord table;
    scenario.wait_for_success(
        worker.request_tables(TableAction::kCreate, spec, [&](const TableRecord& record) { table = record; }));
    const auto push_rows = [&](float first_gradient) {
      std::vector<uint64_t> ids(32);
      std::iota(ids.begin(), ids.end(), 0);
      std::vector<float> gradients(ids.size(), 1);
      gradients.front() = first_gradient;
      const PushPart part{&table, ids, gradients};
      const auto code = std::make_shared<std::optional<StatusCode>>();
      Session& session = worker.get_session();
      session.push_without_step(build_push(*session.get_range_index(), {&part, 1}),
                                [code](const Status& status) { *code = status.code; });
      scenario.wait_until("the push", [&] { return code->has_value(); });
      return *code;
    };
    EXPECT_EQ(push_rows(1), StatusCode::kOk);
    scenario.scheduler.run_for(100ms);

    const RuleId rule = scenario.hold_frames(match_frames(FrameType::kAcknowledge));
    EXPECT_EQ(push_rows(2), StatusCode::kInvalidArgument);
    ASSERT_TRUE(try_split_range(scenario, UINT64_MAX / 2));
    scenario.wait_until("the new map", [&] { return scenario.cluster.is_map_distributed(); });
    scenario.network.remove_rule(rule);
  };
  run_scenario({.cluster = {.range_count = 1}, .workload = {.worker_count = 0, .atomicity = Atomicity::kRange}}, script,
               3);
}

}  // namespace
}  // namespace chainps::simulation
