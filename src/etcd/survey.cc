#include "etcd/survey.h"

#include <map>
#include <ranges>
#include <set>

#include "base/containers.h"
#include "base/error.h"
#include "etcd/membership.h"
#include "wire/codec.h"

namespace chainps {
namespace {

constexpr Duration kSurveyTimeout = 1s;

struct EtcdMemberState {
  static constexpr FrameType kType = FrameType::kEtcdMemberState;
  EtcdDirectoryState directory;
};

struct StateCollector final : ConnectionHandler {
  explicit StateCollector(EtcdMemberReports& reports) : reports(reports) {}

  void handle_frame(ConnectionId connection, Buffer frame) override {
    const auto entry = pending_indexes.extract(connection);
    if (const auto state = decode_message<EtcdMemberState>(frame); entry && state) {
      reports[entry.mapped()] = {EtcdMemberPhase::kWaiting, state->directory};
    }
  }
  void handle_close(ConnectionId connection, CloseReason /*reason*/) override { pending_indexes.erase(connection); }

  EtcdMemberReports& reports;
  std::map<ConnectionId, size_t> pending_indexes;
};

void survey_waiting_members(const ClusterFile& cluster, EtcdMemberReports& reports) {
  StateCollector collector(reports);
  EventLoop loop(cluster.read_credentials());
  loop.resolve_addresses(cluster.etcd_peers);
  for (size_t index = 0; index < reports.size(); ++index) {
    if (reports[index].phase != EtcdMemberPhase::kUnreachable) continue;
    collector.pending_indexes[loop.open_connection({cluster.etcd_peers[index]}, collector)] = index;
  }
  const TimePoint deadline = TimePoint::clock::now() + kSurveyTimeout;
  while (!collector.pending_indexes.empty() && TimePoint::clock::now() < deadline) loop.run_iteration(50ms);
}

using EtcdViews = std::map<size_t, EtcdMembership::LocalView>;  // By the index of a running member.

/// Until a joining member has received a log entry, its view is its command line, in which everybody votes. It cannot
/// have been promoted by then, and it knows no cluster version.
bool is_learner_without_log(const ClusterFile& cluster, const EtcdViews& views, size_t member_index) try {
  const auto lists_learner = [&](const EtcdMembership::LocalView& view) {
    const auto* member = find_element(view.members, member_index, &EtcdMembership::Member::index);
    return member != nullptr && member->is_learner;
  };
  return std::ranges::any_of(views | std::views::values, lists_learner) &&
         !has_etcd_cluster_version(cluster, member_index);
} catch (const Error&) {
  return false;
}

void survey_running_members(const ClusterFile& cluster, EtcdMemberReports& reports) {
  EtcdViews views;
  for (size_t index = 0; index < reports.size(); ++index) {
    if (reports[index].phase != EtcdMemberPhase::kUnreachable) continue;
    if (auto view = EtcdMembership::fetch_local_view(cluster, index)) views[index] = *std::move(view);
  }
  // A member that replays its log passes through old configurations, so it is a voter if any member says so.
  std::set<size_t> voter_indexes;
  for (const auto& [index, view] : views) {
    reports[index] = {EtcdMemberPhase::kLearner, {{.cluster_id = view.cluster_id}}};
    const bool is_view_valid = !is_learner_without_log(cluster, views, index);
    for (const EtcdMembership::Member& member : view.members) {
      if (member.is_learner) continue;
      if (is_view_valid) voter_indexes.insert(member.index);
      ++reports[index].voter_count;
    }
  }
  for (const size_t index : voter_indexes) {
    if (reports[index].is_running()) reports[index].phase = EtcdMemberPhase::kVoter;
  }
}

}  // namespace

EtcdStateServer::EtcdStateServer(const ClusterFile& cluster, size_t member_index, const EtcdDirectory& directory)
    : loop_(cluster.read_credentials()),
      listener_(choose_listen_address(cluster.etcd_peers.at(member_index)).to_string(), cluster.read_credentials()),
      state_(directory.read_state()) {
  listener_.start({{&loop_, this}});
}

void EtcdStateServer::handle_open(ConnectionId connection) {
  loop_.send_frame(connection, encode_message(EtcdMemberState{state_}));
}

EtcdMemberReports survey_etcd_members(const ClusterFile& cluster, size_t member_index,
                                      const std::optional<EtcdDirectoryState>& own_state) {
  EtcdMemberReports reports(cluster.etcd_peers.size());
  if (own_state) reports[member_index] = {EtcdMemberPhase::kWaiting, *own_state};
  survey_waiting_members(cluster, reports);
  survey_running_members(cluster, reports);
  return reports;
}

}  // namespace chainps
