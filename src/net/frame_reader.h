#pragma once

#include <array>

#include "net/socket.h"
#include "wire/frame.h"

namespace chainps {

/// The memory into which all connections of a loop receive. Successive frames are adjacent in it.
class ReceiveArena {
 public:
  /// Returns the free space, after making it large enough for a read. Invalidates unclaimed bytes.
  std::span<std::byte> prepare_space();
  [[nodiscard]] std::span<std::byte> get_space() const { return block_.get_bytes().subspan(offset_); }
  /// Takes the first `size` bytes of the free space.
  Buffer claim_bytes(size_t size) { return block_.slice(std::exchange(offset_, offset_ + size), size); }

 private:
  Buffer block_;
  size_t offset_ = 0;
};

/// Splits one connection's byte stream into frames. It copies only a partial frame that would overrun the arena's
/// block, and holds no memory between frames.
///
/// Invariant: the partial requests of a process take a bounded amount of memory, however many connections it has.
/// Beyond that, a request is **dropped**: only its header is kept, so that the handler can refuse it. Waiting for
/// memory instead would also hold up the commits behind it, which free memory.
///
/// For each read: prepare_read(), finish_read(), then take_frame() until it returns an empty buffer.
class FrameReader {
 public:
  explicit FrameReader(ReceiveArena& arena) : arena_(&arena) {}
  ~FrameReader() { set_charged_bytes(0); }
  FrameReader(const FrameReader&) = delete;
  FrameReader& operator=(const FrameReader&) = delete;

  /// The memory of the partial frames of all readers that have a `partial_request_limit`.
  static size_t get_total_charged_bytes();
  [[nodiscard]] bool has_partial_frame() const { return missing_bytes_ > 0; }

  /// Call it between reads.
  void set_arena(ReceiveArena& arena) { arena_ = &arena; }
  ReceiveRegions prepare_read();
  void finish_read(size_t size);
  /// Throws a ConnectionFailure if the next frame has an invalid size. The reader must not be used afterwards.
  /// The header of a dropped request is returned as a buffer that is shorter than the size that it states.
  Buffer take_frame(size_t max_frame_bytes = kMaxFrameBytes, size_t partial_request_limit = SIZE_MAX);

 private:
  void begin_partial_frame(const FrameHeader& header, size_t partial_request_limit);
  void set_charged_bytes(size_t byte_count);

  ReceiveArena* arena_;
  Buffer partial_frame_;      // Has the size of the whole frame, or of a dropped request's header.
  size_t missing_bytes_ = 0;  // Of `partial_frame_`.
  size_t skipped_bytes_ = 0;  // Of a dropped request. They follow the missing ones.
  size_t charged_bytes_ = 0;
  // These bytes are at the start of the arena's free space during a read, and in `partial_header_` between reads.
  size_t unparsed_bytes_ = 0;
  std::array<std::byte, sizeof(FrameHeader)> partial_header_{};
};

}  // namespace chainps
