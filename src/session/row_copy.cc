#include "session/row_copy.h"

#include <array>
#include <cstring>
#include <functional>
#include <type_traits>

#include "base/check.h"
#include "base/constant_dim.h"
#include "base/hash.h"

namespace chainps {
namespace {

constexpr size_t kLineBytes = 64;
/// The processor's own prefetcher takes over within a wider row.
constexpr size_t kMaxPrefetchedRowBytes = 512;
constexpr size_t kRowPrefetchDistance = 12;

constexpr auto kHashKeys = [] {
  std::array<uint64_t, 128> keys{};
  for (size_t index = 0; index < keys.size(); ++index) keys[index] = mix_bits(index + 1);
  return keys;
}();

/// The NH function of UMAC on each block of the row. Unlike XXH3, it has no cost per call that would dominate a row.
uint64_t hash_row(uint64_t hash, std::span<const std::byte> bytes) {
  const auto multiply_halves = [](uint64_t word) { return (word & UINT32_MAX) * (word >> 32); };
  while (bytes.size() >= sizeof(uint64_t)) {
    const size_t word_count = std::min(bytes.size() / sizeof(uint64_t), kHashKeys.size());
    for (size_t index = 0; index < word_count; ++index) {
      uint64_t word = 0;
      std::memcpy(&word, bytes.data() + index * sizeof(word), sizeof(word));
      hash += multiply_halves(word + kHashKeys[index]) + word;
    }
    bytes = bytes.subspan(word_count * sizeof(uint64_t));
    hash = mix_bits(hash);
  }
  if (bytes.empty()) return hash;
  uint64_t tail = 0;
  for (const std::byte byte : bytes) tail = tail << 8 | to_integer<uint64_t>(byte);
  return mix_bits(hash + tail);
}

template <class Input, class Output>
void convert_row(const Input* __restrict input, size_t count, Output* __restrict output) {
  for (size_t index = 0; index < count; ++index) output[index] = convert_value<Output>(input[index]);
}

/// Calls `visitor` with each element of `occurrences` and its row of `matrix`. Those rows are far apart.
/// With a constant `dim`, the last row must be complete.
template <class Occurrence, class Dim, class Value, class Visitor>
void visit_matrix_rows(std::span<const Occurrence> occurrences, Dim dim, std::span<Value> matrix,
                       const Visitor& visitor) {
  const size_t prefetched_bytes = std::min(dim * sizeof(Value), kMaxPrefetchedRowBytes);
  const auto prefetch_row = [&](size_t index) {
    constexpr int kIsWrite = std::is_const_v<Value> ? 0 : 1;
    const auto start = reinterpret_cast<uintptr_t>(matrix.data() + occurrences[index].id_index * dim);
    for (uintptr_t line = start & ~(kLineBytes - 1); line < start + prefetched_bytes; line += kLineBytes)
      __builtin_prefetch(reinterpret_cast<const void*>(line), kIsWrite);  // NOLINT(performance-no-int-to-ptr)
  };
  for (size_t index = 0; index < std::min(occurrences.size(), kRowPrefetchDistance); ++index) prefetch_row(index);
  for (size_t index = 0; index < occurrences.size(); ++index) {
    if (index + kRowPrefetchDistance < occurrences.size()) prefetch_row(index + kRowPrefetchDistance);
    const size_t offset = occurrences[index].id_index * dim;
    const size_t value_count =
        std::is_same_v<Dim, size_t> ? std::min<size_t>(dim, matrix.size() - offset) : size_t{dim};
    visitor(occurrences[index], matrix.subspan(offset, value_count));
  }
}

/// Calls `kernel(dim)`, vectorized. Only the usual types get a constant `dim`, since each adds many variants to
/// compile.
template <class Input, class Output, class Kernel>
void run_row_kernel(size_t dim, size_t matrix_size, const Kernel& kernel) {
  if constexpr (std::is_same_v<Input, float> && std::is_same_v<Output, float>) {
    if (dim > 0 && matrix_size % dim == 0) return run_with_constant_dim(dim, std::cref(kernel));
  }
  run_vectorized([&] { kernel(dim); });
}

}  // namespace

template <class Input, class Output>
uint64_t gather_rows(const RowSlice& slice, size_t dim, std::span<const Input> matrix, bool sums_duplicates,
                     Output* output) {
  CHAINPS_CHECK((std::is_same_v<Output, float> || slice.duplicates.empty()));
  uint64_t result = 0;
  run_row_kernel<Input, Output>(dim, matrix.size(), [&](auto row_dim) {
    uint64_t hash = 0;
    const auto hash_occurrence = [&](const CallRow& row, uint32_t id_index, std::span<const Input> values) {
      const uint64_t position = uint64_t{row.part_index} << 32 | id_index;
      hash += mix_bits(hash_row(mix_bits(position) + row.id * kHashKeys[0], std::as_bytes(values)) ^ row.id);
    };
    Output* next = output;
    visit_matrix_rows(slice.rows, row_dim, matrix, [&](const CallRow& row, std::span<const Input> values) {
      hash_occurrence(row, row.id_index, values);
      convert_row(values.data(), values.size(), next);
      if (values.size() < row_dim) [[unlikely]]
        std::fill(next + values.size(), next + row_dim, Output{});
      next += row_dim;
    });
    if constexpr (std::is_same_v<Output, float>) {
      visit_matrix_rows(slice.duplicates, row_dim, matrix, [&](const DuplicateId& id, std::span<const Input> values) {
        hash_occurrence(slice.rows[slice.find_row(id)], id.id_index, values);
        float* __restrict const sum = output + slice.find_row(id) * row_dim;
        if (!sums_duplicates) return convert_row(values.data(), values.size(), sum);
        for (size_t index = 0; index < values.size(); ++index) sum[index] += convert_value<float>(values[index]);
      });
    }
    result = hash;
  });
  return result;
}

template <class Input, class Output>
void scatter_rows(const RowSlice& slice, size_t dim, const Input* input, std::span<Output> matrix) {
  run_row_kernel<Input, Output>(dim, matrix.size(), [&](auto row_dim) {
    const Input* next = input;
    visit_matrix_rows(slice.rows, row_dim, matrix, [&](const CallRow&, std::span<Output> values) {
      convert_row(std::exchange(next, next + row_dim), values.size(), values.data());
    });
    visit_matrix_rows(slice.duplicates, row_dim, matrix, [&](const DuplicateId& id, std::span<Output> values) {
      convert_row(input + slice.find_row(id) * row_dim, values.size(), values.data());
    });
  });
}

template uint64_t gather_rows(const RowSlice&, size_t, std::span<const float>, bool, float*);
template uint64_t gather_rows(const RowSlice&, size_t, std::span<const Bfloat16>, bool, float*);
template uint64_t gather_rows(const RowSlice&, size_t, std::span<const Bfloat16>, bool, Bfloat16*);
template void scatter_rows(const RowSlice&, size_t, const float*, std::span<float>);
template void scatter_rows(const RowSlice&, size_t, const float*, std::span<Bfloat16>);
template void scatter_rows(const RowSlice&, size_t, const Bfloat16*, std::span<float>);
template void scatter_rows(const RowSlice&, size_t, const Bfloat16*, std::span<Bfloat16>);

}  // namespace chainps
