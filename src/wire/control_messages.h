#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/time.h"
#include "chainps/status.h"
#include "ring/cluster_map.h"
#include "ring/map_fence.h"
#include "wire/file_system.h"
#include "wire/frame.h"
#include "wire/registry.h"

// Messages between a server and its clients or the managers, encoded by wire/codec.h.
namespace chainps {

/// A client's first frame on each connection to a server thread. A tail replies on the connections that named the
/// request's client, and through the head if there is none.
struct ClientHello {
  static constexpr FrameType kType = FrameType::kClientHello;
  ClusterId cluster_id{};
  ClientId client{};
  bool coalesce = true;
  uint64_t restore_generation = 0;  // See ClusterOrigin.
};

/// A head reports a worker with staged fragments whose owner has sent it no frame for this long.
inline constexpr Duration kOwnerSilenceTimeout = 5s;
/// An idle anonymous worker connects to new heads this often, so that its session does not expire.
inline constexpr Duration kAnonymousReconnectInterval = 5s;

/// A server answers it with a MapNotice. A client answers it with another: see OwnerProber.
struct ClientHeartbeat {
  static constexpr FrameType kType = FrameType::kClientHeartbeat;
  /// The client's push has stalled, and it reaches no member of some range. Its staged fragments must hold up nobody.
  bool is_cut_off = false;

  static constexpr std::array kEarlierFieldCounts = {0, 0, 0, 0};
};

/// Bounds the number of hops, and so the delay, of a CommitNotice.
inline constexpr size_t kMaxRangesPerNotice = 8;

/// Delivers a commit to the heads of `ranges`, in that order, without a reply. The client sends it to the first head.
/// Each head is a member of the next range, and passes the notice up that chain. Any fault may lose it.
struct CommitNotice {
  static constexpr FrameType kType = FrameType::kCommitNotice;
  WorkerId worker{};
  Commit commit;
  std::vector<RangeId> ranges;
};

/// The last frame before the sender closes the connection.
struct ConnectionError {
  static constexpr FrameType kType = FrameType::kConnectionError;
  Status status;
};

/// A server thread whose chain links have at least this backlog is congested.
inline constexpr Duration kMinCongestedBacklog = 100ms;

/// A server's answer to a hello, and to a request of an old epoch. Maps are not broadcast, because thousands of
/// clients that react at the same instant delay the requests that a failover has already stalled.
struct MapNotice {
  static constexpr FrameType kType = FrameType::kMapNotice;
  MapVersion version{};
  Duration link_backlog{};  // In the answer to a ClientHeartbeat: see LinkSet::get_backlog().
};

/// From an overloaded server thread: the client should exchange its requests and replies with other members. It only
/// selects among routes that are always valid, so no guarantee depends on it. See LoadShedder.
struct GatewayAdvice {
  static constexpr FrameType kType = FrameType::kGatewayAdvice;
  static constexpr uint32_t kVersion = 5;
  static constexpr Duration kMaxDuration = 20s;
  Duration duration{};  // It replaces that of the earlier advice, so 0 withdraws that.
};

/// Answered with a MapUpdate if the receiver's map is newer than `known_version`. Otherwise a server sends a client
/// its next map or a MapNotice, if that map follows soon (see MapSubscriptions).
struct MapRequest {
  static constexpr FrameType kType = FrameType::kMapRequest;
  MapVersion known_version{};
  ClusterId cluster_id{};  // Only to a manager, which also answers if its cluster is another.
};

struct MapUpdate {
  static constexpr FrameType kType = FrameType::kMapUpdate;
  ClusterMap map;
  MapVersion base_version{};  // Unless it is 0, `map` is a delta since that version. See wire/map_frames.h.

