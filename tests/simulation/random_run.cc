#include "random_run.h"

#include "checkers/checkers.h"
#include "cluster/operator_actions.h"
#include "faults/checkpoint_restore.h"
#include "faults/fault.h"
#include "faults/frame_filters.h"
#include "faults/rollback_limit.h"
#include "workload/operations.h"

// Swarm testing: each seed enables only some faults and operations, and draws its own sizes and limits.
namespace chainps::simulation {
namespace {

ClusterOptions draw_cluster_options(Random& random) {
  ClusterOptions options{.server_count = random.draw_choice({3U, 4U, 4U, 5U, 5U, 6U}),
                         .spare_count = random.draw_choice({0U, 0U, 1U, 2U}),
                         .range_count = random.draw_choice({1U, 2U, 2U, 3U, 4U, 6U}),
                         .replica_count = random.draw_boolean(90) ? 3 : random.draw_choice({1U, 2U}),
                         .failure_domain_count = random.draw_choice({0U, 0U, 2U, 4U}),
                         .max_thread_count = random.draw_choice({1U, 1U, 1U, 3U}),
                         .failure_timeout = random.draw_choice({200ms, 200ms, 300ms, 500ms})};
  ServerLimits& limits = options.limits;
  limits.copy_window_bytes = random.draw_choice<size_t>({1, 1, 300, kMiB});
  limits.acknowledge_delay = random.draw_choice({0ms, 1ms, 1ms, 30ms});
  if (random.draw_boolean(10)) limits.retained_bytes = kKiB;
  if (random.draw_boolean(10)) limits.max_spare_bytes = 8 * kKiB;
  if (random.draw_boolean(30)) limits.joiner_log_bytes = random.draw_choice<size_t>({0, 2 * kKiB});
  if (random.draw_boolean(20)) options.durability = Durability::kDisk;
  limits.snapshot_step_bytes = random.draw_choice<size_t>({1, kKiB, kMiB});
  limits.compaction_slack_bytes = random.draw_choice<size_t>({0, 0, kMiB});
  if (random.draw_boolean(10)) limits.client_queue_bytes = kKiB;
  if (random.draw_boolean(20)) {
    limits.disconnected_session_count = 0;
    limits.session_expiry_delay = 200ms;
  }
  if (random.draw_boolean(20)) {
    options.counter_origin = uint64_t{1} << random.draw_integer(31, 32);
    options.counter_origin -= random.draw_integer(2, 8);
  }
  if (random.draw_boolean(30)) options.min_failure_timeout = options.failure_timeout;
  if (random.draw_boolean(60)) limits.copy_delay = random.draw_choice({0ms, 0ms, 300ms});
  if (random.draw_boolean(10)) limits.replay_log_bytes = random.draw_choice<size_t>({0, kKiB});
  if (random.draw_boolean(20)) limits.apply_step_bytes = limits.apply_step_row_count = 1;
  if (random.draw_boolean(15)) limits.max_staging_budget_bytes = random.draw_choice<size_t>({1, 4 * kKiB});
  return options;
}

WorkloadOptions draw_workload_options(Random& random) {
  return {.worker_count = random.draw_choice({1U, 2U, 3U}),
          .initial_row_count = random.draw_choice({1U, 30U, 100U}),
          .active_row_count = random.draw_choice({2U, 6U, 20U}),
          .max_rows_per_call = random.draw_choice({2U, 4U, 8U}),
          .max_pending_call_count = random.draw_choice({1U, 3U, 8U}),
          .new_row_percent = random.draw_choice({0U, 10U, 60U}),
          .max_scratch_dim = random.draw_boolean(2) ? 20'000U : 9U,  // Wide rows fill blocks and log segments.
          .max_call_interval = random.draw_choice({100ms, 300ms, 300ms}),
          .operation_mask = random.draw_bits() | kPushAndPullMask,
          .coalesce = random.draw_boolean(85),
          .atomicity = random.draw_boolean(90) ? Atomicity::kPush : Atomicity::kRange,
          .bfloat16 = random.draw_boolean(20),
          .group_ranges = random.draw_boolean(80)};
}

SimulationOptions draw_options(Random random) {
  SimulationOptions options{.cluster = draw_cluster_options(random),
                            .workload = draw_workload_options(random),
                            .network = {.max_latency = random.draw_choice<Duration>({100us, 1ms, 5ms}),
                                        .socket_buffer_bytes = random.draw_choice({kKiB, 64 * kKiB})},
                            .checks_latency = random.draw_boolean(10)};
  if (options.workload.atomicity == Atomicity::kRange && random.draw_boolean()) {
    options.workload.merge_pushes = true;
    options.workload.worker_count = 3;
    options.cluster.limits.merge_delay = 5ms;
  }
  if (options.checks_latency) {
    options.cluster.server_count = random.draw_integer(5, 6);
    options.cluster.replica_count = 3;
    options.cluster.durability = Durability::kMemory;
    options.cluster.failure_timeout = ManagerSettings{}.failure_timeout;
    options.cluster.limits = {.copy_window_bytes = options.cluster.limits.copy_window_bytes};
  }
  // The workload's requests are small.
  options.cluster.limits.min_cached_request_bytes = random.draw_choice<size_t>({0, 0, 180, kKiB});
  options.cluster.has_explicit_names = random.draw_boolean();
  options.cluster.checkpoint_delay = random.draw_choice<Duration>({1ms, 300ms, 2s, 1h});
  return options;
}

std::vector<Fault> list_faults() {
  std::vector<Fault> faults;
  for (const auto& group : {list_server_faults(), list_process_faults(), list_network_faults(), list_address_faults(),
                            list_worker_faults(), list_control_plane_faults(), list_resize_faults(), list_disk_faults(),
                            list_checkpoint_faults(), list_stop_faults()}) {
    faults.insert(faults.end(), group.begin(), group.end());
  }
  return faults;
}

/// Advances to the time of the next fault: often directly after a protocol step, and mostly with requests in flight.
void wait_for_next_fault(FaultContext& context) {
  Simulation& simulation = context.simulation;
  Random& random = context.random;
  const Duration max_delay = 2 * context.cluster.get_options().failure_timeout;
  if (random.draw_boolean(60))
    simulation.scheduler.run_for(random.draw_duration(random.draw_boolean() ? 100us : max_delay / 4, max_delay));
  if (random.draw_boolean(70)) simulation.workload.start_burst();
  context.set_focus_host(nullptr);
  if (random.draw_boolean()) {
    simulation.scheduler.run_for(random.draw_duration(20us, 5ms));
  } else if (const auto delivery = simulation.wait_for_frame(draw_frame_filter(random), max_delay)) {
    context.set_focus_host(random.draw_boolean() ? delivery->source : delivery->destination);
  }
}

/// Runs while the first map is in flight. These faults end by themselves, so the initial rows can still be loaded.
void inject_bootstrap_faults(FaultContext& context) {
  context.simulation.wait_until("the first map", [&] { return !context.cluster.get_map().ranges.empty(); });
  for (const auto& faults : {list_process_faults(), list_network_faults()}) {
    context.random.draw_weighted_element(faults, UINT64_MAX).inject(context);
  }
}

void inject_arbitrary_faults(FaultContext& context) {
  static const std::vector<Fault> faults = list_faults();
  Random& random = context.random;
  if (random.draw_boolean(40)) {
    // Reorders frames across connections, so that neighbours adopt each epoch far apart.
    context.simulation.network.add_rule({.effect = RuleEffect::kLose, .delay = random.draw_duration(20ms, 300ms)});
  }
  uint64_t fault_mask = random.draw_bits();
  if (random.draw_boolean()) fault_mask &= random.draw_bits();
  for (uint32_t count = random.draw_boolean(1) ? 100 : random.draw_choice({4, 8, 12, 24}); count > 0; --count) {
    context.store_snapshots.push_back(context.cluster.get_store().records);
    wait_for_next_fault(context);
    const Fault& fault = random.draw_weighted_element(faults, fault_mask);
    write_trace("fault {}", fault.name);
    fault.inject(context);
  }
  context.simulation.scheduler.run_for(context.draw_fault_duration() / 2);
}

/// Fails two servers and perhaps a manager, which is the most for which the duration of calls is bounded.
void inject_repairable_faults(FaultContext& context) {
  Random& random = context.random;
  context.simulation.scheduler.run_for(context.cluster.get_options().failure_timeout);
  if (random.draw_boolean(30)) context.cluster.get_manager(random.draw_integer(0, 2)).crash(CrashKind::kPowerLoss);
  for (int count = 0; count < 2; ++count) {
    wait_for_next_fault(context);
    SimulatedServer& server = context.draw_server();
    const bool has_crashed = random.draw_boolean() && context.try_crash_server(server);
    const Task undo = has_crashed ? [&] { context.cluster.restart_server(server); } : context.silence_server(server);
    if (random.draw_boolean()) context.schedule_undo(undo);
  }
  context.simulation.scheduler.run_for(kMaxCallDuration + 100ms);
}

/// Replaces the cluster by one that starts from a checkpoint, and subjects that to faults too.
void restore_and_continue(Simulation& simulation) {
  FaultContext context(simulation);
  CheckpointRestore restore(context);
  restore.replace_cluster();
  inject_arbitrary_faults(context);
  context.cancel_undo_tasks();
  simulation.finish();
  check_churn_rows(simulation);
  check_write_order(simulation);
  restore.check_replaced_workers();
}

}  // namespace

uint64_t run_seed(uint64_t seed, bool is_traced) {
  const SimulationOptions options = draw_options(Random(~seed));
  Simulation simulation(options, seed, is_traced);
  FaultContext context(simulation);
  if (!options.checks_latency && options.cluster.counter_origin == 0 && context.random.draw_boolean(10)) {
    inject_bootstrap_faults(context);
  }
  simulation.start();
  if (options.checks_latency) {
    inject_repairable_faults(context);
  } else {
    exclude_undetectable_rollbacks(simulation);
    start_removing_dead_witnesses(simulation);
    inject_arbitrary_faults(context);
  }
  context.cancel_undo_tasks();
  simulation.finish();
  check_churn_rows(simulation);
  check_write_order(simulation);
  if (!simulation.list_confirmed_checkpoints().empty()) restore_and_continue(simulation);
  return simulation.get_event_hash();
}

}  // namespace chainps::simulation
