#include "launcher/etcd_member.h"

#include <poll.h>
#include <sys/wait.h>
#include <unistd.h>

#include <optional>
#include <thread>

#include "base/error.h"
#include "base/log.h"
#include "launcher/etcd.h"
#include "launcher/etcd_membership.h"
#include "launcher/process.h"
#include "net/listener.h"

namespace chainps {
namespace {

constexpr Duration kJoinRetryInterval = 50ms;
/// Several election timeouts, because the member that restarts may have been the leader.
constexpr Duration kQuorumTimeout = 3s;
constexpr Duration kProbeTimeout = 1s;

/// A member without data listens on its peer address in etcd's stead. An authenticated connection to that address
/// therefore proves that the member has no data.
struct EmptyMemberCounter final : ConnectionHandler {
  void handle_open(ConnectionId /*connection*/) override { ++count; }
  void handle_frame(ConnectionId /*connection*/, Buffer /*frame*/) override {}
  void handle_close(ConnectionId /*connection*/, CloseReason /*reason*/) override { has_failed = true; }

  size_t count = 0;
  bool has_failed = false;
};

struct EmptyMemberListener {
  EmptyMemberListener(const std::string& peer_address, const Credentials& credentials)
      : loop(credentials), listener(peer_address, credentials) {
    listener.start({{&loop, &handler}});
  }

