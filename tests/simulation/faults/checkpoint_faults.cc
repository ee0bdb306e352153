#include "faults/fault.h"

namespace chainps::simulation {
namespace {

/// Keeps pushes in flight for a part of the checkpoint. Returns whether it has succeeded by then.
bool take_checkpoint(FaultContext& context) {
  CheckpointOptions options{.is_shared = context.random.draw_boolean()};
  const std::vector<const Checkpointer*> parents = context.simulation.list_confirmed_checkpoints();
  if (!parents.empty() && context.random.draw_boolean(90)) {
    const Checkpointer* parent =
        context.random.draw_boolean(70) ? parents.back() : context.random.draw_element(parents);
    options.parent = parent->get_parent_reference();
  }
  const Checkpointer& checkpointer = context.simulation.start_checkpoint(options);
  for (uint64_t count = context.random.draw_integer(0, 30); count > 0 && !checkpointer.coordinator.get_outcome();
       --count) {
    context.simulation.workload.start_burst();
    context.simulation.scheduler.run_for(context.random.draw_duration(2ms, 20ms));
  }
  return checkpointer.has_succeeded();
}

/// Leaves the rest of the last one to the next faults.
void take_checkpoints(FaultContext& context) {
  while (take_checkpoint(context) && context.random.draw_boolean(70)) {
    context.simulation.workload.start_burst();
    context.simulation.scheduler.run_for(context.random.draw_duration(1ms, 50ms));
  }
}

}  // namespace

std::vector<Fault> list_checkpoint_faults() { return {{"checkpoint", 3, take_checkpoints}}; }

}  // namespace chainps::simulation
