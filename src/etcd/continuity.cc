#include "etcd/continuity.h"

#include <algorithm>

#include "base/log.h"
#include "etcd/generation.h"

namespace chainps {
namespace {

constexpr Duration kMemberPollInterval = 500ms;
constexpr Duration kMemberReconnectInterval = 100ms;
constexpr Duration kMemberPollTimeout = 2s;
/// From the start of one poll to the end of the next.
constexpr Duration kMaxPollGap = kMemberPollInterval + kMemberPollTimeout;
constexpr Duration kOwnProofTimeout = 100ms;
/// Every running manager reads etcd twice in this time. A later proof only costs an unnecessary recovery.
constexpr Duration kPeerProofTimeout = 1s;
constexpr const char* kAnswerSuffix = " answered";

bool is_open_challenge(const std::string& record) { return !record.empty() && !record.ends_with(kAnswerSuffix); }

}  // namespace

EtcdContinuity::EtcdContinuity(const ClusterFile& cluster)
    : key_prefix_(cluster.etcd_prefix), may_have_proxy_(cluster.etcd_peers.empty()) {
  for (const std::string& endpoint : cluster.etcd_endpoints)
    members_.emplace_back(cluster, endpoint).idle_member = &idle_members_.emplace_back(cluster, endpoint);
  const auto start_thread = [this](Member& member) {
    threads_.emplace_back([this, &member](const std::stop_token& stop_token) { poll_member(member, stop_token); });
  };
  std::ranges::for_each(members_, start_thread);
  std::ranges::for_each(idle_members_, start_thread);
}

void EtcdContinuity::poll_member(Member& member, const std::stop_token& stop_token) {
  const std::stop_callback wake_thread(stop_token, [this] {
    const std::scoped_lock lock(mutex_);
    changed_.notify_all();
  });
  while (!stop_token.stop_requested()) {
    EtcdKeyspace keyspace(member.connection, key_prefix_, kMemberPollTimeout);
    const TimePoint start_time = TimePoint::clock::now();
    bool is_down = false;
    try {
      const nlohmann::json request = {{"key", keyspace.encode_key(kEtcdChallengeKey)}, {"serializable", true}};
      const std::string entry = get_range_value(keyspace.post_request("/v3/kv/range", request));
      const auto can_answer = [&] {
        const std::scoped_lock lock(mutex_);
        return is_trusted(member) && member.connection.is_open() &&
               TimePoint::clock::now() - member.poll_start_time <= kMaxPollGap;
      };
      if (is_open_challenge(entry) && can_answer()) {
        const std::string challenge = keyspace.read_value(kEtcdChallengeKey);
        if (is_open_challenge(challenge) && can_answer())
          keyspace.compare_and_swap(kEtcdChallengeKey, challenge, challenge + kAnswerSuffix);
      }
    } catch (const std::exception& error) {
      // A member refuses requests during an election.
      is_down = dynamic_cast<const EtcdRefusal*>(&error) == nullptr;
      if (is_down) member.connection.close();
    }
    std::unique_lock lock(mutex_);
    // Behind a proxy, only a failed poll reveals a restart, and a paused manager makes none.
    if (may_have_proxy_ && member.idle_member != nullptr &&
        TimePoint::clock::now() - member.poll_start_time > kMaxPollGap)
      member.first_term = member.latest_term = 0;
    member.poll_start_time = start_time;
    member.was_down_at_start = member.was_down_at_start.value_or(is_down);
    member.latest_term = std::max(member.latest_term, keyspace.get_latest_term());
    if (member.first_term == 0 && member.latest_term != 0) {
      member.first_term = member.latest_term;
      member.open_time = TimePoint::clock::now();
      // If the member has restarted, that replaces the idle connection too.
      if (member.idle_member != nullptr) member.idle_member->is_poll_requested = true;
    }
    if (!member.connection.is_open()) member.first_term = member.latest_term = 0;
    extend_confirmed_time();
    changed_.notify_all();
    const auto take_poll_request = [&] {
      return std::exchange(member.is_poll_requested, false) || stop_token.stop_requested();
    };
    if (member.idle_member == nullptr && member.first_term != 0) {
      changed_.wait(lock, take_poll_request);
    } else {
      changed_.wait_for(lock, member.first_term == 0 ? kMemberReconnectInterval : kMemberPollInterval,
                        take_poll_request);
    }
  }
}

std::vector<std::string> EtcdContinuity::list_silent_endpoints() const {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> endpoints;
  for (const Member& member : members_) {
    if (member.latest_term == 0) endpoints.push_back(member.endpoint);
  }
  return endpoints;
}

bool EtcdContinuity::has_majority_kept_running(uint64_t old_term, uint64_t new_term) {
  // Terms repeat after a rollback, so an earlier response may be that of a process that has ended since.
  const auto spans_terms = [&](const Member& member) {
    return member.first_term <= old_term && member.latest_term >= new_term &&
           member.poll_start_time >= unproven_term_time_;
  };
  // An idle connection to an HTTP proxy outlives the member. Only the managers' own etcd cannot have such a proxy,
  // because it uses mutual TLS with a private CA.
  const auto has_kept_running = [&](const Member& member) {
    return spans_terms(member) || (!may_have_proxy_ && spans_terms(*member.idle_member));
  };
  std::unique_lock lock(mutex_);
  for (Member& member : members_) member.is_poll_requested = member.idle_member->is_poll_requested = true;
  changed_.notify_all();
  return changed_.wait_for(lock, kOwnProofTimeout, [&] {
    return 2 * std::ranges::count_if(members_, has_kept_running) > std::ssize(members_);
  });
}

bool EtcdContinuity::is_trusted(const Member& member) const {
  return member.first_term != 0 && member.open_time <= confirmed_time_;
}

void EtcdContinuity::extend_confirmed_time() {
  std::vector<TimePoint> times;
  times.reserve(members_.size());
  const auto get_time = [&](const Member& member) { return is_trusted(member) ? member.poll_start_time : TimePoint{}; };
  for (const Member& member : members_) times.push_back(std::max(get_time(member), get_time(*member.idle_member)));
  std::ranges::sort(times, std::greater());
  confirmed_time_ = std::max(confirmed_time_, times[times.size() / 2]);
}

bool EtcdContinuity::has_lost_proof() const {
  const std::scoped_lock lock(mutex_);
  const auto is_untrusted = [&](const Member& member) {
    return member.first_term != 0 && !is_trusted(member) && !is_trusted(*member.idle_member);
  };
  return may_have_proxy_ && 2 * std::ranges::count_if(members_, is_untrusted) > std::ssize(members_);
}

bool EtcdContinuity::has_own_proof_of_no_restore() {
  const TimePoint start_time = TimePoint::clock::now();
  std::unique_lock lock(mutex_);
  for (Member& member : members_) member.is_poll_requested = true;
  changed_.notify_all();
  return changed_.wait_for(lock, kOwnProofTimeout, [&] { return confirmed_time_ >= start_time; });
}

// The answer repeats the token, so that a restore after the challenge cannot pass for one.
bool EtcdContinuity::challenge_peers(EtcdKeyspace& keyspace, const std::function<void()>& handle_restart) {
  std::string record = keyspace.read_value(kEtcdChallengeKey);
  const TimePoint deadline = challenge_time_ + kOwnProofTimeout + kPeerProofTimeout;
  // An earlier call may have been answered long ago, and a backup may have that answer.
  if (!challenge_.empty() && record == challenge_ + kAnswerSuffix && TimePoint::clock::now() < deadline + kMaxPollGap)
    return true;
  if (!is_open_challenge(record)) {
    const std::string token = make_generation_token();
    if (!keyspace.compare_and_swap(kEtcdChallengeKey, record, token).has_swapped) return false;
    record = token;
  }
  if (std::exchange(challenge_, record) != record) {
    challenge_time_ = TimePoint::clock::now();
    return false;
  }
  if (TimePoint::clock::now() < deadline) return false;
  write_log("no manager has stayed connected to etcd, which may have been restored meanwhile");
  handle_restart();
  keyspace.compare_and_swap(kEtcdChallengeKey, record, record + kAnswerSuffix);
  return true;
}

bool EtcdContinuity::may_peer_have_proof() const {
  const std::scoped_lock lock(mutex_);
  const auto was_down = [](const Member& member) { return member.was_down_at_start.value_or(false); };
  return has_confirmed_term_ || 2 * std::ranges::count_if(members_, was_down) <= std::ssize(members_);
}

std::optional<uint64_t> EtcdContinuity::confirm_term(EtcdKeyspace& keyspace,
                                                     const std::function<void()>& handle_restart) {
  // The managers' own etcd gets a new cluster id with every restore. This wait also lets the polls connect.
  bool is_restore_handled = !may_have_proxy_ || has_own_proof_of_no_restore();
  const TimePoint start_time = TimePoint::clock::now();
  while (true) {
    const std::string record = keyspace.read_value(kEtcdTermKey);
    const uint64_t recorded_term = std::strtoull(record.c_str(), nullptr, 10);
    const uint64_t term = keyspace.get_latest_term();
    if (term == recorded_term) {
      unproven_term_ = 0;
      if (!is_restore_handled && !challenge_peers(keyspace, handle_restart)) return std::nullopt;
      challenge_.clear();
      has_confirmed_term_ = true;
      const std::scoped_lock lock(mutex_);
      confirmed_time_ = std::max(confirmed_time_, start_time);
      return term;
    }
    if (std::exchange(unproven_term_, term) != term) unproven_term_time_ = TimePoint::clock::now();
    if (record.empty() || term < recorded_term) {
      handle_restart();
      is_restore_handled = true;
    } else if (!has_majority_kept_running(recorded_term, term)) {
      const TimePoint deadline = unproven_term_time_ + kOwnProofTimeout + kPeerProofTimeout;
      if (TimePoint::clock::now() < deadline && may_peer_have_proof()) return std::nullopt;
      write_log("most etcd members may have restarted between terms {} and {}", recorded_term, term);
      handle_restart();
      is_restore_handled = true;
    }
    keyspace.compare_and_swap(kEtcdTermKey, record, std::to_string(term));
  }
}

}  // namespace chainps
