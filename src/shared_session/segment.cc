#include "shared_session/segment.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <bit>

namespace chainps {
namespace {
/// A segment that this many calls have not needed, such as that of a model's load, gives up its pages.
constexpr uint64_t kIdleLeaseCount = 256;
}  // namespace

Segment::Segment(size_t byte_count) : descriptor_(memfd_create("chainps", MFD_CLOEXEC | MFD_ALLOW_SEALING)) {
  if (!descriptor_ || fchmod(descriptor_.get(), kPrivateFileMode) != 0 ||
      ftruncate(descriptor_.get(), static_cast<off_t>(byte_count)) != 0 ||
      fcntl(descriptor_.get(), F_ADD_SEALS, F_SEAL_SHRINK) != 0) {
    throw_errno("cannot create {} bytes of shared memory", byte_count);
  }
  map_bytes(descriptor_, byte_count);
}

Segment::Segment(const FileDescriptor& descriptor) {
  struct stat status{};
  const int seals = fcntl(descriptor.get(), F_GET_SEALS);
  if (seals < 0 || fstat(descriptor.get(), &status) != 0) throw_errno("cannot inspect shared memory");
  // An access beyond the end of a truncated file would raise SIGBUS.
  if ((seals & F_SEAL_SHRINK) == 0) throw_error(StatusCode::kInvalidArgument, "the shared memory can be truncated");
  map_bytes(descriptor, status.st_size);
}

Segment::~Segment() { munmap(bytes_.data(), bytes_.size()); }

void Segment::map_bytes(const FileDescriptor& descriptor, size_t byte_count) {
  void* address = mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_SHARED, descriptor.get(), 0);
  if (address == MAP_FAILED) throw_errno("cannot map {} bytes of shared memory", byte_count);
  madvise(address, byte_count, MADV_DONTFORK);  // A data loader that outlives its rank must not keep the pages.
  bytes_ = {static_cast<std::byte*>(address), byte_count};
}

void Segment::release_pages() const { madvise(bytes_.data(), bytes_.size(), MADV_REMOVE); }

std::shared_ptr<const SegmentPool::Lease> SegmentPool::acquire_segment(size_t byte_count) {
  const std::scoped_lock lock(mutex_);
  ++lease_count_;
  const auto get_size = [](const Slot* slot) { return slot->segment->get_bytes().size(); };
  Slot* best_fit = nullptr;
  Slot* too_small = nullptr;
  for (Slot& slot : slots_) {
    if (slot.is_leased) slot.last_lease_number = lease_count_;
    if (slot.is_leased) continue;
    if (slot.last_lease_number + kIdleLeaseCount == lease_count_) slot.segment->release_pages();
    if (get_size(&slot) < byte_count) {
      too_small = &slot;
    } else if (best_fit == nullptr || get_size(&slot) < get_size(best_fit)) {
      best_fit = &slot;
    }
  }
  if (best_fit == nullptr) {
    auto segment = std::make_shared<Segment>(std::bit_ceil(std::max(byte_count, kMinSegmentBytes)));
    best_fit = too_small != nullptr ? too_small : &slots_.emplace_back();
    best_fit->segment = std::move(segment);
  }
  auto lease = std::make_unique<Lease>(Lease{static_cast<uint32_t>(best_fit - slots_.data()), best_fit->segment});
  best_fit->is_leased = true;
  best_fit->last_lease_number = lease_count_;
  return {lease.release(), [pool = shared_from_this()](const Lease* ended_lease) {
            const std::unique_ptr<const Lease> owner(ended_lease);
            const std::scoped_lock release_lock(pool->mutex_);
            pool->slots_[ended_lease->slot_index].is_leased = false;
          }};
}

}  // namespace chainps
