#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/time.h"
#include "chainps/status.h"

// All that protocol code sees of a disk. No method blocks. Callbacks run on the caller's event loop, never from inside
// a call. Operations on one path take effect in order. Errors name the path.
namespace chainps {

/// A file that is written sequentially. Destroying it cancels its callbacks, and may drop the bytes not yet synced.
class OutputFile {
 public:
  virtual ~OutputFile() = default;

  /// Makes appends fail, as on a full disk, before they use the last free space, which other files may need more.
  /// Call it before the first append.
  virtual void leave_free_space() {}
  /// For a file that is soon read and removed: it stays in the page cache, and sync_bytes() then only makes it
  /// readable, on other machines too. Call it before the first append.
  virtual void make_volatile() {}
  /// The later appends take over `byte_count` of the space that is held for the save of a stop.
  virtual void take_reserved_space(uint64_t /*byte_count*/) {}
  /// Queues `bytes`, and may keep a reference. The caller must not modify them afterwards.
  virtual void append_bytes(Buffer bytes) = 0;
  /// Calls back once the file's name and all bytes appended so far survive a power loss. After a failed write or
  /// sync, every later sync fails too.
  virtual void sync_bytes(std::function<void(const Status&)> callback) = 0;
  /// The appended bytes that wait for the disk, apart from a small batch. It drains without a sync.
  [[nodiscard]] virtual size_t get_queued_bytes() const = 0;
  /// An error may show here before a sync reports it.
  [[nodiscard]] virtual Status get_status() const { return {}; }
  /// The free space of the disk after the last successful sync, or UINT64_MAX if that is unknown.
  [[nodiscard]] virtual uint64_t get_free_bytes() const { return UINT64_MAX; }
};

/// Destroying it cancels its callbacks.
class InputFile {
 public:
  virtual ~InputFile() = default;

  /// Reads the next bytes, as many as the implementation chooses. They are empty at the end of the file.
  virtual void read_bytes(std::function<void(const Status&, Buffer)> callback) = 0;
};

/// Outlives its files. Destroying it cancels all callbacks.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  /// Also creates the missing parent directories. The first sync fails if `path` already existed.
  virtual std::unique_ptr<OutputFile> create_file(const std::string& path) = 0;
  virtual std::unique_ptr<InputFile> open_file(const std::string& path) = 0;
  /// Calls back once `content` is durable. After a power loss, `path` has either its old content or the new one.
  virtual void replace_file(const std::string& path, Buffer content, std::function<void(const Status&)> callback) = 0;
  /// Like replace_file(), but never replaces a file: fails with kConflict if `path` exists with another content.
  virtual void publish_file(const std::string& path, Buffer content, std::function<void(const Status&)> callback) = 0;
  /// Also removes an empty directory. Best effort: the file may reappear after a power loss.
  virtual void remove_file(const std::string& path) = 0;
  /// Calls back with the sorted names of the entries. A missing directory has none.
  virtual void list_directory(const std::string& path,
                              std::function<void(const Status&, std::vector<std::string>)> callback) = 0;
  /// Calls back as OutputFile::get_free_bytes() for the disk of `path`. The default knows no size, and never calls
  /// back.
  virtual void measure_free_bytes(const std::string& /*path*/, const std::function<void(uint64_t)>& /*callback*/) {}
  /// See FileJobPool::take_longest_service_time(). The default knows no bound.
  virtual Duration take_longest_service_time() { return Duration::max(); }
};

}  // namespace chainps
