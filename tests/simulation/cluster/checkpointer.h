#pragma once

#include "checkpoint/coordinator.h"
#include "runtime/virtual_process.h"
#include "workload/history.h"

namespace chainps::simulation {

/// A process that makes one attempt to take a checkpoint.
struct Checkpointer : VirtualProcess {
  Checkpointer(VirtualNetwork& network, const std::vector<std::string>& manager_addresses,
               const CheckpointOptions& options, EventNumber start_event)
      : VirtualProcess(network, network.get_host(options.directory)),
        options(options),
        start_event(start_event),
        coordinator(get_loop(), manager_addresses, options) {}

  [[nodiscard]] bool has_succeeded() const { return coordinator.get_outcome() && coordinator.get_outcome()->is_ok(); }

  [[nodiscard]] CheckpointParent get_parent_reference() const {
    return {coordinator.get_manifest().id, options.directory};
  }

  CheckpointOptions options;
  EventNumber start_event;
  CheckpointCoordinator coordinator;
};

}  // namespace chainps::simulation
