#include "membership/detection/reachability.h"

#include <algorithm>
#include <optional>
#include <set>

#include "membership/detection/survey_plan.h"

namespace chainps {
namespace {

Reachability get_survey_result(const ServerView& reporter, ServerId peer) {
  const SurveyResult* result =
      find_element(reporter.threads.front().heartbeat.survey_results, peer, &SurveyResult::peer);
  if (result == nullptr) return Reachability::kUnknown;
  return result->is_reachable ? Reachability::kConnected : Reachability::kCut;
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

/// Returns the servers that satisfy `predicate`, and whose survey with `server` has the result `reachability`.
template <class Predicate>
std::vector<ServerId> list_surveyed_peers(const ServerViews& servers, const ServerView& server,
                                          Reachability reachability, const Predicate& predicate) {
  std::vector<ServerId> peers;
  for (const ServerId id : server.survey_peers) {
    const auto peer = servers.find(id);
    if (peer != servers.end() && predicate(peer->second) && get_reachability(server, peer->second) == reachability)
      peers.push_back(id);
  }
  return peers;
}

std::vector<ServerId> list_evicted_peers(const ServerViews& servers, const ServerView& server, Duration failure_timeout,
                                         TimePoint now) {
  return list_surveyed_peers(servers, server, Reachability::kConnected,
                             [&](const ServerView& peer) { return peer.is_evicted_but_running(failure_timeout, now); });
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
    return !is_available(server) && !servers.at(server).is_evicted_but_running(failure_timeout, now);
  };
  if (std::ranges::any_of(range.members, is_available) || std::ranges::none_of(range.list_participants(), has_failed) ||
      is_intact(range, servers, failure_timeout, now))
    return std::nullopt;
  IsolatedChain chain{range.members};
  std::erase_if(chain.members, has_failed);
  if (chain.members.empty()) return std::nullopt;
  const ServerView& head = servers.at(chain.members.front());
  chain.peers = list_evicted_peers(servers, head, failure_timeout, now);
  const auto is_working = [&](const ServerView& server) { return server.is_working(failure_timeout, now); };
  const auto is_peer = [&](ServerId member) { return contains_value(chain.peers, member); };
  const bool can_continue = !list_surveyed_peers(servers, head, Reachability::kCut, is_working).empty() &&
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

std::vector<ServerId> list_first_holders(const ServerViews& servers, Duration failure_timeout, TimePoint now) {
  std::vector<ServerId> holders;
  for (auto entry = servers.begin(); entry != servers.end() && holders.size() < kSurveySampleSize; ++entry) {
    if (entry->second.is_working(failure_timeout, now) && entry->second.holds_replicas())
      holders.push_back(entry->first);
  }
  return holders;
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

CutSides::CutSides(const std::vector<const ServerView*>& members) {
  std::map<ServerId, const ServerView*> views;
  for (const ServerView* server : members) views.emplace(server->info.id, server);
  std::vector<std::pair<ServerId, ServerId>> cut_pairs;
  for (size_t side = 0; side < members.size(); ++side) {
    if (!sides_.emplace(members[side]->info.id, side).second) continue;
    for (std::vector pending = {members[side]}; !pending.empty();) {
      const ServerView& server = *pending.back();
      pending.pop_back();
      for (const SurveyResult& result : server.threads.front().heartbeat.survey_results) {
        const auto peer = views.find(result.peer);
        if (peer == views.end()) continue;
        const Reachability reachability = get_reachability(server, *peer->second);
        if (reachability == Reachability::kCut) cut_pairs.emplace_back(server.info.id, result.peer);
        if (reachability == Reachability::kConnected && sides_.emplace(result.peer, side).second)
          pending.push_back(peer->second);
      }
    }
  }
  for (const auto& [first, second] : cut_pairs)
    cut_sides_.insert({{sides_[first], sides_[second]}, {sides_[second], sides_[first]}});
}

Reachability CutSides::infer_reachability(const ServerView& first, const ServerView& second) const {
  if (const Reachability surveyed = get_reachability(first, second); surveyed != Reachability::kUnknown)
    return surveyed;
  const std::pair sides(sides_.at(first.info.id), sides_.at(second.info.id));
  if (sides.first == sides.second) return Reachability::kConnected;
  return cut_sides_.contains(sides) ? Reachability::kCut : Reachability::kUnknown;
}

std::vector<ServerId> AdmissionCheck::list_obstacles(const ServerView& candidate) {
  // Until its survey has been planned, any sample keeps it out.
  if (!candidate.is_survey_subject && !first_holders_)
    first_holders_ = list_first_holders(servers_, failure_timeout_, now_);
  std::vector<ServerId> obstacles = candidate.is_survey_subject
                                        ? std::vector(candidate.survey_peers.begin(), candidate.survey_peers.end())
                                        : *first_holders_;
  std::erase_if(obstacles, [&](ServerId id) {
    const ServerView& peer = servers_.at(id);
    return !peer.is_working(failure_timeout_, now_) || !peer.holds_replicas() ||
           get_reachability(candidate, peer) == Reachability::kConnected;
  });
  const auto is_available = [&](ServerId server) { return servers_.at(server).is_available(); };
  const auto needs_candidate = [&](uint32_t range_index) {
    const RangeConfig& range = map_.ranges[range_index];
    return std::ranges::none_of(range.members, is_available) &&
           contains_value(range.list_referenced_servers(), candidate.info.id) &&
           !is_intact(range, servers_, failure_timeout_, now_) &&
           !find_surviving_chain(range, servers_, failure_timeout_, now_);
  };
  if (obstacles.empty() || std::ranges::any_of(candidate.range_indexes, needs_candidate)) return {};
  if (!may_have_kept_minority_)
    may_have_kept_minority_ = may_have_kept_minority(map_, servers_, failure_timeout_, now_);
  return *may_have_kept_minority_ ? std::vector<ServerId>{} : obstacles;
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
