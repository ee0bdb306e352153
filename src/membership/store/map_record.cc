#include "membership/store/map_record.h"

namespace chainps {
namespace {

constexpr std::string_view kRollbackMagic = "FNCE";
constexpr std::string_view kRestartMagic = "RSTR";
constexpr size_t kFenceMagicBytes = 4;
constexpr size_t kFencePrefixBytes = kFenceMagicBytes + sizeof(MapFence);

std::string encode_fence_prefix(const MapFence& fence, RecoveryCause cause) {
  std::string prefix(cause == RecoveryCause::kRollback ? kRollbackMagic : kRestartMagic);
  prefix.resize(kFencePrefixBytes);
  encode_value(fence, reinterpret_cast<std::byte*>(&prefix[kFenceMagicBytes]));
  return prefix;
}

/// Returns a MapRecord without the map.
MapRecord consume_fence_prefix(std::string_view& record) {
  const bool is_restart = record.starts_with(kRestartMagic);
  if (!(is_restart || record.starts_with(kRollbackMagic)) || record.size() < kFencePrefixBytes) return {};
  const auto bytes = std::as_bytes(std::span(record)).subspan(kFenceMagicBytes, sizeof(MapFence));
  record.remove_prefix(kFencePrefixBytes);
  return {.fence = decode_value<MapFence>(bytes),
          .cause = is_restart ? RecoveryCause::kRestart : RecoveryCause::kRollback};
}

}  // namespace

std::string encode_map_record(const MapRecord& record) {
  return (record.fence ? encode_fence_prefix(*record.fence, record.cause) : "") + encode_record(record.map);
}

Status decode_map_record(const Status& status, std::string_view record, MapRecord& value) {
  value = consume_fence_prefix(record);
  return decode_record(kMapKey, status, record, value.map);
}

std::string mark_map_record(std::string_view record, RecoveryCause cause) {
  const MapRecord earlier = consume_fence_prefix(record);
  if (earlier.fence && earlier.cause == RecoveryCause::kRollback) cause = RecoveryCause::kRollback;
  // An absent record stays absent: any server that has a map reveals that loss.
  return record.empty() ? "" : encode_fence_prefix({}, cause).append(record);
}

ClusterMap make_restored_map(const ClusterMap& previous, int64_t unix_time_s) {
  constexpr size_t kMaxReplacedClusterCount = 16;
  ClusterOrigin origin{previous.origin.restore_generation, previous.origin.replaced_clusters};
  // The time orders it behind the restores that etcd has lost. If the clock is wrong, their servers refuse to join.
  origin.restore_generation = std::max<uint64_t>(origin.restore_generation + 1, std::max<int64_t>(unix_time_s, 0));
  std::vector<ClusterId>& clusters = origin.replaced_clusters;
  if (previous.version != kNoMapVersion) clusters.push_back(previous.cluster_id);
  if (clusters.size() > kMaxReplacedClusterCount) clusters.erase(clusters.begin());
  return {.origin = origin, .active_version = previous.active_version};
}

}  // namespace chainps
