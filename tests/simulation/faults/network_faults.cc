#include "faults/fault.h"
#include "faults/frame_filters.h"

namespace chainps::simulation {
namespace {

void add_random_rule(FaultContext& context, Hosts first_side, Hosts second_side) {
  Random& random = context.random;
  if (random.draw_boolean()) std::swap(first_side, second_side);
  context.add_temporary_rule({.sources = std::move(first_side),
                              .destinations = std::move(second_side),
                              .is_bidirectional = random.draw_boolean(60),
                              .effect = random.draw_choice({RuleEffect::kHold, RuleEffect::kHold, RuleEffect::kRefuse,
                                                            RuleEffect::kDelay, RuleEffect::kLose}),
                              .delay = random.draw_duration(2ms, 1s)});
}

void isolate_host(FaultContext& context) { add_random_rule(context, {&context.draw_process().get_host()}, {}); }

void cut_link(FaultContext& context) {
  const Host& server = context.draw_server().get_host();
  context.set_focus_host(nullptr);
  add_random_rule(context, {&server}, {&context.draw_process().get_host()});
}

void partition_network(FaultContext& context) {
  std::array<Hosts, 3> sides;  // The third reaches both others.
  context.random.draw_element(sides).push_back(&context.cluster.get_store().host);
  for (const VirtualProcess* process : context.simulation.network.list_processes()) {
    sides[context.random.draw_choice({0, 0, 1, 1, 2})].push_back(&process->get_host());
  }
  add_random_rule(context, sides[0], sides[1]);
}

/// Stalls a protocol at one step, so that later faults meet it there.
void hold_frames(FaultContext& context) {
  context.add_temporary_rule({.sources = {&context.draw_process().get_host()},
                              .is_bidirectional = true,
                              .frame_filter = draw_frame_filter(context.random)});
}

void reset_connections(FaultContext& context) {
  const Host& host = context.draw_process().get_host();
  context.simulation.network.reset_connections(host, {}, context.random.draw_choice({30, 100}));
}

}  // namespace

std::vector<Fault> list_network_faults() {
  return {{"isolate_host", 10, isolate_host},
          {"cut_link", 10, cut_link},
          {"partition_network", 6, partition_network},
          {"hold_frames", 8, hold_frames},
          {"reset_connections", 12, reset_connections}};
}

}  // namespace chainps::simulation
