#include "disk/disk_budget.h"

#include <algorithm>
#include <bit>

#include "base/units.h"
#include "disk/snapshot_rank.h"
#include "wire/request.h"

namespace chainps {
namespace {

/// While the usable space permits it, so that a disk without spare space still has some fragments in flight.
constexpr uint64_t kSmallPushLimitBytes = 2 * kMiB;
/// A snapshot that reclaims less than this is written only if the usable space is about to run out.
constexpr uint64_t kWorthwhileReclaimedBytes = 4 * kMiB;
constexpr uint64_t kMinReclaimedBytes = 16 * kKiB;
/// The head admits one fragment at any limit above 0. It is written to two files, and may enlarge the next snapshot.
constexpr uint64_t kFragmentMarginBytes = 3 * kTargetRequestBytes;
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
    return (map.durability == Durability::kDisk || range.is_synced() || may_start_syncing_ ||
            (includes_first_copies_ && is_first_writer(range, server))) &&
           (range.has_member(server) || range.has_joiner(server));
  };
  replica_count_ = std::max<uint64_t>(std::ranges::count_if(map.ranges, is_on_disk), 1);
  concurrent_snapshot_count_ = std::min<uint64_t>(replica_count_, record->info.thread_count);
}

void DiskBudget::set_free_bytes(uint64_t free_bytes) {
  free_bytes_ = free_bytes;
  peak_free_bytes_ = std::max(peak_free_bytes_, free_bytes);
}

uint64_t DiskBudget::compute_remaining_bytes(uint64_t snapshot_bytes, uint64_t margin_bytes) const {
  return (free_bytes_ - std::min(free_bytes_, concurrent_snapshot_count_ * snapshot_bytes + margin_bytes)) /
         replica_count_;
}

uint64_t DiskBudget::get_spare_bytes(uint64_t snapshot_bytes) const {
  return compute_remaining_bytes(snapshot_bytes, std::min(replica_count_ * kMarginBytesPerReplica, kMaxMarginBytes));
}

uint64_t DiskBudget::get_usable_bytes(uint64_t snapshot_bytes) const {
  // A small disk with many replicas could admit nothing if each had the margin of a full fragment.
  return compute_remaining_bytes(
      snapshot_bytes, std::min({replica_count_ * kFragmentMarginBytes, kMaxMarginBytes, peak_free_bytes_ / 8}));
}

bool DiskBudget::needs_compaction(uint64_t snapshot_bytes, uint64_t obsolete_bytes) const {
  const uint64_t min_bytes =
      std::clamp(get_usable_bytes(snapshot_bytes) / 2, kMinReclaimedBytes, kWorthwhileReclaimedBytes);
  return obsolete_bytes > std::max(min_bytes, get_spare_bytes(snapshot_bytes) / 2);
}

uint64_t DiskBudget::get_push_limit(uint64_t snapshot_bytes, bool awaits_snapshot) const {
  const uint64_t spare_bytes = get_spare_bytes(snapshot_bytes);
  if (spare_bytes == 0 && awaits_snapshot) return 0;
  // A fragment is written to the current file and to the next snapshot. The rest is for the pushes that are admitted
  // beyond the limit. A power of two changes rarely, so it is rarely reported.
  return std::bit_floor(
      std::max(spare_bytes / 4, std::min(get_usable_bytes(snapshot_bytes) / 4, kSmallPushLimitBytes)));
}

uint64_t DiskBudget::get_unsynced_push_limit(uint64_t snapshot_bytes) const {
  const uint64_t spare_bytes = get_spare_bytes(snapshot_bytes);
  // No limit helps a disk that cannot hold the snapshots.
  if (!may_start_syncing_ || spare_bytes == 0) return UINT64_MAX;
  // The pending pushes go to the epoch's log and its first snapshot, and a second snapshot must fit beside both.
  return std::bit_floor(std::max(spare_bytes / 8, kSmallPushLimitBytes));
}

}  // namespace chainps
