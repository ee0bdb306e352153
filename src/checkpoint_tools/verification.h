#pragma once

#include "checkpoint_tools/share_coordinator.h"
#include "checkpoint_tools/share_worker.h"

namespace chainps {

/// The threads with which a command reads the files that only its machine has.
inline constexpr size_t kCommandReadThreadCount = 8;

/// Reads the manifest on this machine, and the newest on the reachable servers. Throws Error if there is none, or if
/// they differ, as when a path was reused while this machine was down.
Manifest find_manifest(const ClusterFile& cluster, const std::string& location, Duration timeout);

/// Checks that the servers and this machine together can restore a checkpoint. Methods block, and throw an Error that
/// names the file.
class CheckpointVerifier {
 public:
  using ServerSource = std::function<std::vector<ServerInfo>()>;

  CheckpointVerifier(const ClusterFile& cluster, std::string location, const Manifest& manifest,
                     ServerSource list_servers)
      : cluster_(cluster),
        location_(std::move(location)),
        manifest_(manifest),
        list_servers_(std::move(list_servers)) {}

  /// Replays one copy of each range in full. Returns the number of rows of each table.
  std::vector<uint64_t> verify_files() { return run_job(/*reads_files=*/true); }
  /// Only lists the files.
  void check_files_exist() { run_job(/*reads_files=*/false); }

 private:
  std::vector<uint64_t> run_job(bool reads_files);

  const ClusterFile& cluster_;
  std::string location_;
  const Manifest& manifest_;
  ServerSource list_servers_;
};

}  // namespace chainps