  [[nodiscard]] bool is_delta() const { return base_version != kNoMapVersion; }
};

/// From a manager to each server thread during a recovery of the map. The next heartbeats answer it.
struct MapFenceRequest {
  static constexpr FrameType kType = FrameType::kMapFenceRequest;
  ClusterId cluster_id{};
  MapFence fence;
};

/// From a manager: the server thread is to refuse clients with `reason`, if it belongs to this cluster. That lasts for
/// kDuration or, after kWrongCluster, until the process ends.
struct ServiceSuspension {
  static constexpr FrameType kType = FrameType::kServiceSuspension;
  static constexpr Duration kDuration = 1s;
  ClusterId cluster_id{};
  Status reason;
};

enum class ReplicaPhase : uint32_t {
  kIdle,           // Holds only a former member's replica or a joiner log.
  kSyncing,        // A member that waits for SYNC.
  kServing,        // A member.
  kCopying,        // A joiner, or the target of a rebuild.
  kCaughtUp,       // A joiner or rebuild target that may become a member of the next epoch.
  kStreamBroken,   // A tail that lost a joiner's stream. Only a new epoch resumes the range.
  kRebuildFailed,  // A rebuild target or source whose data is incomplete or unreadable.
  kSourceCrashed,  // A joiner or rebuild target that is incomplete, and whose map says that its source crashed.
  kOutOfMemory,    // A joiner that has abandoned its copy for this epoch. It still logs and echoes entries.
  kAwaitsRemoval,  // A rebuild target: see ReplicaReport::awaited_removal.
  kSealed,         // A member of a sealed epoch that has applied the whole log.
  kMerging,        // A member that serves, but whose files still continue those of the parts of a merge.
};

struct ReplicaReport {
  RangeId range{};
  Epoch epoch{};
  ReplicaPhase phase{};
  LogIndex applied_index{};
  uint64_t row_count = 0;
  uint64_t state_bytes = 0;  // Values plus optimizer state. A joiner reports what it has copied.
  LogIndex last_index{};
  Epoch replay_epoch{};  // The first epoch of its ReplayLog, or 0 if it has none.
  uint64_t replay_bytes = 0;
  Epoch snapshot_epoch{};      // The latest synced epoch of which it has a durable snapshot, or 0.
  ServerId awaited_removal{};  // If not 0, a rebuild is complete but for the damaged files of this server.
};

/// What a server has received as a joiner since it started, apart from the new entries that any member receives.
struct RepairTraffic {
  uint64_t row_bytes = 0;
  uint64_t total_bytes = 0;  // Rows, sessions and replayed entries.
};

/// Orders the replicas of a range: the greater position has every acknowledged entry that the other has.
struct LogPosition {
  Epoch epoch{};  // The latest in which the replica was complete.
  LogIndex last_index{};

  auto operator<=>(const LogPosition&) const = default;
};

/// The replica that the crashed server `writer` left in the reporter's data directory.
struct StoredReplicaReport {
  /// The position of files without a complete snapshot, whose logs are intact. It is all that is reported of a writer
  /// that has stopped with memory durability.
  static constexpr LogPosition kNoSnapshot{kFirstEpoch, kNoLogIndex};

  RangeId range{};
  ServerId writer{};
  std::optional<LogPosition> position;  // nullopt if the files are missing or unreadable.

  bool operator==(const StoredReplicaReport&) const = default;
};

/// The health of the link to one chain neighbour. Time in which the reporter itself was paused does not count.
struct LinkReport {
  ServerId peer{};
  Duration silence{};             // Since the last frame from the peer, or since the link was first needed.
  Duration lag{};                 // The latest ping's round trip, or the age of the unanswered ping if that is greater.
  uint64_t bytes_per_second = 0;  // Sent and received, smoothed over about two seconds.
  bool is_closed = false;         // A connection or an attempt has ended, and none has opened since.
  Duration path_delay{};          // See PathMonitor.
  uint32_t loss_ppm = 0;
  Duration backlog{};  // `lag` minus `silence` while the thread has heavy traffic, and 0 otherwise.
};

/// Shares of about the last half second. See ThreadTimes.
struct ThreadLoad {
  uint32_t busy_percent = 0;
  uint32_t cpu_percent = 0;
  uint32_t shed_percent = 0;  // The present share of its clients that it advises to use other gateways.

