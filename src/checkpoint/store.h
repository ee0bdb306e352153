#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "wire/file_system.h"

namespace chainps {

/// One file of one checkpoint.
struct StoredFile {
  std::string location;  // Of the checkpoint: an absolute directory, or an s3:// URL.
  std::string name;      // Has no slash.

  [[nodiscard]] std::string get_path() const { return location + "/" + name; }

  bool operator==(const StoredFile&) const = default;
};

/// All access to the files of checkpoints. It promises only what an object store can: a file is written once and
/// sequentially, may be invisible until it is synced, and is never renamed or replaced.
///
/// No method blocks. Callbacks run on the caller's event loop, never from inside a call. Operations on one file take
/// effect in order. Errors name the file, and a missing one is kNotFound.
class CheckpointStore {
 public:
  using Callback = std::function<void(const Status&)>;
  using ListCallback = std::function<void(const Status&, std::vector<std::string> names)>;

  virtual ~CheckpointStore() = default;

  /// The file must not exist. Sync it once, after its last byte.
  virtual std::unique_ptr<OutputFile> create_file(const StoredFile& file) = 0;
  virtual std::unique_ptr<InputFile> read_file(const StoredFile& file) = 0;
  /// Creates a small file atomically and durably. Fails with kConflict if it exists with another content.
  virtual void publish_file(const StoredFile& file, Buffer content, Callback callback) = 0;
  /// Best effort. An empty name removes what a location has besides files: its unfinished uploads, or its
  /// directory if that is empty.
  virtual void remove_file(const StoredFile& file) = 0;
  /// Calls back with the sorted names. A location that does not exist has none.
  virtual void list_files(const std::string& location, ListCallback callback) = 0;
};

/// Returns the store for all supported locations, which are the directories of `files`.
std::unique_ptr<CheckpointStore> make_checkpoint_store(FileSystem& files);

}  // namespace chainps
