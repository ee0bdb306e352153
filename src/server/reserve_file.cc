#include "server/reserve_file.h"

#include <fcntl.h>
#include <unistd.h>

#include "base/arithmetic.h"

namespace chainps {

ReserveFile::ReserveFile(std::shared_ptr<LockedDirectory> directory) : directory_(std::move(directory)) {
  directory_->remove_file(kName);
}

void ReserveFile::truncate_file(uint64_t byte_count) {
  byte_count_ = byte_count;
  if (file_) std::ignore = ftruncate(file_.get(), static_cast<off_t>(byte_count));
}

void ReserveFile::resize_file(uint64_t byte_count) {
  const std::scoped_lock lock(mutex_);
  const bool may_grow = std::exchange(may_grow_, true) && directory_;
  if (byte_count < byte_count_) return truncate_file(byte_count);
  if (byte_count == byte_count_ || !may_grow) return;
  try {
    if (!file_) file_ = directory_->open_file(kName, O_WRONLY | O_CREAT | O_NOFOLLOW);
  } catch (const Error&) {
    return;
  }
  // Unlike posix_fallocate(), this never writes zeros instead. A failure may leave a part allocated.
  const auto size = static_cast<off_t>(byte_count_);
  if (fallocate(file_.get(), 0, size, static_cast<off_t>(byte_count) - size) != 0) return truncate_file(byte_count_);
  byte_count_ = byte_count;
}

void ReserveFile::release_bytes(uint64_t byte_count) {
  const std::scoped_lock lock(mutex_);
  may_grow_ = false;
  truncate_file(subtract_or_zero(byte_count_, byte_count));
}

void ReserveFile::release_space() {
  const std::scoped_lock lock(mutex_);
  if (!directory_) return;
  truncate_file(0);  // After a removal alone, some file systems free the blocks only in the background.
  file_ = {};
  std::exchange(directory_, nullptr)->remove_file(kName);
}

}  // namespace chainps
