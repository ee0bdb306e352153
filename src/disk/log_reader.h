#pragma once

#include <functional>
#include <string>
#include <vector>

#include "wire/record_file.h"

namespace chainps {

/// Reads the file of a LogWriter. An invalid record ends the file, and is an error if it had been synced.
class LogReader {
 public:
  /// The frames are empty at the end of the file and after an error. The callback may destroy the reader.
  using Callback = std::function<void(const Status&, std::vector<Buffer> frames)>;

  /// The caller knows that at least `synced_bytes` were synced.
  LogReader(FileSystem& file_system, std::string path, uint64_t synced_bytes)
      : path_(std::move(path)), file_(file_system.open_file(path_)), synced_bytes_(synced_bytes) {}
  LogReader(const LogReader&) = delete;
  LogReader& operator=(const LogReader&) = delete;

  /// Reads the next frames. At most one call may be pending.
  void read_frames(Callback callback);

 private:
  void handle_bytes(const Callback& callback, const Status& status, Buffer bytes);
  void search_markers(const Buffer& bytes);
  [[nodiscard]] Status check_end() const;

  std::string path_;
  std::unique_ptr<InputFile> file_;
  RecordReader records_;
  std::string unsearched_bytes_;  // May be the start of a marker.
  uint64_t synced_bytes_;         // According to the caller and the markers so far.
};

}  // namespace chainps
