#include "etcd/member.h"

#include <sys/wait.h>
#include <unistd.h>

#include <optional>
#include <thread>

#include "base/containers.h"
#include "base/error.h"
#include "base/log.h"
#include "etcd/configuration.h"
#include "etcd/membership.h"
#include "etcd/peer_proxy.h"
#include "etcd/recreation.h"
#include "etcd/stop_token.h"
#include "etcd/survey.h"
#include "os/process.h"

namespace chainps {
namespace {

constexpr Duration kJoinRetryInterval = 50ms;
constexpr Duration kExitPollInterval = 100ms;
/// An etcd that has run for this long has opened its data.
constexpr Duration kSuccessfulStartDuration = 2s;

class MemberStarter {
 public:
  MemberStarter(const ClusterFile& cluster, size_t member_index, const std::filesystem::path& data_directory)
      : cluster_(cluster), member_index_(member_index), directory_(data_directory) {}

  /// Returns the members to join as a learner, or none to start from the directory as it is.
  EtcdPeerUrls wait_for_admission() {
    for (;; std::this_thread::sleep_for(kJoinRetryInterval)) {
      if (!state_server_) state_server_.emplace(cluster_, member_index_, directory_);
      if (!tokens_) tokens_.emplace(cluster_, member_index_, directory_);
      if (directory_.remove_new_cluster_mark()) return {};
      const EtcdDirectoryState state = state_server_->get_state();
      const EtcdMemberReports reports = survey_etcd_members(cluster_, member_index_, state);
      if (has_successor_cluster(reports)) {
        log_change("moves its data to the subdirectory 'replaced', because a new etcd cluster has replaced its own");
        state_server_.reset();
        tokens_.reset();
        directory_.set_data_aside();
        continue;
      }
      const StopProof proof = tokens_->collect_proof(reports);
      if (proof == StopProof::kPending) continue;
      if (proof == StopProof::kValid) {
        log_change("resumes with its data, because the other managers confirm its orderly stop");
        directory_.set_failed_start_count(1);
        return {};
      }
      const EtcdStartDecision decision = decide_etcd_start(reports, member_index_);
      if (decision.action == EtcdStartAction::kWait) {
        if (const auto other_members = try_join_quorum(reports)) return *other_members;
      }
      log_change(decision.description);
      switch (decision.action) {
        case EtcdStartAction::kWait:
          break;
        case EtcdStartAction::kRecreate:
          directory_.set_failed_start_count(state.failed_start_count + 1);
          recreate_etcd_cluster(cluster_, member_index_, directory_);
          break;
        case EtcdStartAction::kSetDataAside:
          state_server_.reset();
          directory_.set_data_aside();
          break;
        case EtcdStartAction::kResume:
          directory_.set_failed_start_count(state.failed_start_count + 1);
          return {};
        case EtcdStartAction::kCreate:
          return {};
      }
    }
  }

 private:
  void log_change(const std::string& description) {
    if (std::exchange(logged_description_, description) == description) return;
    write_log("etcd member {} {}", member_index_, description);
  }

  /// Its data could otherwise restore the quorum of the replaced cluster.
  [[nodiscard]] bool has_successor_cluster(const EtcdMemberReports& reports) const {
    const uint64_t cluster_id = reports[member_index_].directory.log.cluster_id;
    for (size_t index = 0; index < reports.size() && cluster_id != 0; ++index) {
      if (reports[index].is_running() && reports[index].directory.log.cluster_id != cluster_id &&
          is_in_successor_cluster(cluster_, index, cluster_id))
        return true;
    }
    return false;
  }

  std::optional<EtcdPeerUrls> try_join_quorum(const EtcdMemberReports& reports) {
    for (size_t index = 0; index < reports.size(); ++index) {
      if (reports[index].phase != EtcdMemberPhase::kVoter) continue;
      try {
        // A joining etcd exits as "incompatible with current running cluster" unless a member tells it that version.
        if (!has_etcd_cluster_version(cluster_, index))
          throw_error(StatusCode::kUnavailable, "member {} has no etcd cluster version yet", index);
        EtcdMembership membership(cluster_, index);
        return join_quorum(reports, membership);
      } catch (const Error& error) {
        if (error.get_status().code != StatusCode::kUnavailable) throw;
        if (std::exchange(logged_errors_[index], error.what()) != error.what()) {
          write_warning("etcd member {} cannot join yet: {}", member_index_, error.what());
        }
      }
    }
    return std::nullopt;
  }

