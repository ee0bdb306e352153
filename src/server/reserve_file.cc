#include "server/reserve_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

#include "base/arithmetic.h"
#include "base/time.h"
#include "base/units.h"

namespace chainps {
namespace {

/// Where the file system cannot preallocate, posix_fallocate() writes the blocks, and a stop waits for one such step.
constexpr uint64_t kMaxReserveStepBytes = 16 * kMiB;
constexpr Duration kMaxReserveGrowthDuration = 250ms;
/// For partial blocks, metadata, and the writes of other threads.
constexpr uint64_t kWriteMarginBytes = 256 * kKiB;
constexpr uint64_t kMarkerReserveBytes = 128 * kKiB;
constexpr uint64_t kMarkerMarginBytes = 8 * kKiB;

}  // namespace

ReserveFile::ReserveFile(std::shared_ptr<LockedDirectory> directory) : directory_(std::move(directory)) {
  directory_->remove_file(kName);
}

ReserveFile::~ReserveFile() {
  truncate_file(0);  // After a removal alone, some file systems free the blocks only in the background.
  file_ = {};
  directory_->remove_file(kName);
}

void ReserveFile::truncate_file(uint64_t byte_count) {
  byte_count_ = byte_count;
  if (file_) std::ignore = ftruncate(file_.get(), static_cast<off_t>(byte_count));
}

bool ReserveFile::grow_by_one_step(uint64_t byte_count) try {
  const std::scoped_lock lock(mutex_);
  if (!may_grow_ || is_saving_ || byte_count <= byte_count_) return false;
  if (!file_) file_ = directory_->open_file(kName, O_RDWR | O_CREAT | O_NOFOLLOW);
  const uint64_t step_bytes = std::min(byte_count - byte_count_, kMaxReserveStepBytes);
  if (posix_fallocate(file_.get(), static_cast<off_t>(byte_count_), static_cast<off_t>(step_bytes)) != 0) {
    truncate_file(byte_count_);  // A failure may leave a part allocated.
    return false;
  }
  byte_count_ += step_bytes;
  return true;
} catch (const Error&) {
  return false;
}

void ReserveFile::resize_file(uint64_t byte_count) {
  const TimePoint deadline = TimePoint::clock::now() + kMaxReserveGrowthDuration;
  // A file system that states no size, such as a ramfs, has no space to compete for.
  const bool has_size = directory_->get_free_bytes() != UINT64_MAX;
  while (has_size && grow_by_one_step(byte_count) && TimePoint::clock::now() < deadline) continue;
  const std::scoped_lock lock(mutex_);
  may_grow_ = true;
  if (byte_count < byte_count_ && !is_saving_) truncate_file(byte_count);
}

void ReserveFile::release_bytes(uint64_t byte_count) {
  const std::scoped_lock lock(mutex_);
  may_grow_ = false;
  truncate_file(subtract_or_zero(byte_count_, byte_count));
}

void ReserveFile::prepare_write(uint64_t byte_count) {
  if (!is_saving_ || byte_count_ <= kMarkerReserveBytes) return;
  const uint64_t free_bytes = directory_->get_free_bytes();
  const std::scoped_lock lock(mutex_);
  if (free_bytes < byte_count + kWriteMarginBytes) unused_bytes_ = 0;  // Another program has taken them.
  if (byte_count < unused_bytes_) {
    unused_bytes_ -= byte_count;
    return;
  }
  // On a network file system, a truncation for each write would limit the rate of the save.
  unused_bytes_ = std::clamp<uint64_t>(byte_count_ / 64, 2 * kWriteMarginBytes, kMaxReserveStepBytes);
  const uint64_t available_bytes = subtract_or_zero(byte_count_, kMarkerReserveBytes);
  truncate_file(byte_count_ - std::min(available_bytes, byte_count + unused_bytes_));
}

void ReserveFile::prepare_replacement(uint64_t byte_count) {
  prepare_write(byte_count);
  if (is_saving_ && directory_->get_free_bytes() < byte_count + kMarkerMarginBytes)
    release_bytes(byte_count + kMarkerMarginBytes);
}

}  // namespace chainps
