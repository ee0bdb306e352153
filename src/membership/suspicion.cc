#include "membership/suspicion.h"

#include <algorithm>

#include "base/log.h"
#include "base/test_hooks.h"
#include "membership/standby_return.h"

namespace chainps {
namespace {

constexpr int kJitterFactor = 3;
constexpr Duration kJitterTimeConstant = 4s;
constexpr Duration kBackoffTimeConstant = 2min;

}  // namespace

void Suspicion::record_heartbeat_gap(ServerView& server, Duration gap, TimePoint now) const {
  if (gap >= min_timeout_) server.long_gap_time = now;
  if (!server.is_available()) return;
  server.peak_jitter = std::max(server.peak_jitter, std::min(gap - kHeartbeatInterval, max_timeout_ / 2));
}

void Suspicion::record_eviction(ServerView& server, TimePoint now) const {
  if (server.get_silence(now) >= min_timeout_) server.silent_eviction_time = now;
}

void Suspicion::record_readmission(ServerView& server) const { server.backoff_timeout = 2 * get_timeout(server); }

void Suspicion::handle_tick(ServerViews& servers) {
  std::vector<Duration> jitters;
  for (auto& [id, server] : servers) {
    server.peak_jitter -= server.peak_jitter / (kJitterTimeConstant / kHeartbeatInterval);
    server.backoff_timeout -= server.backoff_timeout / (kBackoffTimeConstant / kHeartbeatInterval);
    if (server.state == ServerState::kServing) jitters.push_back(server.peak_jitter);
  }
  std::ranges::sort(jitters);
  median_jitter_ = jitters.empty() ? Duration{} : jitters[jitters.size() / 2];
}

Duration Suspicion::get_timeout(const ServerView& server) const {
  const Duration timeout = kHeartbeatInterval + kJitterFactor * std::max(server.peak_jitter, median_jitter_);
  return std::min(std::max({timeout, server.backoff_timeout, min_timeout_}), max_timeout_);
}

bool Suspicion::is_overdue(const ServerView& server, TimePoint now) const {
  return server.is_available() && server.get_silence_since_admission(now) >= get_timeout(server);
}

bool Suspicion::was_recently_silent(const ServerView& server, TimePoint now) const {
  return server.get_silence(now) >= min_timeout_ ||
         (server.long_gap_time && now - *server.long_gap_time < max_timeout_);
}

Duration Suspicion::get_eviction_timeout(const ClusterMap& map, const ServerViews& servers,
                                         const ServerView& server) const {
  bool is_costly = map.durability == Durability::kDisk;  // A catch-up rewrites the replica's file.
  for (const RangeConfig& range : map.ranges) {
    if (range.members == std::vector{server.info.id}) return max_timeout_;  // It would take a rebuild.
    const bool is_participant = range.has_member(server.info.id) || range.has_joiner(server.info.id);
    is_costly = is_costly || (is_participant && count_copied_bytes(range, servers) > 0);
  }
  return std::max(get_timeout(server), is_costly ? max_timeout_ / 2 : Duration{});
}

std::optional<ServerFailure> Suspicion::find_failure(const ClusterMap& map, const ServerViews& servers,
                                                     const ServerView& server, TimePoint now) const {
  if (!is_overdue(server, now)) return std::nullopt;
  const Duration silence = server.get_silence_since_admission(now);
  const Duration timeout = get_eviction_timeout(map, servers, server);
  if (silence < timeout) return std::nullopt;
  const auto is_witness = [&](const ThreadView& thread) {
    const auto is_silent = [&](const LinkReport& link) {
      return link.peer == server.info.id && link.silence >= timeout;
    };
    return now - thread.receive_time < timeout / 2 && std::ranges::any_of(thread.heartbeat.links, is_silent);
  };
  for (const auto& [id, neighbour] : servers) {
    if (!neighbour.is_available() || std::ranges::none_of(neighbour.threads, is_witness)) continue;
    if (silence < max_timeout_) record_probe("early_suspicion");
    return ServerFailure{server.info.id, ServerState::kEvicted,
                         fmt::format("silent for {} ms, also witnessed by {}", silence / 1ms, neighbour.info.name)};
  }
  return std::nullopt;
}

}  // namespace chainps
