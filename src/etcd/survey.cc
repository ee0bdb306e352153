#include "etcd/survey.h"

#include <map>
#include <set>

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

void survey_running_members(const ClusterFile& cluster, EtcdMemberReports& reports) {
  // A member that replays its log passes through old configurations, so it is a voter if any member says so.
  std::set<size_t> voter_indexes;
  for (size_t index = 0; index < reports.size(); ++index) {
    EtcdMemberReport& report = reports[index];
    if (report.phase != EtcdMemberPhase::kUnreachable) continue;
    const std::optional<EtcdMembership::LocalView> view = EtcdMembership::fetch_local_view(cluster, index);
    if (!view) continue;
    report = {EtcdMemberPhase::kLearner, {{.cluster_id = view->cluster_id}}};
    for (const EtcdMembership::Member& member : view->members) {
      if (member.is_learner) continue;
      voter_indexes.insert(member.index);
      ++report.voter_count;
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
