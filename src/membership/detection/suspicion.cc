#include "membership/detection/suspicion.h"

#include <algorithm>

#include "base/log.h"
#include "base/test_hooks.h"
#include "membership/decision/former_member_return.h"

namespace chainps {
namespace {

constexpr int kJitterFactor = 3;
constexpr Duration kJitterTimeConstant = 4s;
constexpr Duration kPredictionTimeConstant = 1s;
constexpr Duration kBackoffTimeConstant = 2min;
/// A server that returns this soon after it was evicted for silence was merely late.
constexpr Duration kMaxShortAbsence = 5s;
constexpr Duration kCommonBackoffTimeConstant = 10min;
/// A start, a resize or the failure of a zone changes the states of at least this many servers in a row. Their maps,
/// handshakes and copies delay all servers at once, before the measured jitter can show it.
constexpr size_t kMinBurstChangeCount = 16;
constexpr Duration kBurstTimeout = 3s;
/// From this many servers on, the jitter of the worst sixteenth applies to all, instead of that of the median: with
/// more servers, a rare delay happens to some server more often.
constexpr size_t kMinTailJitterCount = 32;
/// In an overloaded cluster of that size, the longest silence of a live server is up to this multiple of the median's.
constexpr int kOverloadJitterFactor = 10;
/// A thread that waits for a CPU all the time is expected to be this late. Hosts take CPU time in bursts.
constexpr Duration kStarvedThreadJitter = 3 * kHeartbeatInterval;

/// Returns the jitter that the latest reports of `server` let expect, before any heartbeat has been late. A packet that
/// is lost takes another round trip. The fastest link counts, so that a failed neighbour extends no timeout.
Duration predict_jitter(const ServerView& server) {
  Duration jitter{};
  std::optional<Duration> min_lag;
  for (const ThreadView& thread : server.threads) {
    const ThreadLoad& load = thread.heartbeat.load;
    const uint32_t cpu_wait_percent = load.busy_percent - std::min(load.busy_percent, load.cpu_percent);
    jitter = std::max(jitter, kStarvedThreadJitter * cpu_wait_percent / 100);
    for (const LinkReport& link : thread.heartbeat.links) {
      const Duration lag = std::max(link.path_delay, link.lag - link.silence);
      min_lag = std::min(min_lag.value_or(lag), lag);
    }
  }
  return std::max(jitter, min_lag.value_or(Duration{}));
}

}  // namespace

void Suspicion::record_heartbeat_gap(ServerView& server, Duration gap, TimePoint now) const {
  if (gap >= min_timeout_) server.long_gap_time = now;
  if (!server.is_available()) return;
  server.peak_jitter = std::max(server.peak_jitter, std::min(gap - kHeartbeatInterval, max_timeout_ / 2));
}

void Suspicion::record_eviction(ServerView& server, TimePoint now) const {
  if (server.get_silence(now) >= min_timeout_ && !is_bug_seeded("evicted_server_stays_heard"))
    server.silent_eviction_time = now;
  server.eviction_timeout = was_recently_silent(server, now) ? get_timeout(server) : Duration{};
  server.eviction_time = now;
}

void Suspicion::record_readmission(ServerView& server, TimePoint now) {
  if (!is_bug_seeded("no_timeout_backoff")) server.backoff_timeout = 2 * get_timeout(server);
  // In a large cluster, the next server to be late is another one.
  if (is_large_cluster_ && now - server.eviction_time < kMaxShortAbsence && !is_bug_seeded("no_common_backoff"))
    common_backoff_timeout_ = std::clamp(2 * server.eviction_timeout, common_backoff_timeout_, max_timeout_);
}

void Suspicion::record_state_change(ServerId server, TimePoint now) {
  if (now - std::exchange(last_change_time_, now) >= kBurstTimeout) changed_servers_.clear();
  if (changed_servers_.size() >= kMinBurstChangeCount) return;
  changed_servers_.insert(server);
  burst_start_time_ = now;
}

void Suspicion::handle_tick(ServerViews& servers) {
  std::vector<Duration> jitters;
  for (auto& [id, server] : servers) {
    if (!is_bug_seeded("jitter_never_decays"))
      server.peak_jitter -= server.peak_jitter / (kJitterTimeConstant / kHeartbeatInterval);
    server.peak_predicted_jitter -= server.peak_predicted_jitter / (kPredictionTimeConstant / kHeartbeatInterval);
    if (!is_bug_seeded("jitter_is_not_predicted")) {
      server.peak_predicted_jitter =
          std::max(server.peak_predicted_jitter, std::min(predict_jitter(server), max_timeout_ / 2));
    }
    if (!is_bug_seeded("backoff_never_decays"))
      server.backoff_timeout -= server.backoff_timeout / (kBackoffTimeConstant / kHeartbeatInterval);
    if (server.state == ServerState::kServing) jitters.push_back(server.peak_jitter);
  }
  is_large_cluster_ = jitters.size() >= kMinTailJitterCount;
  common_backoff_timeout_ -= common_backoff_timeout_ / (kCommonBackoffTimeConstant / kHeartbeatInterval);
  const auto common = jitters.begin() + std::ssize(jitters) * (is_large_cluster_ ? 15 : 8) / 16;
  std::ranges::nth_element(jitters, common);
  common_jitter_ = jitters.empty() ? Duration{} : *common;
  overload_timeout_ = {};
  if (!is_large_cluster_ || is_bug_seeded("overload_is_ignored")) return;
  const auto median = jitters.begin() + std::ssize(jitters) / 2;
  std::nth_element(jitters.begin(), median, common);
  overload_timeout_ = kOverloadJitterFactor * *median;
}

Duration Suspicion::get_timeout(const ServerView& server) const {
  const Duration jitter = std::max(is_bug_seeded("own_jitter_is_ignored") ? Duration{} : server.peak_jitter,
                                   is_bug_seeded("median_jitter_is_ignored") ? Duration{} : common_jitter_);
  const Duration timeout = kHeartbeatInterval + kJitterFactor * std::max(jitter, server.peak_predicted_jitter);
  return std::min(std::max({timeout, server.backoff_timeout, common_backoff_timeout_, min_timeout_}), max_timeout_);
}

bool Suspicion::is_overdue(const ServerView& server, TimePoint now) const {
  return server.is_available() &&
         server.get_silence_since_admission(now) >= std::max(get_timeout(server), overload_timeout_);
}

bool Suspicion::was_recently_silent(const ServerView& server, TimePoint now) const {
  if (is_bug_seeded("silent_server_is_quarantined")) return false;
  return server.get_silence(now) >= min_timeout_ ||
         (server.long_gap_time && now - *server.long_gap_time < max_timeout_);
}

Duration Suspicion::get_eviction_timeout(const ClusterMap& map, const ServerViews& servers, const ServerView& server,
                                         bool has_other_failure, TimePoint now) const {
  if (server.is_congested()) return kCongestedSilenceFactor * max_timeout_;
  // Invariant: the load of a burst causes no early suspicion, which would prolong it. An earlier silence is not its
  // effect.
  if (changed_servers_.size() >= kMinBurstChangeCount && now - last_change_time_ < kBurstTimeout &&
      now - server.get_silence_since_admission(now) >= burst_start_time_)
    return max_timeout_;
  bool is_costly = map.durability == Durability::kDisk;  // A catch-up rewrites the replica's file.
  for (const uint32_t range_index : server.range_indexes) {
    const RangeConfig& range = map.ranges[range_index];
    if (range.members.size() == 1 && range.has_member(server.info.id) &&
        !is_bug_seeded("sole_member_gets_short_timeout"))
      return max_timeout_;  // It would take a rebuild.
    const bool is_participant = range.has_member(server.info.id) || range.has_joiner(server.info.id);
    is_costly = is_costly || (is_participant && count_copied_bytes(range, servers) > 0);
  }
  if (is_costly && !is_bug_seeded("costly_eviction_gets_short_timeout"))
    return std::max(get_timeout(server), max_timeout_ / 2);
  // Servers that fail together are due a few milliseconds apart. Two maps would make every client resend twice.
  const Duration timeout = get_timeout(server);
  const bool is_shortened = has_other_failure && timeout < max_timeout_ && !is_bug_seeded("one_eviction_per_map");
  return is_shortened ? timeout - timeout / 4 : timeout;
}

std::vector<ServerFailure> Suspicion::list_failures(const ClusterMap& map, const ServerViews& servers,
                                                    TimePoint now) const {
  ServerIndex index(servers);
  const auto has_failed = [&](const auto& entry) {
    return find_failure(map, servers, index, entry.second, /*has_other_failure=*/false, now).has_value();
  };
  std::vector<ServerFailure> failures;
  if (std::ranges::none_of(servers, has_failed)) return failures;
  for (const auto& [id, server] : servers) {
    if (auto failure = find_failure(map, servers, index, server, /*has_other_failure=*/true, now))
      failures.push_back(*std::move(failure));
  }
  return failures;
}

std::optional<ServerFailure> Suspicion::find_failure(const ClusterMap& map, const ServerViews& servers,
                                                     ServerIndex& index, const ServerView& server,
                                                     bool has_other_failure, TimePoint now) const {
  const Duration silence = server.get_silence_since_admission(now);
  if (!server.is_available() || server.is_presumed_dead() || silence <= kHeartbeatInterval) return std::nullopt;
  if (silence >= min_timeout_ && !is_overdue(server, now))
    record_probe(server.backoff_timeout > silence ? "timeout_backed_off" : "timeout_follows_jitter");
  const Duration timeout =
      std::max(get_eviction_timeout(map, servers, server, has_other_failure, now), overload_timeout_);
  if (silence < timeout) return std::nullopt;
  const auto is_witness = [&](const ThreadView& thread) {
    const auto is_silent = [&](const LinkReport& link) {
      return link.peer == server.info.id && link.silence >= timeout;
    };
    return now - thread.receive_time < timeout / 2 && std::ranges::any_of(thread.heartbeat.links, is_silent);
  };
  for (const ServerView* neighbour : index.list_link_reporters(server.info.id)) {
    if (!neighbour->is_available() || std::ranges::none_of(neighbour->threads, is_witness)) continue;
    if (silence < max_timeout_) record_probe("early_suspicion");
    if (!is_overdue(server, now)) record_probe("joint_eviction");
    return ServerFailure{server.info.id, ServerState::kEvicted,
                         fmt::format("silent for {} ms, also witnessed by {}", silence / 1ms, neighbour->info.name)};
  }
  return std::nullopt;
}

}  // namespace chainps
