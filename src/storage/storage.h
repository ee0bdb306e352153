#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <vector>

#include "os/file.h"
#include "os/location.h"
#include "storage/s3_client.h"

// Blocking access to the files at a location (os/location.h). It offers only what an object store can: a file appears
// whole, and is never changed. All functions are thread-safe, and throw an Error that names the location. A missing
// file is kNotFound.
namespace chainps {

class RandomAccessFile {
 public:
  /// A stop request cancels the requests for an object.
  explicit RandomAccessFile(std::string location, const std::stop_token& stop_token = {});

  [[nodiscard]] const std::string& get_location() const { return location_; }
  [[nodiscard]] uint64_t get_size() const { return version_.byte_count; }
  /// Returns fewer than `byte_count` bytes only at the end of the file. For an object, each call is a request.
  [[nodiscard]] Buffer read_range(uint64_t offset, size_t byte_count) const;

 private:
  std::string location_;
  FileDescriptor descriptor_;  // None for an object.
  S3Client client_;
  ObjectVersion version_;  // Only an object has an ETag.
};

/// Reads the whole file, and calls `before_read` before each part.
uint64_t hash_file(const std::string& location, const std::function<void()>& before_read = {});

/// Durably moves the local file at `path` to `location`. Throws kConflict if that is an object with another content.
/// A directory must be on the same file system, and locked by the caller.
void upload_file(const std::filesystem::path& path, const std::string& location);
/// Creates a small file atomically and durably. Throws kConflict if it exists with another content.
void publish_bytes(const std::string& location, std::string_view content);
/// Removes a file or an empty directory, if it exists.
void remove_location(const std::string& location);
/// Returns the sorted names of the files and directories in the directory `location`. A missing one has none.
std::vector<std::string> list_location(const std::string& location, const std::stop_token& stop_token = {});

/// Returns an error if this process cannot create files in the directory `location`. An object store passes unless it
/// refuses a listing or the AWS settings are invalid: one that does not answer at once may do so later.
Status check_writable_location(const std::string& location);

}  // namespace chainps
