#pragma once

#include "faults/fault.h"

namespace chainps::simulation {

/// A restore that servers, managers and workers of the replaced cluster may outlive. The surviving workers keep
/// overwriting the tracked rows and changing the catalog, which the checkers would find in the new cluster.
///
/// The simulation must have finished and have a confirmed checkpoint, and must not advance after this object's end.
class CheckpointRestore {
 public:
  explicit CheckpointRestore(FaultContext& context) : context_(context), simulation_(context.simulation) {}

  /// Returns once the new cluster has all rows and is open to its workers.
  void replace_cluster();
  /// Requires the replaced cluster to acknowledge no push. Call it once all faults have ended.
  void check_replaced_workers();

 private:
  /// Ends the servers or makes them unreachable, and likewise some managers and workers.
  void silence_old_cluster();
  void start_new_servers(const std::vector<SimulatedServer*>& old_servers);
  void load_checkpoint(const std::string& directory);
  void inject_load_fault();
  void overwrite_rows(Worker& worker, Completion completion);
  void schedule_replaced_call(Worker& worker, int remaining_count);

  FaultContext& context_;
  Simulation& simulation_;
  std::vector<Worker*> replaced_workers_;
  std::optional<VirtualProcess> tool_;
};

}  // namespace chainps::simulation
