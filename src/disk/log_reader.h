#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "wire/record_file.h"
#include "wire/transport.h"

namespace chainps {

/// Reads the file of a LogWriter. An invalid record ends the file, and is an error if it had been synced.
/// A read that fails with kIoError is repeated for kReadRetryTimeout, because the managers do not return to the files
/// of a process that has reported a failure, and the errors of a network volume often pass.
class LogReader {
 public:
  static constexpr Duration kReadRetryTimeout = 30s;

  /// The frames are empty at the end of the file and after an error. The callback may destroy the reader.
  using Callback = std::function<void(const Status&, std::vector<Buffer> frames)>;

  /// The caller knows that at least `synced_bytes` were synced.
  LogReader(Transport& transport, FileSystem& file_system, std::string path, uint64_t synced_bytes);
  LogReader(const LogReader&) = delete;
  LogReader& operator=(const LogReader&) = delete;

  /// Reads the next frames. At most one call may be pending.
  void read_frames(Callback callback);

 private:
  void read_bytes();
  void handle_bytes(const Status& status, Buffer bytes);
  /// Returns false unless the read is repeated.
  bool try_schedule_retry(const Status& status);
  void search_markers(const Buffer& bytes);
  [[nodiscard]] Status check_end() const;

  const Transport& transport_;
  std::string path_;
  std::unique_ptr<InputFile> file_;
  RecordReader records_;
  std::string unsearched_bytes_;  // May be the start of a marker.
  uint64_t synced_bytes_;         // According to the caller and the markers so far.
  Callback callback_;
  Timer retry_timer_;
  std::optional<TimePoint> retry_deadline_;  // Set while reads fail.
};

}  // namespace chainps
