#include "faults/fault.h"

namespace chainps::simulation {
namespace {

void pause_process(FaultContext& context) {
  VirtualProcess& process = context.draw_process();
  process.pause();
  context.schedule_undo([&process] { process.resume(); });
}

void pause_thread(FaultContext& context) {
  SimulatedServer& server = context.draw_server();
  const uint32_t thread_index = context.random.draw_integer(0, server.get_loop_count() - 1);
  write_trace("pause thread {} of {}", thread_index, server.info.name);
  server.get_loop(thread_index).set_paused(true);
  context.schedule_undo([&server] { server.resume(); });
}

void slow_process(FaultContext& context) {
  VirtualProcess& process = context.draw_process();
  process.set_iteration_duration(context.random.draw_duration(1ms, 300ms));
  context.schedule_undo([&process] { process.set_iteration_duration(VirtualProcess::kDefaultIterationDuration); });
}

void step_clock(FaultContext& context) { context.draw_process().step_clock(context.random.draw_duration(100ms, 100s)); }

void change_clock_rate(FaultContext& context) {
  context.draw_process().set_clock_rate(context.random.draw_choice({20, 90, 110, 300}));
}

}  // namespace

std::vector<Fault> list_process_faults() {
  return {{"pause_process", 10, pause_process},
          {"pause_thread", 4, pause_thread},
          {"slow_process", 5, slow_process},
          {"step_clock", 4, step_clock},
          {"change_clock_rate", 2, change_clock_rate}};
}

}  // namespace chainps::simulation
