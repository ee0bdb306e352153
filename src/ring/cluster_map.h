#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/containers.h"
#include "base/ids.h"
#include "base/protocol_version.h"
#include "chainps/status.h"
#include "ring/arc.h"
#include "ring/cluster_history.h"

// etcd and the data directories store these structs. wire/codec.h has the rules for changing them.
namespace chainps {

inline constexpr uint32_t kMaxRangeCount = 4096;
inline constexpr uint32_t kMaxReplicaCount = 3;
inline constexpr uint32_t kMaxServerThreadCount = 256;
/// Bounds the map while joiners keep failing: beyond it the members write snapshots, which replace the earlier epochs.
inline constexpr size_t kMaxJoinerHistorySize = 16;

enum class Durability : uint8_t {
  kMemory = 0,
  // Acknowledged pushes survive a power loss of every machine. Off by default, because each request then waits for a
  // sync, and each push is written to three disks. Use it when the training since the last checkpoint cannot be
  // repeated. See journal/disk-durability.md.
  kDisk = 1,
};

inline constexpr std::array<std::string_view, 2> kDurabilityNames = {"memory", "disk"};

/// What a server process states about itself. Constant for the life of the process.
struct ServerInfo {
  ServerId id{};
  std::string name;     // Chosen by the operator; survives restarts.
  std::string address;  // Advertised host:port.
  std::string metrics_address;
  std::string failure_domain;
  uint32_t pid = 0;
  uint32_t thread_count = 1;
  bool starts_as_spare = false;
  DiskId directory_id{};  // Up to format version 3, it is 0 with durability kMemory.
  /// The earlier processes that saved all their data to its data directory when they stopped.
  std::vector<ServerId> stopped_predecessors;
  /// With durability kMemory, the earlier processes that started on its data directory, however they ended.
  std::vector<ServerId> predecessors;
  /// Those of them that have left log files there. While they had any, they stored each map and fence too.
  std::vector<ServerId> logging_predecessors;
  /// Equal for the servers that divide the free space of one file system among themselves. 0 if it is unknown.
  uint64_t file_system_id = 0;
  Durability durability = Durability::kMemory;  // According to its cluster file.
  uint32_t protocol_version = kBaseProtocolVersion;
  std::string release;

#ifdef CHAINPS_TEST_HOOKS
  std::string added_field;  // Stands for a field of the next protocol version, in heartbeats, maps and files.

  static constexpr std::array kEarlierFieldCounts = {9, 10, 12, 16, 16};
#else
  static constexpr std::array kEarlierFieldCounts = {9, 10, 12};
#endif

  void upgrade_stored_fields(uint32_t format_version) {
    if (format_version <= 3 && directory_id != DiskId{}) durability = Durability::kDisk;
  }

  /// Whether it keeps all that it acknowledges in its data directory.
  [[nodiscard]] bool is_durable() const { return durability == Durability::kDisk; }

  /// Whether this process is `other`, or has a data directory to which `other` wrote all its data.
  [[nodiscard]] bool has_data_of(const ServerInfo& other) const {
    return id == other.id || (is_durable() && other.is_durable() && directory_id == other.directory_id) ||
           contains_value(stopped_predecessors, other.id);
  }
  /// Whether this process is `other`, or has started from the map and the fence that `other` stored.
  [[nodiscard]] bool has_promises_of(const ServerInfo& other) const {
    return has_data_of(other) || contains_value(logging_predecessors, other.id);
  }
  /// Unlike has_data_of(), also true if `other` wrote only the entries of its synced epochs there. With durability
  /// kMemory that takes its start marker, which an older copy of the directory lacks although it has the same id.
  [[nodiscard]] bool has_files_of(const ServerInfo& other) const {
    return has_data_of(other) || contains_value(predecessors, other.id);
  }

