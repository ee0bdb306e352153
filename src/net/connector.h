#pragma once

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "net/failure_log.h"
#include "net/handshake_pool.h"
#include "net/handshake_window.h"
#include "net/name_cache.h"

namespace chainps {

/// Turns endpoints into channels for one loop.
///
/// An attempt starts with the cached address that worked last. Once that has failed or is overdue, the attempt
/// refreshes the name and runs handshakes with all addresses at once. The first to complete wins.
/// In a worker, an attempt's first socket and each repeated one wait for a slot of the HandshakeWindow.
class Connector {
 public:
  struct Callbacks {
    std::function<void(ConnectionId, Channel)> handle_success;
    std::function<void(ConnectionId, CloseReason)> handle_failure;
  };

  Connector(const Credentials& credentials, Poller& poller, std::shared_ptr<TaskQueue> tasks, Callbacks callbacks);

  /// Unless the attempt is cancelled, exactly one callback follows, never from inside this call.
  void add_attempt(ConnectionId connection, const Endpoint& endpoint);
  /// Ignores a connection that has no attempt.
  void cancel_attempt(ConnectionId connection);
  NameCache& get_names() { return names_; }
  void handle_event(uint64_t token) { handshakes_.handle_event(token); }
  /// Advances a bounded number of attempts.
  void run_due_attempts(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const;

 private:
  /// One address of an attempt, with the tokens of its handshakes.
  struct Candidate {
    SocketAddress address;
    TimePoint start_time;
    uint64_t first_token = 0;
    uint64_t repeated_token = 0;
    bool has_failed = false;
  };
  struct Attempt {
    Endpoint endpoint;
    TimePoint due_time;
    TimePoint deadline = TimePoint::max();
    std::vector<Candidate> candidates;
    std::optional<ConnectionFailure> failure;  // The most informative one.
    bool has_unused_slot = false;
  };

  void schedule_attempt(ConnectionId connection, TimePoint due_time);
  void handle_resolution(const std::string& address);
  /// Throws a ConnectionFailure if the attempt has failed.
  void advance_attempt(ConnectionId connection, TimePoint now);
  std::vector<SocketAddress> list_addresses(const Attempt& attempt);
  /// Returns whether the attempt may open a socket. If not, it is advanced again as soon as it may.
  bool try_use_slot(ConnectionId connection, HandshakeWindow::SocketKind kind);
  void advance_candidate(ConnectionId connection, size_t candidate_index);
  void handle_success(ConnectionId connection, size_t candidate_index, Channel channel);
  void handle_failure(ConnectionId connection, size_t candidate_index, const ConnectionFailure& failure);
  bool is_connected(const Candidate& candidate);
  void cancel_handshakes(const Candidate& candidate);

  Credentials credentials_;
  Callbacks callbacks_;
  NameCache names_;
  HandshakePool handshakes_;
  HandshakeWindow window_;
  std::map<ConnectionId, Attempt> attempts_;
  std::set<std::pair<TimePoint, ConnectionId>> schedule_;  // One entry per attempt.
  FailureLog failure_log_;
};

}  // namespace chainps
