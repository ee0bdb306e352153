#include "membership/move_budget.h"

#include <cmath>

namespace chainps {
namespace {

/// Leaves memory for the rows that pushes create.
constexpr double kMaxPlannedMemoryFraction = 0.95;
/// Limits are rounded, so that the observations of a growing cluster rarely change.
constexpr double kShareResolution = 1.0 / 4096;
/// A server that holds and splits every range needs this share.
constexpr double kMaxNeededShare = 2;

}  // namespace

ShareLimits compute_share_limits(const ClusterMap& map, const ServerViews& servers) {
  const auto is_measured = [](const ServerView& server) { return server.is_available() && server.has_reported(); };
  std::map<ServerId, double> member_shares;
  for (const RangeConfig& range : map.ranges) {
    for (const ServerId member : range.members) member_shares[member] += range.arc.get_share();
  }
  double total_share = 0;
  uint64_t total_bytes = 0;
  for (const auto& [id, share] : member_shares) {
    if (!is_measured(servers.at(id))) continue;
    total_share += share;
    total_bytes += servers.at(id).threads.front().heartbeat.allocated_bytes;
  }
  ShareLimits limits;
  if (total_bytes == 0) return limits;
  const double share_per_byte = kMaxPlannedMemoryFraction * total_share / static_cast<double>(total_bytes);
  for (const auto& [id, server] : servers) {
    const double limit = share_per_byte * static_cast<double>(server.threads.front().heartbeat.memory_limit_bytes);
    if (!is_measured(server) || limit >= kMaxNeededShare) continue;
    limits[id] = std::floor(limit / kShareResolution) * kShareResolution;
  }
  return limits;
}

MoveBudget::MoveBudget(const ClusterMap& map, const ShareLimits& limits) : limits_(limits) {
  for (const ServerRecord& record : map.servers) usages_.try_emplace(record.info.id);
  for (const RangeConfig& range : map.ranges) add_range(range);
}

bool MoveBudget::has_memory_for(ServerId server, double added_share) const {
  const auto limit = limits_.find(server);
  return limit == limits_.end() || get_share(server) + added_share <= limit->second;
}

bool MoveBudget::can_add_joiner(const RangeConfig& range, ServerId joiner) const {
  return usages_.at(range.members.back()).sent_copy_count + std::ssize(range.joiners) < kMaxCopiesPerServer &&
         usages_.at(joiner).received_copy_count < kMaxCopiesPerServer && has_memory_for(joiner, range.arc.get_share());
}

void MoveBudget::update_usage(const RangeConfig& range, int sign) {
  for (const ServerId server : range.list_participants()) usages_[server].share += sign * range.arc.get_share();
  if (range.members.size() == 1 && !range.joiners.empty()) usages_[range.members.front()].sole_member_count += sign;
  for (const ServerId joiner : range.joiners) {
    usages_[joiner].received_copy_count += sign;
    usages_[range.members.back()].sent_copy_count += sign;
  }
}

}  // namespace chainps