  bool operator==(const ServerInfo&) const = default;
};

enum class ServerState : uint32_t {
  kServing = 0,
  kSpare = 1,
  kDraining = 2,
  kEvicted = 3,   // Unreachable, but possibly alive.
  kCrashed = 4,   // Presumed dead. The verdict is withdrawn if the server is heard again.
  kRemoved = 5,   // An operator has declared it dead. Final.
  kStopped = 6,   // It has exited after saving its data for the next process on its data directory.
  kStopping = 7,  // It has left the service for good, and is saving its data.
};

constexpr bool has_crashed(ServerState state) {
  return state == ServerState::kCrashed || state == ServerState::kRemoved || state == ServerState::kStopped;
}

constexpr bool is_available(ServerState state) {
  return state == ServerState::kServing || state == ServerState::kSpare || state == ServerState::kDraining;
}

struct ServerRecord {
  ServerInfo info;
  ServerState state = ServerState::kServing;
  bool is_drain_requested = false;  // Unlike kDraining, it outlasts an eviction.
  std::string failure_reason;       // For operators: why it is not available.
  /// Only with kCrashed: no manager heard it just before it ended, so it may have stopped and saved its data.
  bool may_have_stopped = false;
  // These differ while the voters change. See membership/decision/voters.h.
  bool is_voter = false;
  bool is_next_voter = false;

  static constexpr std::array kEarlierFieldCounts = {3, 3, 5};

  [[nodiscard]] bool is_available() const { return chainps::is_available(state); }
  /// False if an operator has removed the server, or if it is presumed to have crashed without leaving files.
  [[nodiscard]] bool may_have_data() const {
    return state != ServerState::kRemoved && (state != ServerState::kCrashed || info.is_durable() || may_have_stopped);
  }

  bool operator==(const ServerRecord&) const = default;
};

/// An evicted or crashed member that may still hold a complete replica.
struct FormerMember {
  ServerId server{};
  Epoch eviction_epoch{};  // The first epoch in which it was not a member.

  bool operator==(const FormerMember&) const = default;
};

/// The joiners of consecutive serving epochs, of which `epoch` is the last.
struct EpochJoiners {
  Epoch epoch{};
  std::vector<ServerId> joiners;
  std::vector<ServerId> synced_members;  // Sorted. Empty unless the epochs are synced: see RangeConfig::is_synced().

  static constexpr std::array kEarlierFieldCounts = {2, 2};

  bool operator==(const EpochJoiners&) const = default;
};

/// In a rebuild epoch, `target` merges the joiner logs that `sources` hold into the replica of `former_member`.
struct Rebuild {
  ServerId target{};
  std::vector<ServerId> sources;
  ServerId former_member{};  // `target`, or a crashed server whose files it has inherited.

  bool operator==(const Rebuild&) const = default;
};

/// What one server contributes to a rebuild: the replica of `former_member` or, without one, its joiner logs.
struct RebuildInput {
  ServerId holder{};
  std::optional<ServerId> former_member;

  bool operator==(const RebuildInput&) const = default;
};

/// Why a range ends where it does.
enum class RangeBoundary : uint8_t {
  kPermanent = 0,
  kSplit = 1,    // The next range is another part of the same original one, so they may merge again.
  kMerging = 2,  // They have the same planned chain, and merge once both follow it.
};

/// One of the ranges that a merge has replaced.
struct MergedPart {
  Arc arc;
  LogIndex last_index{};
  MapVersion merge_version{};  // See RangeConfig.

