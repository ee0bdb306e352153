#include <algorithm>
#include <bit>
#include <cmath>

#include "base/check.h"
#include "fuzz/fuzz_target.h"
#include "queue/records.h"

// An input is the bytes of a queue's record and, at once, a row that any client may have overwritten.
namespace chainps {
namespace {

std::vector<std::byte> unpack_row(std::span<const float> row, size_t byte_count) {
  std::vector<std::byte> bytes(byte_count);
  unpack_bytes(row, bytes);
  return bytes;
}

void check_round_trip(std::span<const std::byte> bytes) {
  std::vector<float> row((8 * bytes.size() + kBitsPerValue - 1) / kBitsPerValue);
  pack_bytes(bytes, row);
  // The servers refuse other values, or a client that rounds to bfloat16 would change them.
  for (const float value : row)
    CHAINPS_CHECK((value == 0 || std::isnormal(value)) && std::bit_cast<uint32_t>(value) % 0x10000 == 0);
  CHAINPS_CHECK(std::ranges::equal(unpack_row(row, bytes.size()), bytes));
}

}  // namespace

std::vector<FuzzInput> generate_seeds() {
  const Lease lease{.token = UINT64_MAX, .holder = 7, .name_size = 12, .state = LeaseState::kHeld};
  const auto bytes = std::as_bytes(std::span(&lease, 1));
  return {FuzzInput(bytes.begin(), bytes.end())};
}

void run_input(std::span<const std::byte> input) {
  check_round_trip(input);
  std::vector<float> row(input.size() / sizeof(float));
  std::ranges::copy(input.first(row.size() * sizeof(float)), std::as_writable_bytes(std::span(row)).begin());
  check_round_trip(unpack_row(row, kBitsPerValue * row.size() / 8));
}

}  // namespace chainps
