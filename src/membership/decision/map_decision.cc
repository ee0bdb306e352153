#include "membership/decision/map_decision.h"

#include <algorithm>
#include <set>

#include "base/containers.h"
#include "base/log.h"
#include "base/test_hooks.h"
#include "membership/decision/former_member_return.h"
#include "membership/decision/map_invariants.h"
#include "membership/decision/merge_decision.h"
#include "membership/decision/range_decision.h"
#include "membership/decision/ring_decision.h"
#include "membership/decision/target_chains.h"
#include "membership/decision/upgrade_decision.h"
#include "ring/chain_order.h"
#include "ring/placement.h"

namespace chainps {
namespace {

/// A reason may quote a path, and the map must fit in one request to etcd.
constexpr size_t kMaxFailureReasonBytes = 200;
constexpr size_t kMaxRemovedServerCount = 256;

std::optional<MapDecision> bootstrap_cluster(const ClusterMap& unstarted_map, const std::vector<ServerInfo>& servers,
                                             const ManagerSettings& settings) {
  std::set<std::string_view> addresses;
  for (const ServerInfo& server : servers) addresses.insert(server.address);
  // Of two incarnations at one address, one is dead and will soon stop being a candidate.
  if (addresses.size() < servers.size()) return std::nullopt;
  if (std::ranges::count(servers, false, &ServerInfo::starts_as_spare) < settings.server_count) return std::nullopt;
  MapDecision decision{
      create_initial_map(servers, settings.range_count, settings.replica_count, settings.shuffles_tokens)};
  decision.map.durability = settings.durability;
  decision.map.active_version = choose_active_version(unstarted_map, servers);
  decision.reasons.push_back(fmt::format("created {} ranges with {} replicas on {} servers", settings.range_count,
                                         settings.replica_count, decision.map.ring.size()));
  return decision;
}

std::string_view get_failure_name(ServerState state) {
  if (state == ServerState::kStopping) return "is stopping";
  if (state == ServerState::kStopped) return "stopped";
  return state == ServerState::kCrashed ? "crashed" : "evicted";
}

/// Call it when a crash verdict proves wrong. Any range may have counted it, and no longer list the server.
void reset_crash_counts(ClusterMap& map) {
  for (RangeConfig& range : map.ranges) range.crash_count = 0;
}

void apply_failure(MapDecision& decision, const ServerFailure& failure) {
  ServerRecord* record = decision.map.find_server(failure.server);
  if (record == nullptr || record->state == failure.state) return;
  const bool corrects_verdict = record->state == ServerState::kCrashed && failure.state == ServerState::kStopped;
  if (has_crashed(record->state) && !corrects_verdict) return;
  if (record->state == ServerState::kStopping && failure.state == ServerState::kEvicted) return;
  if (corrects_verdict && !record->may_have_stopped) reset_crash_counts(decision.map);
  record->state = failure.state;
  record->may_have_stopped = failure.may_have_stopped && decision.map.durability == Durability::kMemory;
  record->failure_reason = failure.reason.substr(0, kMaxFailureReasonBytes);
  decision.reasons.push_back(
      fmt::format("server {} {}: {}", record->info.name, get_failure_name(failure.state), failure.reason));
}

void withdraw_verdict(MapDecision& decision, ServerId server) {
  ServerRecord* record = decision.map.find_server(server);
  if (record == nullptr || record->state != ServerState::kCrashed) return;
  record_probe("verdict_withdrawn");
  record->state = ServerState::kEvicted;
  record->may_have_stopped = false;
  record->failure_reason = "it was taken for crashed, but its heartbeats arrive again";
  reset_crash_counts(decision.map);
  decision.reasons.push_back(fmt::format("server {} has not crashed: its heartbeats arrive again", record->info.name));
}

/// A server has not stopped if a manager saw it crash, or if a later process has found no stop marker in its directory.
void rule_out_stops(MapDecision& decision, const Observations& observations) {
  for (ServerRecord& record : decision.map.servers) {
    const auto lacks_marker = [&](const ServerRecord& successor) {
      return successor.info.has_files_of(record.info) && !successor.info.has_data_of(record.info);
    };
    if (!record.may_have_stopped || (!observations.witnessed_crashes.contains(record.info.id) &&
                                     std::ranges::none_of(decision.map.servers, lacks_marker))) {
      continue;
    }
    record.may_have_stopped = false;
    decision.reasons.push_back(fmt::format("server {} ended without saving its replicas", record.info.name));
  }
}

void admit_server(MapDecision& decision, const ServerInfo& server, const CatchUpCandidates& catch_up_candidates) {
  ClusterMap& map = decision.map;
  if (ServerRecord* record = map.find_server(server.id)) {
    if (record->state != ServerState::kEvicted) return;
    record->failure_reason.clear();
    record->state = contains_value(map.ring, server.id) ? ServerState::kServing : ServerState::kSpare;
    if (record->is_drain_requested) record->state = ServerState::kDraining;
    decision.reasons.push_back(fmt::format("server {} is reachable again", server.name));
    if (record->state == ServerState::kSpare) return_tokens(decision, server.id, catch_up_candidates);
  } else if (!contains_value(map.removed_servers, server.id)) {
    map.servers.push_back({server, ServerState::kSpare});
    decision.reasons.push_back(fmt::format("server {} registered at {}", server.name, server.address));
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

void reconfigure_ranges(MapDecision& decision, const Observations& observations) {
  MoveBudget budget(decision.map, observations.share_limits);
  const TargetChains targets(decision.map, observations, budget);
  std::vector<RangeConfig*> changed_ranges;
  std::vector<RangeConfig*> reordered_ranges;
  std::vector<std::string> reasons;
  for (RangeConfig& range : decision.map.ranges) {
    budget.remove_range(range);
    auto [next, cause] = decide_range(decision.map, range, targets.choose_chain(range), observations, budget);
    budget.add_range(next);
    if (cause) {
      changed_ranges.push_back(&range);
      // A promoted joiner stays the tail and feeds the other, because the sole member's interface may be full.
      if (cause != EpochCause::kFirstJoinerCaughtUp) reordered_ranges.push_back(&range);
      reasons.push_back(describe_epoch_cause(decision.map, range, *cause));
    }
    if (next.is_lost && !range.is_lost) {
      decision.reasons.push_back(
          fmt::format("range {} is lost: every complete replica crashed", to_underlying(next.id)));
    }
    if (range.is_lost && !next.is_lost) {
      record_probe("loss_withdrawn");
      decision.reasons.push_back(fmt::format("range {} is no longer lost", to_underlying(next.id)));
    }
    range = std::move(next);
  }
  order_degraded_chains(decision.map, reordered_ranges);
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
    if (record->is_available() || record->is_voter || record->is_next_voter || referenced.contains(record->info.id))
      continue;
    if (!has_restarted && ++retained_count <= kMaxRetainedDeadServers) continue;
    // The process may be alive, and would register again.
    if (record->state == ServerState::kRemoved) map.removed_servers.push_back(record->info.id);
    if (map.removed_servers.size() > kMaxRemovedServerCount) map.removed_servers.erase(map.removed_servers.begin());
    record = map.servers.erase(record);
  }
}

}  // namespace

std::optional<MapDecision> decide_map(const ClusterMap& map, const Observations& observations,
                                      const ManagerSettings& settings) {
  if (map.ranges.empty()) return bootstrap_cluster(map, observations.candidates, settings.apply_origin(map.origin));
  MapDecision decision{map};
  plan_ring_chains(decision.map);
  for (const ServerFailure& failure : observations.failures) apply_failure(decision, failure);
  for (const ServerId server : observations.false_crashes) withdraw_verdict(decision, server);
  for (const ServerInfo& server : observations.candidates)
    admit_server(decision, server, observations.catch_up_candidates);
  rule_out_stops(decision, observations);
  assign_spares(decision, observations);
  restore_failure_domains(decision, observations);
  resize_ring(decision, observations);
  reconfigure_ranges(decision, observations);
  advance_merges(decision, map, observations);
  prune_servers(decision.map);
  if (decision.map == map) return std::nullopt;
  assert_map_invariants(map, decision.map, observations.reports);
  return decision;
}

}  // namespace chainps
