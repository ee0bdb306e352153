#include "faults/fault.h"

namespace chainps::simulation {
namespace {

/// Keeps pushes in flight for a part of the checkpoint, and leaves the rest of it to the next faults.
void take_checkpoint(FaultContext& context) {
  const Checkpointer& checkpointer = context.simulation.start_checkpoint({.is_shared = context.random.draw_boolean()});
  for (uint64_t count = context.random.draw_integer(0, 30); count > 0 && !checkpointer.coordinator.get_outcome();
       --count) {
    context.simulation.workload.start_burst();
    context.simulation.scheduler.run_for(context.random.draw_duration(2ms, 20ms));
  }
}

}  // namespace

std::vector<Fault> list_checkpoint_faults() { return {{"checkpoint", 3, take_checkpoint}}; }

}  // namespace chainps::simulation