  EtcdPeerUrls join_quorum(const EtcdMemberReports& reports, EtcdMembership& membership) {
    // Invariant: the data is neither used nor deleted before this. Afterwards, a quorum without this member holds every
    // write that it has acknowledged and every term in which it has voted, so it may forget both.
    membership.commit_empty_write();
    const std::vector<EtcdMembership::Member> members = membership.list_members();
    const auto* member = find_element(members, member_index_, &EtcdMembership::Member::index);

    // A learner that cannot reach the leader never votes, so the next failure would end the quorum. etcd exits if the
    // leader remembers more of its log than it has, and the next start then replaces the member.
    const EtcdDirectoryState& state = reports[member_index_].directory;
    if (member != nullptr && member->id == std::to_string(state.log.member_id) && !state.is_copy &&
        state.failed_start_count == 0 &&
        find_element(reports, EtcdMemberPhase::kUnreachable, &EtcdMemberReport::phase) != nullptr) {
      log_change("rejoins with its data, because it reaches a quorum but not every member");
      directory_.set_failed_start_count(1);
      return {};
    }

    if (member != nullptr) membership.remove_member(*member);
    state_server_.reset();
    directory_.remove_data();
    membership.add_learner(member_index_);
    EtcdPeerUrls other_members;
    for (const EtcdMembership::Member& other : membership.list_members()) {
      if (other.index == member_index_) continue;
      // A joining etcd exits if it asks a member that has not applied the addition. It cannot ask an unreachable one.
      if (!has_etcd_quorum(cluster_, other.index) && reports[other.index].is_running()) {
        throw_error(StatusCode::kUnavailable, "member {} has not caught up", other.index);
      }
      other_members[other.index] = other.peer_url;
    }
    log_change("joins as a learner");
    return other_members;
  }

