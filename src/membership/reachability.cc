#include "membership/reachability.h"

#include <algorithm>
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

}  // namespace

Reachability get_reachability(const ServerView& first, const ServerView& second) {
  return std::min(get_survey_result(first, second.info.id), get_survey_result(second, first.info.id));
}

std::vector<const ServerView*> list_working_servers(const ServerViews& servers, Duration failure_timeout,
                                                    TimePoint now) {
  std::vector<const ServerView*> working_servers;
  for (const auto& [id, server] : servers) {
    if (is_working(server, failure_timeout, now)) working_servers.push_back(&server);
  }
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
  const auto is_heard = [&](ServerId server) { return servers.at(server).is_heard_within(failure_timeout, now); };
  const auto needs_candidate = [&](const RangeConfig& range) {
    // A chain that lies entirely on the evicted side of a cut keeps its epoch, and keeps serving.
    const bool is_intact =
        !range.members.empty() && range.joiners.empty() && std::ranges::all_of(range.members, is_heard);
    return !is_intact && std::ranges::none_of(range.members, is_available) &&
           contains_value(range.list_referenced_servers(), candidate.info.id);
  };
  if (obstacles.empty() || std::ranges::any_of(map.ranges, needs_candidate)) return {};
  return obstacles;
}

}  // namespace chainps
