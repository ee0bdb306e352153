#include "base/containers.h"
#include "base/test_hooks.h"
#include "cluster/power.h"
#include "faults/fault.h"
#include "faults/frame_filters.h"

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

void take_disk_images(FaultContext& context) {
  if (!is_durable(context.cluster)) return;
  for (SimulatedServer* server : context.cluster.list_live_servers()) {
    context.disk_images[server->get_host().address].push_back(server->data_disk.take_image());
  }
}

/// The cluster must tolerate one old or empty disk at a time. An abandoned disk counts as that one.
bool may_replace_disk(FaultContext& context) {
  Cluster& cluster = context.cluster;
  const auto needs_replaced_disk = [&](const RangeConfig& range) {
    return std::ranges::any_of(range.list_referenced_servers(),
                               [&](ServerId server) { return contains_value(context.replaced_disk_users, server); });
  };
  // With two replicas, a member that was evicted before its first map leaves a single disk with a snapshot.
  const auto has_standby_without_map = [&](const RangeConfig& range) {
    return std::ranges::any_of(range.standbys, [&](const Standby& standby) {
      const SimulatedServer& server = cluster.get_server(standby.server);
      return server.nodes[range.get_thread_index(server.info)].get_map().version == 0;
    });
  };
  if (cluster.get_options().replica_count == 2 &&
      std::ranges::any_of(cluster.get_map().ranges, has_standby_without_map))
    return false;
  // Until its eviction, the dead process of the replaced disk may still be made a joiner.
  if (std::ranges::any_of(context.replaced_disk_users, std::bind_front(&ClusterMap::is_available, &cluster.get_map())))
    return false;
  return cluster.get_options().replica_count > 1 && !context.has_abandoned_disk &&
         std::ranges::none_of(cluster.get_map().ranges, needs_replaced_disk);
}

/// A machine returns with an old or an empty disk, mostly as the first after a power loss of all.
void replace_data_disk(FaultContext& context) {
  if (!is_durable(context.cluster)) return;
  take_disk_images(context);
  context.simulation.workload.start_burst();
  context.simulation.scheduler.run_for(context.random.draw_duration(1ms, 200ms));
  // The disk of a tail that has just replied is the most likely to be the only one with the entry.
  context.simulation.workload.start_burst();
  const auto reply = context.simulation.wait_for_frame(match_frames(FrameType::kReply), 50ms);
  context.set_focus_host(reply && context.random.draw_boolean() ? reply->source : nullptr);
  if (!may_replace_disk(context)) return;
  Cluster& cluster = context.cluster;
  SimulatedServer& server = context.draw_server();
  const bool is_alone = context.random.draw_boolean(20);
  for (SimulatedServer* other : cluster.list_live_servers()) {
    if (other == &server || is_alone) continue;
    cut_power(*other, context.random);
    context.schedule_undo([&cluster, other] { cluster.restart_server(*other); });
  }
  cut_power(server, context.random);
  context.replaced_disk_users = server.data_disk.users;
  const std::vector<VirtualDisk::Image>& images = context.disk_images[server.get_host().address];
  const bool is_empty = images.empty() || context.random.draw_boolean(30);
  record_probe(is_empty ? "empty_disk" : "old_disk");
  write_trace("{} gets an {} disk", server.info.name, is_empty ? "empty" : "old");
  server.data_disk.restore_image(is_empty ? VirtualDisk::Image{} : context.random.draw_element(images));
  cluster.restart_server(server);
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
          {"take_disk_images", 8, take_disk_images}, {"replace_data_disk", 15, replace_data_disk},
          {"hang_data_disk", 6, hang_data_disk},     {"slow_data_disk", 4, slow_data_disk},
          {"fill_data_disk", 6, fill_data_disk}};
}

}  // namespace chainps::simulation
