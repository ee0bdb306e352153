#include "net/frame_reader.h"

#include <fmt/format.h>

#include <algorithm>

namespace chainps {
namespace {
constexpr size_t kMinReadBytes = 32 * kKiB;
}

std::span<std::byte> ReceiveArena::prepare_space() {
  if (block_.is_unique()) offset_ = 0;  // Reuses memory that is still in the CPU cache.
  if (get_space().size() < kMinReadBytes) {
    block_ = Buffer::allocate(Buffer::kBlockBytes);
    offset_ = 0;
  }
  return get_space();
}

ReceiveRegions FrameReader::prepare_read() {
  const std::span space = arena_->prepare_space();
  std::copy_n(partial_header_.begin(), unparsed_bytes_, space.begin());
  return {partial_frame_.get_bytes().last(missing_bytes_), space.subspan(unparsed_bytes_)};
}

void FrameReader::finish_read(size_t size) {
  const size_t partial_frame_bytes = std::min(size, missing_bytes_);
  missing_bytes_ -= partial_frame_bytes;
  unparsed_bytes_ += size - partial_frame_bytes;
}

Buffer FrameReader::take_frame(size_t max_frame_bytes) {
  if (missing_bytes_ > 0) return {};
  if (!partial_frame_.empty()) return std::exchange(partial_frame_, {});

  const std::byte* unparsed = arena_->get_space().data();
  if (unparsed_bytes_ < sizeof(FrameHeader)) {
    std::copy_n(unparsed, unparsed_bytes_, partial_header_.begin());
    return {};
  }
  const size_t size = reinterpret_cast<const FrameHeader*>(unparsed)->size;
  if (!is_valid_frame_size(size, max_frame_bytes)) {
    throw ConnectionFailure(CloseReason::kMalformed,
                            fmt::format("frame size {} is not a multiple of {} from {} to {}", size, kFrameAlignment,
                                        sizeof(FrameHeader), max_frame_bytes));
  }
  if (size > unparsed_bytes_) {
    begin_partial_frame(size);
    return {};
  }
  unparsed_bytes_ -= size;
  return arena_->claim_bytes(size);
}

void FrameReader::begin_partial_frame(size_t frame_size) {
  if (const std::span space = arena_->get_space(); frame_size <= space.size()) {
    partial_frame_ = arena_->claim_bytes(frame_size);
  } else {
    partial_frame_ = Buffer::allocate(frame_size);
    std::copy_n(space.data(), unparsed_bytes_, partial_frame_.data());
  }
  missing_bytes_ = frame_size - std::exchange(unparsed_bytes_, 0);
}

}  // namespace chainps
