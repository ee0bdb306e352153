#pragma once

#include <string_view>

#include "checkers/frame_monitor.h"
#include "cluster/checkpointer.h"
#include "cluster/cluster.h"
#include "cluster/raw_client.h"
#include "runtime/trace.h"
#include "workload/workload.h"

namespace chainps::simulation {

struct SimulationOptions {
  ClusterOptions cluster;
  WorkloadOptions workload;
  NetworkOptions network;
  bool checks_latency = false;  // Set it only if no fault prevents the replacement of a failed server.
};

struct Delivery {
  const Host* source = nullptr;
  const Host* destination = nullptr;
};

/// A cluster that trains on a virtual network. The caller injects faults between start() and finish().
/// The options, the seed and those calls determine every event. Whatever advances time may throw a Violation.
class Simulation {
 public:
  Simulation(const SimulationOptions& options, uint64_t seed, bool is_traced);
  ~Simulation() { network.release_all_sockets(); }

  /// Bootstraps the cluster, loads the initial rows and starts the workers.
  void start();
  /// Ends all faults except the crashes of servers and workers.
  void end_faults();
  /// Calls end_faults(), requires the cluster to converge, and runs the checkers.
  void finish();

  /// Throws a Violation with `description` if `condition` does not become true within a minute.
  void wait_until(std::string_view description, const Condition& condition);
  Status wait_for_call(const Call& call);
  void wait_for_success(const Call& call);
  /// Waits for the calls of live workers that are pending now.
  void wait_for_pending_calls();
  /// Returns after the loop iteration that handles a matching frame, or nullopt after `timeout`.
  std::optional<Delivery> wait_for_frame(const FrameFilter& filter, Duration timeout);
  /// Waits until every range has three running members, or has lost more servers than it must tolerate.
  void wait_for_repair();
  /// Leaves `free_bytes` below the limit, and permits pushes to be refused from now on.
  void exhaust_memory(SimulatedServer& server, size_t free_bytes = 0);
  /// Starts a worker that does not train, and waits until its session is open.
  Worker& open_worker(const std::string& name);
  /// Chooses the directory.
  Checkpointer& start_checkpoint(CheckpointOptions options);

  [[nodiscard]] std::vector<const Checkpointer*> list_confirmed_checkpoints() const;
  /// After finish(), begins a restore of the checkpoint in `directory`. The caller starts servers, loads them, starts
  /// workers, and calls finish() again. Whatever processes are alive belong to the replaced cluster.
  void replace_cluster(const std::string& directory);

  /// Call it when a rollback that no node can detect abandons log entries, whose indexes are then used again.
  void forget_delivered_frames() { frame_monitor_ = {}; }

  /// The requests of workers and operators that managers have received, in order.
  [[nodiscard]] const std::vector<Buffer>& get_manager_requests() const { return manager_requests_; }

  /// Summarizes the time, the type and the size of every delivered frame.
  [[nodiscard]] uint64_t get_event_hash() const { return event_hash_; }

  Scheduler scheduler;
  Tracer tracer;
  VirtualNetwork network;
  Cluster cluster;
  Workload workload;
  RawClient raw_client{network};

 private:
  void observe_frame(const Host& source, const Host& destination, const Buffer& frame);
  void observe_request(const Host& destination, const Buffer& request);
  void observe_sent_frame(const VirtualLoop& sender, const Buffer& frame);
  /// Returns false if its anonymous session has expired.
  bool try_load_initial_rows();
  void set_session_counters(const std::string& worker_name, uint64_t value);
  bool may_stay_unavailable(const RangeConfig& range);
  void wait_for_idle_replicas();
  void wait_for_ranges(std::string_view description, const std::function<bool(const RangeConfig&)>& condition);
  void wait_for_loss_errors();
  /// The final checks of a run in which some range stays unavailable.
  void check_available_ranges();
  void read_final_state();
  void check_catalog(Worker& auditor);

  bool checks_latency_;
  FrameMonitor frame_monitor_;
  std::deque<Checkpointer> checkpointers_;
  size_t replaced_checkpoint_count_ = 0;
  std::set<const VirtualProcess*> replaced_processes_;
  std::vector<Buffer> manager_requests_;
  uint64_t event_hash_ = 0;
  uint64_t request_count_ = 0;
  size_t max_request_bytes_ = 0;
  FrameFilter awaited_frame_filter_;
  std::optional<Delivery> awaited_delivery_;
};

}  // namespace chainps::simulation
