#include "wire/codec.h"

#include <atomic>
#include <bit>

#include "base/ids.h"
#include "base/log.h"

namespace chainps {

std::optional<std::span<const std::byte>> codec_internal::Reader::take_extension() {
  if (!is_valid || input.size() < kFrameAlignment) return std::nullopt;
  ExtensionHeader header;
  read_value(header);
  is_valid = format_version >= kBaseProtocolVersion && header.version > format_version && header.byte_count > 0 &&
             header.byte_count <= input.size();
  if (!is_valid) return std::nullopt;
  format_version = header.version;
  return std::exchange(input, input.subspan(header.byte_count)).first(header.byte_count);
}

void log_malformed_frame(const Buffer& frame) {
  static std::atomic<uint64_t> malformed_frame_count = 0;
  const uint64_t count = ++malformed_frame_count;
  if (!std::has_single_bit(count)) return;
  write_error("cannot decode a frame of type {} and size {} ({} such frames so far)",
              to_underlying(get_frame_type(frame)), frame.size(), count);
}

}  // namespace chainps
