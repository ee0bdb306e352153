#pragma once

#include "simulation.h"

namespace chainps::simulation {

/// Makes `server` write its save while it serves, as a process does near the end of its grace period.
void begin_early_save(SimulatedServer& server);
/// Starts the snapshots of a BackgroundSave for all first copies of `server`.
void begin_background_save(SimulatedServer& server);

/// Makes `server` stop as a process does after its drain: the threads stop serving one by one and save their data, and
/// the process exits once it has written its stop marker. Does nothing if it is stopping already. At each step of
/// its wait for the managers, its machine is switched off with a chance of `power_loss_percent`.
void begin_server_stop(
    Simulation& simulation, SimulatedServer& server, const Task& on_exit = [] {}, uint32_t power_loss_percent = 10);

/// Waits until the stopping servers have exited, and starts a process on each data directory that has a stop marker.
void finish_server_stops(Simulation& simulation);

}  // namespace chainps::simulation
