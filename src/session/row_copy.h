#pragma once

#include <cstdint>
#include <span>
#include <type_traits>

#include "base/bfloat16.h"
#include "session/row_partition.h"

// Moves values between a caller's matrix, which has one row per id, and the values of a request or reply, which have
// one per distinct row. Each slice holds rows of one part. A matrix may end within its last row, as a tensor does.
namespace chainps {

/// Both types are float or Bfloat16.
template <class Output, class Input>
Output convert_value(Input value) {
  if constexpr (std::is_same_v<Input, Output>) {
    return value;
  } else if constexpr (std::is_same_v<Output, float>) {
    return decode_bfloat16(value);
  } else {
    return encode_bfloat16(value);
  }
}

/// Writes each row's first occurrence to `output`, padded with zeros. Adds its duplicates in order if
/// `sums_duplicates`, and otherwise keeps the last. An output of Bfloat16 requires that there are none.
///
/// Returns a hash of the ids, indexes and values that it has read. The sum of these hashes over a call does not depend
/// on how the call is divided into slices.
template <class Input, class Output>
uint64_t gather_rows(const RowSlice& slice, size_t dim, std::span<const Input> matrix, bool sums_duplicates,
                     Output* output);

/// Writes each row of `input` to all its occurrences in `matrix`.
template <class Input, class Output>
void scatter_rows(const RowSlice& slice, size_t dim, const Input* input, std::span<Output> matrix);

}  // namespace chainps
