#include "cluster/power.h"
#include "faults/fault.h"

namespace chainps::simulation {
namespace {

void cut_all_power(FaultContext& context) {
  if (!is_durable(context.cluster)) return;
  Scheduler& scheduler = context.simulation.scheduler;
  for (uint64_t count = context.random.draw_integer(1, 3); count > 0; --count) {
    cut_power(context.cluster, context.random);
    restore_power(context.cluster);
    // The next loss occurs shortly after one of the recovery's epochs has begun.
    const Epoch epoch = context.get_focus_range().epoch + context.random.draw_integer(0, 3);
    scheduler.run_until([&] { return context.get_focus_range().epoch >= epoch; }, 3s);
    context.simulation.workload.start_burst();
    scheduler.run_for(context.random.draw_duration(100us, 100ms));
  }
}

/// The servers return one by one.
void cut_some_power(FaultContext& context) {
  if (!is_durable(context.cluster)) return;
  const SimulatedServer* survivor = &context.draw_server();
  for (SimulatedServer* server : context.cluster.list_live_servers()) {
    if (server == survivor || context.random.draw_boolean(30)) continue;
    cut_power(*server, context.random);
    context.schedule_undo([&context, server] { context.cluster.restart_server(*server); });
  }
}

void fill_data_disk(FaultContext& context) {
  VirtualDisk& disk = context.draw_server().data_disk;
  disk.capacity_bytes =
      context.random.draw_boolean() ? 0 : disk.count_used_bytes() + context.random.draw_integer(0, 4 * kKiB);
  context.schedule_undo([&disk] { disk.capacity_bytes = SIZE_MAX; });
}

}  // namespace

std::vector<Fault> list_disk_faults() {
  return {{"cut_all_power", 15, cut_all_power},
          {"cut_some_power", 15, cut_some_power},
          {"fill_data_disk", 6, fill_data_disk}};
}

}  // namespace chainps::simulation
