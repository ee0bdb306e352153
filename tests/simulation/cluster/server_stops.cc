#include "cluster/server_stops.h"

namespace chainps::simulation {
namespace {

void advance_server_stop(Simulation& simulation, SimulatedServer& server, const Task& on_exit,
                         uint32_t power_loss_percent) {
  if (!server.is_alive()) return;
  Scheduler& scheduler = simulation.scheduler;
  Random& random = scheduler.get_random();
  bool have_all_stopped = server.is_running();
  for (ServerNode& node : server.nodes) {
    if (server.is_running() && random.draw_boolean(70)) node.begin_stop();
    have_all_stopped = have_all_stopped && node.is_stopping();
  }
  if (have_all_stopped) {
    SaveProgress progress;
    for (ServerNode& node : server.nodes) node.begin_stop().add_progress(progress);
    for (ServerNode& node : server.nodes) node.begin_stop().permit_writes(progress);
    OrderlyStop& stop = server.nodes.front().begin_stop();
    stop.write_marker(progress);
    server.has_stopped = stop.build_notice().phase == StopPhase::kStopped;
  }
  const bool may_exit = server.info.is_durable() || simulation.cluster.get_map().is_stopped(server.info.id) ||
                        scheduler.get_time() >= *server.stop_time + kUnconfirmedStopDuration;
  // The machine may be switched off, perhaps before the managers have heard of the stop.
  const bool loses_power = random.draw_boolean(power_loss_percent);
  if (server.has_stopped && (loses_power || (may_exit && random.draw_boolean()))) {
    server.crash(loses_power ? CrashKind::kPowerLoss : CrashKind::kProcessExit);
    server.data_disk.lose_power(random);
    return on_exit();
  }
  scheduler.schedule_task(random.draw_duration(100us, 20ms), [=, &simulation, &server] {
    advance_server_stop(simulation, server, on_exit, power_loss_percent);
  });
}

bool has_stop_marker(const SimulatedServer* server) {
  return server->has_stopped || !server->info.stopped_predecessors.empty();
}

}  // namespace

void begin_early_save(SimulatedServer& server) {
  if (!server.is_running()) return;
  write_trace("early save of {}", server.info.name);
  for (ServerNode& node : server.nodes) node.advance_early_save(kSnapshotRankCount);
}

void begin_background_save(SimulatedServer& server) {
  if (!server.is_running()) return;
  write_trace("background save of {}", server.info.name);
  for (ServerNode& node : server.nodes) {
    for (const RangeConfig& range : node.get_map().ranges) {
      Replica* replica = node.get_replicas().find_replica(range.id);
      if (replica != nullptr && is_first_writer(range, server.info.id)) replica->start_background_snapshot();
    }
  }
}

void begin_server_stop(Simulation& simulation, SimulatedServer& server, const Task& on_exit,
                       uint32_t power_loss_percent) {
  if (!server.is_alive() || server.is_stopping()) return;
  write_trace("stop {}", server.info.name);
  server.stop_time = simulation.scheduler.get_time();
  advance_server_stop(simulation, server, on_exit, power_loss_percent);
}

void finish_server_stops(Simulation& simulation) {
  Cluster& cluster = simulation.cluster;
  simulation.wait_until("the exits of the stopping servers", [&] {
    return std::ranges::none_of(cluster.list_live_servers(), &SimulatedServer::is_stopping);
  });
  const auto is_listed = [&](const SimulatedServer* server) {
    return cluster.get_map().find_server(server->info.id) != nullptr;
  };
  // Managers that hear no server of their map wait until most machines have returned, as after a power loss.
  const bool restarts_all = (std::ranges::any_of(cluster.list_live_servers(), has_stop_marker) ||
                             std::ranges::any_of(cluster.list_stopped_servers(), has_stop_marker)) &&
                            std::ranges::none_of(cluster.list_live_servers(), is_listed);
  for (SimulatedServer* server : cluster.list_stopped_servers()) {
    if (restarts_all || has_stop_marker(server)) cluster.restart_server(*server);
  }
  simulation.end_faults();
}

}  // namespace chainps::simulation
