#include "base/containers.h"
#include "base/test_hooks.h"
#include "cluster/power.h"
#include "faults/fault.h"
#include "faults/frame_filters.h"

namespace chainps::simulation {
namespace {

/// Whether every range must survive the crash of all servers.
bool is_on_disk(const Cluster& cluster) {
  return is_durable(cluster) || std::ranges::all_of(cluster.get_map().ranges, &RangeConfig::awaits_checkpoint);
}

void cut_all_power(FaultContext& context) {
  if (!is_on_disk(context.cluster)) return;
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
  if (!is_on_disk(context.cluster)) return;
  const SimulatedServer* survivor = &context.draw_server();
  for (SimulatedServer* server : context.cluster.list_live_servers()) {
    if (server == survivor || context.random.draw_boolean(30)) continue;
    cut_power(*server, context.random);
    context.schedule_undo([&context, server] { context.cluster.restart_server(*server); });
  }
}

void take_disk_images(FaultContext& context) {
  if (!is_durable(context.cluster)) return;
  for (SimulatedServer* server : context.cluster.list_live_servers()) {
    context.disk_images[server->get_host().address].push_back(server->data_disk.take_image());
  }
}

void restart_with_replaced_disk(FaultContext& context, SimulatedServer& server) {
  cut_power(server, context.random);
  const std::vector<VirtualDisk::Image>& images = context.disk_images[server.get_host().address];
  const bool is_empty = images.empty() || context.random.draw_boolean(30);
  record_probe(is_empty ? "empty_disk" : "old_disk");
  write_trace("{} gets an {} disk", server.info.name, is_empty ? "empty" : "old");
  for (const ServerId user : server.data_disk.users) context.cluster.get_server(user).has_lost_files = true;
  server.data_disk.restore_image(is_empty ? VirtualDisk::Image{} : context.random.draw_element(images));
  context.cluster.restart_server(server);
}

/// Machines return with old or empty disks, mostly as the first after a power loss of all, and often with an old store.
void replace_data_disks(FaultContext& context) {
  Cluster& cluster = context.cluster;
  Random& random = context.random;
  if (!is_durable(cluster) || cluster.get_options().replica_count == 1) return;
  take_disk_images(context);
  const std::string map_record = cluster.get_store().records[kMapKey];
  const bool restores_map = !map_record.empty() && random.draw_boolean(40);
  if (restores_map) context.schedule_undo(context.silence_server(context.draw_server()));
  context.simulation.workload.start_burst();
  context.simulation.scheduler.run_for(restores_map ? context.draw_fault_duration() : random.draw_duration(1ms, 200ms));
  // The disk of a tail that has just replied is the most likely to be the only one with the entry.
  context.simulation.workload.start_burst();
  const auto reply = context.simulation.wait_for_frame(match_frames(FrameType::kReply), 50ms);
  context.set_focus_host(reply && random.draw_boolean() ? reply->source : nullptr);
  std::vector<SimulatedServer*> servers;
  for (uint64_t count = random.draw_integer(1, 3); count > 0; --count) {
    SimulatedServer* server = &context.draw_server();
    if (!contains_value(servers, server) && context.try_lose_disk(server->data_disk)) servers.push_back(server);
  }
  if (servers.empty()) return;
  if (servers.size() > 1) record_probe("several_disks_replaced");
  const bool keeps_others_running = random.draw_boolean(20);
  for (SimulatedServer* other : cluster.list_live_servers()) {
    if (contains_value(servers, other) || keeps_others_running) continue;
    cut_power(*other, random);
    context.schedule_undo([&cluster, other] { cluster.restart_server(*other); });
  }
  for (SimulatedServer* server : servers) restart_with_replaced_disk(context, *server);
  if (!restores_map) return;
  record_probe("old_disk_and_old_map");
  context.restore_map(map_record);
  cluster.restart_managers();
}

void fill_data_disk(FaultContext& context) {
  VirtualDisk& disk = context.draw_server().data_disk;
  disk.capacity_bytes =
      context.random.draw_boolean() ? 0 : disk.count_used_bytes() + context.random.draw_integer(0, 4 * kKiB);
  context.schedule_undo([&disk] { disk.capacity_bytes = SIZE_MAX; });
}

void hang_data_disk(FaultContext& context) {
  VirtualDisk& disk = context.draw_server().data_disk;
  disk.is_hung = true;
  if (context.random.draw_boolean(70)) context.schedule_undo([&disk] { disk.resume_operations(); });
}

void slow_data_disk(FaultContext& context) {
  VirtualDisk& disk = context.draw_server().data_disk;
  disk.added_latency = context.random.draw_duration(10ms, 1s);
  if (context.random.draw_boolean(70)) context.schedule_undo([&disk] { disk.added_latency = {}; });
}

}  // namespace

std::vector<Fault> list_disk_faults() {
  return {{"cut_all_power", 15, cut_all_power},      {"cut_some_power", 15, cut_some_power},
          {"take_disk_images", 8, take_disk_images}, {"replace_data_disks", 15, replace_data_disks},
          {"hang_data_disk", 6, hang_data_disk},     {"slow_data_disk", 4, slow_data_disk},
          {"fill_data_disk", 6, fill_data_disk}};
}

}  // namespace chainps::simulation
