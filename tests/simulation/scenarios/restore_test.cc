#include "faults/checkpoint_restore.h"
#include "scenarios/scenario.h"

namespace chainps::simulation {
namespace {

/// Repeats failed attempts, like save_checkpoint(). Ends all network faults during the first.
void save_shared_checkpoint(Scenario& scenario) {
  for (int count = 0; count < 10; ++count) {
    const Checkpointer& checkpointer = scenario.start_checkpoint({.is_shared = true});
    scenario.scheduler.run_for(30ms);
    scenario.network.remove_all_rules();
    scenario.wait_until("the end of the checkpoint",
                        [&] { return checkpointer.coordinator.get_outcome().has_value(); });
    if (checkpointer.has_succeeded()) return;
    // An attempt fails at once while a range has no available member, so save_checkpoint() pauses too.
    ASSERT_EQ(checkpointer.coordinator.get_outcome()->code, StatusCode::kUnavailable);
    scenario.scheduler.run_for(200ms);
  }
  FAIL() << "10 attempts have failed";
}

// The tail answers the restore, but the head applies an entry only once its acknowledgement has returned.
TEST(Restore, ACheckpointHasTheRestoredRowsThatAHeadAppliesLate) {
  run_scenario({}, [](Scenario& scenario) {
    save_shared_checkpoint(scenario);
    scenario.finish();
    for (Worker* worker : scenario.workload.list_live_workers()) worker->crash();
    // The scheduler's tasks refer to both objects until the scenario ends.
    const auto context = std::make_shared<FaultContext>(scenario);
    const auto restore = std::make_shared<CheckpointRestore>(*context);
    scenario.scheduler.schedule_task(24h, [context, restore] {});
    scenario.hold_frames(match_frames(FrameType::kAcknowledge));
    restore->replace_cluster();
    context->cancel_undo_tasks();
    save_shared_checkpoint(scenario);
  });
}

}  // namespace
}  // namespace chainps::simulation
