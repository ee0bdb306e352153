#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "base/ids.h"
#include "net/cluster_file.h"
#include "server/capacity_options.h"

namespace chainps {

struct ServerOptions {
  ClusterFile cluster;
  std::string name;                     // Empty: the advertised address.
  std::string listen_address;           // Empty: derived from the advertised address.
  std::string advertised_address;       // Empty: the listen address or, without one, the host name.
  std::string failure_domain;           // Empty: the advertised host.
  uint16_t metrics_port = 0;            // 0: a free port.
  bool shows_training_metrics = false;  // See format_server_metrics().
  uint32_t thread_count = 0;            // 0: by the machine's cores.
  size_t memory_limit_bytes = 0;        // Of rows and indexes. 0: 80% of the machine's memory.
  CapacityOptions capacity;
  bool is_spare = false;
  std::string data_directory;                     // Empty: the name, under the cluster's servers_directory.
  std::function<void()> on_stop_request = [] {};  // Called on a background thread when an operator stops the cluster.
  uint64_t min_restore_generation = 0;            // See ServerNodeOptions.
};

struct StopProgress {
  bool is_stopped = false;  // The data directory has all that the process held.
  bool holds_data = false;
  bool has_write_error = false;
  MapVersion map_version{};  // The newest that a thread has adopted.
};

/// Runs a server on background threads until it is destroyed. The managers need not be up yet.
class ServerProcess {
 public:
  /// Throws Error if `options` are invalid or the address cannot be bound.
  explicit ServerProcess(const ServerOptions& options);
  ~ServerProcess();
  ServerProcess(const ServerProcess&) = delete;
  ServerProcess& operator=(const ServerProcess&) = delete;

  [[nodiscard]] ServerId get_id() const;
  [[nodiscard]] const std::string& get_data_directory() const;
  /// Whether the server's own map has too few other serving servers and spares to take over its ranges.
  [[nodiscard]] bool lacks_drain_targets() const;
  /// Whether /ready succeeds.
  [[nodiscard]] bool is_ready() const;
  [[nodiscard]] size_t get_allocated_bytes() const;
  /// If not, advance_early_save() and advance_stop() do nothing.
  [[nodiscard]] bool saves_replicas() const;
  /// Call it periodically to write the save while the server still serves. Returns false if the disk falls behind.
  [[nodiscard]] bool advance_early_save();
  /// Call it after the stop. Returns kDataLoss if another program has deleted files of the save since.
  [[nodiscard]] Status check_files() const;
  /// Once a restore has replaced the server's cluster, returns the options of the ServerProcess that is to succeed it.
  [[nodiscard]] std::optional<ServerOptions> get_successor_options() const;
  /// The first call ends the server's part in every range. Repeat it until the server has stopped.
  StopProgress advance_stop();

 private:
  class State;
  std::unique_ptr<State> state_;
};

}  // namespace chainps
