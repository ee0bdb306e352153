#include "membership/decision/voters.h"

#include "base/test_hooks.h"
#include "membership/detection/server_index.h"

namespace chainps {
namespace {

/// Returns the servers that may take part in the next epochs of `map`.
std::set<ServerId> choose_voters(const ClusterMap& map, const Observations& observations) {
  std::set<ServerId> voters;
  for (const ServerRecord& record : map.servers) {
    if (record.is_available()) voters.insert(record.info.id);
  }
  // A chain on the evicted side of a cut keeps serving, and may need a joiner from that side.
  for (const RangeConfig& range : map.ranges) {
    voters.insert(range.members.begin(), range.members.end());
    voters.insert(range.joiners.begin(), range.joiners.end());
  }
  for (const auto& [range, chain] : observations.isolated_ranges) {
    if (chain.members.size() == 1) voters.insert(chain.peers.begin(), chain.peers.end());
  }
  if (voters.size() < kMinVoterCount || map.replica_count == 1) voters.clear();
  return voters;
}

/// A crash verdict proves nothing, but a later process on the data directory does. Delayed heartbeats make an earlier
/// process look alive too, but that one cannot have adopted a map that lists `voter`.
bool has_successor_process(ServerIndex& index, const ServerView& voter, Duration failure_timeout, TimePoint now) {
  return std::ranges::any_of(index.list_directory_users(voter.info), [&](const ServerView* other) {
    // The start markers, on which has_files_of() relies, are pruned after a few restarts.
    const bool has_directory = voter.info.directory_id != DiskId{} ? other->info.directory_id == voter.info.directory_id
                                                                   : other->info.has_files_of(voter.info);
    return has_directory && other->is_heard_within(failure_timeout, now) &&
           other->threads.front().heartbeat.map_version >= voter.first_listed_version;
  });
}

}  // namespace

bool has_enough_voters(const ClusterMap& map, const RangeConfig& current, const RangeConfig& next) {
  const std::vector<ServerId> participants = next.list_participants();
  // A rebuild epoch acknowledges nothing.
  if (participants.empty() || std::ranges::is_permutation(participants, current.list_participants())) return true;
  const auto has_two = [&](bool ServerRecord::* is_voter) {
    return std::ranges::count_if(participants, [&](ServerId id) { return map.find_server(id)->*is_voter; }) >= 2 ||
           std::ranges::none_of(map.servers, is_voter);
  };
  return (has_two(&ServerRecord::is_voter) && has_two(&ServerRecord::is_next_voter)) || is_bug_seeded("no_voter_rule");
}

VoterChange assess_voter_change(const ClusterMap& map, const ServerViews& servers, Duration failure_timeout,
                                TimePoint now) {
  const auto is_changing = [](const ServerRecord& record) { return record.is_voter != record.is_next_voter; };
  if (std::ranges::none_of(map.servers, is_changing)) return VoterChange::kNone;
  if (std::ranges::none_of(map.servers, &ServerRecord::is_voter)) return VoterChange::kConfirmed;
  ServerIndex index(servers);
  const auto cannot_confirm_earlier_map = [&](const ServerRecord& record) {
    if (record.state == ServerState::kStopped || record.state == ServerState::kRemoved) return true;
    const ServerView& voter = servers.at(record.info.id);
    const ServerHeartbeat& heartbeat = voter.threads.front().heartbeat;
    return (heartbeat.cluster_id == map.cluster_id && heartbeat.map_version >= map.version) ||
           has_successor_process(index, voter, failure_timeout, now);
  };
  int voter_count = 0;
  for (const ServerRecord& record : map.servers) {
    if (record.is_voter && cannot_confirm_earlier_map(record) && ++voter_count == 2) return VoterChange::kConfirmed;
  }
  return VoterChange::kAwaited;
}

void update_voters(const ClusterMap& current, const Observations& observations, ClusterMap& next) {
  if (observations.voter_change == VoterChange::kAwaited) return;
  if (observations.voter_change == VoterChange::kConfirmed) record_probe("voters_changed");
  const std::set<ServerId> voters = choose_voters(next, observations);
  for (ServerRecord& record : next.servers) {
    record.is_voter = std::exchange(record.is_next_voter, voters.contains(record.info.id));
    if (current.ranges.empty()) record.is_voter = record.is_next_voter;  // The first map has no predecessor to recover.
  }
}

std::vector<ServerId> list_awaited_voters(const ClusterMap& map, const ServerViews& servers, Duration failure_timeout,
                                          TimePoint now) {
  std::vector<ServerId> voters;
  int available_count = 0;
  for (const ServerRecord& record : map.servers) {
    if (record.is_voter && record.is_available() && ++available_count == 2) return {};
    if (record.is_voter && !record.is_available()) voters.push_back(record.info.id);
  }
  if (assess_voter_change(map, servers, failure_timeout, now) != VoterChange::kAwaited) voters.clear();
  return voters;
}

bool has_voter_quorum(const ClusterMap& map, std::set<ServerId> witnesses, const std::set<ServerId>& confirmers) {
  if (std::ranges::none_of(map.servers, &ServerRecord::is_voter) ||
      std::ranges::none_of(map.servers, &ServerRecord::is_next_voter))
    return false;
  for (const ServerRecord& record : map.servers) {
    if (record.is_voter || record.is_next_voter) witnesses.insert(record.info.id);
  }
  const auto has_confirmed = [&](ServerId server) { return confirmers.contains(server); };
  const auto has_confirmed_member = [&](const RangeConfig& range) {
    return std::ranges::any_of(range.members, has_confirmed);
  };
  return std::ranges::count_if(witnesses, std::not_fn(has_confirmed)) <= 1 &&
         std::ranges::all_of(map.ranges, has_confirmed_member);
}

}  // namespace chainps
