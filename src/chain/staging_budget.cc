#include "chain/staging_budget.h"

#include <algorithm>

namespace chainps {
namespace {

/// By default this is a quarter of the machine's memory that the rows leave.
constexpr uint64_t kStagingMemoryDivisor = 16;
constexpr uint64_t kMinStagingBudgetBytes = 64 * kMiB;

}  // namespace

uint64_t StagingBudget::get_range_share() {
  if (std::exchange(map_version_, server_.map.version) == server_.map.version) return share_bytes_;
  share_bytes_ = UINT64_MAX;
  for (const ServerId member : members_) {
    const MemoryUsage usage =
        member == server_.id ? server_.memory.get_usage() : server_.downstream_memory.usages[member];
    const uint64_t budget_bytes =
        std::min<uint64_t>(std::max(usage.configured_limit_bytes / kStagingMemoryDivisor, kMinStagingBudgetBytes),
                           server_.limits.max_staging_budget_bytes);
    const uint64_t replica_count = std::ranges::count_if(
        server_.map.ranges, [member](const RangeConfig& range) { return range.has_member(member); });
    // A share of 0 would mean a full disk, which admits nothing.
    share_bytes_ = std::min(share_bytes_, budget_bytes / std::max<uint64_t>(replica_count, 1) + 1);
  }
  return share_bytes_;
}

}  // namespace chainps
