#include "safetensors/row_encoding.h"

#include <bit>
#include <cmath>
#include <cstring>

#include "base/bfloat16.h"

namespace chainps {
namespace {

constexpr std::array<std::string_view, 4> kDtypes = {"F32", "F16", "BF16", "I8"};
constexpr uint32_t kFloat32SignBit = 0x8000'0000;
constexpr float kMinFloat16Overflow = 65520;
constexpr float kMaxInt8 = 127;

/// The conversions of _Float16 are library calls unless the whole program is compiled for F16C.
uint16_t encode_float16(float value) {
  constexpr uint32_t kMinNormalBits = std::bit_cast<uint32_t>(0x1p-14F);
  constexpr uint32_t kBiasDifference = (127 - 15) << 23;
  const uint32_t magnitude = std::bit_cast<uint32_t>(value) & ~kFloat32SignBit;
  // The last bit of a float32 from 0.5 to 1 has the value of that of a subnormal float16, so the sum rounds to it.
  const uint32_t subnormal = std::bit_cast<uint32_t>(std::fabs(value) + 0.5F) - std::bit_cast<uint32_t>(0.5F);
  const uint32_t normal = (magnitude - kBiasDifference + 0xFFF + (magnitude >> 13 & 1)) >> 13;
  const uint32_t subnormal_mask = magnitude < kMinNormalBits ? UINT32_MAX : 0;
  return (std::bit_cast<uint32_t>(value) >> 16 & 0x8000) | (subnormal & subnormal_mask) | (normal & ~subnormal_mask);
}

float decode_float16(uint16_t bits) {
  constexpr uint32_t kExponentMask = 0x7c00;
  constexpr uint32_t kFloat32ExponentMask = 0x7f80'0000;
  const uint32_t shifted_bits = (bits & 0x8000U) << 16 | (bits & 0x7fffU) << 13;
  const float value = std::bit_cast<float>(shifted_bits) * 0x1p112F;  // Corrects the bias, for subnormal values too.
  const uint32_t infinite_exponent = (bits & kExponentMask) == kExponentMask ? kFloat32ExponentMask : 0;
  return std::bit_cast<float>(std::bit_cast<uint32_t>(value) | infinite_exponent);
}

float find_max_magnitude(std::span<const float> values) {
  return std::bit_cast<float>(run_vectorized([=] {
    uint32_t max_bits = 0;
    for (const float value : values) max_bits = std::max(max_bits, std::bit_cast<uint32_t>(value) & ~kFloat32SignBit);
    return max_bits;
  }));
}

float encode_int8(std::span<const float> values, int8_t* output) {
  constexpr float kRoundingOffset = 0x1.8p23F;  // A sum with it has no fraction.
  const float max_magnitude = find_max_magnitude(values);
  // The lower bound keeps each quotient within 127, and the upper bound keeps each decoded value finite.
  const float scale = std::clamp(max_magnitude / kMaxInt8, 0x1p-126F, 0x1.020406p121F);
  run_vectorized([=] {
    std::ranges::transform(values, output, [=](float value) {
      return static_cast<int8_t>(static_cast<int32_t>(value / scale + kRoundingOffset - kRoundingOffset));
    });
  });
  return scale;
}

}  // namespace

std::string_view get_dtype(ValueType type) { return kDtypes.at(static_cast<size_t>(type)); }

std::optional<ValueType> find_value_type(std::string_view dtype) {
  const auto* entry = std::ranges::find(kDtypes, dtype);
  return entry == kDtypes.end() ? std::nullopt : std::optional(static_cast<ValueType>(entry - kDtypes.begin()));
}

size_t get_element_bytes(ValueType type) {
  if (type == ValueType::kFloat32) return sizeof(float);
  return type == ValueType::kInt8 ? sizeof(int8_t) : sizeof(uint16_t);
}

std::optional<float> encode_row(ValueType type, std::span<const float> values, std::byte* output) {
  switch (type) {
    case ValueType::kFloat32:
      std::memcpy(output, values.data(), values.size_bytes());
      break;
    case ValueType::kFloat16:
      if (find_max_magnitude(values) >= kMinFloat16Overflow) return std::nullopt;
      run_vectorized([=] {
        std::ranges::transform(values, reinterpret_cast<uint16_t*>(output),
                               [](float value) { return encode_float16(value); });
      });
      break;
    case ValueType::kBfloat16:
      encode_bfloat16(values, reinterpret_cast<Bfloat16*>(output));
      break;
    case ValueType::kInt8:
      return encode_int8(values, reinterpret_cast<int8_t*>(output));
  }
  return 1;
}

void decode_row(ValueType type, const std::byte* elements, float scale, std::span<float> output) {
  const auto convert_elements = [=]<class Element>(const Element* input, auto convert) {
    run_vectorized([=] { std::transform(input, input + output.size(), output.data(), convert); });
  };
  switch (type) {
    case ValueType::kFloat32:
      std::memcpy(output.data(), elements, output.size_bytes());
      return;
    case ValueType::kFloat16:
      return convert_elements(reinterpret_cast<const uint16_t*>(elements),
                              [](uint16_t bits) { return decode_float16(bits); });
    case ValueType::kBfloat16:
      return decode_bfloat16({reinterpret_cast<const Bfloat16*>(elements), output.size()}, output.data());
    case ValueType::kInt8:
      return convert_elements(reinterpret_cast<const int8_t*>(elements),
                              [=](int8_t value) { return static_cast<float>(value) * scale; });
  }
}

}  // namespace chainps