  EmptyMemberCounter handler;
  EventLoop loop;
  Listener listener;
  LoopThread thread{loop};
};

bool are_all_members_empty(const ClusterFile& cluster) {
  EmptyMemberCounter counter;
  EventLoop loop(cluster.read_credentials());
  for (const std::string& address : cluster.etcd_peers) loop.open_connection({address}, counter);
  const TimePoint deadline = TimePoint::clock::now() + kProbeTimeout;
  while (counter.count < cluster.etcd_peers.size()) {
    if (counter.has_failed || TimePoint::clock::now() >= deadline) return false;
    loop.run_iteration(kJoinRetryInterval);
  }
  return true;
}

/// Whether the machine at `address` accepts or refuses a TCP connection.
bool is_reachable(const SocketAddress& address) try {
  const Socket socket = Socket::connect_to(address);
  pollfd event{.fd = socket.get_descriptor(), .events = POLLOUT};
  if (poll(&event, 1, kProbeTimeout / 1ms) != 1) return false;
  std::byte byte{};
  std::ignore = socket.receive_bytes({{&byte, 1}});  // Throws the error of the connection attempt.
  return true;
} catch (const ConnectionFailure& failure) {
  return failure.get_reason() != CloseReason::kBroken;
}

bool is_peer_reachable(const std::string& peer_address) try {
  return std::ranges::any_of(resolve_address(HostPort::parse(peer_address)), is_reachable);
} catch (const Error&) {
  return false;
}

/// An isolated member cannot tell whether the others have a quorum, and could not form one itself.
void wait_for_reachable_peer(const ClusterFile& cluster, size_t member_index) {
  std::vector<std::string> peers = cluster.etcd_peers;
  std::erase(peers, cluster.etcd_peers[member_index]);
  if (peers.empty() || std::ranges::any_of(peers, is_peer_reachable)) return;
  write_log("etcd member {} waits until the machine of another member is reachable", member_index);
  while (std::ranges::none_of(peers, is_peer_reachable)) std::this_thread::sleep_for(kJoinRetryInterval);
}

/// Calls `action` with each other member's view of the membership, until a call does not throw kUnavailable.
Status call_other_member(const ClusterFile& cluster, size_t member_index,
                         const std::function<void(EtcdMembership&)>& action) {
  Status failure{StatusCode::kUnavailable, "there is no other member"};
  for (size_t index = 0; index < cluster.etcd_peers.size(); ++index) {
    if (index == member_index) continue;
    EtcdMembership membership(cluster, index);
    try {
      action(membership);
      return {};
    } catch (const Error& error) {
      failure = error.get_status();
    }
  }
  return failure;
}

/// Returns the indexes of the other members.
std::vector<size_t> replace_with_learner(const ClusterFile& cluster, size_t member_index,
                                         const std::filesystem::path& data_directory, EtcdMembership& membership) {
  for (const EtcdMembership::Member& member : membership.list_members()) {
    if (member.index == member_index) membership.remove_member(member);
  }
  remove_all(data_directory / "member");
  membership.add_learner(member_index);
  std::vector<size_t> other_indexes;
  for (const EtcdMembership::Member& member : membership.list_members()) {
    if (member.index == member_index) continue;
    // Waits until that member has applied the addition. A joining etcd exits if it asks one that has not.
    EtcdMembership(cluster, member.index).list_members();
    other_indexes.push_back(member.index);
  }
  return other_indexes;
}

/// Returns the members to join as a learner, or none to start from `data_directory` as it is.
std::vector<size_t> wait_for_admission(const ClusterFile& cluster, size_t member_index,
                                       const std::filesystem::path& data_directory) {
  std::optional<EmptyMemberListener> listener;
  TimePoint deadline = TimePoint::clock::now() + kQuorumTimeout;
  for (;; std::this_thread::sleep_for(kJoinRetryInterval)) {
    std::vector<size_t> other_indexes;
    const Status status = call_other_member(cluster, member_index, [&](EtcdMembership& membership) {
      membership.list_members();  // Throws unless the others have a quorum.
      deadline = TimePoint::clock::now() + kQuorumTimeout;
      listener.reset();
      other_indexes = replace_with_learner(cluster, member_index, data_directory, membership);
    });
    if (status.is_ok()) {
      write_log("etcd member {} joins as a learner", member_index);
      return other_indexes;
    }
    const bool has_data = exists(data_directory / "member" / "wal");
    if (!has_data && !listener) listener.emplace(cluster.etcd_peers[member_index], cluster.read_credentials());
    if (!has_data && member_index == 0 && are_all_members_empty(cluster)) {
      write_log("etcd member 0 creates a new etcd cluster, because no member has data");
      return {};
    }
    if (TimePoint::clock::now() < deadline) continue;
    write_log("etcd member {} {}, because the others have no quorum: {}", member_index,
              has_data ? "resumes from its data" : "has no data and waits", status.message);
    if (has_data) return {};
    deadline = TimePoint::clock::now() + 10 * kQuorumTimeout;
  }
}

void promote_when_caught_up(const ClusterFile& cluster, size_t member_index, ProcessId etcd_process) {
  const auto promote = [&](EtcdMembership& membership) {
    for (const EtcdMembership::Member& member : membership.list_members()) {
      if (member.index != member_index || !member.is_learner) continue;
      membership.promote_learner(member);
      write_log("etcd member {} has caught up and votes", member_index);
    }
  };
  while (is_running(etcd_process) && !call_other_member(cluster, member_index, promote).is_ok()) {
    std::this_thread::sleep_for(kJoinRetryInterval);
  }
}

/// etcd would not reap a child. The grandchild stays in its process group. The caller must have no other thread.
void run_in_grandchild(const std::function<void()>& task) {
  const pid_t child = fork();
  if (child < 0) throw_errno("cannot fork");
  if (child == 0) {
    if (fork() == 0) task();
    _exit(EXIT_SUCCESS);
  }
  waitpid(child, nullptr, 0);
}

/// Throws unless the member's port is free, which keeps a second start from removing a running member.
void check_stopped(const ClusterFile& cluster, size_t member_index) {
  Socket::listen_on(choose_listen_address(cluster.etcd_peers[member_index]));
}

}  // namespace

void run_etcd_member(const ClusterFile& cluster, size_t member_index, const std::filesystem::path& data_directory) {
  if (member_index >= cluster.etcd_peers.size()) {
    throw_error(StatusCode::kInvalidArgument, "etcd member index is {}, but the cluster file lists {} etcd_peers",
                member_index, cluster.etcd_peers.size());
  }
  std::ignore = find_etcd_executable();  // Fails before the membership changes.
  check_stopped(cluster, member_index);
  wait_for_reachable_peer(cluster, member_index);
  const std::vector<size_t> other_indexes = wait_for_admission(cluster, member_index, data_directory);
  // A member that resumes from its data may still be a learner too.
  if (cluster.etcd_peers.size() > 1) {
    run_in_grandchild([&, process = get_current_process()] { promote_when_caught_up(cluster, member_index, process); });
  }
  replace_current_process(make_etcd_command(cluster, member_index, data_directory, other_indexes));
}

}  // namespace chainps
