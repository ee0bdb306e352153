#include "disk/disk_budget.h"

#include <algorithm>
#include <bit>

#include "base/units.h"

namespace chainps {
namespace {

constexpr uint64_t kMinPushLimitBytes = 2 * kMiB;
constexpr uint64_t kMinReclaimedBytes = 4 * kMiB;
/// For the entries that are admitted before the head learns of a lower limit.
constexpr uint64_t kMarginBytesPerReplica = 16 * kMiB;
constexpr uint64_t kMaxMarginBytes = 256 * kMiB;

}  // namespace

void DiskBudget::adopt_map(const ClusterMap& map, ServerId server) {
  const ServerRecord* record = map.find_server(server);
  if (record == nullptr) return;
  may_start_syncing_ = map.durability == Durability::kMemory && map.replica_count > 1 &&
                       std::ranges::count_if(map.servers, &ServerRecord::is_available) < 2 * map.replica_count - 1;
  const auto is_on_disk = [&](const RangeConfig& range) {
    return (map.durability == Durability::kDisk || range.is_synced() || may_start_syncing_) && range.has_member(server);
  };
  replica_count_ = std::max<uint64_t>(std::ranges::count_if(map.ranges, is_on_disk), 1);
  concurrent_snapshot_count_ = std::min<uint64_t>(replica_count_, record->info.thread_count);
}

uint64_t DiskBudget::get_spare_bytes(uint64_t snapshot_bytes) const {
  const uint64_t reserved_bytes =
      concurrent_snapshot_count_ * snapshot_bytes + std::min(replica_count_ * kMarginBytesPerReplica, kMaxMarginBytes);
  return (free_bytes_ - std::min(free_bytes_, reserved_bytes)) / replica_count_;
}

bool DiskBudget::needs_compaction(uint64_t snapshot_bytes, uint64_t obsolete_bytes) const {
  // A snapshot that does not fit would only fill the disk sooner.
  return free_bytes_ >= concurrent_snapshot_count_ * snapshot_bytes &&
         obsolete_bytes > std::max(kMinReclaimedBytes, get_spare_bytes(snapshot_bytes) / 2);
}

uint64_t DiskBudget::get_push_limit(uint64_t snapshot_bytes, bool awaits_snapshot) const {
  const uint64_t spare_bytes = get_spare_bytes(snapshot_bytes);
  if (spare_bytes == 0 && awaits_snapshot) return 0;
  // A fragment is written to the current file and to the next snapshot. The rest is for the pushes that are admitted
  // beyond the limit. A power of two changes rarely, so it is rarely reported.
  return std::bit_floor(std::max(spare_bytes / 4, kMinPushLimitBytes));
}

uint64_t DiskBudget::get_unsynced_push_limit(uint64_t snapshot_bytes) const {
  // No limit helps a disk that cannot hold the snapshots.
  const bool is_limited = may_start_syncing_ && get_spare_bytes(snapshot_bytes) > 0;
  return is_limited ? get_push_limit(snapshot_bytes, /*awaits_snapshot=*/false) : UINT64_MAX;
}

}  // namespace chainps
