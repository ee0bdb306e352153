#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "net/cluster_file.h"
#include "os/file.h"
#include "os/process.h"

namespace chainps {

inline constexpr uint32_t kMaxSpareCount = 1024;
/// A local cluster has as many etcd members.
inline constexpr uint32_t kLocalManagerCount = 3;

struct LocalClusterOptions {
  uint32_t server_count = 3;
  uint32_t spare_count = 0;
  uint32_t range_count = 64;
  uint32_t replica_count = 3;
  bool shuffles_tokens = false;
  uint32_t min_failure_timeout_ms = kDefaultMinFailureTimeoutMs;
  uint32_t thread_count = 0;        // Per server. 0: by the machine's cores.
  uint64_t memory_limit_bytes = 0;  // Per server. 0: the servers share one server's default equally.
  Encryption encryption = Encryption::kRemote;
  Durability durability = Durability::kMemory;
  /// If not empty, servers and spares are pinned to `thread_count` of these CPUs each, taken in turn.
  std::vector<int> server_cpus;
  std::vector<std::string> server_arguments;  // Appended to each `chainps server` command.
  std::filesystem::path executable;           // The chainps binary. Empty: the running program.
  /// A temporary cluster takes no periodic or final checkpoint, and does not continue from an earlier cluster's.
  bool is_temporary = true;
  uint32_t checkpoint_interval_s = ClusterFile{}.checkpoint_interval_s;
  std::filesystem::path restore_directory;  // Of the checkpoint to start from.
  /// A recovery with memory durability serves even if it cannot take its checkpoint. Not stored.
  bool allows_unsaved_model = false;
  bool is_detached = false;
  /// The launcher exists only for this cluster, so stop() in another process sends it SIGTERM too.
  bool is_launcher_dedicated = false;
};

enum class NodeRole { kEtcd, kManager, kServer };

struct LocalNode {
  std::string name;  // etcd-N, manager-N or server-N (spares too). A server has this name in the cluster map.
  NodeRole role{};
  std::string address;          // The host:port that its clients connect to.
  std::string metrics_address;  // Only of a manager.
  ProcessSpec spec;
  ProcessId process;  // The latest incarnation.
};

enum class ClusterPhase {
  kStopped,   // The nodes have no processes and no files.
  kStarting,  // The nodes hold no push yet. Unless the cluster is temporary, they refuse workers.
  kOpening,   // The nodes have the whole model, but may still refuse workers.
  kStarted,
};

/// The processes of a local cluster, as stored in its data directory.
struct ClusterRecord {
  LocalClusterOptions options;
  ClusterPhase phase = ClusterPhase::kStarting;
  std::string boot_id;              // The process ids are valid only until the machine restarts.
  ProcessId launcher;               // The process that started the cluster, and holds its port reservations.
  std::vector<LocalNode> nodes;     // Empty once the cluster has been stopped.
  uint32_t added_server_count = 0;  // Beyond those of `options`, without spares.
  std::set<uint16_t> ports;         // Every port that the nodes listen on.
  /// A stop has found a lost range, or a recovery from the servers' files has lacked one or stalled.
  bool may_lack_ranges = false;
  bool is_recovering = false;            // A recovery from the servers' files has begun, and has not succeeded.
  std::set<std::string> unused_servers;  // The names of those that no range needed when the cluster stopped.
  /// The servers from `chainps server` that the ranges needed then, and how many of them had saved their replicas.
  uint32_t external_server_count = 0;
  uint32_t stopped_external_count = 0;
  /// The managers have listed such a server whose directory is not linked from servers/, and may hold the model.
  bool has_unlinked_server = false;
  /// The entries of servers/ that such servers still used when the cluster ended. They may write there again.
  std::set<std::string> abandoned_directories;

  /// Returns nothing if no cluster was ever started in `data_directory`.
  static std::optional<ClusterRecord> read(const std::filesystem::path& data_directory);
  /// Blocks other writers, in any process, until the result is closed.
  [[nodiscard]] static FileDescriptor lock(const std::filesystem::path& data_directory);
  void write(const std::filesystem::path& data_directory) const;
};

}  // namespace chainps
