#pragma once

#include <deque>
#include <functional>

#include "chain/server_context.h"
#include "disk/log_reader.h"

namespace chainps {

/// The entries and kStreamApply messages that a server received as a joiner while its range had a former member,
/// stamped with the epoch of receipt. A rebuild replays them on that server's replica. They are kept in memory up to
/// the MemoryAccount's budget, and from then on in files. With durability = "disk", all are kept in files, and so
/// are those from a synced epoch on. It also holds the files of a SyncedEpochWriter, which only a later process reads.
class JoinerLog {
 public:
  struct EpochFile {
    DataFile file;
    Epoch epoch{};
    uint64_t synced_bytes = 0;
    uint64_t member_bytes = 0;  // The same for the file of a SyncedEpochWriter, which this process never reads.
  };

  explicit JoinerLog(const ServerContext& server) : server_(server) {}
  ~JoinerLog() { discard_before(kMaxEpoch); }
  JoinerLog(const JoinerLog&) = delete;
  JoinerLog& operator=(const JoinerLog&) = delete;

  /// Returns false if `frame` and all later ones belong in a file.
  bool try_append_to_memory(const RangeConfig& config, const Buffer& frame);
  /// Adds the file to which the joiner of `config` writes.
  DataFile add_file(const RangeConfig& config);
  /// Only then is the file of `epoch` read. Before its first sync it may not exist, and nothing in it was echoed.
  void mark_file_synced(Epoch epoch, uint64_t byte_count);
  void mark_member_file_synced(Epoch epoch, uint64_t byte_count);
  /// Releases the segments and files that hold only frames received before `epoch`.
  void discard_before(Epoch epoch);
  /// Makes reads fail until discard_before(`epoch`). A rebuild would take a discarded log for an epoch without entries.
  void mark_missing_before(Epoch epoch) { first_complete_epoch_ = epoch; }

  [[nodiscard]] const std::vector<EpochFile>& get_files() const { return files_; }
  // The part in memory.
  [[nodiscard]] size_t get_segment_count() const { return segments_.size(); }
  [[nodiscard]] std::vector<Buffer> copy_frames(size_t segment_index) const {
    return segments_[segment_index].copy_frames();
  }
  /// The server's map when that part began.
  [[nodiscard]] MapVersion get_first_map_version() const { return first_map_version_; }

 private:
  friend class JoinerLogReader;

  struct Segment {
    std::shared_ptr<std::byte[]> storage;
    size_t used_bytes = 0;
    size_t wasted_bytes = 0;  // The rest, once another segment follows.
    Epoch last_epoch{};

    [[nodiscard]] std::vector<Buffer> copy_frames() const;
  };

  /// Returns what a stop could write of this thread's logs.
  [[nodiscard]] size_t compute_savable_bytes(const RangeConfig& config) const;

  const ServerContext& server_;
  std::deque<Segment> segments_;
  MapVersion first_map_version_{};
  TimePoint first_append_time_;
  std::vector<EpochFile> files_;
  std::optional<Epoch> first_complete_epoch_;  // Set while earlier frames are needed but missing.
};

/// Reads all that a server holds of a range's joiner logs, the inherited ones included, in the order of receipt.
class JoinerLogReader {
 public:
  JoinerLogReader(const JoinerLog& log, const RangeConfig& range);

  /// As LogReader::read_frames().
  void read_frames(LogReader::Callback callback);

 private:
  void read_next_part();

  /// A file, or else a segment.
  struct Part {
    std::string path;
    uint64_t synced_bytes = 0;
    JoinerLog::Segment segment;
  };

  Transport& transport_;
  FileSystem& file_system_;
  Status status_;  // An error if a part of the log is known to be missing.
  std::deque<Part> parts_;
  std::vector<DataFile> held_files_;  // The log may discard them during the read.
  std::optional<LogReader> file_;
  LogReader::Callback callback_;
  Timer timer_;
};

/// Splits a concatenation of frames.
std::vector<Buffer> split_frames(Buffer bytes);

}  // namespace chainps
