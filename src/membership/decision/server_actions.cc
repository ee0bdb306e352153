#include "membership/decision/server_actions.h"

#include "base/containers.h"
#include "base/error.h"
#include "membership/decision/joiner_choice.h"
#include "membership/decision/move_budget.h"
#include "membership/decision/ring_decision.h"
#include "membership/decision/target_chains.h"
#include "membership/decision/upgrade_decision.h"
#include "ring/placement.h"

namespace chainps {
namespace {

/// Returns the number of failure domains that a chain can span.
size_t count_chain_domains(const ClusterMap& map) {
  return std::min<size_t>(count_failure_domains(map, map.ring), map.replica_count);
}

/// Returns the share of the ring whose planned chains span `domain_count` failure domains.
double compute_share_with_domains(const ClusterMap& map, size_t domain_count) {
  double share = 0;
  for (const RangeConfig& range : map.ranges) {
    if (count_failure_domains(map, range.planned_chain) >= domain_count) share += range.arc.get_share();
  }
  return share;
}

Status check_serving_count(const ClusterMap& map, bool counts_evicted_servers = false) {
  const auto count = std::ranges::count_if(map.servers, [&](const ServerRecord& record) {
    return record.state == ServerState::kServing ||
           (counts_evicted_servers && may_return_to_service(record) && contains_value(map.ring, record.info.id));
  });
  if (count >= map.replica_count) return {};
  return make_status(StatusCode::kConflict, "{} serving servers would remain for {} replicas; add a server first",
                     count, map.replica_count);
}

/// Checks the plan that remains if the servers of the ring that are not serving never return.
Status check_target_memory(ClusterMap map, const ShareLimits& limits) {
  if (std::erase_if(map.ring,
                    [&](ServerId server) { return map.find_server(server)->state != ServerState::kServing; }) > 0)
    plan_chains(map, {.share_limits = limits, .domain_fill_fraction = 1});
  const MoveBudget budget(map, limits);
  for (const ServerId server : map.ring) {
    const double share = budget.get_ring_share(server);
    const double added_share = share - budget.get_share(server);
    if (added_share <= 0 || budget.has_memory_for(server, added_share)) continue;
    return make_status(StatusCode::kResourceExhausted,
                       "server {} would hold {:.1f}% of the rows, but its memory limit permits {:.1f}%",
                       map.format_names({server}), 100 * share, 100 * limits.at(server));
  }
  return {};
}

/// A drain that cannot complete is still of use: one moved replica saves a range whose members all lose their disks.
Status check_drain_targets(const ClusterMap& map, const std::vector<ServerId>& servers, const ShareLimits& limits) {
  const Observations observations{.share_limits = limits};
  const MoveBudget budget(map, limits);
  const TargetChains targets(map, observations, budget);
  Status status;
  for (const RangeConfig& range : map.ranges) {
    if (std::ranges::find_first_of(range.members, servers) == range.members.end()) continue;
    if (!range.joiners.empty() || choose_drain_joiner(map, range, targets.choose_chain(range), budget)) return {};
    status = make_status(StatusCode::kResourceExhausted, "no server has the memory for a replica of {}",
                         map.format_names(servers));
  }
  return status;
}

Status shrink_ring(MapDecision& decision, const std::vector<ServerId>& servers, const ShareLimits& limits) {
  ClusterMap& map = decision.map;
  if (Status status = check_serving_count(map); !status.is_ok()) return status;
  const size_t domain_count = count_chain_domains(map);
  const size_t ring_size = map.ring.size();
  const double complete_share = compute_share_with_domains(map, domain_count);
  std::erase_if(map.ring, [&](ServerId server) { return contains_value(servers, server); });
  if (count_chain_domains(map) < domain_count) {
    return make_status(StatusCode::kConflict, "the replicas would span {} failure domains instead of {}",
                       count_chain_domains(map), domain_count);
  }
  if (map.ring.size() < ring_size)
    rebalance_ring(decision, limits, ring_size - map.ring.size(), /*domain_fill_fraction=*/1);
  if (Status status = check_target_memory(map, limits); !status.is_ok()) return status;
  if (compute_share_with_domains(map, domain_count) >= complete_share - 1e-9) return {};
  return make_status(StatusCode::kResourceExhausted,
                     "the remaining servers lack the memory to keep the replicas in {} failure domains", domain_count);
}

/// Whether `range` names `server`, or an earlier process whose files `server` has inherited.
bool may_need_server(const ClusterMap& map, const RangeConfig& range, ServerId server) {
  const ServerRecord* record = map.find_server(server);
  return record != nullptr && std::ranges::any_of(range.list_referenced_servers(), [&](ServerId other) {
           const ServerRecord* other_record = map.find_server(other);
           if (other_record == nullptr) return false;
           return range.has_synced_participant(other) ? record->info.has_files_of(other_record->info)
                                                      : record->info.has_data_of(other_record->info);
         });
}

bool is_in_use(const ClusterMap& map, ServerId server) {
  return contains_value(map.ring, server) || count_needed_ranges(map, server) > 0;
}

Status start_drain(MapDecision& decision, const std::vector<ServerId>& servers, bool is_restart,
                   const ShareLimits& limits) {
  ClusterMap& map = decision.map;
  const bool is_accepted =
      std::ranges::all_of(servers, [&](ServerId server) { return map.find_server(server)->is_drain_requested; });
  for (const ServerId server : servers) {
    ServerRecord& record = *map.find_server(server);
    if (record.is_available()) record.state = ServerState::kDraining;
    if (std::exchange(record.is_drain_requested, true)) continue;
    decision.reasons.push_back(fmt::format("server {} drains: {}", record.info.name,
                                           is_restart ? "it is stopping" : "an operator requested it"));
  }
  if (std::ranges::none_of(servers, std::bind_front(is_in_use, std::cref(map)))) return {};
  const auto may_return = [&](ServerId server) { return may_return_to_service(*map.find_server(server)); };
  if (!is_restart) {
    // A repeated request changes nothing, and a server that is only paused still counts.
    const bool awaits_server = is_accepted && std::ranges::find_first_of(servers, map.ring) == servers.end() &&
                               std::ranges::any_of(map.ring, may_return);
    return awaits_server ? check_serving_count(map, /*counts_evicted_servers=*/true)
                         : shrink_ring(decision, servers, limits);
  }
  assign_spares(decision, {.share_limits = limits});
  // A refusal stops the server for good, so a pause of another must not end all accepted drains at once.
  if (Status status = check_serving_count(map, is_accepted); !status.is_ok()) return status;
  return is_accepted ? Status{} : check_drain_targets(map, servers, limits);
}

Status check_removal(const ClusterMap& map, ServerId server, bool is_heard, bool accepts_data_loss,
                     const std::vector<RangeId>& restored_ranges) {
  if (map.is_removed(server)) return {};
  if ((is_heard || map.is_available(server)) && is_in_use(map, server)) {
    return make_status(StatusCode::kConflict, "server {} is alive and holds {} ranges; drain it first",
                       map.format_names({server}), count_needed_ranges(map, server));
  }
  for (const RangeConfig& range : map.ranges) {
    if (accepts_data_loss || !may_need_server(map, range, server)) continue;
    if (std::ranges::any_of(range.members, [&](ServerId member) { return map.is_available(member); })) continue;
    if (contains_value(restored_ranges, range.id) && server != range.rebuild->former_member) continue;
    return make_status(StatusCode::kConflict,
                       "range {} has no reachable member and may need server {}; pass --accept-data-loss if that "
                       "server can never return",
                       to_underlying(range.id), map.format_names({server}));
  }
  return {};
}

void remove_servers(MapDecision& decision, const std::vector<ServerId>& servers, const ShareLimits& limits) {
  for (const ServerId server : servers) {
    decision.map.find_server(server)->state = ServerState::kRemoved;
    decision.reasons.push_back(fmt::format("an operator removed server {}", decision.map.format_names({server})));
  }
  // If the ring cannot shrink, the servers keep their tokens for their replacements.
  if (MapDecision shrunk = decision; shrink_ring(shrunk, servers, limits).is_ok()) decision = std::move(shrunk);
}

}  // namespace

std::vector<RangeId> list_restored_ranges(const ClusterMap& map, const ServerViews& servers) {
  std::vector<RangeId> ranges;
  for (const RangeConfig& range : map.ranges) {
    const auto& rebuild = range.rebuild;
    if (!rebuild || !map.is_stopped(rebuild->former_member) || !map.is_available(rebuild->target) ||
        contains_value(range.failed_inputs, RebuildInput{rebuild->target, rebuild->former_member}))
      continue;
    const ReplicaReport* report = servers.at(rebuild->target).find_report(range);
    if (report != nullptr && report->epoch == range.epoch && report->phase == ReplicaPhase::kCaughtUp)
      ranges.push_back(range.id);
  }
  return ranges;
}

size_t count_needed_ranges(const ClusterMap& map, ServerId server) {
  return std::ranges::count_if(map.ranges,
                               [&](const RangeConfig& range) { return may_need_server(map, range, server); });
}

Status apply_server_action(MapDecision& decision, const ServerActionRequest& request, const ShareLimits& limits,
                           const std::vector<ServerId>& heard_servers, const std::vector<RangeId>& restored_ranges) {
  if (request.action == ServerAction::kFinalizeUpgrade) return finalize_upgrade(decision, request.protocol_version);
  plan_ring_chains(decision.map);
  std::vector<ServerId> servers = request.servers;
  // The caller repeats its request until the map has the result, and the next map may have deleted the record.
  if (request.action == ServerAction::kRemove)
    std::erase_if(servers, [&](ServerId server) { return contains_value(decision.map.removed_servers, server); });
  for (const ServerId server : servers) {
    if (decision.map.find_server(server) == nullptr) {
      return make_status(StatusCode::kNotFound, "the cluster has no server with id {:016x}", to_underlying(server));
    }
  }
  if (request.action != ServerAction::kRemove) {
    return start_drain(decision, servers, request.action == ServerAction::kDrainForRestart, limits);
  }
  for (const ServerId server : servers) {
    const bool is_heard = contains_value(heard_servers, server);
    Status status = check_removal(decision.map, server, is_heard, request.accepts_data_loss, restored_ranges);
    if (!status.is_ok()) return status;
  }
  remove_servers(decision, servers, limits);
  return {};
}

}  // namespace chainps
