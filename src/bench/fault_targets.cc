#include "bench/fault_targets.h"

#include <algorithm>
#include <map>

#include "base/containers.h"

namespace chainps::bench {
namespace {

std::map<RangeId, LogIndex> get_applied_indexes(const StatusResponse& status) {
  std::map<RangeId, LogIndex> indexes;
  for (const ServerStatus& server : status.servers) {
    for (const ReplicaReport& replica : server.replicas)
      indexes[replica.range] = std::max(indexes[replica.range], replica.applied_index);
  }
  return indexes;
}

}  // namespace

size_t find_busiest_range(const StatusResponse& earlier, const StatusResponse& current) {
  auto earlier_indexes = get_applied_indexes(earlier);
  auto current_indexes = get_applied_indexes(current);
  const auto count_entries = [&](const RangeConfig& range) {
    return static_cast<int64_t>(current_indexes[range.id] - earlier_indexes[range.id]);
  };
  return std::ranges::max_element(current.map.ranges, {}, count_entries) - current.map.ranges.begin();
}

std::vector<std::string> list_target_servers(const ClusterMap& map, FaultTarget target, size_t range_index,
                                             const std::set<std::string>& failed_names) {
  std::vector<std::string> names;
  const auto add_server = [&](ServerId server) {
    const std::string& name = map.find_server(server)->info.name;
    if (!failed_names.contains(name) && !contains_value(names, name)) names.push_back(name);
  };
  if (target == FaultTarget::kJoiner || target == FaultTarget::kCopySource) {
    for (size_t offset = 0; offset < map.ranges.size(); ++offset) {
      const RangeConfig& range = map.ranges[(range_index + offset) % map.ranges.size()];
      if (target == FaultTarget::kJoiner) {
        std::ranges::for_each(range.joiners, add_server);
      } else if (!range.joiners.empty() && !range.members.empty()) {
        add_server(range.members.back());
      }
    }
    return names;
  }
  std::ranges::for_each(map.ranges[range_index % map.ranges.size()].members, add_server);
  if (target == FaultTarget::kTail) std::ranges::reverse(names);
  if (target == FaultTarget::kMiddle) {
    if (names.size() < 3) return {};
    std::ranges::rotate(names, names.begin() + 1);
  }
  return names;
}

std::vector<std::string> list_domain_servers(const ClusterMap& map, size_t domain_count, size_t range_index,
                                             const std::set<std::string>& failed_names) {
  std::vector<std::string> domains;
  const auto add_domain = [&](const ServerRecord& server) {
    if (!failed_names.contains(server.info.name) && !contains_value(domains, server.info.failure_domain))
      domains.push_back(server.info.failure_domain);
  };
  for (const ServerId member : map.ranges[range_index % map.ranges.size()].members)
    add_domain(*map.find_server(member));
  std::ranges::for_each(map.servers, add_domain);
  if (domains.size() <= domain_count) return {};
  domains.resize(domain_count);
  std::set<std::string> names;  // The map may list a restarted server together with its predecessor.
  for (const ServerRecord& server : map.servers) {
    if (contains_value(domains, server.info.failure_domain)) names.insert(server.info.name);
  }
  return {names.begin(), names.end()};
}

}  // namespace chainps::bench
