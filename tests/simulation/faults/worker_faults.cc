#include "faults/fault.h"

namespace chainps::simulation {
namespace {

void start_training_worker(FaultContext& context, const std::string& name) {
  Workload& workload = context.simulation.workload;
  workload.start_training(workload.start_worker(name));
}

void crash_worker(FaultContext& context) {
  Worker* worker = context.draw_worker();
  if (worker == nullptr) return;
  // Few deaths are silent, because each costs kOwnerSilenceTimeout of simulated time.
  worker->crash(context.random.draw_boolean(10) ? CrashKind::kPowerLoss : CrashKind::kProcessExit);
  const auto restart_worker = [&context, name = worker->get_record().name] { start_training_worker(context, name); };
  if (context.random.draw_boolean()) {
    restart_worker();
  } else {
    context.schedule_undo(restart_worker);
  }
}

void duplicate_worker(FaultContext& context) {
  if (const Worker* worker = context.draw_worker()) start_training_worker(context, worker->get_record().name);
}

/// The second worker opens and closes while the first is still opening, which invalidates the first's owner number.
void start_anonymous_workers(FaultContext& context) {
  Simulation& simulation = context.simulation;
  Worker& first_worker = simulation.workload.start_worker("");
  simulation.workload.start_training(first_worker);
  context.add_temporary_rule(
      {.sources = {&first_worker.get_host()}, .destinations = {&context.draw_server().get_host()}});
  simulation.scheduler.run_for(10ms);
  Worker& second_worker = simulation.workload.start_worker("");
  if (simulation.scheduler.run_until([&] { return second_worker.is_open(); }, 100ms)) second_worker.close();
}

void replace_worker(FaultContext& context) {
  Worker* worker = context.draw_worker();
  if (worker == nullptr || !worker->is_open()) return;
  worker->close();
  start_training_worker(context, worker->get_record().name);
}

/// The heads report the fragments of a disconnected worker as abandoned, so a manager fences it.
void disconnect_worker(FaultContext& context) {
  Worker* worker = context.draw_worker();
  if (worker == nullptr) return;
  worker->pause();
  context.simulation.network.reset_connections(worker->get_host(), {}, 60);
  context.schedule_undo([worker] { worker->resume(); });
}

}  // namespace

std::vector<Fault> list_worker_faults() {
  return {{"crash_worker", 10, crash_worker},
          {"duplicate_worker", 5, duplicate_worker},
          {"start_anonymous_workers", 3, start_anonymous_workers},
          {"replace_worker", 4, replace_worker},
          {"disconnect_worker", 6, disconnect_worker}};
}

}  // namespace chainps::simulation
