#pragma once

#include <deque>
#include <future>

#include "launcher/port_reservation.h"
#include "os/process.h"
#include "run/run_options.h"
#include "run/task_board.h"

namespace chainps {

/// A child process that ends with this one.
class ChildProcess {
 public:
  explicit ChildProcess(ProcessSpec spec);

  /// Returns nullopt while it runs. A signal counts as 128 plus its number.
  [[nodiscard]] std::optional<int> get_exit_code() const;
  [[nodiscard]] const ProcessSpec& get_spec() const { return spec_; }
  [[nodiscard]] ProcessId get_id() const { return id_; }
  [[nodiscard]] TimePoint get_start_time() const { return start_time_; }

 private:
  ProcessSpec spec_;
  ProcessId id_;
  std::shared_future<int> wait_status_;
  TimePoint start_time_ = TimePoint::clock::now();
};

/// The managers and servers of one task.
class HostNodes {
 public:
  explicit HostNodes(const RunOptions& options);
  /// Invariant: the servers save on every way out of a task, because its exit kills them.
  ~HostNodes();
  HostNodes(const HostNodes&) = delete;
  HostNodes& operator=(const HostNodes&) = delete;

  [[nodiscard]] std::vector<uint16_t> list_control_ports() const;
  void start_managers(const RunPlan& plan);
  void start_servers(const RunPlan& plan);
  [[nodiscard]] bool has_managers() const { return !managers_.empty(); }
  [[nodiscard]] uint64_t count_read_bytes() const;

  /// Throws with the end of its log if a node has exited with an error.
  void check_nodes() const;
  /// Starts the nodes again that have exited with an error. The others were asked to stop.
  void restart_failed_nodes();
  void request_server_stops() const { request_stops(servers_); }
  /// Returns once the servers have saved their replicas and exited.
  void wait_for_servers() const { wait_for_exits(servers_); }
  void stop_managers() const {
    request_stops(managers_);
    wait_for_exits(managers_);
  }

 private:
  [[nodiscard]] std::vector<uint32_t> list_own_indexes(const RunPlan& plan, uint32_t node_count) const;
  [[nodiscard]] ProcessSpec make_spec(const std::string& role, uint32_t index) const;
  static void request_stops(const std::vector<ChildProcess>& nodes);
  static void wait_for_exits(const std::vector<ChildProcess>& nodes);

  const RunOptions& options_;
  std::deque<PortReservation> ports_;     // The control ports come first.
  std::filesystem::path etcd_directory_;  // On this host's own disk, because etcd needs fast syncs.
  std::vector<ChildProcess> managers_;
  std::vector<ChildProcess> servers_;
};

}  // namespace chainps
