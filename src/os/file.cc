#include "os/file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cstdlib>
#include <fstream>

#include "base/error.h"
#include "base/units.h"

namespace chainps {
namespace {

bool write_all(const FileDescriptor& file, std::string_view content) {
  while (!content.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(write(file.get(), content.data(), content.size()));
    if (size < 0) return false;
    content.remove_prefix(size);
  }
  return true;
}

}  // namespace

FileDescriptor::~FileDescriptor() {
  if (descriptor_ >= 0) close(descriptor_);
}

FileDescriptor open_file(const std::filesystem::path& path, int flags, mode_t mode) {
  if (path.native().find('\0') != std::string::npos)  // open(2) would ignore the rest.
    throw_error(StatusCode::kInvalidArgument, "the path {:?} has a null character", path.native());
  FileDescriptor file(open(path.c_str(), flags | O_CLOEXEC, mode));
  if (!file) throw_errno("cannot open {}", path.native());
  return file;
}

std::string read_file(const std::filesystem::path& path) {
  const FileDescriptor file = open_file(path, O_RDONLY);
  std::string content;
  std::array<char, 64 * kKiB> chunk;
  while (const ssize_t size = TEMP_FAILURE_RETRY(read(file.get(), chunk.data(), chunk.size()))) {
    if (size < 0) throw_errno("cannot read {}", path.native());
    content.append(chunk.data(), size);
  }
  return content;
}

std::string read_last_line(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::string last_line = "no output";
  for (std::string line; std::getline(file, line);) last_line = line;
  return last_line;
}

Buffer read_file_range(const FileDescriptor& file, const std::filesystem::path& path, uint64_t offset,
                       size_t byte_count) {
  const Buffer bytes = Buffer::allocate(byte_count);
  size_t read_bytes = 0;
  while (read_bytes < byte_count) {
    const auto position = static_cast<off_t>(offset + read_bytes);
    const ssize_t size =
        TEMP_FAILURE_RETRY(pread(file.get(), bytes.data() + read_bytes, byte_count - read_bytes, position));
    if (size < 0) throw_errno("cannot read {}", path.native());
    if (size == 0) break;
    read_bytes += size;
  }
  return bytes.slice(0, read_bytes);
}

void write_file_range(const FileDescriptor& file, const std::filesystem::path& path, uint64_t offset,
                      std::span<const std::byte> bytes) {
  while (!bytes.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(pwrite(file.get(), bytes.data(), bytes.size(), static_cast<off_t>(offset)));
    if (size < 0) throw_errno("cannot write {}", path.native());
    bytes = bytes.subspan(size);
    offset += size;
  }
}

void create_parent_directories(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::create_directories(path.parent_path(), error);
  if (error) throw_error(StatusCode::kIoError, "cannot create {}: {}", path.parent_path().native(), error.message());
}

FileDescriptor lock_output_directory(const std::filesystem::path& path,
                                     const std::function<bool(const std::string& name)>& is_leftover) {
  std::filesystem::create_directories(path);
  FileDescriptor directory = open_file(path, O_RDONLY | O_DIRECTORY);
  if (flock(directory.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK)
    throw_error(StatusCode::kConflict, "another command is writing to output directory {:?}", path.native());
  for (const auto& entry : std::filesystem::directory_iterator(path)) {
    if (!is_leftover(entry.path().filename()))
      throw_error(StatusCode::kConflict, "output directory {:?} is not empty", path.native());
  }
  return directory;
}

void write_file_atomically(const std::filesystem::path& path, std::string_view content, mode_t mode) {
  StagedFile(path, content, mode).publish_content();
}

void publish_file(const std::filesystem::path& path, std::string_view content, mode_t mode) {
  if (!StagedFile(path, content, mode).try_create_file() && (is_symlink(path) || read_file(path) != content))
    throw_error(StatusCode::kConflict, "{:?} already exists", path.native());
}

StagedFile::StagedFile(std::filesystem::path path, std::string_view content, mode_t mode)
    : path_(std::move(path)), temporary_path_(fmt::format("{}.XXXXXX{}", path_.native(), kTemporaryFileExtension)) {
  const FileDescriptor file(mkostemps(temporary_path_.data(), kTemporaryFileExtension.size(), O_CLOEXEC));
  if (!file) throw_errno("cannot create {}", path_.native());
  if (fchmod(file.get(), mode) != 0 || !write_all(file, content) || fsync(file.get()) != 0) {
    const int error = errno;
    unlink(temporary_path_.c_str());
    errno = error;
    throw_errno("cannot write {}", path_.native());
  }
}

StagedFile::~StagedFile() { unlink(temporary_path_.c_str()); }

void StagedFile::publish_content() const {
  if (rename(temporary_path_.c_str(), path_.c_str()) != 0) throw_errno("cannot write {}", path_.native());
  sync_directory();
}

bool StagedFile::try_create_file() const {
  // NFS has no RENAME_NOREPLACE. Mounted object stores have no hard links either, and so no atomic way at all.
  const bool is_created = link(temporary_path_.c_str(), path_.c_str()) == 0;
  if (!is_created && access(path_.c_str(), F_OK) != 0) {
    publish_content();
    return true;
  }
  sync_directory();
  return is_created;
}

void StagedFile::sync_directory() const {
  const FileDescriptor directory = open_file(std::filesystem::absolute(path_).parent_path(), O_RDONLY);
  if (fsync(directory.get()) != 0) throw_errno("cannot sync the directory of {}", path_.native());
}

}  // namespace chainps
