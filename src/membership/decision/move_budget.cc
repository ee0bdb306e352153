#include "membership/decision/move_budget.h"

#include <cmath>
#include <set>

#include "membership/detection/server_index.h"
#include "rows/memory_source.h"

namespace chainps {
namespace {

/// Leaves memory for the rows that pushes create.
constexpr double kMaxPlannedMemoryFraction = 0.95;
/// Slightly less than a joiner accepts, because the memory of a share is an estimate.
constexpr double kMaxReplacementMemoryFraction = 1 + 0.8 * kCopyMemoryMargin;
/// Limits are rounded, so that the observations of a growing cluster rarely change.
constexpr double kShareResolution = 1.0 / 4096;
/// A server that holds every range, and a copy of each, needs this share.
constexpr double kMaxNeededShare = 2;

int compute_max_copy_count(const ClusterMap& map) {
  const size_t replicas_per_server = map.ranges.size() * map.replica_count / std::max<size_t>(map.ring.size(), 1);
  return std::max(kMaxCopiesPerServer, static_cast<int>(replicas_per_server) / kMaxCopyRoundCount);
}

/// Returns, for each server with the files of an earlier process, the share of the ring that it holds or has in those.
std::map<ServerId, double> compute_inherited_shares(const ClusterMap& map, const ServerViews& servers) {
  std::map<ServerId, double> shares;
  ServerIndex index(servers);
  std::vector<std::set<ServerId>> heirs(map.ranges.size());
  for (size_t range_index = 0; range_index < map.ranges.size(); ++range_index) {
    const RangeConfig& range = map.ranges[range_index];
    const auto add_heirs = [&](ServerId writer) {
      if (!map.has_crashed(writer)) return;
      for (const ServerView* user : index.list_directory_users(map.find_server(writer)->info)) {
        if (user->is_available() && map.has_inherited_replica(user->info.id, range) &&
            heirs[range_index].insert(user->info.id).second)
          shares[user->info.id] += range.arc.get_share();
      }
    };
    std::ranges::for_each(range.members, add_heirs);
    std::ranges::for_each(range.former_members, add_heirs, &FormerMember::server);
  }
  for (size_t range_index = 0; range_index < map.ranges.size() && !shares.empty(); ++range_index) {
    for (const ServerId server : map.ranges[range_index].list_participants()) {
      if (shares.contains(server) && !heirs[range_index].contains(server))
        shares[server] += map.ranges[range_index].arc.get_share();
    }
  }
  return shares;
}

}  // namespace

ShareLimits compute_share_limits(const ClusterMap& map, const ServerViews& servers) {
  const auto is_measured = [](const ServerView& server) { return server.is_available() && server.has_reported(); };
  std::map<ServerId, double> member_shares;
  for (const RangeConfig& range : map.ranges) {
    for (const ServerId member : range.members) member_shares[member] += range.arc.get_share();
    // After a restart of the cluster, the first joiners are chosen before any range has a member.
    const ReplicaReport* report = range.rebuild ? servers.at(range.rebuild->target).find_report(range) : nullptr;
    if (report != nullptr && report->phase == ReplicaPhase::kCaughtUp)
      member_shares[range.rebuild->target] += range.arc.get_share();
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
  std::optional<std::map<ServerId, double>> inherited_shares;
  for (const auto& [id, server] : servers) {
    const ServerHeartbeat& heartbeat = server.threads.front().heartbeat;
    double limit = share_per_byte * static_cast<double>(heartbeat.memory_limit_bytes);
    // The disk limit never keeps a server from the replicas whose files it has: see Joiner::check_memory().
    if (limit < kMaxNeededShare && heartbeat.memory_limit_bytes < heartbeat.configured_memory_limit_bytes &&
        server.is_available()) {
      const double max_limit = share_per_byte * static_cast<double>(heartbeat.configured_memory_limit_bytes);
      if (!inherited_shares) inherited_shares = compute_inherited_shares(map, servers);
      limit = std::clamp((*inherited_shares)[id] + kShareResolution, limit, max_limit);
    }
    if (!server.has_reported() || limit >= kMaxNeededShare) continue;
    limits[id] = std::floor(limit / kShareResolution) * kShareResolution;
  }
  return limits;
}

MoveBudget::MoveBudget(const ClusterMap& map, const ShareLimits& limits)
    : limits_(limits), max_copy_count_(compute_max_copy_count(map)) {
  for (const ServerRecord& record : map.servers) usages_.try_emplace(record.info.id);
  for (const RangeConfig& range : map.ranges) {
    for (const ServerId server : range.planned_chain) usages_[server].ring_share += range.arc.get_share();
    add_range(range);
  }
}

bool MoveBudget::has_memory_for(ServerId server, double added_share) const {
  const auto limit = limits_.find(server);
  return limit == limits_.end() || get_share(server) + added_share <= limit->second;
}

bool MoveBudget::has_memory_for_replica(ServerId server, const RangeConfig& range) const {
  const Usage& usage = usages_.at(server);
  constexpr double kRoundingTolerance = 1e-9;
  if (!contains_value(range.planned_chain, server)) {
    return has_memory_for(server, range.arc.get_share() + usage.ring_share - usage.own_share - kRoundingTolerance);
  }
  if (has_memory_for(server, range.arc.get_share())) return true;
  return usage.share + range.arc.get_share() <= usage.ring_share + kRoundingTolerance &&
         usage.ring_share <= limits_.at(server) * kMaxReplacementMemoryFraction / kMaxPlannedMemoryFraction;
}

bool MoveBudget::can_add_joiner(const RangeConfig& range, ServerId joiner) const {
  return usages_.at(range.members.back()).sent_copy_count + std::ssize(range.joiners) < max_copy_count_ &&
         usages_.at(joiner).received_copy_count < max_copy_count_ && has_memory_for_replica(joiner, range);
}

void MoveBudget::update_usage(const RangeConfig& range, int sign) {
  std::vector<ServerId> holders = range.list_participants();
  if (range.rebuild) holders.push_back(range.rebuild->target);
  for (const ServerId server : holders) {
    usages_[server].share += sign * range.arc.get_share();
    if (contains_value(range.planned_chain, server)) usages_[server].own_share += sign * range.arc.get_share();
  }
  if (range.members.size() == 1 && !range.joiners.empty()) usages_[range.members.front()].sole_member_count += sign;
  for (const ServerId joiner : range.joiners) {
    usages_[joiner].received_copy_count += sign;
    usages_[range.members.back()].sent_copy_count += sign;
  }
}

}  // namespace chainps
