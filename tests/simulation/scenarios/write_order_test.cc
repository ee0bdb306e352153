#include "scenarios/scenario.h"

namespace chainps::simulation {
namespace {

// The buffers of a PyTorch module are such a table, which every worker assigns in every step.
TEST(WriteOrder, AnAssignmentAwaitsOnlyTheGradientsOfItsTable) {
  const auto script = [](Scenario& scenario) {
    Worker& trainer = scenario.open_worker("trainer");
    Worker& writer = scenario.open_worker("writer");
    TableRecord weights;
    TableRecord buffers;
    for (const auto& [name, table] : {std::pair("weights", &weights), std::pair("buffers", &buffers)}) {
      scenario.wait_for_success(writer.request_tables(TableAction::kCreate, {name, 1},
                                                      [table](const TableRecord& record) { *table = record; }));
    }
    const auto assign_row = [](Worker& worker, const TableRecord& table) -> const Call& {
      return worker.push({}, {&table, SectionKind::kAssign, {1}});
    };
    scenario.wait_for_success(assign_row(trainer, buffers));
    scenario.wait_for_success(trainer.push({}, {&weights, SectionKind::kGradients, {1}}));
    const RuleId rule = scenario.isolate_process(trainer);  // Its push is acknowledged, but stays staged.
    for (uint32_t index = 0; index < Cluster::kManagerCount; ++index) scenario.cluster.get_manager(index).crash();

    scenario.wait_for_success(assign_row(writer, buffers));
    const Call& assignment = assign_row(writer, weights);
    scenario.scheduler.run_for(1s);
    EXPECT_FALSE(assignment.status.has_value());
    scenario.network.remove_rule(rule);
    scenario.wait_for_success(assignment);
  };
  run_scenario({.cluster = {.range_count = 1}, .workload = {.worker_count = 0}}, script, 3);
}

}  // namespace
}  // namespace chainps::simulation
