#pragma once

#include "base/time.h"
#include "checkpoint/manifest.h"
#include "wire/transport.h"

// Calls to a server thread's CheckpointService. No hello precedes them, and a connection has one call at a time.
namespace chainps {

enum class CheckpointPhase : uint32_t {
  kScan,     // Write every row, and every log entry from now on.
  kStop,     // Mark each file, and report the commits at the mark.
  kSync,     // End and sync the files.
  kSeal,     // Keep the files from now on, unless the coordinator aborts.
  kPublish,  // Write the manifest.
  kAbort,    // Remove the files. No server has been sent the manifest.
  kRelease,  // End a failed attempt, but keep the files, because a server may have written the manifest, or still may.
};

struct RangeAssignment {
  RangeId range{};
  Arc arc;
  LogIndex barrier_index{};  // kStop and kSync wait until the replica has applied it.

  bool operator==(const RangeAssignment&) const = default;
};

/// A server abandons a checkpoint after this long without a request, and a coordinator without a response.
inline constexpr Duration kCheckpointSilenceTimeout = 10s;

/// The coordinator repeats it until the phase is done, and while it waits for other servers.
struct CheckpointRequest {
  static constexpr FrameType kType = FrameType::kCheckpointRequest;
  CheckpointId id{};
  ServerId server{};
  CheckpointPhase phase{};
  std::string directory;
  std::vector<RangeAssignment> ranges;  // They change only during kScan.
  std::optional<CheckpointId> parent;
  // In kPublish requests to a thread that is to write the manifest, which can be larger than a request:
  uint64_t manifest_byte_count = 0;
  std::vector<std::byte> manifest_part;      // The next bytes of the file.
  std::vector<std::string> abandoned_names;  // Range files of failed servers, to be removed afterwards.
  bool is_volatile = false;                  // See CheckpointOptions.
};

struct CheckpointResponse {
  static constexpr FrameType kType = FrameType::kCheckpointResponse;
  Status status;  // kResourceExhausted while another checkpoint is being written; kUnavailable if a retry may succeed.
  bool is_done = false;
  uint64_t written_bytes = 0;
  std::vector<WorkerCommit> commits;     // kStop
  std::vector<RangeFile> files;          // kSync
  std::vector<TableRecord> tables;       // kSync
  std::vector<TableId> dropped_tables;   // kScan and kSync
  std::vector<WorkerId> active_workers;  // kSync
};

/// Reads the next bytes of a checkpoint's file. A request for another file than the last starts at the beginning.
struct ReadFileRequest {
  static constexpr FrameType kType = FrameType::kReadFileRequest;
  std::string directory;
  std::string name;
  bool omits_bytes = false;  // The response has only the status of the read.
};

/// Removes a checkpoint's files, then its directory if that is empty and chainps has named it. Fails with kConflict if
/// that has a pin file.
struct RemoveCheckpointRequest {
  static constexpr FrameType kType = FrameType::kRemoveCheckpointRequest;
  std::string directory;
};

/// Creates or removes the pin file of `pinned` in the directory of that checkpoint or an ancestor. Since version 5.
struct PinFileRequest {
  static constexpr FrameType kType = FrameType::kPinFileRequest;
  std::string directory;
  CheckpointId pinned{};
  bool is_pinned = false;
  int64_t expiry_unix_time_s = 0;  // See get_pin_file_name().
};

struct ListFilesRequest {
  static constexpr FrameType kType = FrameType::kListFilesRequest;
  std::string directory;
  /// Lists the directories with a manifest instead: those in `directory`, and those of the server's manual
  /// checkpoints. Send it to thread 0.
  bool lists_checkpoints = false;

  static constexpr uint32_t kCheckpointListVersion = 5;
  static constexpr std::array kEarlierFieldCounts = {1, 1, 1, 1};
};

/// Succeeds once the server has an intact and durable copy of a checkpoint's file. Send it to thread 0. kDataLoss and
/// kNotFound mean that neither the server nor `source` has one.
struct KeepFileRequest {
  static constexpr FrameType kType = FrameType::kKeepFileRequest;
  std::string directory;
  std::string name;
  uint64_t byte_count = 0;
  uint64_t checksum = 0;           // Of the last record.
  std::optional<Endpoint> source;  // The server to download from, if the own copy is missing or damaged.
  uint64_t min_free_bytes = 0;     // A download that would leave less fails with kResourceExhausted.

  static constexpr std::array kEarlierFieldCounts = {5, 5, 5, 5};

  bool operator==(const KeepFileRequest&) const = default;
};

struct FileResponse {
  static constexpr FrameType kType = FrameType::kFileResponse;
  Status status;
  bool is_done = false;  // Until then, repeat the request.
  std::vector<std::byte> bytes;
  std::vector<std::string>
      names;                    // ListFilesRequest: the manifest, the pin files and the finished range files, sorted.
  uint64_t progress_bytes = 0;  // KeepFileRequest: read or downloaded so far.
};

}  // namespace chainps