  static constexpr std::array kEarlierFieldCounts = {2, 2, 2, 2};
};

struct SurveyPeer {
  ServerId id{};
  std::string address;
};

/// A manager repeats this to thread 0 of a server for as long as it needs to know which of `peers` that server reaches.
struct SurveyRequest {
  static constexpr FrameType kType = FrameType::kSurveyRequest;
  static constexpr Duration kLifetime = 1500ms;
  std::vector<SurveyPeer> peers;
};

struct SurveyResult {
  ServerId peer{};
  bool is_reachable = false;  // It has accepted a connection, and answers its pings.
};

inline constexpr Duration kHeartbeatInterval = 50ms;

/// Returns the longest time between a server's heartbeats. A manager then receives about 5,000 a second at most.
constexpr Duration get_heartbeat_interval(size_t server_count) {
  return std::min<int64_t>(1 + static_cast<int64_t>(server_count / 250), 10) * kHeartbeatInterval;
}

/// The report of one server thread, which goes to every manager periodically and when it has news: see HeartbeatSender.
/// The first one registers the server. A manager answers with a MapUpdate if `map_version` is behind.
struct ServerHeartbeat {
  static constexpr FrameType kType = FrameType::kServerHeartbeat;
  ServerInfo server;
  uint32_t thread_index = 0;
  ClusterId cluster_id{};  // 0 before the first map.
  MapVersion map_version{};
  uint64_t allocated_bytes = 0;     // Rows and indexes of the whole process.
  uint64_t memory_limit_bytes = 0;  // See MemoryUsage for both.
  uint64_t configured_memory_limit_bytes = 0;
  std::vector<ReplicaReport> replicas;  // In the order of their range ids.
  std::vector<LinkReport> links;
  std::vector<WorkerId> abandoned_workers;  // Have staged fragments, and a disconnected or silent owner.
  std::vector<WorkerId> expired_workers;    // Anonymous and long disconnected: their records should be deleted.
  RegistryVersion registry;                 // Of the copy that thread 0 keeps.
  std::string write_error;                  // Not empty if a write to the data directory has just failed.
  bool is_map_inherited = false;            // The map and the registry are those that an earlier process stored.
  bool has_cluster_marker = false;          // An earlier process on its data directory has joined a cluster.
  std::vector<StoredReplicaReport> stored_replicas;
  Duration disk_delay{};  // The longest that a pending or recent operation on the data directory has taken.
  Duration disk_service_time = Duration::max();  // The same, without the wait for a file thread, if that is known.
  std::string map_error;                         // Not empty if the thread has refused the latest map that it received.
  uint64_t map_tag = 0;                          // The last element of the map's lineage.
  MapPromise promise;
  std::vector<SurveyResult> survey_results;
  RepairTraffic repair_traffic;
  ThreadLoad load;
  ClusterOrigin origin;
  std::optional<MapRecovery> abandoning_recovery;  // Because of which the thread refuses the managers' maps.
  std::optional<RegistryVersion> stored_registry;  // With disk durability: of the copy on disk.
  bool is_stored_map_stale = false;  // It relies on synced files that no range needs, so new epochs wait for a write.
  ServerId full_server{};            // If not 0, the thread has just refused a push because this server lacks memory.
  uint64_t memory_refusal_count = 0;
  /// It counts as received this much later: after the longer interval of a large cluster, or before a stuck thread.
  Duration time_offset{};
  uint32_t min_client_version = 0;  // The oldest protocol version of the thread's clients. 0 without clients.
  uint64_t missing_save_bytes = 0;  // What the disk lacks for the save of a stop. Only thread 0 reports it.
  uint64_t late_save_bytes = 0;     // The same for what a stop could not write within its grace period.

  static constexpr std::array kEarlierFieldCounts = {32, 32, 32, 32};
};

/// From a manager that can change the map, so that this shows the ranges that cannot serve. For kDuration, the thread's
/// ranges may then count time in which they receive no push. See RangeClock.
struct ClockGrant {
  static constexpr FrameType kType = FrameType::kClockGrant;
  static constexpr uint32_t kVersion = 5;  // Managers send it, and servers need it, from this active version on.
  static constexpr Duration kInterval = 1s;
  static constexpr Duration kDuration = 2500ms;
  ClusterId cluster_id{};
};

/// From a manager to a spare or a joiner: the `allocated_bytes` that it should prepare for. 0 withdraws the hint.
struct PrefaultHint {
  static constexpr FrameType kType = FrameType::kPrefaultHint;
  uint64_t total_bytes = 0;
};

}  // namespace chainps