  const ClusterFile& cluster_;
  size_t member_index_;
  EtcdDirectory directory_;
  std::optional<EtcdStateServer> state_server_;
  std::optional<StopTokenCollector> tokens_;
  std::string logged_description_;
  std::map<size_t, std::string> logged_errors_;  // By member index.
};

/// Promotes the member if it is a learner. Returns true once it votes.
bool try_promote_member(const ClusterFile& cluster, size_t member_index) {
  for (size_t index = 0; index < cluster.etcd_peers.size(); ++index) {
    if (index == member_index && cluster.etcd_peers.size() > 1) continue;
    try {
      EtcdMembership membership(cluster, index);
      for (const EtcdMembership::Member& member : membership.list_members()) {
        if (member.index == member_index && member.is_learner) membership.promote_learner(member);
      }
      return true;
    } catch (const Error&) {
      continue;
    }
  }
  return false;
}

/// Runs beside etcd until the member votes and has caught up, or exits.
void complete_start(const ClusterFile& cluster, size_t member_index, const EtcdDirectory& directory,
                    ProcessId etcd_process) {
  const TimePoint start_time = TimePoint::clock::now();
  while (!try_promote_member(cluster, member_index) || !has_etcd_quorum(cluster, member_index)) {
    if (!is_running(etcd_process)) return;
    if (TimePoint::clock::now() - start_time >= kSuccessfulStartDuration) directory.set_failed_start_count(0);
    std::this_thread::sleep_for(kJoinRetryInterval);
  }
  directory.set_failed_start_count(0);
  directory.mark_as_original();
  write_log("etcd member {} has caught up and votes", member_index);
}

/// etcd would not reap a child. The grandchild stays in its process group. The caller must have no other thread.
void run_in_grandchild(const std::function<void()>& task) {
  flush_log();
  const pid_t child = fork();
  if (child < 0) throw_errno("cannot fork");
  if (child == 0) {
    if (fork() == 0) task();
    flush_log();
    _exit(EXIT_SUCCESS);
  }
  waitpid(child, nullptr, 0);
}

bool lists_voter(const std::optional<EtcdMembership::LocalView>& view, size_t member_index) {
  const auto* member = view ? find_element(view->members, member_index, &EtcdMembership::Member::index) : nullptr;
  return member != nullptr && !member->is_learner;
}

/// Fails, if it must, before any data or the membership changes.
void prepare_etcd_process(const ClusterFile& cluster, size_t member_index) {
  if (member_index >= cluster.etcd_peers.size()) {
    throw_error(StatusCode::kInvalidArgument, "etcd member index is {}, but the cluster file lists {} etcd_peers",
                member_index, cluster.etcd_peers.size());
  }
  clear_etcd_environment();
  read_etcd_version();
}

}  // namespace

void run_etcd_member(const ClusterFile& cluster, size_t member_index, const std::filesystem::path& data_directory) {
  prepare_etcd_process(cluster, member_index);
  const EtcdPeerUrls other_members = MemberStarter(cluster, member_index, data_directory).wait_for_admission();
  EtcdPeerProxy proxy(cluster);
  run_in_grandchild([&, process = get_current_process()] {
    if (proxy.is_needed()) proxy.start_serving();
    complete_start(cluster, member_index, EtcdDirectory(data_directory), process);
    while (proxy.is_needed() && is_running(process)) std::this_thread::sleep_for(kExitPollInterval);
  });
  replace_current_process(make_etcd_command(cluster, {member_index, data_directory, other_members}));
}

bool is_running_voter(const ClusterFile& cluster, size_t member_index) {
  return lists_voter(EtcdMembership::fetch_local_view(cluster, member_index), member_index);
}

std::optional<size_t> find_joining_member(const ClusterFile& cluster, size_t member_index) {
  const EtcdMemberReports reports = survey_etcd_members(cluster, member_index, std::nullopt);
  // Between its removal from the membership and the start of its etcd, a joining member does not answer.
  const std::optional<EtcdMembership::LocalView> view = EtcdMembership::fetch_local_view(cluster, member_index);
  for (size_t index = 0; index < reports.size(); ++index) {
    if (index == member_index) continue;
    if (view && !lists_voter(view, index)) return index;
    if (reports[index].phase == EtcdMemberPhase::kWaiting) return index;
    if (reports[index].is_running() && !has_etcd_quorum(cluster, index)) return index;
  }
  return std::nullopt;
}

void recover_etcd_member(const ClusterFile& cluster, size_t member_index, const std::filesystem::path& data_directory) {
  prepare_etcd_process(cluster, member_index);
  const EtcdDirectory directory(data_directory);
  Socket peer_socket;  // While it is open, this member cannot start, and the others find it unreachable and wait.
  try {
    peer_socket = Socket::listen_on(choose_listen_address(cluster.etcd_peers[member_index]));
  } catch (const Error& error) {
    throw_error(StatusCode::kConflict, "stop manager {} first: {}", member_index, error.get_status().message);
  }
  const EtcdMemberReports reports = survey_etcd_members(cluster, member_index, directory.read_state());
  if (const auto report = std::ranges::find_if(reports, &EtcdMemberReport::is_running); report != reports.end()) {
    throw_error(StatusCode::kConflict,
                "etcd member {} is running; if it has no quorum, restart its manager, so that its data can be compared",
                report - reports.begin());
  }
  const std::vector<size_t> ranking = rank_waiting_members(reports);
  if (ranking.empty()) throw_error(StatusCode::kNotFound, "'{}' holds no etcd data", data_directory.string());
  const auto get_progress = [&](size_t index) {
    return std::pair(reports[index].directory.log.cluster_id, reports[index].directory.log.last_position);
  };
  if (get_progress(member_index) != get_progress(ranking.front())) {
    throw_error(StatusCode::kConflict, "etcd member {} has more advanced data than member {}; recover that one instead",
                ranking.front(), member_index);
  }
  recreate_etcd_cluster(cluster, member_index, directory);
}

}  // namespace chainps
