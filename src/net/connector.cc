#include "net/connector.h"

#include <algorithm>
#include <thread>

namespace chainps {
namespace {
constexpr size_t kMaxStartsPerIteration = 32;
/// Linux repeats a lost SYN only after 1 s, when the managers already consider a chain link broken. A new socket is
/// quicker. The last attempt is left to the kernel, so a path with a longer round trip still connects.
constexpr Duration kSynTimeout = 200ms;
constexpr uint32_t kMaxRestartCount = 3;
}  // namespace

TimePoint Connector::get_next_deadline() const {
  if (!queue_.empty()) return {};
  const TimePoint deadline = handshakes_.get_next_deadline();
  return started_attempts_.empty() ? deadline : std::min(deadline, started_attempts_.front().restart_time);
}

void Connector::run_due_attempts(TimePoint now) {
  handshakes_.expire_handshakes(now);
  restart_unanswered_attempts(now);
  for (size_t count = std::min(queue_.size(), kMaxStartsPerIteration); count > 0; --count) {
    Attempt attempt = std::move(queue_.front());
    queue_.pop_front();
    start_attempt(std::move(attempt));
  }
}

void Connector::restart_unanswered_attempts(TimePoint now) {
  for (; !started_attempts_.empty() && started_attempts_.front().restart_time <= now; started_attempts_.pop_front()) {
    StartedAttempt& started = started_attempts_.front();
    if (!handshakes_.cancel_if_unconnected(started.handshake_token)) continue;
    ++started.attempt.restart_count;
    queue_.push_back(std::move(started.attempt));
  }
}

void Connector::start_attempt(Attempt attempt) {
  try {
    if (attempt.addresses.empty()) {
      const HostPort name = HostPort::parse(attempt.endpoint.address);
      const std::optional address = resolve_numeric_address(name);
      if (!address) {
        resolve_in_background(name, attempt);
        return;
      }
      attempt.addresses = {*address};
    }
    connect_to_first_address(attempt);
  } catch (const ConnectionFailure& failure) {
    handle_failure(std::move(attempt), failure);
  } catch (const std::runtime_error& error) {  // An invalid address, or the limit on threads.
    handle_failure(std::move(attempt), ConnectionFailure(CloseReason::kBroken, error.what()));
  }
}

void Connector::resolve_in_background(const HostPort& name, Attempt attempt) {
  const std::string address = attempt.endpoint.address;
  if (!resolving_attempts_.contains(address)) {
    // getaddrinfo() cannot be cancelled, so the thread may outlive the loop. Its task then never runs.
    std::thread([this, tasks = tasks_, name, address] {
      try {
        tasks->post_task([this, address, results = resolve_address(name)] { handle_resolution(address, results, {}); });
      } catch (const Error& error) {
        tasks->post_task([this, address, status = error.get_status()] { handle_resolution(address, {}, status); });
      }
    }).detach();
  }
  resolving_attempts_[address].push_back(std::move(attempt));
}

void Connector::handle_resolution(const std::string& address, const std::vector<SocketAddress>& results,
                                  const Status& status) {
  const auto node = resolving_attempts_.extract(address);
  for (Attempt& attempt : node.mapped()) {
    if (status.is_ok()) {
      attempt.addresses = results;
      queue_.push_back(std::move(attempt));
    } else {
      handle_failure(std::move(attempt), ConnectionFailure(CloseReason::kBroken, status.message));
    }
  }
}

void Connector::connect_to_first_address(const Attempt& attempt) {
  Socket socket = Socket::connect_to(attempt.addresses.front());
  const uint64_t token = handshakes_.add_handshake(
      Handshake(std::move(socket), ConnectionRole::kConnector, credentials_,
                {attempt.endpoint.server,
                 attempt.endpoint.is_liveness_probe ? kLivenessThreadIndex : attempt.endpoint.thread_index}),
      [this, attempt](Handshake& handshake, const ConnectionFailure* failure) {
        if (failure != nullptr) {
          handle_failure(attempt, *failure);
        } else {
          callbacks_.handle_success(attempt.connection, std::move(handshake.get_channel()));
        }
      });
  if (attempt.restart_count < kMaxRestartCount) {
    started_attempts_.push_back({attempt, token, TimePoint::clock::now() + kSynTimeout});
  }
}

void Connector::handle_failure(Attempt attempt, const ConnectionFailure& failure) {
  const CloseReason reason = failure.get_reason();
  const bool is_unreachable = reason == CloseReason::kRefused || reason == CloseReason::kBroken;
  attempt.was_refused |= reason == CloseReason::kRefused;
  if ((is_unreachable || reason == CloseReason::kWrongServer) && attempt.addresses.size() > 1) {
    attempt.addresses.erase(attempt.addresses.begin());
    queue_.push_back(std::move(attempt));
  } else if (is_unreachable && attempt.was_refused) {
    // A name often has an address without a route, such as ::1 where IPv6 is disabled. It must not hide a refusal.
    callbacks_.handle_failure(attempt.connection, CloseReason::kRefused);
  } else {
    failure_log_.record_failure(attempt.endpoint.address, failure.what());
    callbacks_.handle_failure(attempt.connection, reason);
  }
}

}  // namespace chainps
