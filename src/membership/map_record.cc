#include "membership/map_record.h"

namespace chainps {
namespace {

constexpr std::string_view kFenceMagic = "FNCE";
constexpr size_t kFencePrefixBytes = kFenceMagic.size() + sizeof(MapFence);

std::string encode_fence_prefix(const MapFence& fence) {
  std::string prefix(kFenceMagic);
  prefix.resize(kFencePrefixBytes);
  encode_value(fence, reinterpret_cast<std::byte*>(&prefix[kFenceMagic.size()]));
  return prefix;
}

std::optional<MapFence> consume_fence_prefix(std::string_view& record) {
  if (!record.starts_with(kFenceMagic) || record.size() < kFencePrefixBytes) return std::nullopt;
  const auto bytes = std::as_bytes(std::span(record)).subspan(kFenceMagic.size(), sizeof(MapFence));
  record.remove_prefix(kFencePrefixBytes);
  return decode_value<MapFence>(bytes);
}

}  // namespace

std::string encode_map_record(const ClusterMap& map, const std::optional<MapFence>& fence) {
  return (fence ? encode_fence_prefix(*fence) : "") + encode_record(map);
}

Status decode_map_record(const Status& status, std::string_view record, MapRecord& value) {
  value.fence = consume_fence_prefix(record);
  return decode_record(kMapKey, status, record, value.map);
}

std::string mark_map_record_as_restored(std::string_view record) {
  consume_fence_prefix(record);
  // An absent record stays absent: any server that has a map reveals that loss.
  return record.empty() ? "" : encode_fence_prefix({}).append(record);
}

}  // namespace chainps
