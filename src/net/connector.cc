#include "net/connector.h"

#include <algorithm>

#include "base/containers.h"
#include "os/random_id.h"

namespace chainps {
namespace {

constexpr size_t kMaxAttemptsPerIteration = 32;
/// Linux repeats a lost SYN only after 1 s, when the managers already consider a chain link broken, and then backs off.
/// A new socket is quicker. The first socket stays open, so a path with a longer round trip still connects.
constexpr Duration kSynTimeout = 200ms;

/// A name often has an address without a route, such as ::1 where IPv6 is disabled. It must not hide a refusal, nor a
/// refusal the answer of a process.
int rank_failure(const ConnectionFailure& failure) {
  if (failure.get_reason() == CloseReason::kBroken) return 0;
  return failure.get_reason() == CloseReason::kRefused ? 1 : 2;
}

}  // namespace

Connector::Connector(const Credentials& credentials, Poller& poller, std::shared_ptr<TaskQueue> tasks,
                     Callbacks callbacks)
    : credentials_(credentials),
      callbacks_(std::move(callbacks)),
      names_(std::move(tasks), std::bind_front(&Connector::handle_resolution, this)),
      handshakes_(poller),
      window_(generate_random_id()) {}

void Connector::add_attempt(ConnectionId connection, const Endpoint& endpoint) {
  attempts_.emplace(connection, Attempt{endpoint});
  schedule_attempt(connection, {});
}

void Connector::cancel_attempt(ConnectionId connection) {
  const auto node = attempts_.extract(connection);
  if (node.empty()) return;
  schedule_.erase({node.mapped().due_time, connection});
  window_.remove_connection(connection);
  for (const Candidate& candidate : node.mapped().candidates) cancel_handshakes(candidate);
}

TimePoint Connector::get_next_deadline() const {
  return std::min({names_.get_next_deadline(), window_.get_next_deadline(),
                   schedule_.empty() ? TimePoint::max() : schedule_.begin()->first});
}

void Connector::run_due_attempts(TimePoint now) {
  names_.run_due_prefetch(now);
  while (const std::optional<ConnectionId> connection = window_.grant_slot(now)) {
    attempts_.at(*connection).has_unused_slot = true;
    schedule_attempt(*connection, {});
  }
  for (size_t count = std::min(schedule_.size(), kMaxAttemptsPerIteration); count > 0 && !schedule_.empty(); --count) {
    const auto [due_time, connection] = *schedule_.begin();
    if (due_time > now) return;
    try {
      advance_attempt(connection, now);
    } catch (const ConnectionFailure& failure) {
      failure_log_.record_failure(attempts_.at(connection).endpoint.address, failure);
      cancel_attempt(connection);
      callbacks_.handle_failure(connection, failure.get_reason());
    }
  }
}

void Connector::schedule_attempt(ConnectionId connection, TimePoint due_time) {
  schedule_.erase({std::exchange(attempts_.at(connection).due_time, due_time), connection});
  schedule_.emplace(due_time, connection);
}

void Connector::handle_resolution(const std::string& address) {
  const CachedName::Snapshot name = names_.get_name(address).get_snapshot();
  for (auto& [connection, attempt] : attempts_) {
    if (attempt.endpoint.address != address || !attempt.candidates.empty()) continue;
    if (name.addresses.empty()) attempt.failure.emplace(CloseReason::kBroken, name.error);
    schedule_attempt(connection, {});
  }
}

void Connector::advance_attempt(ConnectionId connection, TimePoint now) {
  Attempt& attempt = attempts_.at(connection);
  if (now >= attempt.deadline) throw ConnectionFailure(CloseReason::kBroken, "the handshake timed out");
  for (const SocketAddress& address : list_addresses(attempt)) {
    if (attempt.candidates.empty() && !try_use_slot(connection, HandshakeWindow::SocketKind::kFirst))
      return schedule_attempt(connection, TimePoint::max());
    if (find_element(attempt.candidates, address, &Candidate::address) == nullptr)
      attempt.candidates.push_back({address, now});
  }
  // A refusal confirms a crash, so it does not wait long for an address that drops packets.
  const bool was_answered = attempt.failure && attempt.failure->get_reason() != CloseReason::kBroken;
  const auto may_succeed = [&](const Candidate& candidate) {
    return !candidate.has_failed &&
           (!was_answered || now < candidate.start_time + kSynTimeout || is_connected(candidate));
  };
  if (attempt.failure && std::ranges::none_of(attempt.candidates, may_succeed))
    throw ConnectionFailure(*attempt.failure);
  schedule_attempt(connection, now + kSynTimeout);
  if (!attempt.candidates.empty()) attempt.deadline = std::min(attempt.deadline, now + HandshakePool::kTimeout);
  for (size_t index = 0; index < attempt.candidates.size(); ++index) advance_candidate(connection, index);
}

/// Returns the addresses that `attempt` should be trying by now. There are none during the name's first query.
std::vector<SocketAddress> Connector::list_addresses(const Attempt& attempt) try {
  if (attempt.candidates.empty() && attempt.failure) return {};
  CachedName& name = names_.get_name(attempt.endpoint.address);
  std::vector<SocketAddress> addresses = name.get_snapshot().addresses;
  if (attempt.candidates.empty() && !addresses.empty()) return {addresses.front()};
  name.refresh_addresses();
  return addresses;
} catch (const Error& error) {
  throw ConnectionFailure(CloseReason::kBroken, error.what());
}

bool Connector::try_use_slot(ConnectionId connection, HandshakeWindow::SocketKind kind) {
  // Servers and managers are few, and a delay of their connections could cause an eviction.
  if (!credentials_.is_worker || std::exchange(attempts_.at(connection).has_unused_slot, false)) return true;
  window_.request_slot(connection, kind);
  return false;
}

void Connector::advance_candidate(ConnectionId connection, size_t candidate_index) try {
  Attempt& attempt = attempts_.at(connection);
  Candidate& candidate = attempt.candidates[candidate_index];
  if (candidate.has_failed || is_connected(candidate)) return;
  if (candidate.first_token != 0 && !try_use_slot(connection, HandshakeWindow::SocketKind::kRepeated)) return;
  uint64_t& token = candidate.first_token == 0 ? candidate.first_token : candidate.repeated_token;
  handshakes_.cancel_handshake(token);
  const Endpoint& endpoint = attempt.endpoint;
  const Destination destination{endpoint.server,
                                endpoint.is_liveness_probe ? kLivenessThreadIndex : endpoint.thread_index};
  token = handshakes_.add_handshake(
      Handshake(Socket::connect_to(candidate.address), ConnectionRole::kConnector, credentials_, destination),
      [this, connection, candidate_index](Handshake& handshake, const ConnectionFailure* failure) {
        if (failure != nullptr) return handle_failure(connection, candidate_index, *failure);
        handle_success(connection, candidate_index, std::move(handshake.get_channel()));
      });
} catch (const ConnectionFailure& failure) {
  handle_failure(connection, candidate_index, failure);
}

void Connector::handle_success(ConnectionId connection, size_t candidate_index, Channel channel) {
  const Attempt& attempt = attempts_.at(connection);
  const Candidate& candidate = attempt.candidates[candidate_index];
  names_.get_name(attempt.endpoint.address).prefer_address(candidate.address);
  window_.record_handshake(TimePoint::clock::now() - candidate.start_time);
  cancel_attempt(connection);
  callbacks_.handle_success(connection, std::move(channel));
}

void Connector::handle_failure(ConnectionId connection, size_t candidate_index, const ConnectionFailure& failure) {
  Attempt& attempt = attempts_.at(connection);
  attempt.candidates[candidate_index].has_failed = true;
  cancel_handshakes(attempt.candidates[candidate_index]);
  if (!attempt.failure || rank_failure(failure) > rank_failure(*attempt.failure)) attempt.failure = failure;
  schedule_attempt(connection, {});
}

bool Connector::is_connected(const Candidate& candidate) {
  return handshakes_.is_connected(candidate.first_token) || handshakes_.is_connected(candidate.repeated_token);
}

void Connector::cancel_handshakes(const Candidate& candidate) {
  handshakes_.cancel_handshake(candidate.first_token);
  handshakes_.cancel_handshake(candidate.repeated_token);
}

}  // namespace chainps
