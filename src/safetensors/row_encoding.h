#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

namespace chainps {

/// How an export stores the values of a sparse table. An int8 row has a float32 scale, by which it is multiplied.
enum class ValueType : uint8_t { kFloat32, kFloat16, kBfloat16, kInt8 };

inline constexpr std::array<std::string_view, 4> kValueTypeNames = {"float32", "float16", "bfloat16", "int8"};

/// Returns the name that safetensors has for `type`.
std::string_view get_dtype(ValueType type);
std::optional<ValueType> find_value_type(std::string_view dtype);
size_t get_element_bytes(ValueType type);

/// Rounds finite `values` to nearest, ties to even, and returns the row's scale, which is 1 except for int8. Returns
/// nullopt if a value is beyond the range of float16. `output` is aligned for the elements of `type`.
std::optional<float> encode_row(ValueType type, std::span<const float> values, std::byte* output);
void decode_row(ValueType type, const std::byte* elements, float scale, std::span<float> output);

}  // namespace chainps
