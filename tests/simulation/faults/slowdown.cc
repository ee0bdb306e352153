#include "faults/slowdown.h"

namespace chainps::simulation {

Task slow_down_server(Simulation& simulation, SimulatedServer& server, Slowdown slowdown) {
  if (slowdown == Slowdown::kCpu) {
    server.set_iteration_duration(30ms);
    return [&server] { server.set_iteration_duration(VirtualProcess::kDefaultIterationDuration); };
  }
  const bool is_delay = slowdown == Slowdown::kDelay;
  const RuleId rule = simulation.network.add_rule({.sources = {&server.get_host()},
                                                   .effect = is_delay ? RuleEffect::kDelay : RuleEffect::kLose,
                                                   .delay = is_delay ? 60ms : 40ms});
  return [&simulation, rule] { simulation.network.remove_rule(rule); };
}

}  // namespace chainps::simulation
