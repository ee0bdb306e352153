#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "net/credentials.h"
#include "ring/cluster_map.h"

namespace chainps {

inline constexpr const char* kClusterFileName = "cluster.toml";
inline constexpr const char* kServersDirectoryName = "servers";

enum class CheckpointStorage : uint8_t {
  kLocal,   // Each server writes to its own disk, and every member of a range writes a copy.
  kShared,  // All servers see the same directories, and one writes each range.
};

/// The limits of min_failure_timeout_ms. The upper one is the failure timeout, which is then fixed.
inline constexpr uint32_t kMinFailureTimeoutMs = 60;
inline constexpr uint32_t kMaxFailureTimeoutMs = 500;
/// 65 shortens a failover by about 35 ms. It is not the default, because a pause of 15 ms can then evict an idle
/// server. Use it on dedicated machines that never pause. See journal/failover-timeline.md.
inline constexpr uint32_t kDefaultMinFailureTimeoutMs = 100;

/// The content of cluster.toml. A relative path in the file is relative to the file's directory.
struct ClusterFile {
  static constexpr uint32_t kMaxCheckpointIncrements = 100;

  std::vector<std::string> managers;        // host:port
  std::vector<std::string> etcd_endpoints;  // http://host:port or https://host:port
  std::vector<std::string> etcd_peers;      // host:port for each endpoint. Empty unless chainps runs etcd.
  std::string etcd_prefix = "/chainps/";    // Of every key.
  std::filesystem::path etcd_ca_file;       // The etcd paths may be empty.
  std::filesystem::path etcd_certificate_file;
  std::filesystem::path etcd_key_file;
  std::string etcd_user;  // Empty unless etcd has authentication.
  std::filesystem::path etcd_password_file;
  std::filesystem::path secret_file = "cluster.secret";
  Encryption encryption = Encryption::kRemote;
  Durability durability = Durability::kMemory;
  std::filesystem::path servers_directory =
      kServersDirectoryName;  // The parent of each server's default data directory.
  // The size at which a new cluster starts.
  uint32_t server_count = 3;
  uint32_t range_count = 64;
  uint32_t replica_count = 3;
  bool shuffles_tokens = false;                                   // See ManagerSettings.
  uint32_t min_failure_timeout_ms = kDefaultMinFailureTimeoutMs;  // See ManagerSettings.
  std::filesystem::path checkpoint_directory = "checkpoints";     // Of periodic checkpoints.
  CheckpointStorage checkpoint_storage = CheckpointStorage::kLocal;
  uint32_t checkpoint_interval_s = 600;  // 0: no periodic checkpoints.
  /// Rules for parse_retention_rules(). They keep older checkpoints to roll back to. There is none by default, because
  /// each checkpoint takes disk space that would otherwise admit rows. Set it for continuous training. See
  /// journal/rollback.md.
  std::vector<std::string> checkpoint_retention;
  /// The periodic checkpoints after each whole one that hold only changes. With 1% of the rows changed, each takes 1%
  /// of the bytes. There is none by default, because a restore reads the whole chain, and a damaged file breaks all
  /// that follow it. Set it if few rows change per interval. See journal/incremental-checkpoints.md.
  uint32_t checkpoint_increments = 0;
  /// No key. If set, read_credentials() returns it, and so works after the disk of `secret_file` has failed.
  std::optional<Secret> cached_secret;

  /// The result has absolute paths. Throws an Error that names the file, the key and the value.
  static ClusterFile read(const std::filesystem::path& path);
  /// Stores the paths under the file's directory as relative, so that the directory can be copied to other machines.
  /// Creates the secret file unless it exists.
  void write(const std::filesystem::path& path) const;

  /// Whether all servers see the same files at `location`, so that each range is written once.
  [[nodiscard]] bool is_shared_location(std::string_view location) const;
  /// Call it on the result of read().
  [[nodiscard]] Credentials read_credentials() const;

  bool operator==(const ClusterFile&) const = default;
};

}  // namespace chainps
