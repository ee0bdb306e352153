#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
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
  uint32_t failure_domain_count = 0;  // Servers and spares take these in turn. 0: all share that of the host.
  bool shuffles_tokens = false;
  std::optional<uint32_t> min_failure_timeout_ms;  // Empty: that of the cluster file.
  uint32_t thread_count = 0;                       // Per server. 0: by the machine's cores.
  uint64_t memory_limit_bytes = 0;                 // Per server. 0: the servers share one server's default equally.
  uint64_t disk_limit_bytes = 0;                   // Per server. 0: the server's default.
  Encryption encryption = Encryption::kRemote;
  Durability durability = Durability::kMemory;
  /// If not empty, servers and spares are pinned to `thread_count` of these CPUs each, taken in turn.
  std::vector<int> server_cpus;
  std::vector<std::string> server_arguments;  // Appended to each `chainps server` command.
  std::filesystem::path executable;           // The chainps binary. Empty: the running program.
  bool is_temporary = true;                   // The cluster takes no periodic checkpoint, and a stop discards it.
  uint32_t checkpoint_interval_s = ClusterFile{}.checkpoint_interval_s;
  std::vector<std::string> checkpoint_retention;
  std::filesystem::path restore_directory;  // Of the checkpoint that replaces the model.
  bool allows_unsaved_model = false;        // Passed to the managers.
  bool is_detached = false;
  /// The launcher exists only for this cluster, so stop() in another process sends it SIGTERM too.
  bool is_launcher_dedicated = false;
};

enum class NodeRole { kEtcd, kManager, kServer };

struct LocalNode {
  std::string name;  // etcd-N, manager-N or server-N (spares too). A server has this name in the cluster map.
  NodeRole role{};
  bool is_spare = false;
  std::string address;          // The host:port that its clients connect to.
  std::string metrics_address;  // Empty for an etcd member.
  ProcessId process;            // The latest incarnation.
};

/// What the last command did. No phase says where the model is: only the managers know that.
enum class ClusterPhase {
  kEmpty,     // The nodes have no model. The next start loads `pending_checkpoint`, if there is one.
  kStarting,  // Like kStarted, but the launcher has not reported yet that the cluster serves.
  kStarted,   // The nodes may have acknowledged pushes, and no stop has succeeded since.
  kStopped,
  kLost,  // Only from a migration: an earlier release has deleted the nodes of a crashed cluster.
};

struct RecordLock {
  FileDescriptor file;       // Only the owner can open it, so no other user can block a stop.
  FileDescriptor directory;  // The launcher of a cluster that 0.4.0 or an earlier release has started waits for this.
};

/// The processes of a local cluster, as stored in its data directory.
struct ClusterRecord {
  uint32_t format_version = 0;  // Of the release that has started the processes.
  LocalClusterOptions options;
  ClusterPhase phase = ClusterPhase::kEmpty;
  std::filesystem::path pending_checkpoint;  // In kEmpty and kLost. Absolute, or relative to the data directory.
  std::string boot_id;                       // The process ids are valid only until the machine restarts.
  std::string directory_id;                  // Of the data directory that the processes were started in.
  std::filesystem::path directory_path;      // Where its addresses and its secret were last used.
  ProcessId launcher;                        // The process that started the cluster, and holds its port reservations.
  std::vector<LocalNode> nodes;              // Empty until their addresses have been chosen.
  bool is_copy = false;              // The catalog may list checkpoints that belong to the original of this directory.
  bool has_recovery_backup = false;  // See migration.h.

  /// Returns nothing if no cluster was ever started in `data_directory`.
  static std::optional<ClusterRecord> read(const std::filesystem::path& data_directory);
  /// Blocks other writers, in any process, until the result is closed.
  [[nodiscard]] static RecordLock lock(const std::filesystem::path& data_directory);
  void write(const std::filesystem::path& data_directory) const;

  /// Whether the nodes may have pushes that must be kept.
  [[nodiscard]] bool has_model() const { return phase != ClusterPhase::kEmpty && !options.is_temporary; }
};

/// The result survives a rename of the directory, but differs for a copy of it.
[[nodiscard]] std::string get_directory_id(const std::filesystem::path& data_directory);
[[nodiscard]] std::string read_boot_id();

}  // namespace chainps
