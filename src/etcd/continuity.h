#pragma once

#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "base/steady_condition.h"
#include "etcd/keyspace.h"

namespace chainps {

/// Under a cluster's key prefix. The latest Raft term for which EtcdContinuity::confirm_term() has completed, as text.
inline constexpr const char* kEtcdTermKey = "etcd-term";
/// Under a cluster's key prefix. A random token, with which a manager asks the others whether an external etcd is still
/// the one that they have confirmed. It is followed by " answered" once that is known, or the map has been marked.
inline constexpr const char* kEtcdChallengeKey = "etcd-challenge";

/// Tells an election in etcd from a restart of most of its members, whose disks may then be old images.
///
/// Either begins a new Raft term. A connection that has stayed open since the previous term proves that its member has
/// not restarted, and a majority of such members has every committed write. One thread keeps each connection.
/// A poll that times out in a partition closes its connection, so each member has a second one that stays idle.
///
/// A snapshot restore of an external etcd begins a new log, which may reach the recorded term and index again. An
/// unchanged term therefore needs a proof too: a connection of some manager that has stayed open since a confirmation.
class EtcdContinuity {
 public:
  explicit EtcdContinuity(const ClusterFile& cluster);

  /// Returns the current term once it is recorded. Before recording it, calls `handle_restart` unless it has that
  /// proof. Returns nullopt while another manager may still provide the proof. Throws kUnavailable.
  std::optional<uint64_t> confirm_term(EtcdKeyspace& keyspace, const std::function<void()>& handle_restart);
  /// Whether most members answer only on connections that prove nothing. Call confirm_term() again at once then, while
  /// the other managers still have their proofs.
  [[nodiscard]] bool has_lost_proof() const;
  /// Returns the endpoints that have not answered on their current connection. Thread-safe.
  [[nodiscard]] std::vector<std::string> list_silent_endpoints() const;

 private:
  struct Member {
    Member(const ClusterFile& cluster, const std::string& endpoint)
        : endpoint(endpoint), connection(cluster, endpoint) {}

    std::string endpoint;
    EtcdConnection connection;
    // The terms of the first and the latest response on the open connection, or 0.
    uint64_t first_term = 0;
    uint64_t latest_term = 0;
    TimePoint open_time;        // Of the first response on the open connection.
    TimePoint poll_start_time;  // Of the latest poll that has ended.
    bool is_poll_requested = false;
    std::optional<bool> was_down_at_start;  // Whether the first poll got no response at all.
    Member* idle_member = nullptr;          // Its element of `idle_members_`. Null in those.
  };

  void poll_member(Member& member, const std::stop_token& stop_token);
  bool has_majority_kept_running(uint64_t old_term, uint64_t new_term);
  /// Whether the connection of `member` has been open since a time at which no restore had been missed.
  [[nodiscard]] bool is_trusted(const Member& member) const;
  /// Advances `confirmed_time_` to the time until which most members have answered on trusted connections.
  void extend_confirmed_time();
  bool has_own_proof_of_no_restore();
  /// Returns false while another manager may still answer. Calls `handle_restart` if none does.
  bool challenge_peers(EtcdKeyspace& keyspace, const std::function<void()>& handle_restart);
  /// False if this manager has started together with most members, so that no other manager can have a proof.
  [[nodiscard]] bool may_peer_have_proof() const;

  std::string key_prefix_;
  bool may_have_proxy_;
  bool has_confirmed_term_ = false;
  uint64_t unproven_term_ = 0;
  TimePoint unproven_term_time_;  // When this manager first read it.
  std::string challenge_;         // The token whose answer this manager awaits.
  TimePoint challenge_time_;
  mutable std::mutex mutex_;  // Guards `confirmed_time_`, and the members except for their connections.
  TimePoint confirmed_time_;  // Every earlier restore has been recorded.
  SteadyCondition changed_;
  std::deque<Member> members_;
  std::deque<Member> idle_members_;  // Polled only to connect, for a proof, and when the other connection is new.
  std::vector<std::jthread> threads_;
};

}  // namespace chainps
