#pragma once

#include <algorithm>
#include <cstdint>
#include <string>
#include <vector>

#include "wire/control_messages.h"
#include "wire/stop_messages.h"

// Calls from an operator's tool to any manager. They follow the conventions of wire/manager_messages.h.
namespace chainps {

struct StatusRequest {
  static constexpr FrameType kType = FrameType::kStatusRequest;
  uint64_t call_id = 0;
  bool requires_store = false;  // A manager that has not read etcd yet, and so has no map, answers kUnavailable.
};

/// What the answering manager last heard from one server.
struct ServerStatus {
  ServerInfo info;
  bool is_reachable = false;  // Every thread has sent a heartbeat within the failure timeout.
  Duration silence{};         // Of the thread that has been silent the longest.
  MapVersion map_version{};
  uint64_t allocated_bytes = 0;
  uint64_t memory_limit_bytes = 0;
  std::vector<ReplicaReport> replicas;
  StopPhase stop_phase{};
  std::string stop_error;
  std::string fault;  // Not empty if its configuration or its disk keeps it from taking part.
  RepairTraffic repair_traffic;
  OwnerNumber stored_owner = 0;     // The highest that it would return to a wiped etcd.
  uint64_t missing_save_bytes = 0;  // What its disk lacks for the save of a stop.
  Duration disk_delay{};            // See ServerHeartbeat. The longest of its threads.
  uint64_t late_save_bytes = 0;     // What a stop could not write within its grace period.

  static constexpr std::array kEarlierFieldCounts = {12, 12, 12, 12};
};

/// A range that cannot serve requests, or makes no progress on them.
struct StalledRange {
  RangeId range{};
  std::string reason;
};

/// The checkpoint that was last saved or restored, or an earlier one if its files are lost.
struct CheckpointStatus {
  std::string directory;
  Duration age{};
  // The map in which it began.
  ClusterId cluster_id{};
  MapVersion map_version{};
};

/// From the checkpoint catalog, and from the answering manager's handover of checkpoints: see checkpoint/handover.h.
struct CatalogStatus {
  std::string periodic_error;  // Not empty if the last periodic checkpoint has failed.
  std::vector<ServerId> released_servers;
  uint64_t handover_bytes = 0;  // Grows while the handover makes progress.
  std::string handover_error;
  /// With checkpoints on the servers' own disks: the servers among which the manager has last completed their copies.
  std::optional<std::vector<ServerId>> examined_keepers;
  std::string checkpoint_warning;  // Not empty if the servers lack files of the latest checkpoint.

  static constexpr std::array kEarlierFieldCounts = {4, 4, 4, 4};
};

/// A restore that has not finished. See checkpoint/restore_shares.h for its parts.
struct RestoreStatus {
  std::string location;
  uint32_t part_count = 0;
  uint32_t loaded_part_count = 0;
  std::vector<uint32_t> unheld_parts;  // No server has their files, so the command must load them.
  std::string problem;                 // What it waits for. Empty while it makes progress.
  bool has_failed = false;             // It continues only if it is repeated.
};

struct RecentFailure {
  std::string server_name;
  ServerState state{};  // kEvicted or kCrashed.
  std::string reason;
  MapVersion map_version{};
  Duration age{};
  std::optional<Duration> downtime;  // Until a server with that name was available again, if one has been.
};

/// The server failures since the answering manager started.
struct FailureSummary {
  uint64_t eviction_count = 0;
  uint64_t crash_count = 0;
  std::vector<RecentFailure> recent_failures;  // Oldest first.
};

struct StatusResponse {
  static constexpr FrameType kType = FrameType::kStatusResponse;
  uint64_t call_id = 0;
  Status status;
  Status store_status;      // An error while etcd is unreachable: `map` may then be stale, and no failure is repaired.
  bool is_healthy = false;  // There are ranges, and each has replica_count members and no joiner and is not stalled.
  std::vector<std::string> silent_etcd_endpoints;
  uint32_t expected_server_count = 0;  // The servers other than spares that a new cluster waits for.
  ClusterMap map;
  std::vector<ServerStatus> servers;  // Those of `map.servers` in the same order, then those not yet in the map.
  std::vector<StalledRange> stalled_ranges;
  std::optional<CheckpointStatus> checkpoint;
  FailureSummary failures;
  bool has_healthy_ranges = false;  // Like `is_healthy`, but regardless of `worker_refusal`.
  std::string worker_refusal;       // If not empty, why the cluster admits no worker. It is then not healthy.
  std::optional<RestoreStatus> restore;
  CatalogStatus catalog;
  bool needs_checkpoint = false;       // The managers are to take one now, whatever the interval.
  std::vector<ServerId> full_servers;  // Pushes have just been refused because these lack memory.
  // Of the answering manager.
  uint32_t protocol_version = 0;
  std::string release;
  uint32_t min_client_version = 0;  // The oldest protocol version of a reachable server's client. 0 without clients.

  /// What operators are told. Tools that wait for replicas use `is_healthy`, since a full cluster starts and stops too.
  [[nodiscard]] bool is_fully_operational() const {
    return is_healthy && full_servers.empty() && std::ranges::none_of(servers, &ServerStatus::missing_save_bytes) &&
           std::ranges::none_of(servers, &ServerStatus::late_save_bytes);
  }
  [[nodiscard]] std::vector<ServerInfo> list_reachable_servers() const {
    std::vector<ServerInfo> result;
    for (const ServerStatus& server : servers) {
      if (server.is_reachable) result.push_back(server.info);
    }
    return result;
  }
};

enum class ServerAction : uint32_t {
  kDrain,            // The servers leave the ring, and all others share their replicas.
  kDrainForRestart,  // The servers keep their tokens for the next processes, unless spares take them over.
  kRemove,           // The servers never return. They leave the ring if it can shrink.
  kStop,             // The servers save their replicas and exit. Repeat it until each has left StopPhase::kRunning.
  kFinalizeUpgrade,  // All servers begin to use `protocol_version`. The request names none.
};

struct ServerActionRequest {
  static constexpr FrameType kType = FrameType::kServerActionRequest;
  uint64_t call_id = 0;
  ServerAction action{};
  std::vector<ServerId> servers;
  bool accepts_data_loss = false;
  uint32_t protocol_version = 0;
};

struct ServerActionResponse {
  static constexpr FrameType kType = FrameType::kServerActionResponse;
  uint64_t call_id = 0;
  Status status;  // kOk once a stored map reflects the request. The replicas move afterwards.
};

}  // namespace chainps
