#include "disk/snapshot_rank.h"

#include <algorithm>

#include "base/hash.h"

namespace chainps {

uint32_t compute_snapshot_rank(const RangeConfig& range, ServerId server) {
  if (!range.has_member(server) && !range.has_joiner(server)) return kSnapshotRankCount - 1;
  const auto compute_priority = [&](ServerId other) {
    const bool is_planned_head = !range.planned_chain.empty() && range.planned_chain.front() == other;
    return std::pair(is_planned_head, mix_bits(mix_bits(to_underlying(range.id)) ^ to_underlying(other)));
  };
  const auto priority = compute_priority(server);
  const auto has_higher_priority = [&](ServerId other) { return compute_priority(other) > priority; };
  if (const auto predecessor_count = std::ranges::count_if(range.members, has_higher_priority))
    return predecessor_count == 1 ? 3 : 4;
  // A joiner that has caught up may be the first writer in a map that it has not seen.
  if (range.has_joiner(server)) return 2;
  if (priority.first) return 0;
  return std::ranges::any_of(range.former_members, has_higher_priority, &FormerMember::server) ? 2 : 1;
}

}  // namespace chainps