  bool operator==(const MergedPart&) const = default;
};

/// One range in one epoch. A change of arc, members, joiners or rebuild, or a new former member, needs a new epoch.
struct RangeConfig {
  RangeId id{};
  Arc arc;
  Epoch epoch{};
  ServerId token_holder{};        // The server of `planned_chain` that holds the token at arc.last.
  uint32_t thread_key = 0;        // Selects the server thread. Both halves of a split inherit it.
  bool is_reversed = false;       // Its first planned chain ran counterclockwise, and ended at the token holder.
  std::vector<ServerId> members;  // Head first. Empty in a rebuild epoch.
  std::vector<ServerId> joiners;
  std::vector<FormerMember> former_members;
  /// Each serving epoch since get_first_logged_epoch(). Joiners keep their logs while this is not empty.
  std::vector<EpochJoiners> joiner_history;
  std::optional<Rebuild> rebuild;
  bool is_lost = false;      // It cannot serve again unless a crash verdict is withdrawn.
  uint32_t crash_count = 0;  // Confirmed crashes among its participants since it last had replica_count members.
  std::vector<RebuildInput> failed_inputs;  // No further rebuild uses these.
  /// If not 0, a rebuild may start from the snapshot that a member wrote in this synced epoch or a later one.
  Epoch snapshot_epoch{};
  /// While no member is available: the highest index that a manager heard the last members apply. A rebuild from files
  /// must reach it. It is only a lower bound, so it never shows that files are current.
  LogIndex min_rebuilt_index{};
  /// If not 0, the range has been rebuilt from files with memory durability, and all its epochs are synced until a
  /// checkpoint that began in this map version or a later one is saved.
  MapVersion awaited_checkpoint_version{};
  /// The members, head first, once all these servers of the ring serve. See ring/chain_planner.h.
  std::vector<ServerId> planned_chain;
  RangeBoundary boundary = RangeBoundary::kPermanent;  // At arc.last.
  /// The head appends no entry in this epoch, so that a merge can follow. See membership/decision/merge_decision.h.
  bool is_sealed = false;
  /// The map that last merged this range, or the one that it was split from. Indexes and write times start anew there,
  /// so only replicas and files of the same merge_version continue each other.
  MapVersion merge_version{};
  /// The parts of that merge, as long as some member or former member may have only their replicas or files.
  std::vector<MergedPart> merged_parts;

  static constexpr std::array kEarlierFieldCounts = {14, 14, 16};

  [[nodiscard]] bool awaits_checkpoint() const { return awaited_checkpoint_version != kNoMapVersion; }

  /// Whether the participants sync each entry to their data directories before it is acknowledged, although the
  /// durability is kMemory. Constant within an epoch.
  [[nodiscard]] bool is_synced() const;
  /// Whether `server` took part in a synced epoch that a rebuild may need.
  [[nodiscard]] bool has_synced_participant(ServerId server) const;
  /// Returns the first epoch whose entries a rebuild may need.
  [[nodiscard]] Epoch get_first_logged_epoch() const;
  [[nodiscard]] bool has_member(ServerId server) const;
  [[nodiscard]] bool has_joiner(ServerId server) const;
  [[nodiscard]] const FormerMember* find_former_member(ServerId server) const;
  /// Returns the members, then the joiners.
  [[nodiscard]] std::vector<ServerId> list_participants() const;
  /// Returns the participants, former members, servers of the history and of the rebuild, sorted and without
  /// duplicates.
  [[nodiscard]] std::vector<ServerId> list_referenced_servers() const;
  /// Whether list_referenced_servers() has `server`.
  [[nodiscard]] bool refers_to(ServerId server) const;
  /// Whether a replica of this range may be read from a file with the rows of `file_arc`.
  [[nodiscard]] bool may_read_file(const Arc& file_arc) const;
  [[nodiscard]] uint32_t get_thread_index(const ServerInfo& server) const { return thread_key % server.thread_count; }

  bool operator==(const RangeConfig&) const = default;
};

/// For each element of a map's lists: for how many versions it has not changed. See ring/map_delta.h.
struct MapAges {
  MapVersion version{};  // They say nothing about a map of another version.
  std::vector<uint8_t> servers;
  std::vector<uint8_t> ranges;
  std::vector<uint8_t> ring;

  bool operator==(const MapAges&) const = default;
};

/// The configuration that the managers decide and that servers and clients follow.
struct ClusterMap {
  ClusterId cluster_id{};
  MapVersion version{};           // 0: no map yet.
  std::vector<uint64_t> lineage;  // The random proposal tags of the latest versions, this one last.
  uint32_t replica_count = 3;
  std::vector<ServerRecord> servers;  // Includes every member, joiner, former member and rebuild source.
  std::vector<RangeConfig> ranges;    // In ring order, covering the ring. Empty until enough servers have started.
  /// The servers of the planned chains, in clockwise order. An absent one keeps its position and its tokens until
  /// another takes them over, or the ring shrinks.
  std::vector<ServerId> ring;
  bool shuffles_tokens = false;     // See ManagerSettings.
  bool is_balance_pending = false;  // The shares are uneven until a range can be split.
  Durability durability = Durability::kMemory;
  ClusterOrigin origin;
  std::vector<MapRecovery> recoveries;  // The latest, oldest first.
  std::vector<ServerId>
      removed_servers;  // The latest that an operator has removed, and that `servers` no longer lists.
  MapAges ages;
  /// No node stores a field of a later protocol version, or relies on a message of one, so each can be replaced by a
  /// build of this version. Only `chainps upgrade --finalize` raises it. 0 until a cluster has started.
  uint32_t active_version = 0;
  uint32_t range_id_count = 0;  // The ids below it, or below ranges.size(), have been used.

