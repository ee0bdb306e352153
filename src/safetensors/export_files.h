#pragma once

#include <mutex>

#include "os/temporary_directory.h"
#include "safetensors/export_layout.h"

namespace chainps {

/// The files of one export while they are written. The destructor removes them unless they are complete.
///
/// Several threads write parts of each file, which an object store does not allow. Its files are staged in $TMPDIR.
class ExportFiles {
 public:
  /// Throws kConflict unless `location` is new, empty, or has only the files of an interrupted export.
  explicit ExportFiles(const std::string& location);
  ~ExportFiles();
  ExportFiles(const ExportFiles&) = delete;
  ExportFiles& operator=(const ExportFiles&) = delete;

  void create_files(const ExportLayout& layout);
  /// Thread-safe.
  void write_bytes(const std::vector<ExportLayout::Extent>& tensor, uint64_t offset,
                   std::span<const std::byte> bytes) const;
  /// Returns what TensorReader::hash_files() will. The files must be complete.
  [[nodiscard]] uint64_t hash_files() const;
  /// Makes the files durable and visible, and returns the path of the last.
  std::string publish_files();

 private:
  [[nodiscard]] std::filesystem::path get_partial_path(const std::string& name) const;
  void create_file(const std::string& name, const std::string& content);

  std::string location_;
  std::optional<TemporaryDirectory> temporary_directory_;
  std::filesystem::path staging_directory_;
  FileDescriptor lock_;
  std::vector<std::string> names_;  // The index is last.
  /// Invariant: the descriptor of each write is synced, because another may not report its error. There may be more
  /// shards than descriptors, so only the first files stay open, and each write to a later one syncs it.
  std::vector<FileDescriptor> open_files_;
  size_t uploaded_count_ = 0;
  mutable std::vector<std::mutex> write_mutexes_;  // By file.
};

}  // namespace chainps
