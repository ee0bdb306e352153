#include "os/direct_file.h"

#include <fcntl.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <memory>

namespace chainps {
namespace {

constexpr size_t kDiskBlockBytes = 4 * kKiB;
constexpr size_t kMinDirectBytes = 256 * kKiB;

std::span<std::byte> get_aligned_buffer() {
  struct alignas(kDiskBlockBytes) AlignedBytes : std::array<std::byte, kMiB> {};
  thread_local const auto bytes = std::make_unique<AlignedBytes>();
  return {bytes->data(), bytes->size()};
}

}  // namespace

// open(2) returns the lowest free number, so all descriptors below that of `file` were in use.
bool is_descriptor_scarce(const FileDescriptor& file) { return file.get() >= getdtablesize() / 2; }

DirectFile::DirectFile(const std::filesystem::path& path) : path_(std::filesystem::absolute(path)) {
  create_parent_directories(path_);
  file_ = open_file(path_, O_WRONLY | O_CREAT | O_EXCL, kPrivateFileMode);
  if (is_descriptor_scarce(file_)) file_ = {};
}

DirectFile::DirectFile(std::shared_ptr<LockedDirectory> directory, const std::string& name)
    : directory_(std::move(directory)), path_(directory_->get_path() / name), file_(directory_->create_file(name)) {
  if (is_descriptor_scarce(file_)) file_ = {};
}

void DirectFile::append_buffers(std::span<const Buffer> buffers) {
  reopen_file();
  const std::span<std::byte> aligned = get_aligned_buffer();
  size_t used_bytes = std::ranges::copy(partial_block_, aligned.data()).out - aligned.data();
  for (Buffer buffer : buffers) {
    while (!buffer.empty()) {
      const size_t byte_count = std::min(buffer.size(), aligned.size() - used_bytes);
      std::copy_n(buffer.data(), byte_count, aligned.data() + used_bytes);
      buffer.remove_prefix(byte_count);
      used_bytes += byte_count;
      if (used_bytes < aligned.size()) continue;
      write_bytes(aligned);
      offset_ += std::exchange(used_bytes, 0);
    }
  }
  const size_t whole_block_bytes = used_bytes - used_bytes % kDiskBlockBytes;
  write_bytes(aligned.first(whole_block_bytes));
  offset_ += whole_block_bytes;
  partial_block_.assign(aligned.data() + whole_block_bytes, aligned.data() + used_bytes);
  // A writeback error may never be reported to a later descriptor, so the file is only closed after a sync.
  if (is_descriptor_scarce(file_)) sync_file();
}

void DirectFile::reopen_file() {
  if (file_) return;
  constexpr int kFlags = O_WRONLY | O_NOFOLLOW;
  file_ = directory_ ? directory_->open_file(path_.filename(), kFlags) : open_file(path_, kFlags);
  is_direct_ = false;
}

void DirectFile::sync_file() {
  reopen_file();
  write_bytes(partial_block_);
  if (is_volatile_) {
    file_ = {};  // A network file system sends the bytes at the close. The reader's checksums reveal a failure.
    return;
  }
  if (fdatasync(file_.get()) != 0) throw_errno("cannot sync {}", path_.native());
  posix_fadvise(file_.get(), 0, static_cast<off_t>(offset_), POSIX_FADV_DONTNEED);
  if (directory_) directory_->check_link(path_.filename(), file_);
  if (is_descriptor_scarce(file_)) file_ = {};
  if (std::exchange(is_name_durable_, true)) return;
  directory_ ? directory_->sync_names() : sync_directory_and_ancestors(path_.parent_path());
}

uint64_t DirectFile::get_free_bytes() const {
  if (directory_) return directory_->get_free_bytes();
  struct statvfs status{};
  const int result = file_ ? fstatvfs(file_.get(), &status) : statvfs(path_.c_str(), &status);
  return result == 0 && status.f_blocks > 0 ? status.f_bavail * status.f_frsize : UINT64_MAX;
}

void DirectFile::write_bytes(std::span<const std::byte> bytes) {
  const bool is_direct = bytes.size() >= kMinDirectBytes && !has_direct_write_failed_ && !is_volatile_;
  // A file system without O_DIRECT gets the same writes, buffered. Most refuse the flag, but overlayfs the write.
  if (std::exchange(is_direct_, is_direct) != is_direct) fcntl(file_.get(), F_SETFL, is_direct ? O_DIRECT : 0);
  try {
    write_file_range(file_, path_, offset_, bytes);
  } catch (const Error&) {
    if (!is_direct) throw;
    has_direct_write_failed_ = true;
    write_bytes(bytes);
  }
}

}  // namespace chainps
