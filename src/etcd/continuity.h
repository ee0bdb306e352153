#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <optional>
#include <thread>

#include "etcd/keyspace.h"

namespace chainps {

/// Under a cluster's key prefix. The latest Raft term for which EtcdContinuity::confirm_term() has completed, as text.
inline constexpr const char* kEtcdTermKey = "etcd-term";

/// Tells an election in etcd from a restart of most of its members, whose disks may then be old images.
///
/// Either begins a new Raft term. A connection that has stayed open since the previous term proves that its member has
/// not restarted, and a majority of such members has every committed write. One thread keeps each connection.
/// A poll that times out in a partition closes its connection, so each member of the managers' own etcd has a second
/// one that stays idle.
class EtcdContinuity {
 public:
  explicit EtcdContinuity(const ClusterFile& cluster);

  /// Returns the current term once it is recorded. Before recording it, calls `handle_restart` unless it has that
  /// proof. Returns nullopt while another manager may still provide the proof. Throws kUnavailable.
  std::optional<uint64_t> confirm_term(EtcdKeyspace& keyspace, const std::function<void()>& handle_restart);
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
    TimePoint poll_start_time;  // Of the latest poll that has ended.
    bool is_poll_requested = false;
    std::optional<bool> was_down_at_start;  // Whether the first poll got no response at all.
    Member* idle_member = nullptr;          // Its element of `idle_members_`. Null in those.
  };

  void poll_member(Member& member, const std::stop_token& stop_token);
  bool has_majority_kept_running(uint64_t old_term, uint64_t new_term);
  /// False if this manager has started together with most members, so that no other manager can have a proof.
  [[nodiscard]] bool may_peer_have_proof() const;

  std::string key_prefix_;
  bool may_have_proxy_;
  bool has_confirmed_term_ = false;
  uint64_t unproven_term_ = 0;
  TimePoint unproven_term_time_;  // When this manager first read it.
  mutable std::mutex mutex_;      // Guards the members, except for their connections.
  std::condition_variable_any changed_;
  std::deque<Member> members_;
  std::deque<Member> idle_members_;  // Polled only to connect, for a proof, and when the other connection is new.
  std::vector<std::jthread> threads_;
};

}  // namespace chainps
