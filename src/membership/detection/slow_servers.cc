#include "membership/detection/slow_servers.h"

#include <algorithm>
#include <functional>

#include "base/log.h"
#include "base/test_hooks.h"
#include "base/units.h"
#include "membership/decision/move_budget.h"
#include "membership/detection/server_speed.h"

namespace chainps {
namespace {

/// A push may leave one server three times, so this delay takes it to about 50 ms.
constexpr double kSlowDelayMs = 15;
/// Applies while a link lags by over twice the delay. The network is then saturated, and its buffers add delay.
constexpr double kSlowDelayUnderBacklogMs = 40;
/// A push then waits for a retransmission timeout more often than its 99th percentile tolerates.
constexpr double kSlowLossPercent = 0.4;
/// Waiting for a CPU does harm only if a thread is also saturated, or the server's links lag.
constexpr double kSlowCpuWaitPercent = 30;
constexpr double kSaturatedThreadPercent = 85;
constexpr double kHarmfulLagMs = 10;
/// A slow server must be this many times worse than the baseline.
constexpr double kSlowOutlierFactor = 4;

/// A server with this many times the baseline's load has a hot range, unless any server could carry that load.
constexpr double kHotLoadFactor = 1.5;
constexpr double kLightCpuPercent = 25;
constexpr double kLightBytesPerSecond = 8 * kMiB;

constexpr Duration kSlowServerTimeout = 2s;
/// Time with this lag counts double, because the calls that wait for the eviction must end within 2 s.
constexpr double kSevereLagMs = 200;
/// Below the timeout, because another manager may reach that first.
constexpr Duration kMinExcludedSlowTime = kSlowServerTimeout / 2;
constexpr Duration kMinExclusion = 30s;
constexpr Duration kMaxExclusion = 30min;
constexpr int kExclusionDecayDivisor = 16;

bool has_hot_range(const ServerSpeed& speed, const ServerSpeed& baseline) {
  return speed.cpu_percent >= kSaturatedThreadPercent ||
         speed.total_cpu_percent > std::max(kLightCpuPercent, kHotLoadFactor * baseline.total_cpu_percent) ||
         speed.link_bytes_per_second > std::max(kLightBytesPerSecond, kHotLoadFactor * baseline.link_bytes_per_second);
}

/// On a busy machine the server with the most work waits longest for a CPU, and so would its replacement. The waits of
/// nearly idle peers are not comparable even in proportion to their work, because the scheduler prefers such threads.
bool is_cpu_wait_explained_by_work(const ServerSpeed& speed, const ServerSpeed& baseline) {
  constexpr double kResolutionPercent = 1;  // Of ThreadLoad.
  return speed.cpu_percent > kHotLoadFactor * std::max(baseline.cpu_percent, kResolutionPercent) &&
         !is_bug_seeded("cpu_wait_ignores_work");
}

/// Returns an empty string unless `speed` is slow, and much slower than `baseline`.
std::string describe_slowness(const ServerSpeed& speed, const ServerSpeed& baseline) {
  const auto is_outlier = [&](double ServerSpeed::* field, double limit) {
    return speed.*field >= limit &&
           (speed.*field >= kSlowOutlierFactor * baseline.*field || is_bug_seeded("slowness_needs_no_outlier"));
  };
  const bool is_harmful = speed.busy_percent >= kSaturatedThreadPercent || speed.smoothed_lag_ms >= kHarmfulLagMs ||
                          is_bug_seeded("harmless_cpu_wait_is_slow");
  if (is_harmful && is_outlier(&ServerSpeed::cpu_wait_percent, kSlowCpuWaitPercent)) {
    return fmt::format("it is slow: it waits for a CPU {:.0f}% of the time, and its peers {:.0f}%",
                       speed.cpu_wait_percent, baseline.cpu_wait_percent);
  }
  const bool has_backlog =
      std::max(speed.lag_ms, speed.smoothed_lag_ms) > 2 * speed.delay_ms && !is_bug_seeded("network_buffers_are_slow");
  if (is_outlier(&ServerSpeed::delay_ms, has_backlog ? kSlowDelayUnderBacklogMs : kSlowDelayMs)) {
    return fmt::format("it is slow: its round trips take {:.1f} ms, and those of its peers {:.1f} ms", speed.delay_ms,
                       baseline.delay_ms);
  }
  if (is_outlier(&ServerSpeed::loss_percent, kSlowLossPercent)) {
    return fmt::format("it is slow: it loses {:.1f}% of its packets, and its peers {:.1f}%", speed.loss_percent,
                       baseline.loss_percent);
  }
  return {};
}

/// Returns an empty string unless a spare would be faster than `server`.
std::string diagnose_slow_server(const SpeedSurvey& survey, ServerId server) {
  const auto speed = survey.get_speeds().find(server);
  // The empty baseline saves computing a real one for each fast server.
  if (speed == survey.get_speeds().end() || describe_slowness(speed->second, {}).empty()) return {};
  const std::optional<ServerSpeed> baseline = survey.compute_baseline(server);
  if (!baseline) return {};
  if (baseline->busy_percent >= kSaturatedThreadPercent && !is_bug_seeded("overload_is_slow")) return {};
  if (has_hot_range(speed->second, *baseline) && !is_bug_seeded("hot_range_is_slow")) return {};
  ServerSpeed unexplained_speed = speed->second;
  if (is_cpu_wait_explained_by_work(speed->second, *baseline)) unexplained_speed.cpu_wait_percent = 0;
  return describe_slowness(unexplained_speed, *baseline);
}

bool has_all_participants(const ClusterMap& map) {
  const auto is_available = std::bind_front(&ClusterMap::is_available, &map);
  return std::ranges::all_of(map.ranges, [&](const RangeConfig& range) {
    return std::ranges::any_of(range.members, is_available) &&
           std::ranges::count_if(range.list_participants(), is_available) >= map.replica_count;
  });
}

}  // namespace

void SlowServerDetector::handle_tick(TimePoint now, Duration interval) {
  std::erase_if(records_, [this](const auto& entry) { return !servers_.contains(entry.first); });
  exclusion_ -= std::min(exclusion_, interval / kExclusionDecayDivisor);
  const SpeedSurvey survey(servers_, report_lifetime_, now);
  for (const auto& [id, server] : servers_) {
    Record& record = records_[id];
    if (!server.is_available()) {
      update_evicted_server(id, record, interval);
      continue;
    }
    record.remaining_exclusion = {};
    record.is_replaced = record.is_replaced && server.state == ServerState::kSpare;
    if (std::string reason = diagnose_slow_server(survey, id); !reason.empty() && can_replace(id)) {
      const bool is_severe =
          survey.get_speeds().at(id).lag_ms >= kSevereLagMs && !is_bug_seeded("severe_lag_is_ignored");
      record.slow_time = std::min(record.slow_time + (is_severe ? 2 : 1) * interval, kSlowServerTimeout);
      record.reason = std::move(reason);
    } else if (!is_bug_seeded("slow_time_never_falls")) {
      record.slow_time -= std::min(record.slow_time, interval);
    }
  }
}

void SlowServerDetector::update_evicted_server(ServerId server, Record& record, Duration interval) {
  if (std::exchange(record.slow_time, {}) >= kMinExcludedSlowTime) {
    if (is_bug_seeded("no_exclusion_backoff")) exclusion_ = {};
    record.remaining_exclusion = exclusion_ = std::clamp(2 * exclusion_, kMinExclusion, kMaxExclusion);
    record.is_replaced = true;
  }
  // While it holds replicas, it would catch up and take its tokens back.
  if (record.remaining_exclusion > 0s && map_.count_held_ranges(server) == 0)
    record.remaining_exclusion -= std::min(record.remaining_exclusion, interval);
}

// Speed must not cost a range its second replica, nor leave the cluster with less capacity.
bool SlowServerDetector::can_replace(ServerId server) const {
  // The start of a fault may look like a silence, after which the server catches up over its slow links.
  const auto permits_eviction = [&](const RangeConfig& range) {
    return map_.is_stable(range) || (range.has_joiner(server) && range.find_former_member(server) != nullptr &&
                                     !is_bug_seeded("slow_catch_up_continues"));
  };
  if (!std::ranges::all_of(map_.ranges, permits_eviction) && !is_bug_seeded("slow_eviction_during_repair")) {
    return false;
  }
  const ShareLimits limits = compute_share_limits(map_, servers_);
  const MoveBudget budget(map_, limits);
  const auto is_sufficient_spare = [&](const ServerRecord& spare) {
    return spare.state == ServerState::kSpare && budget.has_memory_for(spare.info.id, budget.get_share(server));
  };
  return std::ranges::any_of(map_.servers, is_sufficient_spare) || is_bug_seeded("slow_eviction_without_spare");
}

std::optional<ServerFailure> SlowServerDetector::find_failure() const {
  for (const auto& [id, record] : records_) {
    if (record.slow_time < kSlowServerTimeout || !map_.is_available(id) || !can_replace(id)) continue;
    record_probe("slow_server_evicted");
    return ServerFailure{id, ServerState::kEvicted, record.reason};
  }
  return std::nullopt;
}

std::string SlowServerDetector::describe_exclusion(ServerId server) const {
  const auto entry = records_.find(server);
  if (entry == records_.end() || map_.is_available(server) || is_bug_seeded("no_slow_server_exclusion")) return {};
  const Record& record = entry->second;
  if (record.remaining_exclusion == 0s && record.slow_time < kMinExcludedSlowTime) return {};
  // Invariant: an exclusion delays no repair or rebuild, because a slow replica is better than none.
  if (has_all_participants(map_) || is_bug_seeded("exclusion_blocks_repair")) return record.reason;
  record_probe("slow_server_needed");
  return {};
}

std::set<ServerId> SlowServerDetector::list_replaced_servers() const {
  std::set<ServerId> servers;
  for (const auto& [id, record] : records_) {
    if (record.is_replaced && !is_bug_seeded("slow_spare_is_forgotten")) servers.insert(id);
  }
  return servers;
}

}  // namespace chainps
