#include "shared_session/messages.h"

#include <fmt/ranges.h>
#include <unistd.h>

#include "base/error.h"
#include "base/hash.h"

namespace chainps {
namespace {

/// Far below an overflow of size_t, even after one more part.
constexpr size_t kMaxSharedBytes = size_t{1} << 46;

size_t count_part_bytes(const SharedPart& part) {
  const size_t row_bytes = sizeof(uint64_t) + sizeof(float) * size_t{get_section_dim(part.table.spec, part.kind)};
  if (part.row_count > kMaxSharedBytes / row_bytes) return kMaxSharedBytes + 1;
  return round_up(part.row_count * row_bytes, sizeof(uint64_t));
}

}  // namespace

size_t count_shared_bytes(std::span<const SharedPart> parts) {
  size_t byte_count = 0;
  for (const SharedPart& part : parts) {
    byte_count += count_part_bytes(part);
    if (byte_count > kMaxSharedBytes)
      throw_error(StatusCode::kInvalidArgument, "the call has over {} bytes of ids and values", kMaxSharedBytes);
  }
  return byte_count;
}

std::vector<SharedRows> locate_shared_rows(std::span<const SharedPart> parts, std::span<std::byte> segment) {
  if (const size_t byte_count = count_shared_bytes(parts); byte_count > segment.size()) {
    throw_error(StatusCode::kInvalidArgument, "the call has {} bytes, but its shared memory has {}", byte_count,
                segment.size());
  }
  std::vector<SharedRows> rows;
  rows.reserve(parts.size());
  for (const SharedPart& part : parts) {
    auto* ids = reinterpret_cast<uint64_t*>(segment.data());
    const size_t value_count = part.row_count * get_section_dim(part.table.spec, part.kind);
    rows.push_back({{ids, part.row_count}, {reinterpret_cast<float*>(ids + part.row_count), value_count}});
    segment = segment.subspan(count_part_bytes(part));
  }
  return rows;
}

std::string make_rendezvous_name(std::span<const std::string> manager_addresses, const std::string& worker_name) {
  const uint64_t hash = hash_string(fmt::format("{} {}", fmt::join(manager_addresses, ","), worker_name));
  return fmt::format("chainps/{}/{:016x}", geteuid(), hash);
}

}  // namespace chainps
