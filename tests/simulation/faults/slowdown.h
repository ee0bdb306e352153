#pragma once

#include "simulation.h"

namespace chainps::simulation {

enum class Slowdown : uint8_t { kDelay, kLoss, kCpu };

/// Makes `server` slow, but not silent. Returns the task that undoes that.
Task slow_down_server(Simulation& simulation, SimulatedServer& server, Slowdown slowdown);

}  // namespace chainps::simulation
