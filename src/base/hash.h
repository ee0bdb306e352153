#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <string_view>

#include "base/ids.h"

// Ring positions, initial values and worker ids derive from these functions, so they are part of the stored formats.
namespace chainps {

/// The SplitMix64 finalizer: a bijection on 64-bit integers.
constexpr uint64_t mix_bits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

/// XXH3, 64 bits.
uint64_t hash_bytes(std::span<const std::byte> bytes, uint64_t seed = 0);

inline uint64_t hash_string(std::string_view text) { return hash_bytes(std::as_bytes(std::span(text))); }

inline WorkerId hash_worker_name(std::string_view name) { return WorkerId{hash_string(name) & ~kAnonymousWorkerBit}; }

}  // namespace chainps
