#include "membership/reachability.h"

#include <algorithm>
#include <optional>
#include <set>

namespace chainps {
namespace {

Reachability get_survey_result(const ServerView& reporter, ServerId peer) {
  const SurveyResult* result =
      find_element(reporter.threads.front().heartbeat.survey_results, peer, &SurveyResult::peer);
  if (result == nullptr) return Reachability::kUnknown;
  return result->is_reachable ? Reachability::kConnected : Reachability::kCut;
}

bool is_working(const ServerView& server, Duration failure_timeout, TimePoint now) {
  return server.is_available() && server.is_heard_within(failure_timeout / 2, now);
}

std::set<ServerId> list_survey_subjects(const ServerViews& servers, Duration failure_timeout, TimePoint now) {
  std::set<ServerId> subjects;
  for (const auto& [id, server] : servers) {
    if (!server.is_heard_within(failure_timeout / 2, now)) continue;
    if (!server.is_available()) {
      if (server.probe_state == ProbeState::kOpen) subjects.insert(id);
      continue;
    }
    for (const auto& [peer_id, health] : server.links) {
      const auto peer = servers.find(peer_id);
      if (health.silence >= failure_timeout && peer != servers.end() &&
          is_working(peer->second, failure_timeout, now)) {
        subjects.insert({id, peer_id});
      }
    }
  }
  return subjects;
}

bool holds_replicas(const ServerView& server) {
  return std::ranges::any_of(server.threads,
                             [](const ThreadView& thread) { return !thread.heartbeat.replicas.empty(); });
}

/// Whether the servers of `chain` are alive and hear each other, whatever their states in the map.
bool are_servers_connected(const std::vector<ServerId>& chain, const ServerViews& servers, Duration failure_timeout,
                           TimePoint now) {
  return !chain.empty() && std::ranges::all_of(chain, [&](ServerId member) {
    const ServerView& server = servers.at(member);
    const auto is_silent_member = [&](const auto& link) {
      return contains_value(chain, link.first) && link.second.silence >= failure_timeout;
    };
    return server.is_heard_within(failure_timeout, now) && std::ranges::none_of(server.links, is_silent_member);
  });
}

bool is_evicted_but_running(const ServerView& server, Duration failure_timeout, TimePoint now) {
  return server.state == ServerState::kEvicted && server.stop.phase == StopPhase::kRunning &&
         server.is_heard_within(failure_timeout / 2, now);
}

/// Returns the evicted servers that a survey has found connected to `server`.
std::vector<ServerId> list_evicted_peers(const ServerViews& servers, const ServerView& server, Duration failure_timeout,
                                         TimePoint now) {
  std::vector<ServerId> peers;
  for (const auto& [id, peer] : servers) {
    if (is_evicted_but_running(peer, failure_timeout, now) &&
        get_reachability(server, peer) == Reachability::kConnected)
      peers.push_back(id);
  }
  return peers;
}

/// A chain that lies entirely on the evicted side of a cut keeps its epoch, and keeps serving.
bool is_intact(const RangeConfig& range, const ServerViews& servers, Duration failure_timeout, TimePoint now) {
  const auto is_available = [&](ServerId server) { return servers.at(server).is_available(); };
  return !range.members.empty() && std::ranges::none_of(range.joiners, is_available) &&
         are_servers_connected(range.list_participants(), servers, failure_timeout, now);
}

/// Returns the members that can replace a failed participant of `range` without leaving the evicted side of a cut.
/// Admitted, they would get joiners across the cut, and be evicted again a link timeout later, without end.
std::optional<IsolatedChain> find_surviving_chain(const RangeConfig& range, const ServerViews& servers,
                                                  Duration failure_timeout, TimePoint now) {
  const auto is_available = [&](ServerId server) { return servers.at(server).is_available(); };
  const auto has_failed = [&](ServerId server) {
    return !is_available(server) && !is_evicted_but_running(servers.at(server), failure_timeout, now);
  };
  if (std::ranges::any_of(range.members, is_available) || std::ranges::none_of(range.list_participants(), has_failed) ||
      is_intact(range, servers, failure_timeout, now))
    return std::nullopt;
  IsolatedChain chain{range.members};
  std::erase_if(chain.members, has_failed);
  if (chain.members.empty()) return std::nullopt;
  const ServerView& head = servers.at(chain.members.front());
  chain.peers = list_evicted_peers(servers, head, failure_timeout, now);
  const auto is_cut = [&](const ServerView* server) { return get_reachability(head, *server) == Reachability::kCut; };
  const auto is_peer = [&](ServerId member) { return contains_value(chain.peers, member); };
  const bool can_continue = std::ranges::any_of(list_working_servers(servers, failure_timeout, now), is_cut) &&
                            !chain.peers.empty() &&
                            std::all_of(chain.members.begin() + 1, chain.members.end(), is_peer) &&
                            are_servers_connected(chain.members, servers, failure_timeout, now);
  return can_continue ? std::optional(chain) : std::nullopt;
}

/// With only two servers to compare, the managers may have evicted the wrong end of a link. Once more servers are kept
/// out than are working, admitting one lets the next eviction compare all.
bool may_have_kept_minority(const ClusterMap& map, const ServerViews& servers, Duration failure_timeout,
                            TimePoint now) {
  const auto is_stalled = [&](const RangeConfig& range) {
    const auto available_count =
        std::ranges::count_if(range.list_participants(), std::bind_front(&ClusterMap::is_available, &map));
    return available_count == 1 && range.list_participants().size() > 1;
  };
  return list_heard_servers(servers, failure_timeout, now).size() >
             2 * list_working_servers(servers, failure_timeout, now).size() &&
         std::ranges::any_of(map.ranges, is_stalled);
}

}  // namespace

Reachability get_reachability(const ServerView& first, const ServerView& second) {
  return std::min(get_survey_result(first, second.info.id), get_survey_result(second, first.info.id));
}

std::vector<const ServerView*> list_heard_servers(const ServerViews& servers, Duration failure_timeout, TimePoint now) {
  std::vector<const ServerView*> heard_servers;
  for (const auto& [id, server] : servers) {
    if (server.is_heard_within(failure_timeout / 2, now)) heard_servers.push_back(&server);
  }
  return heard_servers;
}

std::vector<const ServerView*> list_working_servers(const ServerViews& servers, Duration failure_timeout,
                                                    TimePoint now) {
  std::vector<const ServerView*> working_servers = list_heard_servers(servers, failure_timeout, now);
  std::erase_if(working_servers, [](const ServerView* server) { return !server->is_available(); });
  return working_servers;
}

std::map<ServerId, SurveyRequest> plan_surveys(const ServerViews& servers, Duration failure_timeout, TimePoint now) {
  const std::set<ServerId> subjects = list_survey_subjects(servers, failure_timeout, now);
  std::map<ServerId, SurveyRequest> requests;
  for (const ServerView* server : list_working_servers(servers, failure_timeout, now)) {
    const ServerInfo& info = server->info;
    for (const ServerId subject : subjects) {
      if (subject == info.id) continue;
      requests[subject].peers.push_back({info.id, info.address});
      const bool is_symmetric = subjects.contains(info.id) && servers.at(subject).is_available();
      if (!is_symmetric) requests[info.id].peers.push_back({subject, servers.at(subject).info.address});
    }
  }
  // A sole member on the evicted side of a cut needs a joiner from that side.
  const auto is_evicted = [&](ServerId id) { return is_evicted_but_running(servers.at(id), failure_timeout, now); };
  for (const ServerId subject : subjects) {
    for (const ServerId peer : subjects) {
      if (peer != subject && is_evicted(subject) && is_evicted(peer))
        requests[subject].peers.push_back({peer, servers.at(peer).info.address});
    }
  }
  return requests;
}

std::vector<ServerId> list_admission_obstacles(const ClusterMap& map, const ServerViews& servers,
                                               const ServerView& candidate, Duration failure_timeout, TimePoint now) {
  std::vector<ServerId> obstacles;
  for (const ServerView* server : list_working_servers(servers, failure_timeout, now)) {
    if (holds_replicas(*server) && get_reachability(candidate, *server) != Reachability::kConnected) {
      obstacles.push_back(server->info.id);
    }
  }
  const auto is_available = [&](ServerId server) { return servers.at(server).is_available(); };
  const auto needs_candidate = [&](const RangeConfig& range) {
    return std::ranges::none_of(range.members, is_available) &&
           contains_value(range.list_referenced_servers(), candidate.info.id) &&
           !is_intact(range, servers, failure_timeout, now) &&
           !find_surviving_chain(range, servers, failure_timeout, now);
  };
  if (obstacles.empty() || std::ranges::any_of(map.ranges, needs_candidate)) return {};
  return may_have_kept_minority(map, servers, failure_timeout, now) ? std::vector<ServerId>{} : obstacles;
}

IsolatedRanges find_isolated_ranges(const ClusterMap& map, const ServerViews& servers, Duration failure_timeout,
                                    TimePoint now) {
  IsolatedRanges ranges;
  for (const RangeConfig& range : map.ranges) {
    if (auto chain = find_surviving_chain(range, servers, failure_timeout, now)) {
      ranges[range.id] = *std::move(chain);
      continue;
    }
    if (range.joiners.empty()) continue;
    const auto is_cut_off = [&](ServerId member) {
      const auto is_cut = [&](ServerId joiner) {
        return get_reachability(servers.at(member), servers.at(joiner)) == Reachability::kCut;
      };
      return !map.is_available(member) && std::ranges::any_of(range.joiners, is_cut);
    };
    if (std::ranges::all_of(range.members, is_cut_off) &&
        are_servers_connected(range.members, servers, failure_timeout, now)) {
      ranges[range.id] = {range.members,
                          list_evicted_peers(servers, servers.at(range.members.front()), failure_timeout, now)};
    }
  }
  return ranges;
}

}  // namespace chainps
