#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "membership/catalog/catalog_replies.h"
#include "membership/catalog/drop_completer.h"
#include "membership/catalog/table_catalog.h"
#include "membership/detection/failure_detector.h"
#include "membership/detection/liveness_probe.h"
#include "membership/detection/progress_monitor.h"
#include "membership/manager_peers.h"
#include "membership/manager_settings.h"
#include "membership/recovery_scheduler.h"
#include "membership/server_channels.h"
#include "membership/store/config_store.h"
#include "membership/store/foreign_servers.h"
#include "membership/store/map_publisher.h"
#include "membership/store/owner_allocator.h"
#include "wire/admin_messages.h"
#include "wire/thread_channels.h"

namespace chainps {

struct ManagerNodeOptions {
  ManagerSettings settings;
  std::vector<std::string> manager_addresses;  // Of all managers, in the same order on each.
  uint32_t manager_index = 0;
};

/// The protocol logic of one manager, and the handler of the connections that it accepts.
class ManagerNode : public ConnectionHandler {
 public:
  ManagerNode(Transport& transport, ConfigStore& store, const ManagerNodeOptions& options);

  void handle_frame(ConnectionId connection, Buffer frame) override;
  void handle_close(ConnectionId connection, CloseReason reason) override;

  [[nodiscard]] const ClusterMap& get_map() const { return publisher_.get_map(); }
  /// Returns a server's map that is to replace get_map() in the store, because it is of a later restore or has bypassed
  /// that map. Its version is 0 if there is none.
  [[nodiscard]] const ClusterMap& get_successor_map() const { return successor_map_; }
  [[nodiscard]] StatusResponse get_status() const;
  void set_checkpoint_status(CheckpointStatus status);
  void set_catalog_status(CatalogStatus status) { catalog_status_ = std::move(status); }
  [[nodiscard]] bool is_restore_unfinished() const;
  void set_restore_status(RestoreStatus status) { restore_status_ = std::move(status); }

 private:
  struct OpenedSession {
    ConnectionId connection{};
    uint64_t call_id = 0;
    OwnerNumber owner = 0;
    bool creates_records = false;
  };

  void handle_message(ConnectionId connection, ServerHeartbeat& heartbeat);
  void handle_message(ConnectionId connection, MapUpdate& update);
  void handle_message(ConnectionId connection, const RegistryUpdate& update);
  void handle_message(ConnectionId connection, const StopNotice& notice);
  void handle_message(ConnectionId connection, const SuspectList& list);
  void handle_message(ConnectionId connection, const MapRequest& request);
  void handle_message(ConnectionId connection, const OpenSessionRequest& request);
  void handle_message(ConnectionId connection, TableRequest& request);
  void handle_message(ConnectionId connection, const StatusRequest& request);
  void handle_message(ConnectionId connection, const ServerActionRequest& request);

  /// Returns false if the server takes no part in this cluster. One with the files of a replaced cluster counts as new.
  bool screen_heartbeat(ConnectionId connection, ServerHeartbeat& heartbeat);
  /// Whether a server's map that has bypassed get_map() may replace it. See has_bypassed_map().
  [[nodiscard]] bool may_give_up_map() const;
  void handle_tick();
  /// The manager that wrote a record may fail before a server has a copy, so every manager reads them periodically.
  void load_registry();
  void handle_new_map(bool is_proposer);
  void update_probes();
  /// Returns an error while the store keeps this manager from changing the map.
  [[nodiscard]] Status get_store_status() const;
  /// Returns kDataLoss if the store has no cluster, although a server has been part of one.
  [[nodiscard]] Status check_lost_cluster() const;
  [[nodiscard]] bool can_reconfigure() const;
  /// See Observations::checkpoint_map_version.
  [[nodiscard]] MapVersion get_checkpoint_map_version() const;
  /// The least time between two passes over all servers that heartbeats cause, so that their total cost stays linear.
  [[nodiscard]] Duration get_scan_interval() const { return std::ssize(detector_.get_servers()) / 100 * 1ms; }
  void schedule_decision();
  void reconfigure_cluster();
  Status propose_server_action(const ServerActionRequest& request);
  void answer_opened_sessions();
  /// The store may have been rolled back, so a manager acts only once it knows all that the servers know.
  [[nodiscard]] bool is_up_to_date(const std::function<bool(const ServerHeartbeat&)>& is_ahead) const;
  /// A server that the map does not list may have learned all that it knows from this manager, and stores none of it.
  [[nodiscard]] bool hears_listed_server() const;
  /// Whether some server has been heard for so long that those which started together with it have connected too.
  [[nodiscard]] bool hears_established_server() const;
  /// Returns kUnavailable unless this manager may issue owner numbers and table ids.
  [[nodiscard]] Status check_readiness() const;
  [[nodiscard]] std::string describe_worker_refusal() const;

  Transport& transport_;
  const ConfigStore& store_;
  ManagerSettings settings_;
  TimePoint start_time_;
  Registry registry_;
  MapPublisher publisher_;
  OwnerAllocator owners_;
  TableCatalog catalog_;
  FailureDetector detector_;
  ProgressMonitor progress_{get_map(), detector_.get_servers(), settings_.failure_timeout};
  ChannelDemultiplexer demultiplexer_;
  ServerChannels channels_;
  ForeignServers foreign_servers_{transport_};
  ClusterMap successor_map_;
  std::map<ConnectionId, std::pair<TimePoint, ServerHeartbeat>> early_heartbeats_;  // Until the store has been read.
  ManagerPeers peers_;
  RecoveryScheduler recoveries_;
  CatalogReplies catalog_replies_{transport_, registry_, get_map(), detector_.get_servers()};
  DropCompleter drop_completer_{transport_, registry_, get_map()};
  std::map<ServerId, LivenessProbe> probes_;
  std::optional<Observations> settled_observations_;  // These need no change to the current map.
  int64_t tick_count_ = 0;
  TimePoint decision_time_;
  TimePoint map_time_;
  std::set<ServerId> servers_to_stop_;  // Each gets a StopRequest in answer to its next heartbeat.
  std::deque<OpenedSession> opened_sessions_;
  CheckpointStatus checkpoint_;
  TimePoint checkpoint_time_;
  CatalogStatus catalog_status_;
  RestoreStatus restore_status_;
  Timer tick_timer_;
  Timer decision_timer_;
  Timer answer_timer_;
  Timer catalog_timer_;
  Timer registry_timer_;
};

}  // namespace chainps
