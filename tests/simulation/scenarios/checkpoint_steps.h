#pragma once

#include "scenarios/scenario.h"

namespace chainps::simulation {

inline Status wait_for_attempt(Scenario& scenario, const Checkpointer& checkpointer) {
  for (int count = 0; count < 30 && !checkpointer.coordinator.get_outcome(); ++count) scenario.train_for(5ms);
  scenario.wait_until("the end of the checkpoint", [&] { return checkpointer.coordinator.get_outcome().has_value(); });
  scenario.train_for(50ms);
  return *checkpointer.coordinator.get_outcome();
}

/// Like save_checkpoint(), it starts again if the workload has dropped a table during the cut, but after no other
/// failure.
inline StatusCode wait_for_checkpoint(Scenario& scenario, const Checkpointer& checkpointer) {
  Status status = wait_for_attempt(scenario, checkpointer);
  for (int count = 0; count < 5 && status.message == "a table was dropped during the cut"; ++count)
    status = wait_for_attempt(scenario, scenario.start_checkpoint(checkpointer.options));
  return status.code;
}

}  // namespace chainps::simulation
