#include "wire/codec.h"

#include <atomic>
#include <bit>

#include "base/ids.h"
#include "base/log.h"

namespace chainps {

void log_malformed_frame(const Buffer& frame) {
  static std::atomic<uint64_t> malformed_frame_count = 0;
  const uint64_t count = ++malformed_frame_count;
  if (!std::has_single_bit(count)) return;
  write_error("cannot decode a frame of type {} and size {} ({} such frames so far)",
              to_underlying(get_frame_type(frame)), frame.size(), count);
}

}  // namespace chainps
