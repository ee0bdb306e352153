#include "membership/detection/link_faults.h"

#include <algorithm>
#include <optional>
#include <ranges>
#include <tuple>
#include <utility>

#include "base/log.h"
#include "membership/detection/reachability.h"

namespace chainps {
namespace {

/// The time constant of LinkHealth::smoothed_lag. One stall of under two seconds does not make a link slow.
constexpr Duration kLagTimeConstant = 4s;
constexpr Duration kLinkFaultRetention = 15s;
constexpr Duration kMaxCongestion = 2s;
constexpr int kCongestedTimeoutFactor = 10;

/// One direction of a link, as `reporter` sees it.
struct Link {
  const ServerView* reporter;
  const ServerView* peer;
  LinkHealth health;

  [[nodiscard]] bool has_end(const ServerView* server) const { return reporter == server || peer == server; }
};

/// Returns the links between servers that have been available, and heard without interruption, for `period`.
std::vector<Link> list_links(const ServerViews& servers, Duration period, Duration failure_timeout, TimePoint now) {
  const auto is_steady = [&](const ServerView& server) {
    return server.is_available() && server.is_heard_within(failure_timeout / 2, now) &&
           now - std::max(server.last_silent_time, server.admission_time) >= period;
  };
  std::vector<Link> links;
  for (const auto& [id, server] : servers) {
    if (!is_steady(server)) continue;
    for (const auto& [peer_id, health] : server.links) {
      const auto peer = servers.find(peer_id);
      if (peer != servers.end() && is_steady(peer->second)) links.push_back({&server, &peer->second, health});
    }
  }
  return links;
}

/// Of the two ends of a faulty link, the one with the higher rank is evicted.
auto get_eviction_rank(const ClusterMap& map, const std::vector<const ServerView*>& witnesses, const CutSides& sides,
                       const ServerView& server) {
  const size_t cut_count = std::ranges::count_if(witnesses, [&](const ServerView* other) {
    return sides.infer_reachability(server, *other) == Reachability::kCut;
  });
  const bool is_in_minority = 2 * cut_count > witnesses.size();
  bool is_replaceable = true;
  int64_t member_count = 0;
  for (const RangeConfig& range : map.ranges) {
    if (!range.has_member(server.info.id)) continue;
    ++member_count;
    is_replaceable = is_replaceable && range.members.size() > 1;
  }
  return std::tuple(is_in_minority, is_replaceable, cut_count, server.link_fault_times.size(), -member_count,
                    server.info.id);
}

/// Returns a link that satisfies `is_faulty` and has a second witness.
/// The second witness is the other end or another neighbour of it, with a report that satisfies `is_confirming`.
template <class Faulty, class Confirming>
std::optional<Link> find_witnessed_fault(const std::vector<Link>& links, const Faulty& is_faulty,
                                         const Confirming& is_confirming) {
  std::multimap<const ServerView*, const ServerView*> confirming_reporters;  // By peer.
  for (const Link& link : links) {
    if (is_confirming(link.health)) confirming_reporters.emplace(link.peer, link.reporter);
  }
  const auto list_reporters = [&](const ServerView* peer) {
    const auto [first, last] = confirming_reporters.equal_range(peer);
    return std::views::values(std::ranges::subrange(first, last));
  };
  for (const Link& link : links) {
    const auto is_other_reporter = [&](const ServerView* reporter) { return reporter != link.reporter; };
    const auto is_peer = [&](const ServerView* reporter) { return reporter == link.peer; };
    if (is_faulty(link) && (std::ranges::any_of(list_reporters(link.reporter), is_peer) ||
                            std::ranges::any_of(list_reporters(link.peer), is_other_reporter)))
      return link;
  }
  return std::nullopt;
}

ServerFailure make_link_failure(const ServerView& server, const ServerView& peer) {
  return {server.info.id, ServerState::kEvicted, fmt::format("its link to {} is broken", peer.info.name)};
}

/// Evicting only the end of the link would make the next chain cross the cut, and stall for another link timeout.
/// So would each spare that is cut from both ends.
std::vector<ServerFailure> evict_side_of_cut(const std::vector<const ServerView*>& working_servers,
                                             const CutSides& sides, const ServerView& kept_end,
                                             const ServerView& evicted_end) {
  std::vector<ServerFailure> failures = {make_link_failure(evicted_end, kept_end)};
  for (const ServerView* server : working_servers) {
    if (server == &evicted_end || sides.infer_reachability(*server, kept_end) != Reachability::kCut) continue;
    if (server->state == ServerState::kSpare ||
        sides.infer_reachability(*server, evicted_end) == Reachability::kConnected) {
      failures.push_back(make_link_failure(*server, kept_end));
    }
  }
  return failures;
}

void merge_link_reports(ServerView& server, TimePoint now) {
  for (const ThreadView& thread : server.threads) {
    for (const LinkReport& report : thread.heartbeat.links) {
      LinkHealth& health = server.links[report.peer];
      if (std::exchange(health.update_time, now) != now) health.silence = health.lag = health.backlog = {};
      health.silence = std::max(health.silence, report.silence);
      health.lag = std::max(health.lag, report.lag);
      health.backlog = std::max(health.backlog, report.backlog);
    }
  }
}

/// Whether both ends of one of its links hear each other, while their pings wait behind the traffic of either.
bool has_congested_link(const ServerViews& servers, const ServerView& server) {
  const auto is_lagging = [](const LinkHealth& health) { return health.lag - health.silence >= kMinCongestedBacklog; };
  return std::ranges::any_of(server.links, [&](const auto& entry) {
    const auto peer = servers.find(entry.first);
    if (!is_lagging(entry.second) || peer == servers.end()) return false;
    const auto reverse = peer->second.links.find(server.info.id);
    return reverse != peer->second.links.end() && is_lagging(reverse->second) &&
           std::max(entry.second.backlog, reverse->second.backlog) >= kMinCongestedBacklog;
  });
}

/// Whether `server` has been silent for `failure_timeout`, and most of its failure domain fell silent at the same time.
/// Congestion does not explain that.
bool has_failed_with_domain(const ServerViews& servers, const ServerView& server, Duration failure_timeout,
                            TimePoint now) {
  const Duration silence = server.get_silence(now);
  if (silence < failure_timeout || server.info.failure_domain.empty()) return false;
  int balance = 0;
  for (const auto& [id, other] : servers) {
    if (&other == &server || !other.state || other.info.failure_domain != server.info.failure_domain) continue;
    balance += std::chrono::abs(other.get_silence(now) - silence) < failure_timeout / 2 ? 1 : -1;
  }
  return balance > 1;  // One other server may merely share its machine.
}

}  // namespace

void update_link_health(ServerViews& servers, Duration failure_timeout, TimePoint now) {
  for (auto& [id, server] : servers) {
    if (server.is_heard_within(failure_timeout, now)) merge_link_reports(server, now);
    std::erase_if(server.links, [&](const auto& entry) { return entry.second.update_time != now; });
    std::erase_if(server.link_fault_times, [&](const auto& entry) { return now - entry.second > kLinkFaultRetention; });
    for (auto& [peer_id, health] : server.links) {
      health.smoothed_lag +=
          (std::min(health.lag, failure_timeout) - health.smoothed_lag) / (kLagTimeConstant / kHeartbeatInterval);
      if (std::max(health.silence, health.lag) < get_lag_limit(failure_timeout)) continue;
      server.link_fault_times[peer_id] = now;
      if (const auto peer = servers.find(peer_id); peer != servers.end()) peer->second.link_fault_times[id] = now;
    }
  }
  for (auto& [id, server] : servers) {
    if (server.is_available() && server.is_congested() && has_failed_with_domain(servers, server, failure_timeout, now))
      server.congestion = {};
    if (!server.is_heard_within(2 * kHeartbeatInterval, now)) continue;  // Congestion may be what silences it.
    const int sign = has_congested_link(servers, server) ? 1 : -1;
    server.congestion = std::clamp<Duration>(server.congestion + sign * kHeartbeatInterval, 0s, kMaxCongestion);
  }
}

std::vector<ServerFailure> find_link_failures(const ClusterMap& map, const ServerViews& servers,
                                              Duration failure_timeout, TimePoint now) {
  const Duration lag_limit = get_lag_limit(failure_timeout);
  const auto has_delayed_link = [&](const auto& entry) {
    return std::ranges::any_of(entry.second.links, [&](const auto& link) {
      return std::max(link.second.silence, link.second.lag) >= lag_limit;
    });
  };
  if (std::ranges::none_of(servers, has_delayed_link)) return {};
  // Both ends are alive, so the link gets the time for two TCP retransmissions or a reconnection.
  const Duration link_timeout = 2 * failure_timeout;
  const std::vector<Link> links = list_links(servers, link_timeout, failure_timeout, now);
  // If only one direction is cut, the sending end still receives frames but gets no answer to its ping.
  // A congested network drops TCP's retransmissions too, and an eviction would only add a copy to its load.
  const auto is_silent = [&](const Link& link) {
    const bool is_congested = link.reporter->is_congested() || link.peer->is_congested();
    if (is_congested) return link.health.silence >= kCongestedTimeoutFactor * failure_timeout;
    const auto has_timed_out = [&](const ServerView* end) {
      return link.health.silence >= end->extend_for_round_trips(link_timeout);
    };
    return has_timed_out(link.reporter) && has_timed_out(link.peer);
  };
  const auto is_unanswered = [&](const LinkHealth& health) {
    return std::max(health.silence, health.lag) >= failure_timeout;
  };
  const auto link = find_witnessed_fault(links, is_silent, is_unanswered);
  if (!link) return {};

  const std::vector<const ServerView*> working_servers = list_working_servers(servers, failure_timeout, now);
  // Two servers cannot tell which of them is isolated, so those that wait for admission count too.
  const std::vector<const ServerView*> witnesses =
      working_servers.size() > 2 ? working_servers : list_heard_servers(servers, failure_timeout, now);
  const CutSides sides(witnesses);
  const auto get_rank = [&](const ServerView* server) { return get_eviction_rank(map, witnesses, sides, *server); };
  const auto [kept_end, evicted_end] = std::ranges::minmax({link->reporter, link->peer}, {}, get_rank);
  return evict_side_of_cut(working_servers, sides, *kept_end, *evicted_end);
}

}  // namespace chainps
