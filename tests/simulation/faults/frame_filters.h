#pragma once

#include "cluster/descriptions.h"
#include "runtime/virtual_network.h"
#include "wire/request.h"

namespace chainps::simulation {

inline FrameFilter match_frames(FrameType type) {
  return [type](const Buffer& frame) { return get_frame_type(frame) == type; };
}

/// Matches requests, both from clients and as log entries.
inline FrameFilter match_frames(Operation operation) {
  return [operation](const Buffer& frame) {
    return get_frame_type(frame) == FrameType::kRequest && get_header<RequestHeader>(frame).operation == operation;
  };
}

/// Matches a random fifth of the frame types and operations, but no periodic frame.
inline FrameFilter draw_frame_filter(Random& random) {
  return [salt = random.draw_bits()](const Buffer& frame) {
    uint64_t kind = to_underlying(get_frame_type(frame));
    if (get_frame_type(frame) == FrameType::kRequest)
      kind += to_underlying(get_header<RequestHeader>(frame).operation) << 16;
    return !is_periodic_frame(frame) && mix_bits(salt + kind) % 5 == 0;
  };
}

}  // namespace chainps::simulation
