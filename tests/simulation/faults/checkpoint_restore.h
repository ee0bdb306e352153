#pragma once

#include "checkpoint/restore_shares.h"
#include "faults/fault.h"
#include "membership/store/restore_acknowledgements.h"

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
  /// Restarts `server`, and counts its successor as an acknowledgement.
  void start_successor(SimulatedServer& server);
  void load_checkpoint(const std::string& directory);
  void load_part(const std::string& directory, const Manifest& manifest, PartIndex part, const std::string& host,
                 bool has_faults);
  void inject_load_fault(const Host& loader_host);
  void overwrite_rows(Worker& worker, Completion completion);
  void schedule_replaced_call(Worker& worker, int remaining_count);

  FaultContext& context_;
  Simulation& simulation_;
  std::vector<Worker*> replaced_workers_;
  std::vector<AwaitedGroup> awaited_groups_;
  bool assumes_stopped_ = false;
  std::map<std::string, VirtualProcess> loaders_;  // By host, because a simulated host has one process.
};

}  // namespace chainps::simulation
