#pragma once

#include <functional>
#include <optional>

#include "disk/data_directory.h"
#include "wire/record_file.h"

namespace chainps {

/// Appended after each sync, so that a reader can tell damage to synced bytes from the torn end of a file.
struct SyncMarker {
  static constexpr FrameType kType = FrameType::kSyncMarker;

  /// Differs between files, so a reader can search for markers behind a corrupt record.
  static uint64_t compute_signature(std::string_view path) { return hash_string(path.substr(path.rfind('/') + 1)); }

  uint64_t signature = 0;
  uint64_t synced_bytes = 0;
};

/// Appends frames to a new data file with group commit: at most one sync is in flight, and the next one covers all
/// that was appended meanwhile.
///
/// A sync costs as much CPU time as several requests, and a fast disk would take one for nearly every request. So while
/// a file's syncs cover requests of several clients, it syncs only in the **rounds** that all files of the thread
/// share. A lone client, who waits for each sync, and a bulk write wait for no round. See journal/sync-rounds.md.
class LogWriter {
 public:
  /// `on_sync` is called after each sync, and may destroy the writer. After a failure it is called one last time, with
  /// a delay that paces the caller's retries.
  LogWriter(Transport& transport, DataDirectory& directory, DataFile file, std::function<void(LogWriter&)> on_sync);

  /// See OutputFile.
  void take_reserved_space(uint64_t byte_count) { records_.get_file().take_reserved_space(byte_count); }
  void append_frame(Buffer frame);
  /// get_synced_index() returns at least `index` once all frames appended so far are durable.
  void request_sync(LogIndex index);

  [[nodiscard]] std::optional<LogIndex> get_synced_index() const { return synced_index_; }
  [[nodiscard]] uint64_t get_synced_bytes() const { return synced_bytes_; }
  [[nodiscard]] uint64_t get_byte_count() const { return records_.get_byte_count(); }
  [[nodiscard]] bool has_failed() const { return has_failed_; }
  [[nodiscard]] const DataFile& get_file() const { return file_; }

 private:
  void record_client(const Buffer& frame);
  void schedule_sync();
  void handle_timer();
  void handle_sync(LogIndex index, uint64_t byte_count, const Status& status);
  void notify_observer();

  Transport& transport_;
  DataDirectory& directory_;
  std::shared_ptr<void> writer_token_ = directory_.get_writer_token();
  DataFile file_;
  RecordWriter records_;
  std::function<void(LogWriter&)> on_sync_;
  Timer timer_;
  LogIndex requested_index_{};
  uint64_t requested_bytes_ = 0;
  std::optional<LogIndex> synced_index_;
  uint64_t synced_bytes_ = 0;
  // These two describe the requests since the start of the last sync.
  ClientId last_client_{};
  bool has_several_clients_ = false;
  bool uses_rounds_ = false;
  bool is_syncing_ = false;
  bool has_failed_ = false;
};

}  // namespace chainps
