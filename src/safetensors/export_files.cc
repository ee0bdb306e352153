#include "safetensors/export_files.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "base/log.h"

namespace chainps {
namespace {

constexpr std::string_view kPartialSuffix = ".partial";
constexpr size_t kMaxOpenShardCount = 32;

void sync_export_file(const FileDescriptor& file, const std::filesystem::path& path) {
  if (fdatasync(file.get()) != 0) throw_errno("cannot sync {}", path.native());
}

}  // namespace

ExportFiles::ExportFiles(const std::string& location)
    : location_(resolve_location(location)), staging_directory_(location_) {
  if (is_object_location(location_)) {
    if (!list_location(location_).empty()) throw_error(StatusCode::kConflict, "output {:?} is not empty", location_);
    staging_directory_ = temporary_directory_.emplace("chainps-export").get_path();
    return;
  }
  // Invariant: the partial index exists before the first shard is renamed, and until the last is. Without it, a shard
  // belongs to another model, and must stay.
  std::vector<std::string> leftover_names;
  lock_ = lock_output_directory(location_, [&](const std::string& name) {
    leftover_names.push_back(name);
    if (!name.ends_with(kPartialSuffix)) return is_shard_name(name) && exists(get_partial_path(kIndexFileName));
    const std::string stem = name.substr(0, name.size() - kPartialSuffix.size());
    return stem == kModelFileName || stem == kIndexFileName || is_shard_name(stem);
  });
  std::ranges::partition(leftover_names, is_shard_name);
  for (const std::string& name : leftover_names) remove_location(join_location(location_, name));
}

ExportFiles::~ExportFiles() {
  try {
    for (size_t index = 0; index < names_.size(); ++index) {
      remove_location(index < uploaded_count_ ? join_location(location_, names_[index])
                                              : get_partial_path(names_[index]).native());
    }
  } catch (const Error& error) {
    write_warning("cannot remove an incomplete export: {}", error.what());
  }
}

void ExportFiles::create_files(const ExportLayout& layout) {
  for (const ExportLayout::File& file : layout.get_files()) create_file(file.name, file.header);
  write_mutexes_ = std::vector<std::mutex>(names_.size());
  if (!layout.get_index().empty()) create_file(kIndexFileName, layout.get_index());
}

void ExportFiles::create_file(const std::string& name, const std::string& content) {
  const std::filesystem::path path = get_partial_path(names_.emplace_back(name));
  FileDescriptor file = open_file(path, O_WRONLY | O_CREAT | O_EXCL, kPrivateFileMode);
  write_file_range(file, path, 0, std::as_bytes(std::span(content)));
  if (open_files_.size() == kMaxOpenShardCount) return sync_export_file(file, path);
  open_files_.push_back(std::move(file));
}

void ExportFiles::write_bytes(const std::vector<ExportLayout::Extent>& tensor, uint64_t offset,
                              std::span<const std::byte> bytes) const {
  auto extent = std::prev(std::ranges::upper_bound(tensor, offset, {}, &ExportLayout::Extent::tensor_offset));
  for (; !bytes.empty(); ++extent) {
    if (extent == tensor.end()) throw_error(StatusCode::kDataLoss, "the checkpoint changed during its export");
    const uint64_t extent_offset = std::min(offset - extent->tensor_offset, extent->byte_count);
    const auto part = bytes.first(std::min(bytes.size(), extent->byte_count - extent_offset));
    const std::filesystem::path path = get_partial_path(names_[extent->file_index]);
    const FileDescriptor reopened_file =
        extent->file_index < open_files_.size() ? FileDescriptor() : open_file(path, O_WRONLY);
    const FileDescriptor& file = reopened_file ? reopened_file : open_files_[extent->file_index];
    {
      // Linux serializes the buffered writes to a file too, but its waiting threads spin.
      const std::scoped_lock lock(write_mutexes_[extent->file_index]);
      write_file_range(file, path, extent->file_offset + extent_offset, part);
    }
    // The disk then writes while the other rows are converted. The final sync reports any error.
    sync_file_range(file.get(), static_cast<off_t>(extent->file_offset + extent_offset), std::ssize(part),
                    SYNC_FILE_RANGE_WRITE);
    if (reopened_file) sync_export_file(file, path);
    offset += part.size();
    bytes = bytes.subspan(part.size());
  }
}

uint64_t ExportFiles::hash_files() const {
  uint64_t hash = 0;
  for (const std::string& name : names_) hash += name == kIndexFileName ? 0 : hash_file(get_partial_path(name));
  return hash;
}

std::string ExportFiles::publish_files() {
  std::string location;
  for (; uploaded_count_ < names_.size(); ++uploaded_count_) {
    location = join_location(location_, names_[uploaded_count_]);
    const std::filesystem::path path = get_partial_path(names_[uploaded_count_]);
    if (uploaded_count_ < open_files_.size()) {
      sync_export_file(open_files_[uploaded_count_], path);
      open_files_[uploaded_count_] = {};
    }
    try {
      upload_file(path, location);
    } catch (const Error& error) {
      // The earlier objects equal those of the other export, which needs them.
      if (error.get_code() == StatusCode::kConflict) names_.clear();
      throw;
    }
  }
  names_.clear();
  return location;
}

std::filesystem::path ExportFiles::get_partial_path(const std::string& name) const {
  return staging_directory_ / (name + std::string(kPartialSuffix));
}

}  // namespace chainps
