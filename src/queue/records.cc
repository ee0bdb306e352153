#include "queue/records.h"

#include "base/check.h"

namespace chainps {
namespace {

constexpr uint32_t kValueMask = (1U << kBitsPerValue) - 1;
/// Makes every nonzero field a normal, finite bfloat16. Zero stays zero, which is the value of an absent row.
constexpr uint32_t kExponentBias = 0x2000;

}  // namespace

void pack_bytes(std::span<const std::byte> bytes, std::span<float> row) {
  CHAINPS_CHECK(8 * bytes.size() <= kBitsPerValue * row.size());
  uint32_t bits = 0;
  size_t bit_count = 0;
  for (float& value : row) {
    for (; bit_count < kBitsPerValue; bit_count += 8) {
      if (bytes.empty()) continue;
      bits |= std::to_integer<uint32_t>(bytes.front()) << bit_count;
      bytes = bytes.subspan(1);
    }
    const uint32_t field = bits & kValueMask;
    value = field == 0 ? 0 : std::bit_cast<float>((field + kExponentBias) << 16U);
    bits >>= kBitsPerValue;
    bit_count -= kBitsPerValue;
  }
}

void unpack_bytes(std::span<const float> row, std::span<std::byte> bytes) {
  CHAINPS_CHECK(8 * bytes.size() <= kBitsPerValue * row.size());
  uint32_t bits = 0;
  size_t bit_count = 0;
  for (std::byte& byte : bytes) {
    if (bit_count < 8) {
      const uint32_t pattern = std::bit_cast<uint32_t>(row.front()) >> 16U;
      bits |= (row.front() == 0 ? 0 : (pattern - kExponentBias) & kValueMask) << bit_count;
      bit_count += kBitsPerValue;
      row = row.subspan(1);
    }
    byte = static_cast<std::byte>(bits & 0xffU);
    bits >>= 8U;
    bit_count -= 8;
  }
}

}  // namespace chainps
