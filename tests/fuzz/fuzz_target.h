#pragma once

#include <cstddef>
#include <cstring>
#include <span>
#include <vector>

#include "wire/frame.h"

namespace chainps {

using FuzzInput = std::vector<std::byte>;

/// Defined by each fuzzer. Returns the valid inputs from which mutation starts.
std::vector<FuzzInput> generate_seeds();
/// Defined by each fuzzer. Aborts if `input` exposes a bug.
void run_input(std::span<const std::byte> input);

inline FuzzInput concatenate_frames(const std::vector<Buffer>& frames) {
  FuzzInput input;
  for (const Buffer& frame : frames) input.insert(input.end(), frame.data(), frame.data() + frame.size());
  return input;
}

/// Returns the frames before the first invalid or incomplete one. Each has its own allocation, so that
/// AddressSanitizer detects an access past its end.
inline std::vector<Buffer> split_frames(std::span<const std::byte> input) {
  std::vector<Buffer> frames;
  for (uint32_t size = 0; input.size() >= sizeof(size); input = input.subspan(size)) {
    std::memcpy(&size, input.data(), sizeof(size));
    if (!is_valid_frame_size(size) || size > input.size()) break;
    frames.push_back(Buffer::copy_from(input.first(size)).compact());
  }
  return frames;
}

}  // namespace chainps
