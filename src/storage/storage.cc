#include "storage/storage.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>

namespace chainps {

RandomAccessFile::RandomAccessFile(std::string location) : location_(std::move(location)) {
  descriptor_ = open_file(location_, O_RDONLY);
  struct stat status{};
  if (fstat(descriptor_.get(), &status) != 0) throw_errno("cannot read {}", location_);
  size_ = status.st_size;
}

Buffer RandomAccessFile::read_range(uint64_t offset, size_t byte_count) const {
  return read_file_range(descriptor_, location_, offset, byte_count);
}

void upload_file(const std::filesystem::path& path, const std::string& location) {
  create_parent_directories(location);
  if (fsync(open_file(path, O_RDONLY).get()) != 0) throw_errno("cannot sync {}", path.native());
  if (rename(path.c_str(), location.c_str()) != 0) throw_errno("cannot rename {} to {}", path.native(), location);
  const std::filesystem::path directory = std::filesystem::absolute(location).parent_path();
  if (fsync(open_file(directory, O_RDONLY).get()) != 0) throw_errno("cannot sync directory {}", directory.native());
}

void publish_bytes(const std::string& location, std::string_view content) {
  create_parent_directories(location);
  publish_file(location, content, kPrivateFileMode);
}

void remove_location(const std::string& location) {
  if (std::remove(location.c_str()) != 0 && errno != ENOENT) throw_errno("cannot remove {}", location);
}

std::vector<std::string> list_location(const std::string& location) {
  std::vector<std::string> names;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(location, error), end; entry != end; entry.increment(error))
    names.push_back(entry->path().filename());
  if (error && error != std::errc::no_such_file_or_directory)
    throw_error(StatusCode::kIoError, "cannot list {}: {}", location, error.message());
  std::ranges::sort(names);
  return names;
}

}  // namespace chainps
