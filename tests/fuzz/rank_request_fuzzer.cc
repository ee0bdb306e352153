// The rows of every request that the host of a shared session accepts must lie within the rank's segment.
#include <tuple>

#include "base/check.h"
#include "base/error.h"
#include "fuzz/fuzz_target.h"
#include "shared_session/messages.h"
#include "wire/codec.h"

namespace chainps {

std::vector<FuzzInput> generate_seeds() {
  const TableRecord table{TableId{1}, {.name = "table", .dim = 3}};
  const RankRequest request{
      .parts = {{table, SectionKind::kGradients, 0.5F, 5}, {table, SectionKind::kTransform, {}, 2}}};
  FuzzInput seed(get_encoded_size(request));
  encode_value(request, seed.data());
  return {seed};
}

void run_input(std::span<const std::byte> input) {
  std::ignore = decode_value<RankHello>(input);
  const std::optional<RankRequest> request = decode_value<RankRequest>(input);
  if (!request) return;
  std::vector<uint64_t> segment(128);
  try {
    for (const SharedRows& rows : locate_shared_rows(request->parts, std::as_writable_bytes(std::span(segment)))) {
      std::ranges::fill(rows.ids, 1);  // AddressSanitizer checks the bounds.
      std::ranges::fill(rows.values, 1.0F);
    }
  } catch (const Error& error) {
    CHAINPS_CHECK(error.get_code() == StatusCode::kInvalidArgument);
  }
}

}  // namespace chainps