  static constexpr std::array kEarlierFieldCounts = {10, 10, 13};

  void upgrade_stored_fields(uint32_t format_version) {
    if (format_version <= 3 && version != kNoMapVersion) active_version = kBaseProtocolVersion;
  }

  [[nodiscard]] const ServerRecord* find_server(ServerId server) const;
  [[nodiscard]] ServerRecord* find_server(ServerId server);
  [[nodiscard]] bool is_available(ServerId server) const;
  /// Unless is_removed() is also true, this is a guess: no safety rule may depend on it, and no data be dropped for it.
  [[nodiscard]] bool has_crashed(ServerId server) const;
  [[nodiscard]] bool is_removed(ServerId server) const;
  [[nodiscard]] bool is_stopped(ServerId server) const;
  /// Whether it has stopped, or has a crash verdict that an orderly stop would explain as well.
  [[nodiscard]] bool may_have_stopped(ServerId server) const;
  /// An empty failure domain is distinct from all.
  [[nodiscard]] bool share_failure_domain(ServerId first, ServerId second) const;
  /// Returns the number of ranges of which `server` may hold a replica or a joiner log.
  [[nodiscard]] size_t count_held_ranges(ServerId server) const;
  /// Returns whether `range` has replica_count available members, and no joiner or former member.
  [[nodiscard]] bool is_stable(const RangeConfig& range) const;
  /// Copies, former members' replicas, joiner logs, synced files and the parts of a merge cannot be divided or merged.
  [[nodiscard]] bool can_change_arc(const RangeConfig& range) const {
    return is_stable(range) && !range.is_synced() && range.merged_parts.empty();
  }
  [[nodiscard]] bool can_split(const RangeConfig& range) const { return can_change_arc(range) && !range.is_sealed; }
  /// No id names two ranges, because late messages carry it.
  RangeId allocate_range_id();
  [[nodiscard]] bool awaits_checkpoint() const;
  /// Whether every range has replica_count members, and another server is available to replace any of them.
  [[nodiscard]] bool has_redundant_server() const;
  /// Whether `holder` may be alive, and either is `server` or has the data directory that `server` had when it crashed.
  [[nodiscard]] bool holds_data(ServerId holder, ServerId server) const;
  /// Whether an earlier process on the data directory of `server` has left a replica of `range` there.
  [[nodiscard]] bool has_inherited_replica(ServerId server, const RangeConfig& range) const;
  /// Returns the names of `ids`, separated by commas.
  [[nodiscard]] std::string format_names(const std::vector<ServerId>& ids) const;
  [[nodiscard]] const RangeConfig* find_range(RangeId range) const;
  /// Returns the index in `ranges` of the range that contains `position`.
  [[nodiscard]] size_t find_range_index(RingPosition position) const;
  /// Decides whether the new serving epoch of `range` is synced, and adds it to the joiner history.
  void record_serving_epoch(RangeConfig& range) const;

  bool operator==(const ClusterMap&) const = default;
};

/// Returns an error unless `next` is well formed, is newer than `current` and does not conflict with it.
Status validate_successor_map(const ClusterMap& current, const ClusterMap& next);

/// Invariant: no server or manager adopts a map whose active version it lacks, because it would store the map without
/// the fields that it does not know. A client stores nothing, so it needs no such check.
inline Status check_active_version(const ClusterMap& map) {
  return map.active_version > kProtocolVersion ? make_old_build_status(map.active_version) : Status{};
}

}  // namespace chainps
