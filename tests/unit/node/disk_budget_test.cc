#include "disk/disk_budget.h"

#include <gtest/gtest.h>

#include "base/units.h"
#include "unit/ring/test_maps.h"

namespace chainps {
namespace {

DiskBudget make_disk_budget(uint32_t range_count, uint64_t initial_free_bytes) {
  ClusterMap map = create_initial_map(make_servers(3), range_count, 3);
  map.durability = Durability::kDisk;
  DiskBudget budget;
  budget.adopt_map(map, ServerId{1});
  budget.set_free_bytes(initial_free_bytes);
  return budget;
}

TEST(DiskBudget, PushesInFlightNeverTakeTheSpaceOfASnapshot) {
  constexpr uint64_t kSnapshotBytes = 16 * kMiB;
  for (const uint32_t range_count : {1, 3, 64}) {
    DiskBudget budget = make_disk_budget(range_count, kGiB);
    for (uint64_t free_bytes = 0; free_bytes <= kGiB; free_bytes += kMiB / 4) {
      budget.set_free_bytes(free_bytes);
      const uint64_t limit_bytes = budget.get_push_limit(kSnapshotBytes, /*awaits_snapshot=*/false);
      if (limit_bytes == 0) continue;
      // Each byte may go to two files, and into the next snapshot.
      ASSERT_LE(3 * range_count * limit_bytes + kSnapshotBytes, free_bytes) << range_count << " ranges";
    }
    EXPECT_GT(budget.get_push_limit(kSnapshotBytes, /*awaits_snapshot=*/true), 0);
  }
}

TEST(DiskBudget, AReplicaThatAdmitsNoPushReclaimsEvenLittleSpace) {
  DiskBudget budget = make_disk_budget(6, 40 * kMiB);
  EXPECT_FALSE(budget.needs_compaction(4 * kMiB, 64 * kKiB));
  budget.set_free_bytes(5 * kMiB);
  EXPECT_EQ(budget.get_push_limit(4 * kMiB, /*awaits_snapshot=*/false), 0);
  EXPECT_TRUE(budget.has_space_for_snapshot(4 * kMiB));
  EXPECT_TRUE(budget.needs_compaction(4 * kMiB, 64 * kKiB));
  EXPECT_FALSE(budget.needs_compaction(4 * kMiB, 0));
}

}  // namespace
}  // namespace chainps
