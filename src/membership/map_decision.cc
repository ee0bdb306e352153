#include "membership/map_decision.h"

#include <algorithm>
#include <set>

#include "base/containers.h"
#include "base/log.h"
#include "membership/range_decision.h"
#include "ring/chain_order.h"
#include "ring/placement.h"

namespace chainps {
namespace {

ServerRecord* find_record(ClusterMap& map, ServerId server) {
  return find_element(map.servers, server, [](const ServerRecord& record) { return record.info.id; });
}

std::optional<MapDecision> bootstrap_cluster(const std::vector<ServerInfo>& servers, const ManagerSettings& settings) {
  std::set<std::string_view> addresses;
  for (const ServerInfo& server : servers) addresses.insert(server.address);
  // Of two incarnations at one address, one is dead and will soon stop being a candidate.
  if (addresses.size() < servers.size()) return std::nullopt;
  if (std::ranges::count(servers, false, &ServerInfo::starts_as_spare) < settings.server_count) return std::nullopt;
  MapDecision decision{create_initial_map(servers, settings.range_count, settings.replica_count)};
  decision.reasons.push_back(fmt::format("created {} ranges with {} replicas on {} servers", settings.range_count,
                                         settings.replica_count, decision.map.ring.size()));
  return decision;
}

void apply_failure(MapDecision& decision, const ServerFailure& failure) {
  ServerRecord* record = find_record(decision.map, failure.server);
  if (record == nullptr || record->state == failure.state || record->state == ServerState::kCrashed) return;
  record->state = failure.state;
  decision.reasons.push_back(fmt::format("server {} {}: {}", record->info.name,
                                         failure.state == ServerState::kCrashed ? "crashed" : "evicted",
                                         failure.reason));
}

void admit_server(MapDecision& decision, const ServerInfo& server) {
  ClusterMap& map = decision.map;
  const auto has_same_address = [&](const ServerRecord& other) {
    return other.state != ServerState::kCrashed && other.info.address == server.address;
  };
  if (ServerRecord* record = find_record(map, server.id)) {
    if (record->state != ServerState::kEvicted) return;
    record->state = contains_value(map.ring, server.id) ? ServerState::kServing : ServerState::kSpare;
    decision.reasons.push_back(fmt::format("server {} is reachable again", server.name));
  } else if (std::ranges::none_of(map.servers, has_same_address)) {
    map.servers.push_back({server, ServerState::kSpare});
    decision.reasons.push_back(fmt::format("server {} registered at {}", server.name, server.address));
  }
}

/// Prefers the failure domain of `dead`, in which case no other chain changes, and then its name.
ServerRecord* select_spare(ClusterMap& map, const ServerInfo& dead) {
  const auto best = std::ranges::max_element(map.servers, {}, [&](const ServerRecord& record) {
    return std::tuple(record.state == ServerState::kSpare, record.info.failure_domain == dead.failure_domain,
                      record.info.name == dead.name);
  });
  return best->state == ServerState::kSpare ? &*best : nullptr;
}

void assign_spares(MapDecision& decision) {
  ClusterMap& map = decision.map;
  for (ServerId& server : map.ring) {
    const ServerRecord* dead = map.find_server(server);
    if (dead == nullptr || dead->is_available()) continue;
    ServerRecord* spare = select_spare(map, dead->info);
    if (spare == nullptr) return;
    spare->state = ServerState::kServing;
    for (RangeConfig& range : map.ranges) {
      if (range.owner == server) range.owner = spare->info.id;
    }
    server = spare->info.id;
    decision.reasons.push_back(fmt::format("server {} takes over the tokens of {}", spare->info.name, dead->info.name));
  }
}

std::string describe_epoch(const ClusterMap& map, const RangeConfig& range) {
  if (range.rebuild) {
    return fmt::format("rebuilds {} from [{}]", map.format_names({range.rebuild->target}),
                       map.format_names(range.rebuild->sources));
  }
  return fmt::format("has members [{}] and joiners [{}]", map.format_names(range.members),
                     map.format_names(range.joiners));
}

void reconfigure_ranges(MapDecision& decision, const PhaseReports& reports) {
  std::vector<RangeConfig*> changed_ranges;
  std::vector<std::string> reasons;
  for (RangeConfig& range : decision.map.ranges) {
    auto [next, reason] = decide_range(decision.map, range, reports);
    if (!reason.empty()) {
      changed_ranges.push_back(&range);
      reasons.push_back(std::move(reason));
    }
    if (next.is_lost && !range.is_lost) {
      decision.reasons.push_back(
          fmt::format("range {} is lost: every complete replica crashed", to_underlying(next.id)));
    }
    range = std::move(next);
  }
  order_degraded_chains(decision.map, changed_ranges);
  for (size_t index = 0; index < reasons.size(); ++index) {
    const RangeConfig& range = *changed_ranges[index];
    decision.reasons.push_back(fmt::format("range {} epoch {} {}: {}", to_underlying(range.id), range.epoch,
                                           describe_epoch(decision.map, range), reasons[index]));
  }
}

void prune_servers(ClusterMap& map) {
  std::set<ServerId> referenced(map.ring.begin(), map.ring.end());
  for (const RangeConfig& range : map.ranges) {
    for (const ServerId server : range.list_referenced_servers()) referenced.insert(server);
  }
  std::set<std::string> newer_names;
  size_t retained_count = 0;
  for (auto record = map.servers.end(); record != map.servers.begin();) {
    --record;
    const bool has_restarted = !newer_names.insert(record->info.name).second;
    if (record->is_available() || referenced.contains(record->info.id)) continue;
    if (has_restarted || ++retained_count > kMaxRetainedDeadServers) record = map.servers.erase(record);
  }
}

}  // namespace

std::optional<MapDecision> decide_map(const ClusterMap& map, const Observations& observations,
                                      const ManagerSettings& settings) {
  if (map.ranges.empty()) return bootstrap_cluster(observations.candidates, settings);
  MapDecision decision{map};
  for (const ServerFailure& failure : observations.failures) apply_failure(decision, failure);
  for (const ServerInfo& server : observations.candidates) admit_server(decision, server);
  assign_spares(decision);
  reconfigure_ranges(decision, observations.reports);
  prune_servers(decision.map);
  if (decision.map == map) return std::nullopt;
  return decision;
}

}  // namespace chainps
