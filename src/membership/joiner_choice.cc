#include "membership/joiner_choice.h"

#include <algorithm>
#include <functional>

namespace chainps {

bool is_independent_of_participants(const ClusterMap& map, const RangeConfig& range, ServerId server) {
  if (range.has_member(server)) return false;  // The common case, without a search of the servers.
  const ServerInfo& info = map.find_server(server)->info;
  return std::ranges::none_of(range.list_participants(), [&](ServerId participant) {
    return info.has_directory_of(map.find_server(participant)->info);
  });
}

bool needs_save_space(const ClusterMap& map, const RangeConfig& range, const SaveLimits& limits,
                      const MoveBudget& budget) {
  // A server that cannot complete its save exits only after the repair.
  const auto has_failed = [&](ServerId server) {
    return !map.is_available(server) && !(has_begun_stop(map, server) && has_savable_copies(map, server, limits));
  };
  const auto is_full = [&](ServerId server) {
    return map.is_available(server) && limits.full_servers.contains(server);
  };
  const auto is_stopped_owner = [&](ServerId server) {
    return budget.is_own_range(server, range) && has_savable_copies(map, server, limits);
  };
  return !limits.spaces.empty() && std::ranges::any_of(map.ring, is_stopped_owner) &&
         std::ranges::none_of(range.members, has_failed) && std::ranges::none_of(range.members, is_full) &&
         std::ranges::none_of(range.former_members, has_failed, &FormerMember::server);
}

std::optional<ServerId> choose_repair_joiner(const ClusterMap& map, const RangeConfig& range,
                                             const std::vector<ServerId>& target_chain, const MoveBudget& budget,
                                             bool checks_disk) {
  const std::vector<ServerId> participants = range.list_participants();
  const auto can_join = [&](ServerId server) {
    return is_independent_of_participants(map, range, server) && budget.has_memory_for_replica(server, range) &&
           (!checks_disk || budget.can_save_replica(server, range));
  };
  if (const auto found = std::ranges::find_if(target_chain, can_join); found != target_chain.end()) return *found;

  std::vector<ServerId> candidates;
  for (const ServerRecord& record : map.servers) {
    if (record.state == ServerState::kServing && can_join(record.info.id)) candidates.push_back(record.info.id);
  }
  if (candidates.empty()) return std::nullopt;
  return std::ranges::min(candidates, {}, [&](ServerId server) {
    const auto shares_domain = std::bind_front(&ClusterMap::share_failure_domain, &map, server);
    return std::pair(std::ranges::any_of(participants, shares_domain), budget.get_share(server));
  });
}

}  // namespace chainps
