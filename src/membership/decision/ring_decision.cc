#include "membership/decision/ring_decision.h"

#include <algorithm>
#include <ranges>

#include "base/log.h"
#include "base/test_hooks.h"
#include "membership/decision/merge_decision.h"
#include "membership/decision/move_budget.h"
#include "ring/merge_planner.h"
#include "ring/placement.h"
#include "ring/restart.h"

namespace chainps {
namespace {

/// Returns for how much of an even share of the ring `server` has memory, from 0 to 1.
double get_memory_sufficiency(const ClusterMap& map, ServerId server, const ShareLimits& limits) {
  const auto limit = limits.find(server);
  if (limit == limits.end()) return 1;
  return std::min(1.0, limit->second * static_cast<double>(map.ring.size()) / map.replica_count);
}

/// Servers that were spares when it was made. Each choice scans only these, and fills one vacancy.
using SpareList = std::vector<ServerRecord*>;

SpareList list_spares(ClusterMap& map) {
  SpareList spares;
  for (ServerRecord& record : map.servers) {
    if (record.state == ServerState::kSpare) spares.push_back(&record);
  }
  return spares;
}

/// Returns null if no spare is left.
template <class GetRank>
ServerRecord* find_best_spare(SpareList& spares, const GetRank& get_rank) {
  std::erase_if(spares, [](const ServerRecord* record) { return record->state != ServerState::kSpare; });
  ServerRecord* best = nullptr;
  decltype(get_rank(*best)) best_rank{};
  for (ServerRecord* spare : spares) {
    const auto rank = get_rank(*spare);
    if (best != nullptr && rank <= best_rank) continue;
    best = spare;
    best_rank = rank;
  }
  return best;
}

/// Prefers enough memory, then a server that was not slow, then the failure domain of `replaced`, in which case no
/// other chain changes, and then a restart of it.
ServerRecord* select_spare(const ClusterMap& map, SpareList& spares, const ServerInfo& replaced,
                           const Observations& observations) {
  return find_best_spare(spares, [&](const ServerRecord& record) {
    return std::tuple(get_memory_sufficiency(map, record.info.id, observations.share_limits),
                      !observations.slow_servers.contains(record.info.id),
                      record.info.failure_domain == replaced.failure_domain, classify_restart(record.info, replaced));
  });
}

/// A server that restarts after a spare has replaced it is not among these: it becomes the spare, which copies nothing.
std::vector<ServerId> list_new_servers(const ClusterMap& map) {
  std::vector<ServerId> servers;
  ptrdiff_t surplus_count = -std::ssize(map.ring);
  for (const ServerRecord& record : map.servers) {
    if (record.info.starts_as_spare) continue;
    if (record.state == ServerState::kSpare) servers.push_back(record.info.id);
    if (record.state == ServerState::kSpare || record.state == ServerState::kServing) ++surplus_count;
  }
  servers.resize(std::max<ptrdiff_t>(surplus_count, 0));
  return servers;
}

/// A restarted server can register before the verdict on its earlier process, whose tokens it then takes over.
bool has_restarted_ring_server(const ClusterMap& map, ServerId server) {
  const ServerInfo& info = map.find_server(server)->info;
  return std::ranges::any_of(map.servers, [&](const ServerRecord& record) {
    return record.state == ServerState::kServing && classify_restart(info, record.info).may_be_restart();
  });
}

/// Returns the spare that is most likely a restart of `replaced`.
ServerRecord* find_successor(SpareList& spares, const ServerInfo& replaced) {
  const auto get_evidence = [&](const ServerRecord& record) { return classify_restart(record.info, replaced); };
  ServerRecord* best = find_best_spare(spares, get_evidence);
  return best != nullptr && get_evidence(*best).may_be_restart() ? best : nullptr;
}

bool has_servers_for_chain(const ClusterMap& map) {
  return std::ranges::count(map.servers, ServerState::kServing, &ServerRecord::state) >= map.replica_count;
}

/// Whether `server` is probably starting with the rest of the cluster, and no range needs another server to serve. A
/// spare in its position would send it to the next vacant one, and so on, and every replica would be copied.
bool awaits_restart(const ClusterMap& map, const ServerInfo& server, bool has_recent_registration) {
  // A rebuild ends only with a second participant, so it must not wait for servers that have stopped arriving.
  const auto can_use_joiner = [&](const RangeConfig& range) {
    return std::ranges::any_of(range.members, std::bind_front(&ClusterMap::is_available, &map)) ||
           (range.rebuild && !has_recent_registration);
  };
  const auto needs_files = [&](const RangeConfig& range) {
    return range.refers_to(server.id) && !can_use_joiner(range);
  };
  const bool has_files = map.is_stopped(server.id) || (server.is_durable() && !map.is_removed(server.id));
  return has_files && std::ranges::any_of(map.ranges, needs_files) &&
         (has_servers_for_chain(map) || std::ranges::none_of(map.ranges, can_use_joiner));
}

/// Gives each position of the ring to the spare that `choose_spare(record)` returns for its server, if any.
template <class ChooseSpare>
void replace_ring_servers(MapDecision& decision, const ChooseSpare& choose_spare) {
  ClusterMap& map = decision.map;
  bool have_domains_changed = false;
  for (ServerId& server : map.ring) {
    ServerRecord* replaced = map.find_server(server);
    ServerRecord* spare = replaced != nullptr ? choose_spare(*replaced) : nullptr;
    if (spare == nullptr) continue;
    if (replaced->state == ServerState::kServing) replaced->state = ServerState::kSpare;
    spare->state = ServerState::kServing;
    have_domains_changed = have_domains_changed || spare->info.failure_domain != replaced->info.failure_domain;
    transfer_tokens(map, server, spare->info.id);
    server = spare->info.id;
    decision.reasons.push_back(
        fmt::format("server {} takes over the tokens of {}", spare->info.name, replaced->info.name));
  }
  if (!have_domains_changed || !has_shared_domains(map)) return;
  // The sizes of the domains decide the target shares. A plan that needs substitutes awaits the replaced server first.
  const auto has_distinct_domains = [&](const RangeConfig& range) {
    return count_failure_domains(map, range.planned_chain) == range.planned_chain.size();
  };
  if (std::ranges::all_of(map.ranges, has_distinct_domains)) map.is_balance_pending = true;
}

/// Returns the index in `map.ring` of the server that `spare` should replace, so that the chains span more failure
/// domains, or use those evenly of which each holds a replica of every range.
std::optional<size_t> find_surplus_domain_index(const ClusterMap& map, ServerId spare) {
  std::map<std::string_view, ptrdiff_t> domain_sizes;
  for (const ServerId server : map.ring) ++domain_sizes[map.find_server(server)->info.failure_domain];
  const auto count_domain_servers = [&](ServerId server) -> ptrdiff_t {
    const std::string& domain = map.find_server(server)->info.failure_domain;
    return domain.empty() ? static_cast<ptrdiff_t>(server != spare) : domain_sizes[domain];
  };
  const ptrdiff_t peer_count = count_domain_servers(spare);
  if (count_failure_domains(map, map.ring) + (peer_count == 0 ? 1 : 0) > map.replica_count) return std::nullopt;
  const auto replaced = std::ranges::max_element(map.ring, {}, [&](ServerId server) {
    return std::pair(count_domain_servers(server), map.find_server(server)->info.starts_as_spare);
  });
  // A difference of 2 makes each exchange lower the sum of the squared counts, so no exchange undoes another.
  if (count_domain_servers(*replaced) < peer_count + 2) return std::nullopt;
  return replaced - map.ring.begin();
}

/// Returns the index in `map.ring` of the server whose replacement by `spare` adds the most failure domains to planned
/// chains, if any adds some. That is a server of another domain that has taken over the tokens of one of its own.
std::optional<size_t> find_repeated_domain_index(const ClusterMap& map, const ServerInfo& spare) {
  std::map<ServerId, std::string_view> domains;
  for (const ServerRecord& record : map.servers) domains[record.info.id] = record.info.failure_domain;
  std::map<ServerId, int> gains;
  for (const RangeConfig& range : map.ranges) {
    for (const ServerId server : range.planned_chain) {
      const auto has_other_in_domain = [&](std::string_view domain) {
        return !domain.empty() && std::ranges::any_of(range.planned_chain, [&](ServerId other) {
          return other != server && domains[other] == domain;
        });
      };
      gains[server] +=
          (has_other_in_domain(domains[server]) ? 1 : 0) - (has_other_in_domain(spare.failure_domain) ? 1 : 0);
    }
  }
  const auto best = std::ranges::max_element(map.ring, {}, [&](ServerId server) {
    return std::pair(gains[server], gains[server] > 0 ? -static_cast<int64_t>(map.count_held_ranges(server)) : 0);
  });
  return gains[*best] > 0 ? std::optional<size_t>(best - map.ring.begin()) : std::nullopt;
}

/// Whether the ring has a server that does not serve, or some range a member that is not planned.
bool has_substitutes(const ClusterMap& map) {
  const auto follows_plan = [](const RangeConfig& range) {
    return range.planned_chain.empty() || std::ranges::is_permutation(range.members, range.planned_chain);
  };
  return std::ranges::count(map.servers, ServerState::kServing, &ServerRecord::state) < std::ssize(map.ring) ||
         !std::ranges::all_of(map.ranges, follows_plan);
}

bool has_even_shares(const ClusterMap& map) {
  std::map<ServerId, double> shares;
  for (const RangeConfig& range : map.ranges) {
    for (const ServerId member : range.members) shares[member] += range.arc.get_share();
  }
  const auto serving_count = std::ranges::count(map.servers, ServerState::kServing, &ServerRecord::state);
  return std::ranges::all_of(std::views::values(shares), [&](double share) {
    return share * static_cast<double>(serving_count) <= kMaxShareRatio * map.replica_count + 1e-6;
  });
}

}  // namespace

void assign_spares(MapDecision& decision, const Observations& observations) {
  ClusterMap& map = decision.map;
  SpareList spares = list_spares(map);
  // A restarted server loads the replicas of its earlier process, and may have no memory for another share as well.
  replace_ring_servers(decision, [&](const ServerRecord& record) {
    return record.state != ServerState::kServing ? find_successor(spares, record.info) : nullptr;
  });
  replace_ring_servers(decision, [&](const ServerRecord& record) {
    ServerRecord* spare =
        record.state != ServerState::kServing ? select_spare(map, spares, record.info, observations) : nullptr;
    return spare != nullptr && !awaits_restart(map, record.info, observations.has_recent_registration) ? spare
                                                                                                       : nullptr;
  });

  const auto lacks_participants = [&](const RangeConfig& range) {
    return range.members.size() + range.joiners.size() < map.replica_count;
  };
  if (std::ranges::none_of(map.ranges, lacks_participants)) return;
  const auto is_too_small = [&](const ServerRecord& record) {
    return get_memory_sufficiency(map, record.info.id, observations.share_limits) < 1;
  };
  replace_ring_servers(decision, [&](const ServerRecord& record) {
    if (record.state != ServerState::kServing || !is_too_small(record)) return static_cast<ServerRecord*>(nullptr);
    ServerRecord* spare = select_spare(map, spares, record.info, observations);
    return spare != nullptr && !is_too_small(*spare) ? spare : nullptr;
  });
}

void restore_failure_domains(MapDecision& decision, const Observations& observations) {
  const auto is_candidate = [&](const ServerRecord& record) {
    return record.state == ServerState::kSpare && !record.info.starts_as_spare &&
           !observations.slow_servers.contains(record.info.id) &&
           !observations.backoff_domains.contains(record.info.failure_domain);
  };
  const ClusterMap& map = decision.map;
  const auto is_serving = [&](ServerId server) { return map.find_server(server)->state == ServerState::kServing; };
  // The ring need not be settled: without the returning server, its domain may lack the memory for that.
  if (std::ranges::none_of(map.servers, is_candidate) || !std::ranges::all_of(map.ring, is_serving) ||
      !list_new_servers(map).empty() || !std::ranges::all_of(map.ranges, std::bind_front(&ClusterMap::is_stable, &map)))
    return;
  MapDecision next = decision;
  for (ServerRecord& spare : next.map.servers) {
    if (!is_candidate(spare)) continue;
    std::optional<size_t> index = find_repeated_domain_index(next.map, spare.info);
    if (!index) {
      index = find_surplus_domain_index(next.map, spare.info.id);
      if (!index) continue;
      next.map.is_balance_pending = true;  // The plan has been adapted to the domains as they were.
    }
    const ServerId replaced = next.map.ring[*index];
    replace_ring_servers(next,
                         [&](const ServerRecord& record) { return record.info.id == replaced ? &spare : nullptr; });
  }
  if (next.map.ring == map.ring) return;
  const MoveBudget budget(next.map, observations.share_limits);
  const auto has_capacity = [&](ServerId server) {
    const double added_share = budget.get_ring_share(server) - budget.get_share(server);
    constexpr double kRoundingTolerance = 1e-9;
    return added_share <= kRoundingTolerance || budget.has_memory_for(server, added_share);
  };
  if (!std::ranges::all_of(next.map.ring, has_capacity)) return;
  record_probe("failure_domain_restored");
  decision = std::move(next);
}

void resize_ring(MapDecision& decision, const Observations& observations) {
  ClusterMap& map = decision.map;
  if (observations.has_recent_registration ||
      !std::ranges::all_of(map.ranges, std::bind_front(&ClusterMap::is_stable, &map)))
    return;
  std::vector<ServerId> servers = list_new_servers(map);
  // At a new address, nothing may link a restarted server to its earlier process, but that is evicted while the
  // registration is recent.
  const auto is_registering = [&](ServerId server) {
    return find_element(observations.candidates, server, &ServerInfo::id) != nullptr;
  };
  if (std::ranges::any_of(servers, is_registering)) return;
  std::erase_if(servers, [&](ServerId server) { return has_restarted_ring_server(map, server); });
  const bool is_plan_outdated = observations.is_map_idle && has_substitutes(map);
  if (servers.empty() && !map.is_balance_pending && !is_plan_outdated) return;

  const MoveBudget budget(map, observations.share_limits);
  const double even_share = map.replica_count / static_cast<double>(map.ring.size() + servers.size());
  std::erase_if(servers, [&](ServerId server) { return !budget.has_memory_for(server, even_share); });
  // Only new servers relieve an overload.
  if (servers.empty() && observations.defers_rebalancing) return;
  for (const ServerId server : servers) {
    map.find_server(server)->state = ServerState::kServing;
    map.ring.push_back(server);
    decision.reasons.push_back(fmt::format("server {} joins the ring", map.format_names({server})));
  }
  const size_t ring_size = map.ring.size();
  if (is_plan_outdated && has_servers_for_chain(map)) {
    std::erase_if(map.ring, [&](ServerId server) {
      const ServerState state = map.find_server(server)->state;
      const bool is_absent = state == ServerState::kRemoved ||
                             (state != ServerState::kServing && !observations.heard_absent_servers.contains(server));
      if (is_absent) decision.reasons.push_back(fmt::format("server {} leaves the ring", map.format_names({server})));
      return is_absent;
    });
  }
  if (!servers.empty() || map.is_balance_pending || is_plan_outdated)
    rebalance_ring(decision, observations.share_limits, ring_size - map.ring.size());
}

void rebalance_ring(MapDecision& decision, const ShareLimits& limits, size_t removed_server_count,
                    double domain_fill_fraction) {
  ClusterMap& map = decision.map;
  const auto can_split = [&](const RangeConfig& range) { return map.can_split(range); };
  const size_t range_count = map.ranges.size();
  map.is_balance_pending =
      !plan_chains_and_merges(map, {limits, domain_fill_fraction, can_split}, removed_server_count);
  if (map.ranges.size() > range_count) {
    decision.reasons.push_back(
        fmt::format("split {} ranges into {} to balance {} servers", range_count, map.ranges.size(), map.ring.size()));
  }
}

bool has_finished_moves(const ClusterMap& map) {
  const auto has_converged = [&](const RangeConfig& range) {
    return map.is_stable(range) && std::ranges::none_of(range.planned_chain, [&](ServerId server) {
             return is_awaited_member(map, range, server);
           });
  };
  const auto has_serving_members = [&](const RangeConfig& range) {
    return std::ranges::all_of(
        range.members, [&](ServerId server) { return map.find_server(server)->state == ServerState::kServing; });
  };
  return !map.ranges.empty() && !has_due_merge(map) && list_new_servers(map).empty() &&
         std::ranges::all_of(map.ranges, has_converged) &&
         (!has_servers_for_chain(map) || std::ranges::all_of(map.ranges, has_serving_members));
}

bool is_settled(const ClusterMap& map) {
  if (map.is_balance_pending || !has_finished_moves(map)) return false;
  if (!has_servers_for_chain(map)) return true;
  const auto is_leaving = [&](ServerId server) {
    const ServerRecord& record = *map.find_server(server);
    return record.state != ServerState::kServing && record.is_drain_requested;
  };
  return std::ranges::none_of(map.ring, is_leaving) && (!has_substitutes(map) || has_even_shares(map));
}

}  // namespace chainps
