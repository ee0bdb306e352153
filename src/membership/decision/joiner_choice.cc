#include "membership/decision/joiner_choice.h"

#include <algorithm>
#include <functional>

namespace chainps {

bool is_independent_of_participants(const ClusterMap& map, const RangeConfig& range, ServerId server) {
  if (range.has_member(server)) return false;  // The common case, without a search of the servers.
  const ServerInfo& info = map.find_server(server)->info;
  return std::ranges::none_of(range.list_participants(), [&](ServerId participant) {
    return info.has_files_of(map.find_server(participant)->info);
  });
}

std::optional<ServerId> choose_repair_joiner(const ClusterMap& map, const RangeConfig& range,
                                             const std::vector<ServerId>& target_chain, const MoveBudget& budget) {
  const std::vector<ServerId> participants = range.list_participants();
  const auto can_join = [&](ServerId server) {
    return is_independent_of_participants(map, range, server) && budget.has_memory_for_replica(server, range);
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

std::optional<ServerId> choose_drain_joiner(const ClusterMap& map, RangeConfig range,
                                            const std::vector<ServerId>& target_chain, const MoveBudget& budget) {
  std::erase_if(range.members, [&](ServerId member) {
    return !contains_value(target_chain, member) && map.find_server(member)->state == ServerState::kDraining;
  });
  if (range.members.size() + range.joiners.size() >= map.replica_count) return std::nullopt;
  return choose_repair_joiner(map, range, target_chain, budget);
}

}  // namespace chainps
