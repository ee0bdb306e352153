#include "net/frame_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <bit>

#include "wire/request.h"

namespace chainps {
namespace {

constexpr size_t kMinReadBytes = 32 * kKiB;
/// A smaller frame takes less memory than the connection itself. Commits and recoveries are therefore never dropped.
constexpr size_t kMinDroppedBytes = 4 * kKiB;

std::atomic<size_t> total_charged_bytes = 0;

}  // namespace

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
  if (const size_t byte_count = std::min(unparsed_bytes_, skipped_bytes_); byte_count > 0) {
    const std::span unparsed = arena_->get_space().first(unparsed_bytes_);
    std::shift_left(unparsed.begin(), unparsed.end(), static_cast<ptrdiff_t>(byte_count));
    unparsed_bytes_ -= byte_count;
    skipped_bytes_ -= byte_count;
  }
}

size_t FrameReader::get_total_charged_bytes() { return total_charged_bytes.load(std::memory_order_relaxed); }

void FrameReader::set_charged_bytes(size_t byte_count) {
  if (byte_count != charged_bytes_)
    total_charged_bytes.fetch_add(byte_count - std::exchange(charged_bytes_, byte_count), std::memory_order_relaxed);
}

Buffer FrameReader::take_frame(size_t max_frame_bytes, size_t partial_request_limit) {
  if (missing_bytes_ > 0) return {};
  if (!partial_frame_.empty()) {
    set_charged_bytes(0);
    return std::exchange(partial_frame_, {});
  }

  const std::byte* unparsed = arena_->get_space().data();
  if (unparsed_bytes_ < sizeof(FrameHeader)) {
    std::copy_n(unparsed, unparsed_bytes_, partial_header_.begin());
    return {};
  }
  const auto& header = *reinterpret_cast<const FrameHeader*>(unparsed);
  const size_t size = header.size;
  if (!is_valid_frame_size(size, max_frame_bytes)) {
    throw ConnectionFailure(CloseReason::kMalformed,
                            fmt::format("frame size {} is not a multiple of {} from {} to {}", size, kFrameAlignment,
                                        sizeof(FrameHeader), max_frame_bytes));
  }
  if (size > unparsed_bytes_) {
    begin_partial_frame(header, partial_request_limit);
    return missing_bytes_ == 0 ? take_frame() : Buffer{};
  }
  unparsed_bytes_ -= size;
  return arena_->claim_bytes(size);
}

void FrameReader::begin_partial_frame(const FrameHeader& header, size_t partial_request_limit) {
  const size_t frame_size = header.size;
  const size_t block_bytes = std::bit_ceil(std::max(frame_size, Buffer::kBlockBytes));
  const bool is_limited = partial_request_limit != SIZE_MAX;
  const size_t total_bytes = is_limited ? get_total_charged_bytes() : 0;
  // A slice keeps its whole block allocated, so beyond half of the limit each frame gets a block of its own size.
  const bool may_share_block = total_bytes + block_bytes <= partial_request_limit / 2;
  const size_t own_bytes = 2 * frame_size >= block_bytes ? block_bytes : frame_size;
  const bool is_dropped = total_bytes + own_bytes > partial_request_limit && frame_size >= kMinDroppedBytes &&
                          header.type == FrameType::kRequest;
  const std::span space = arena_->get_space();
  if (may_share_block && frame_size <= space.size()) {
    partial_frame_ = arena_->claim_bytes(frame_size);
  } else {
    partial_frame_ = Buffer::allocate(is_dropped ? sizeof(RequestHeader) : frame_size);
    if (!may_share_block) partial_frame_ = partial_frame_.compact();
    std::copy_n(space.data(), std::min(unparsed_bytes_, partial_frame_.size()), partial_frame_.data());
  }
  if (is_limited && !is_dropped) set_charged_bytes(may_share_block ? block_bytes : own_bytes);
  missing_bytes_ = partial_frame_.size() - std::min(unparsed_bytes_, partial_frame_.size());
  skipped_bytes_ = frame_size - std::exchange(unparsed_bytes_, 0) - missing_bytes_;
}

}  // namespace chainps
