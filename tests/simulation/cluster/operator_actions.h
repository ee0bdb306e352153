#pragma once

#include "simulation.h"
#include "wire/admin_messages.h"

namespace chainps::simulation {

/// Sends the request once to every manager, and ignores the responses.
void request_server_action(Simulation& simulation, ServerAction action, const SimulatedServer& server);

/// Stores a map that splits a range after `position`, as one more manager would. Returns false if none could now.
bool try_split_range(Simulation& simulation, RingPosition position);

}  // namespace chainps::simulation
