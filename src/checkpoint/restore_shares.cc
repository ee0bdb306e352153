#include "checkpoint/restore_shares.h"

#include "base/containers.h"
#include "rows/heap_memory.h"
#include "rows/row_table.h"

namespace chainps {

std::optional<PartIndex> ShareResponse::find_unheld_part(const std::vector<PartIndex>& parts) const {
  for (const PartIndex part : parts) {
    if (has_listed_files && !std::ranges::binary_search(held_parts, part)) return part;
  }
  return std::nullopt;
}

SharePlan plan_shares(PartIndex part_count, const std::set<PartIndex>& finished_parts,
                      const ShareResponses& responses) {
  std::vector<std::vector<ServerId>> holders(part_count);
  for (const auto& [server, response] : responses) {
    if (!response.has_listed_files) return {};
    for (const PartIndex part : response.held_parts) {
      if (part < part_count) holders[part].push_back(server);
    }
  }
  SharePlan plan{.is_complete = true};
  std::map<ServerId, size_t> share_sizes;  // They include the finished parts.
  for (PartIndex part = 0; part < part_count; ++part) {
    const bool is_finished = finished_parts.contains(part);
    if (holders[part].empty()) {
      if (!is_finished) plan.unheld_parts.push_back(part);
      continue;
    }
    const ServerId server = std::ranges::min(holders[part], {}, [&](ServerId holder) { return share_sizes[holder]; });
    ++share_sizes[server];
    if (!is_finished) plan.shares[server].push_back(part);
  }
  return plan;
}

uint64_t estimate_replica_bytes(const std::vector<TableRecord>& tables, const std::vector<uint64_t>& row_counts,
                                uint32_t range_count) {
  HeapMemory unused_memory;
  uint64_t total_bytes = 0;
  for (size_t index = 0; index < std::min(tables.size(), row_counts.size()); ++index) {
    const RowTable layout(tables[index].spec, unused_memory);
    const uint64_t quotient = row_counts[index] / range_count;
    const uint64_t remainder = row_counts[index] % range_count;
    total_bytes += (range_count - remainder) * layout.compute_allocated_bytes(quotient) +
                   remainder * layout.compute_allocated_bytes(quotient + 1);
  }
  return total_bytes / range_count;
}

bool is_spare_after_restore(const ClusterMap& map, const ServerInfo& server) {
  const ServerRecord* record = map.find_server(server.id);
  if (record != nullptr && record->is_drain_requested) return true;
  return server.starts_as_spare && !contains_value(map.ring, server.id);
}

}  // namespace chainps
