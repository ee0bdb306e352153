#pragma once

#include <array>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "wire/request.h"

namespace chainps {

/// Returns some of a file's bytes at `offset`, and none at its end.
using ByteSource = std::function<Buffer(uint64_t offset)>;

/// Random. Each attempt to write a checkpoint has its own.
enum class CheckpointId : uint64_t {};

struct WorkerCommit {
  WorkerId worker{};
  Commit commit;
};

/// The last push of each worker that a checkpoint holds.
class Cut {
 public:
  /// Keeps each worker's highest commit.
  void add_commits(const std::vector<WorkerCommit>& commits);
  [[nodiscard]] bool contains_push(WorkerId worker, uint64_t sequence) const;
  [[nodiscard]] std::vector<WorkerCommit> list_commits() const;

 private:
  std::map<WorkerId, Commit> commits_;
};

/// One server's copy of one range. The copies of a range differ in their bytes, but yield the same rows.
struct RangeFile {
  RangeId range{};
  ServerId server{};
  std::string server_name;
  uint64_t byte_count = 0;
  uint64_t checksum = 0;  // Of the last record, which covers all others.
  Arc arc;
  bool is_increment = false;  // It has only the changes since the manifest's parent.

  static constexpr std::array kEarlierFieldCounts = {5, 5, 5};
};

struct CheckpointServer {
  std::string name;
  std::string address;
};

/// The cluster that wrote a checkpoint. A restore waits for its servers if etcd has lost the map that lists them.
struct CheckpointSource {
  std::vector<std::string> manager_addresses;
  uint64_t restore_generation = 0;
  ClusterId cluster_id{};
  MapVersion map_version{};
  std::vector<CheckpointServer> servers;  // Including the spares and the evicted servers, which may become members.
};

struct CheckpointParent {
  CheckpointId id{};
  /// In a manifest, a directory beside the child's has only its name, so that both can be moved or copied together.
  std::string location;

  [[nodiscard]] CheckpointParent make_relative(const std::string& child_location) const;
  [[nodiscard]] std::string resolve_location(const std::string& child_location) const;
};

/// Written last, so a directory without it holds no checkpoint.
struct Manifest {
  static constexpr FrameType kType = FrameType::kCheckpointManifest;
  CheckpointId id{};
  int64_t unix_time_s = 0;  // The start of the cut, which includes every push that was acknowledged before it.
  std::vector<TableRecord> tables;
  std::vector<WorkerCommit> cut;
  std::vector<std::vector<RangeFile>> ranges;  // The copies of each range, in ring order.
  std::vector<WorkerId> active_workers;        // The named workers that had neither closed nor expired. Sorted.
  CheckpointSource source;
  std::optional<CheckpointParent> parent;  // Set if any file is an increment.

  static constexpr std::array kEarlierFieldCounts = {5, 5, 7};

  /// Counts one copy of each range.
  [[nodiscard]] uint64_t count_bytes() const;
};

inline constexpr std::string_view kManifestName = "manifest.chainps";
inline constexpr std::string_view kPinFileContent = "Written by 'chainps checkpoints pin'.\n";
// These start the directory names of the periodic checkpoints, and of those of a rollback and of a publisher.
inline constexpr std::string_view kAutomaticCheckpointPrefix = "auto-";
inline constexpr std::string_view kRollbackCheckpointPrefix = "rollback-";
inline constexpr std::string_view kPublishCheckpointPrefix = "publish-";

bool is_periodic_directory(std::string_view directory);
/// Whether a rollback or a publisher has named it.
bool is_temporary_directory(std::string_view directory);

std::string get_range_file_name(CheckpointId checkpoint, const RangeFile& file);
/// Returns nullopt unless `name` is a result of get_range_file_name().
std::optional<CheckpointId> parse_range_file_name(const std::string& name);
/// Returns the number of ranges of `checkpoint` that have a file among `names`.
size_t count_ranges_with_file(CheckpointId checkpoint, const std::vector<std::string>& names);
/// The name of a file that keeps the checkpoint in its directory from being removed, because `pinned` needs it.
/// With an expiry time, it is the hold of another cluster's restore, and `pinned` is random.
std::string get_pin_file_name(CheckpointId pinned, int64_t expiry_unix_time_s = 0);
/// Returns nullopt unless `name` is a result of get_pin_file_name().
std::optional<CheckpointId> parse_pin_file_name(const std::string& name);
/// Returns the expiry time in such a name, or 0.
int64_t parse_pin_expiry(const std::string& name);
/// Whether `name` is that of the temporary file which an interrupted write of the manifest leaves.
bool is_temporary_manifest_name(std::string_view name);

Status validate_manifest(const Manifest& manifest);
Buffer encode_manifest_file(const Manifest& manifest);
/// Throws an Error that names `path` unless `content` is a valid manifest.
Manifest decode_manifest_file(Buffer content, std::string_view path);
/// Likewise, and reads no further than the manifest's record, whatever the size of the file.
Manifest read_manifest_file(const ByteSource& source, std::string_view path);

}  // namespace chainps
