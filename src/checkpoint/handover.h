#pragma once

#include <map>
#include <set>
#include <tuple>

#include "checkpoint/catalog.h"
#include "checkpoint/file_calls.h"

namespace chainps {

/// Whether the drain of a server was requested, and its process may still serve its files.
inline bool is_leaving(const ServerRecord& server) {
  return server.is_drain_requested && (server.is_available() || server.state == ServerState::kEvicted);
}

/// The servers of one map, by their part in a handover.
struct HandoverServers {
  HandoverServers(const ClusterMap& map, const CheckpointCatalog& catalog);

  std::vector<ServerInfo> leaving;    // Without the released ones.
  std::vector<ServerId> drained;      // Those of `leaving` that hold no range, and so take no part in a new checkpoint.
  std::vector<ServerInfo> remaining;  // Available, and not draining.

  bool operator==(const HandoverServers&) const = default;
};

struct HandoverResult {
  std::vector<CatalogEntry> checkpoints;        // The saved ones, as the handover has read them from the catalog.
  std::vector<ServerRelease> earlier_releases;  // Likewise.
  std::map<std::string, std::set<std::string>> keepers;  // By directory: the names of the servers that keep files.
  std::map<ServerId, Status> failures;                   // Of the leaving servers that may still have a last copy.

  /// Releases the drained servers that have no failure. Does nothing if the handover must be repeated.
  void apply_to_catalog(const HandoverServers& servers, const ClusterMap& map, CheckpointCatalog& catalog) const;
};

/// Moves the last copies of checkpoint files off the servers that leave. For each range of which such a server has a
/// file, a remaining server verifies its own copy, or downloads one. It relies on what the servers list and read, so it
/// is right after restarts, earlier handovers and deletions by users too.
class CheckpointHandover {
 public:
  /// Runs the transport until `condition` holds, or throws.
  using LoopRunner = std::function<void(const std::function<bool()>& condition)>;

  CheckpointHandover(Transport& transport, LoopRunner run_loop)
      : transport_(transport), run_loop_(std::move(run_loop)) {}

  /// Blocks. A further call reads no file again that an earlier one has verified.
  HandoverResult hand_over_checkpoints(const CheckpointCatalog& catalog, const HandoverServers& servers);
  /// The bytes that were verified or copied. A repeated attempt does not add to them.
  [[nodiscard]] uint64_t count_progress_bytes() const;

 private:
  struct Survey;
  struct KeepOption;
  struct KeepTask;

  /// With `skips_listed_copies`, it leaves out the ranges of which a remaining server lists a file.
  void hand_over_checkpoint(const CatalogEntry& entry, const HandoverServers& servers, bool skips_listed_copies,
                            HandoverResult& result);
  std::vector<FileCall> list_files(const std::string& directory, const std::vector<ServerInfo>& servers);
  /// Returns kNotFound if no server has a readable one.
  Status download_manifest(const CatalogEntry& entry, Survey& survey);
  /// Tries the options of each task in order, until one succeeds.
  void run_tasks(std::span<KeepTask> tasks);
  void run_calls(std::span<FileCall> calls, const std::function<void()>& record_progress = {});

  Transport& transport_;
  LoopRunner run_loop_;
  using KeptFile = std::pair<ServerId, std::string>;  // A server and a path.
  std::map<ServerId, Status> silent_servers_;         // Each costs one timeout per handover, not one per checkpoint.
  using Conditions = std::tuple<std::vector<ServerInfo>, std::vector<ServerInfo>, std::vector<ServerRelease>>;
  Conditions conditions_;  // The leaving, remaining and released servers for which the following holds.
  std::map<std::pair<std::string, CheckpointId>, std::set<std::string>> completed_checkpoints_;  // With their keepers.
  std::set<KeptFile> kept_files_;
  std::map<KeptFile, uint64_t> progress_bytes_;
};

}  // namespace chainps
