#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "net/failure_log.h"
#include "net/handshake_pool.h"
#include "net/task_queue.h"

namespace chainps {

/// Turns endpoints into channels for one loop: resolves the name, tries each of its addresses and runs the handshake.
class Connector {
 public:
  struct Callbacks {
    std::function<void(ConnectionId, Channel)> handle_success;
    std::function<void(ConnectionId, CloseReason)> handle_failure;
  };

  Connector(const Credentials& credentials, Poller& poller, std::shared_ptr<TaskQueue> tasks, Callbacks callbacks)
      : credentials_(credentials), tasks_(std::move(tasks)), callbacks_(std::move(callbacks)), handshakes_(poller) {}

  /// Exactly one callback follows, never from inside this call.
  void add_attempt(ConnectionId connection, const Endpoint& endpoint) { queue_.push_back({connection, endpoint}); }
  void handle_event(uint64_t token) { handshakes_.handle_event(token); }
  /// Times out old attempts and starts a bounded number of new ones.
  void run_due_attempts(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const;

 private:
  struct Attempt {
    ConnectionId connection{};
    Endpoint endpoint;
    std::vector<SocketAddress> addresses;  // Those that have not failed. Empty until resolved.
    bool was_refused = false;
    uint32_t restart_count = 0;
  };
  struct StartedAttempt {
    Attempt attempt;
    uint64_t handshake_token = 0;
    TimePoint restart_time;
  };

  void restart_unanswered_attempts(TimePoint now);
  void start_attempt(Attempt attempt);
  void resolve_in_background(const HostPort& name, Attempt attempt);
  void handle_resolution(const std::string& address, const std::vector<SocketAddress>& results, const Status& status);
  void connect_to_first_address(const Attempt& attempt);
  void handle_failure(Attempt attempt, const ConnectionFailure& failure);

  Credentials credentials_;
  std::shared_ptr<TaskQueue> tasks_;
  Callbacks callbacks_;
  HandshakePool handshakes_;
  std::deque<Attempt> queue_;
  std::deque<StartedAttempt> started_attempts_;  // By restart_time. Includes those that have since finished.
  std::map<std::string, std::vector<Attempt>> resolving_attempts_;  // By address: they share one DNS query.
  FailureLog failure_log_;
};

}  // namespace chainps
