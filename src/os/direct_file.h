#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/buffer.h"
#include "os/file.h"
#include "os/locked_directory.h"

namespace chainps {

/// Whether half of RLIMIT_NOFILE was in use when `file` was opened. Such a file is closed between its operations,
/// because a server may have more ranges than descriptors.
bool is_descriptor_scarce(const FileDescriptor& file);

/// A new file whose large appends use O_DIRECT, so that it fills neither the page cache nor the writeback queue. Small
/// appends stay in the page cache until the next sync, which then needs fewer disk operations in series.
/// The methods block, and throw an Error that names the path.
class DirectFile {
 public:
  /// Creates the missing parent directories too. `path` must not exist.
  explicit DirectFile(const std::filesystem::path& path);
  /// Creates `name` in `directory`. A sync then fails unless the file is still there.
  DirectFile(std::shared_ptr<LockedDirectory> directory, const std::string& name);

  /// See OutputFile::make_volatile().
  void make_volatile() { is_volatile_ = true; }
  void append_buffers(std::span<const Buffer> buffers);
  /// Makes the content and the name durable.
  void sync_file();
  /// Returns UINT64_MAX if the file system does not tell.
  [[nodiscard]] uint64_t get_free_bytes() const;

 private:
  void reopen_file();
  /// Writes at `offset_`.
  void write_bytes(std::span<const std::byte> bytes);

  std::shared_ptr<LockedDirectory> directory_;  // May be null.
  std::filesystem::path path_;
  FileDescriptor file_;
  uint64_t offset_ = 0;                   // Of `partial_block_`.
  std::vector<std::byte> partial_block_;  // The end of the content.
  bool is_volatile_ = false;
  bool is_direct_ = false;
  bool has_direct_write_failed_ = false;
  bool is_name_durable_ = false;
};

}  // namespace chainps
