#pragma once

#include <string>
#include <vector>

#include "disk/configuration_file.h"
#include "disk/timed_file_system.h"
#include "node/cluster_marker.h"
#include "node/file_survey.h"
#include "node/history_guard.h"
#include "node/load_shedder.h"
#include "node/loop_delay_monitor.h"
#include "node/manager_channels.h"
#include "node/map_subscriptions.h"
#include "node/node_service.h"
#include "node/orderly_stop.h"
#include "node/peer_survey.h"
#include "node/replica_set.h"
#include "node/thread_load_meter.h"
#include "wire/map_frames.h"

namespace chainps {

struct ServerNodeOptions {
  ServerInfo info;
  uint32_t thread_index = 0;
  std::vector<std::string> manager_addresses;
  ServerLimits limits;
  DataDirectoryOptions data_directory;
  StoredConfiguration inherited_configuration;
  std::function<void()> on_stop_request = [] {};
  BatchPoster post_batch;  // Required if the server has several threads.
  /// Called once a restore has replaced the thread's cluster. The server must then start again under a new id.
  std::function<void()> on_replacement = [] {};
  /// After such a start, lower generations are refused: a manager that lags would bind it to the old cluster again.
  uint64_t min_restore_generation = 0;
  bool saves_replicas = true;  // If not, it refuses a StopRequest.
  /// Returns the response if `frame` is a call of checkpoint/restore_shares.h, and otherwise an empty buffer.
  std::function<Buffer(const Buffer& frame, const ClusterMap& map)> answer_restore_call;
  std::shared_ptr<LoadBoard> load_board = std::make_shared<LoadBoard>();  // The same for all threads of the server.
};

/// The protocol of one server thread, and the handler of the connections that it accepts. It follows the cluster map,
/// reports to the managers and dispatches frames. The threads of a server share only `memory` and a LoadBoard, and pass
/// frames to each other.
class ServerNode final : public ConnectionHandler, private LinkObserver {
 public:
  ServerNode(Transport& transport, MemorySource& memory, FileSystem& file_system, ServerNodeOptions options);

  void handle_frame(ConnectionId connection, Buffer frame) override;
  void handle_close(ConnectionId connection, CloseReason reason) override;
  [[nodiscard]] size_t get_max_frame_bytes() const override { return kMaxRequestBytes; }
  [[nodiscard]] size_t get_partial_request_limit() const override { return account_.get_partial_request_budget(); }
  void handle_dropped_request(ConnectionId connection, const Buffer& header) override;
  [[nodiscard]] bool is_short_of_memory() override { return account_.is_exhausted() || clients_.is_backlog_full(); }
  void handle_sibling_frames(const FrameBatch& batch);

  /// `service` must exist as long as the thread receives frames.
  void set_service(NodeService& service) { service_ = &service; }

  EarlySaveProgress advance_early_save(uint32_t max_rank) { return replicas_.advance_early_save(max_rank); }
  /// The first call makes the thread stop for good: it ends its roles and adopts no further map.
  OrderlyStop& begin_stop();
  /// See OrderlyStop::restart_save().
  void restart_save();
  /// Reports an error of the whole data directory like a failed write of this thread.
  void record_write_error(const Status& status) { directory_.record_write_error(status); }
  [[nodiscard]] bool has_write_error() const { return !directory_.get_write_error().empty(); }
  void set_missing_save_bytes(uint64_t byte_count) { missing_save_bytes_ = byte_count; }
  void set_late_save_bytes(uint64_t byte_count) { late_save_bytes_ = byte_count; }
  /// False during a restore. Only thread 0 knows it.
  [[nodiscard]] bool has_admitted_worker() const { return registry_.get_highest_owner() != 0; }
  [[nodiscard]] bool is_stopping() const { return stop_.has_value(); }

  [[nodiscard]] const ClusterMap& get_map() const { return map_; }
  [[nodiscard]] const ReplicaSet& get_replicas() const { return replicas_; }
  /// The memory of the thread's joiner logs and replay logs.
  [[nodiscard]] size_t get_log_bytes() const { return context_.joiner_log_bytes + context_.replay_log_bytes; }
  [[nodiscard]] const ClientRegistry& get_clients() const { return clients_; }
  [[nodiscard]] const LatencyHistogram& get_loop_delays() const { return loop_monitor_.get_delays(); }
  [[nodiscard]] const LatencyHistogram& get_disk_latencies() const { return file_system_.get_latencies(); }
  [[nodiscard]] ServerHeartbeat build_heartbeat() const;

 private:
  void handle_link_open(Link& link) override;
  void handle_link_close(Link& link) override;
  void handle_link_frame(Link& link, Buffer frame) override;

  Status handle_hello(ConnectionId connection, const Buffer& frame);
  Status handle_client_frame(ConnectionId connection, Buffer frame);
  void handle_manager_frame(ConnectionId channel, const Buffer& frame);
  void answer_client_map_request(ConnectionId connection, const MapRequest& request);
  [[nodiscard]] bool replaces_cluster(ClusterId cluster) const;
  Status validate_map(const ClusterMap& map);
  /// Returns false if `frame` is a delta of a newer map that does not apply to `map_`.
  bool handle_map_frame(const Buffer& frame);
  void adopt_other_map();
  void suspend_service(const ServiceSuspension& suspension);
  void accept_fence(const MapFenceRequest& request);
  void handle_stored_map(MapVersion version);
  /// Whether the next process on the data directory would start from the stored configuration.
  [[nodiscard]] bool stores_configuration() const;
  void handle_tick();
  void update_shedding();

  Transport& transport_;
  ServerNodeOptions options_;
  NodeService* service_ = nullptr;
  ClusterMap map_;
  MapFrames map_frames_{map_};
  ClusterMap other_map_;  // The next map, and then the previous one. Kept for its allocations.
  MapFence fence_;
  bool is_map_inherited_;  // An earlier process adopted `map_`, perhaps in a cluster that has been replaced since.
  bool has_synced_range_ = false;  // A rebuild may need the synced files of some thread of this server.
  HistoryGuard history_guard_{transport_, options_.info, map_};
  MapSubscriptions map_subscriptions_{transport_};
  MapVersion refused_map_version_{};
  std::string map_error_;
  uint64_t missing_save_bytes_ = 0;
  uint64_t late_save_bytes_ = 0;
  Registry registry_;
  const RegistryVersion inherited_registry_version_ = registry_.get_version();
  TimedFileSystem file_system_;
  DataDirectory directory_;
  ConfigurationFile configuration_file_;
  ClusterMarker cluster_marker_;
  MemoryAccount account_;
  LinkSet links_;
  SiblingThreads siblings_;
  ClientRegistry clients_;
  Gateway gateway_;
  ManagerChannels managers_;
  PeerSurvey peer_survey_{transport_};
  ThreadLoadMeter load_meter_;
  LoadShedder shedder_{*options_.load_board, options_.info.thread_count, options_.thread_index, transport_.get_time()};
  Timer shedding_timer_{transport_, [this] { update_shedding(); }};
  Timer tick_timer_;
  TimePoint last_tick_time_;
  TimePoint last_sweep_time_;
  TimePoint last_probe_time_;
  LoopDelayMonitor loop_monitor_{options_.thread_index};
  ServerContext context_;
  ReplicaSet replicas_{context_};
  std::optional<OrderlyStop> stop_;
  FileSurvey file_survey_{context_};
};

}  // namespace chainps
