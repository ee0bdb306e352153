#include "membership/detection/survey_plan.h"

#include <algorithm>

#include "base/hash.h"
#include "membership/detection/reachability.h"

namespace chainps {
namespace {

constexpr size_t kAdmissionSampleSize = 3;

bool has_silent_link(const ServerViews& servers, const ServerView& server, Duration failure_timeout, TimePoint now) {
  return std::ranges::any_of(server.links, [&](const auto& link) {
    const auto peer = link.second.silence >= failure_timeout ? servers.find(link.first) : servers.end();
    return peer != servers.end() && peer->second.is_working(failure_timeout, now) &&
           server.is_working(failure_timeout, now);
  });
}

/// Consistent hashing keeps the sample, and so its connections, nearly the same when `population` changes.
/// `population` is sorted.
std::vector<ServerId> draw_sample(ServerId subject, const std::vector<ServerId>& population,
                                  size_t max_size = kSurveySampleSize) {
  std::vector<ServerId> sample;
  const size_t sample_size =
      std::min(max_size, population.size() - (std::ranges::binary_search(population, subject) ? 1 : 0));
  while (sample.size() < sample_size) {
    const ServerId position{mix_bits(mix_bits(to_underlying(subject)) + sample.size())};
    size_t index = (std::ranges::lower_bound(population, position) - population.begin()) % population.size();
    while (population[index] == subject || contains_value(sample, population[index]))
      index = (index + 1) % population.size();
    sample.push_back(population[index]);
  }
  return sample;
}

/// Returns the servers whose connections with `subject` matter most. They may repeat.
std::vector<ServerId> list_related_servers(const ClusterMap& map, const ServerViews& servers,
                                           const ServerView& subject) {
  std::vector<ServerId> peers;
  for (const uint32_t range_index : subject.range_indexes) {
    const RangeConfig& range = map.ranges[range_index];
    for (const auto* chain : {&range.members, &range.joiners, &range.planned_chain})
      peers.insert(peers.end(), chain->begin(), chain->end());
  }
  for (const auto& [peer, fault_time] : subject.link_fault_times) peers.push_back(peer);
  for (const SurveyResult& result : subject.threads.front().heartbeat.survey_results) {
    const auto peer = servers.find(result.peer);
    if (peer != servers.end() && get_reachability(subject, peer->second) == Reachability::kCut)
      peers.push_back(result.peer);
  }
  return peers;
}

bool is_isolated_member(const ClusterMap& map, const ServerView& server) {
  return std::ranges::any_of(server.range_indexes, [&](uint32_t range_index) {
    const RangeConfig& range = map.ranges[range_index];
    return range.has_member(server.info.id) &&
           std::ranges::none_of(range.members, std::bind_front(&ClusterMap::is_available, &map));
  });
}

}  // namespace

void plan_surveys(const ClusterMap& map, ServerViews& servers, Duration failure_timeout, TimePoint now) {
  bool has_link_fault = false;
  std::vector<ServerView*> subjects;
  for (auto& [id, server] : servers) {
    server.survey_peers.clear();
    server.is_survey_subject = false;
    has_link_fault = has_link_fault || has_silent_link(servers, server, failure_timeout, now);
    if (!server.is_available() && server.probe_state == ProbeState::kOpen &&
        server.is_heard_within(failure_timeout / 2, now))
      subjects.push_back(&server);
  }
  if (subjects.empty() && !has_link_fault) return;

  std::vector<ServerId> holders;
  std::vector<ServerId> evicted_servers;
  for (auto& [id, server] : servers) {
    if (server.is_evicted_but_running(failure_timeout, now)) evicted_servers.push_back(id);
    if (!server.is_working(failure_timeout, now)) continue;
    if (server.holds_replicas()) holders.push_back(id);
    if (has_link_fault) subjects.push_back(&server);
  }
  for (ServerView* subject : subjects) {
    subject->is_survey_subject = true;
    const bool surveys_evicted = is_isolated_member(map, *subject);
    const auto add_peers = [&](const std::vector<ServerId>& peers) {
      for (const ServerId id : peers) {
        const auto entry = servers.find(id);
        if (entry == servers.end() || id == subject->info.id) continue;
        ServerView& peer = entry->second;
        if (!peer.is_working(failure_timeout, now) &&
            !(surveys_evicted && peer.is_evicted_but_running(failure_timeout, now)))
          continue;
        subject->survey_peers.insert(id);
        peer.survey_peers.insert(subject->info.id);
      }
    };
    add_peers(list_related_servers(map, servers, *subject));
    // A few witnesses tell whether a server is isolated. Finding the sides of a cut takes more.
    const bool needs_few_witnesses = !subject->is_available() && holders.size() > 2 * kSurveySampleSize;
    add_peers(draw_sample(subject->info.id, holders, needs_few_witnesses ? kAdmissionSampleSize : kSurveySampleSize));
    if (surveys_evicted) add_peers(draw_sample(subject->info.id, evicted_servers));
  }
}

}  // namespace chainps
