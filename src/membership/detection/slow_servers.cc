#include "membership/detection/slow_servers.h"

#include <algorithm>
#include <functional>
#include <ranges>

#include "base/log.h"
#include "base/test_hooks.h"
#include "base/units.h"
#include "membership/decision/move_budget.h"

namespace chainps {
namespace {

/// A push may leave one server three times, so this delay takes it to about 50 ms.
constexpr double kSlowDelayMs = 15;
/// Applies while a link lags by over twice the delay. The network is then saturated, and its buffers add delay.
constexpr double kSlowDelayUnderBacklogMs = 40;
/// A push then waits for a retransmission timeout more often than its 99th percentile tolerates.
constexpr double kSlowLossPercent = 0.4;
/// A server that has shed load stays busy, so only this lag shows that waiting for a CPU does harm.
constexpr double kHarmfulLagMs = 10;
/// A server whose links together carry less is not saturated, so that its traffic explains no lag.
constexpr double kMinSaturatedBytesPerSecond = 4 * kMiB;

/// A server with this many times the baseline's load has a hot range, unless any server could carry that load.
constexpr double kHotLoadFactor = 1.5;
constexpr double kLightCpuPercent = 25;
constexpr double kLightBytesPerSecond = 8 * kMiB;

/// Other tenants of a host slow a server for seconds at a time, and a copy costs more than waiting for that to end.
constexpr Duration kSlowServerTimeout = 12s;
/// Applies to packet loss, which shedding load does not lower, and once the throughput is below kUrgentThroughputShare.
constexpr Duration kUrgentSlowServerTimeout = 2s;
/// This lag halves that timeout, because the calls that wait for the eviction must end within 2 s.
constexpr double kSevereLagMs = 200;
/// With this lag and a collapsed throughput, calls take seconds. `own_lag_ms` has already lasted for about 2 s.
constexpr double kStallingLagMs = 500;
// Shares of the cluster's throughput before the server's links began to lag.
constexpr double kUrgentThroughputShare = 2.0 / 3;
/// Below it, the cluster is faster without the server even if no spare replaces it.
constexpr double kCollapsedThroughputShare = 0.5;
constexpr double kMaxUnimpairedLagMs = 25;
/// The workers may have lowered their load, or copies may have ended, while the links lagged.
constexpr Duration kThroughputDeficitTimeConstant = 1min;

/// Begins each reason. The map stores that, so a manager that has not seen the slowness excludes the server too.
constexpr std::string_view kSlowReasonPrefix = "it is slow: ";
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

struct Slowness {
  std::string cause;
  bool is_packet_loss = false;
};

/// Returns nullopt unless `speed` is slow, and much slower than `baseline`.
std::optional<Slowness> find_slowness(const ServerSpeed& speed, const ServerSpeed& baseline) {
  const auto is_outlier = [&](double ServerSpeed::* field, double limit) {
    return speed.*field >= limit &&
           (speed.*field >= kSlowOutlierFactor * baseline.*field || is_bug_seeded("slowness_needs_no_outlier"));
  };
  const bool is_harmful =
      std::max(speed.lag_ms, speed.smoothed_lag_ms) >= kHarmfulLagMs || is_bug_seeded("harmless_cpu_wait_is_slow");
  if (is_harmful && is_outlier(&ServerSpeed::cpu_wait_percent, kSlowCpuWaitPercent)) {
    return Slowness{fmt::format("it waits for a CPU {:.0f}% of the time, and its peers {:.0f}%", speed.cpu_wait_percent,
                                baseline.cpu_wait_percent)};
  }
  if (is_outlier(&ServerSpeed::loss_percent, kSlowLossPercent)) {
    return Slowness{fmt::format("it loses {:.1f}% of its packets, and its peers {:.1f}%", speed.loss_percent,
                                baseline.loss_percent),
                    /*is_packet_loss=*/true};
  }
  const bool has_backlog =
      std::max(speed.lag_ms, speed.smoothed_lag_ms) > 2 * speed.delay_ms && !is_bug_seeded("network_buffers_are_slow");
  if (is_outlier(&ServerSpeed::delay_ms, has_backlog ? kSlowDelayUnderBacklogMs : kSlowDelayMs)) {
    return Slowness{fmt::format("its round trips take {:.1f} ms, and those of its peers {:.1f} ms", speed.delay_ms,
                                baseline.delay_ms)};
  }
  if (is_outlier(&ServerSpeed::own_lag_ms, kSlowDelayMs)) {
    return Slowness{fmt::format("its links lag by {:.0f} ms, and those of its peers {:.0f} ms", speed.own_lag_ms,
                                baseline.own_lag_ms)};
  }
  return std::nullopt;
}

/// Under overload, all requests queue at the slowest server, however small its deficit, and an eviction only moves the
/// queue. A faulty server differs in that the cluster also loses throughput. All its links count, because they share
/// its network interface.
bool is_saturated(const ServerSpeed& speed, bool has_collapsed) {
  return speed.link_bytes_per_second >= kMinSaturatedBytesPerSecond && !has_collapsed &&
         !is_bug_seeded("saturation_is_slow");
}

/// Returns nullopt unless another server would be faster than `server`, which `survey` lists.
std::optional<Slowness> diagnose_slow_server(const SpeedSurvey& survey, ServerId server, bool has_collapsed) {
  ServerSpeed speed = survey.get_speeds().at(server);
  // The empty baseline saves computing a real one for each fast server.
  if (!find_slowness(speed, {})) return std::nullopt;
  const std::optional<ServerSpeed> baseline = survey.compute_baseline(server);
  if (!baseline) return std::nullopt;
  if (baseline->busy_percent >= kSaturatedThreadPercent && !is_bug_seeded("overload_is_slow")) return std::nullopt;
  if (has_hot_range(speed, *baseline) && !is_bug_seeded("hot_range_is_slow")) return std::nullopt;
  if (is_cpu_wait_explained_by_work(speed, *baseline)) speed.cpu_wait_percent = 0;
  if (is_saturated(speed, has_collapsed)) speed.own_lag_ms = 0;
  return find_slowness(speed, *baseline);
}

/// Returns how many of `slow_servers`, which include `server`, lag at least half as much as it does. Every step waits
/// for the slowest server, so replacing only some of those gains little.
size_t count_equally_slow_servers(const SpeedSurvey& survey, const std::map<ServerId, Slowness>& slow_servers,
                                  ServerId server) {
  if (is_bug_seeded("other_slow_servers_are_ignored")) return 1;
  const auto get_lag_ms = [&](ServerId id) { return survey.get_speeds().at(id).smoothed_lag_ms; };
  return std::ranges::count_if(std::views::keys(slow_servers),
                               [&](ServerId other) { return 2 * get_lag_ms(other) >= get_lag_ms(server); });
}

/// Whether requests wait in the logs of the ranges of `server`. The throughput also falls when the workers stop.
bool has_pending_requests(const ClusterMap& map, const ServerViews& servers, ServerId server) {
  return std::ranges::any_of(map.ranges, [&](const RangeConfig& range) {
    const ReplicaReport* head =
        range.has_member(server) ? servers.at(range.members.front()).find_report(range) : nullptr;
    return head != nullptr && head->last_index > head->applied_index + 1;  // One may be a time entry.
  });
}

Duration choose_slow_server_timeout(const ServerSpeed& speed, bool is_urgent) {
  if (!is_urgent && !is_bug_seeded("slowness_is_always_urgent")) return kSlowServerTimeout;
  const bool is_severe = speed.lag_ms >= kSevereLagMs && !is_bug_seeded("severe_lag_is_ignored");
  return kUrgentSlowServerTimeout / (is_severe ? 2 : 1);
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
  const SpeedSurvey survey(servers_, failure_timeout_, now);
  const double throughput = survey.compute_throughput();
  const auto has_throughput_below = [&](double share, const Record& record) {
    return throughput < share * record.unimpaired_throughput;
  };
  std::map<ServerId, Slowness> slow_servers;
  for (const auto& [id, speed] : survey.get_speeds()) {
    Record& record = records_[id];
    const bool is_impaired = std::max(speed.lag_ms, speed.smoothed_lag_ms) >= kMaxUnimpairedLagMs;
    const double deficit = is_impaired ? std::max(record.unimpaired_throughput - throughput, 0.0) : 0;
    record.unimpaired_throughput = throughput + deficit - deficit * interval / kThroughputDeficitTimeConstant;
    if (auto slowness = diagnose_slow_server(survey, id, has_throughput_below(kCollapsedThroughputShare, record)))
      slow_servers.emplace(id, *std::move(slowness));
  }
  for (const auto& [id, server] : servers_) {
    Record& record = records_[id];
    record.is_due = false;
    if (!server.is_available()) {
      update_evicted_server(id, record, now, interval);
      continue;
    }
    record.remaining_exclusion = {};
    record.is_replaced = record.is_replaced && server.state == ServerState::kSpare;
    if (const auto slowness = slow_servers.find(id); slowness != slow_servers.end()) {
      const ServerSpeed& speed = survey.get_speeds().at(id);
      const size_t slow_count = count_equally_slow_servers(survey, slow_servers, id);
      const bool has_spare = count_replacements(id) >= slow_count;
      const bool has_collapsed = has_throughput_below(kCollapsedThroughputShare, record);
      const bool is_faulty = speed.own_lag_ms > 0 && !is_saturated(speed, has_collapsed);
      const bool is_stalling = has_collapsed && speed.own_lag_ms > 0 && speed.lag_ms >= kStallingLagMs &&
                               has_pending_requests(map_, servers_, id);
      if (!is_needed(id, is_stalling) && (has_spare || (is_faulty && slow_count == 1 && can_redistribute(id)))) {
        const bool limits_throughput =
            has_throughput_below(kUrgentThroughputShare, record) && has_pending_requests(map_, servers_, id);
        const bool is_urgent = has_spare && (slowness->second.is_packet_loss || limits_throughput);
        record.slow_time = std::min(record.slow_time + interval, kSlowServerTimeout);
        record.is_due = is_stalling || record.slow_time >= choose_slow_server_timeout(speed, is_urgent);
        record.reason = fmt::format("{}{}", kSlowReasonPrefix, slowness->second.cause);
        continue;
      }
    }
    if (!is_bug_seeded("slow_time_never_falls")) record.slow_time -= std::min(record.slow_time, interval);
  }
  verdict_map_version_ = map_.version;
}

bool SlowServerDetector::has_slow_verdict(ServerId server) const {
  const ServerRecord* record = map_.find_server(server);
  return record != nullptr && record->state == ServerState::kEvicted &&
         record->failure_reason.starts_with(kSlowReasonPrefix);
}

// An eviction for another reason keeps `slow_time`, because a slow server also falls silent now and then.
void SlowServerDetector::update_evicted_server(ServerId server, Record& record, TimePoint now, Duration interval) {
  if (!record.is_replaced && has_slow_verdict(server)) {
    if (is_bug_seeded("no_exclusion_backoff")) exclusion_ = {};
    exclusion_ = std::clamp(2 * exclusion_, kMinExclusion, kMaxExclusion);
    record = {.reason = map_.find_server(server)->failure_reason,
              .remaining_exclusion = exclusion_,
              .is_replaced = true,
              .eviction_time = now};
  }
  // While it holds replicas, it would catch up and take its tokens back.
  if (record.remaining_exclusion > 0s && map_.count_held_ranges(server) == 0)
    record.remaining_exclusion -= std::min(record.remaining_exclusion, interval);
}

// Invariant: an exclusion delays no repair or rebuild, because a slow replica is better than none. Nor does it leave
// the share of a failed server to the others, which may lack the capacity. A spare would have filled that vacancy.
bool SlowServerDetector::is_needed(ServerId server, bool may_replace_slow_server) const {
  const auto get_eviction_time = [&](ServerId id) {
    const auto record = records_.find(id);
    const bool is_recorded = record != records_.end() && record->second.is_replaced && has_slow_verdict(id);
    return is_recorded ? record->second.eviction_time : TimePoint::max();
  };
  const auto is_vacancy = [&](ServerId other) {
    // Of two slow servers, the one that was evicted first returns. The fault has probably moved.
    if (may_replace_slow_server && get_eviction_time(other) < get_eviction_time(server)) return false;
    const auto view = servers_.find(other);
    return other != server && (view == servers_.end() || view->second.state != ServerState::kServing);
  };
  if (is_bug_seeded("exclusion_blocks_repair")) return false;
  return !has_all_participants(map_) ||
         (std::ranges::any_of(map_.ring, is_vacancy) && !is_bug_seeded("exclusion_leaves_vacancy"));
}

// Speed must not cost a range its second replica.
size_t SlowServerDetector::count_replacements(ServerId server) const {
  if (is_bug_seeded("slow_eviction_without_spare")) return SIZE_MAX;
  // The start of a fault may look like a silence, after which the server catches up over its slow links.
  const auto permits_eviction = [&](const RangeConfig& range) {
    return map_.is_stable(range) || (range.has_joiner(server) && range.find_former_member(server) != nullptr &&
                                     !is_bug_seeded("slow_catch_up_continues"));
  };
  if (!std::ranges::all_of(map_.ranges, permits_eviction) && !is_bug_seeded("slow_eviction_during_repair")) return 0;
  const ShareLimits limits = compute_share_limits(map_, servers_);
  const MoveBudget budget(map_, limits);
  const auto is_sufficient_spare = [&](const ServerRecord& spare) {
    return spare.state == ServerState::kSpare && budget.has_memory_for(spare.info.id, budget.get_share(server));
  };
  return std::ranges::count_if(map_.servers, is_sufficient_spare);
}

bool SlowServerDetector::can_redistribute(ServerId server) const {
  if (!map_.has_redundant_server()) return false;
  const ShareLimits limits = compute_share_limits(map_, servers_);
  const MoveBudget budget(map_, limits);
  const double added_share = budget.get_share(server) / static_cast<double>(map_.ring.size() - 1);
  return std::ranges::all_of(
      map_.ring, [&](ServerId other) { return other == server || budget.has_memory_for(other, added_share); });
}

std::optional<ServerFailure> SlowServerDetector::find_failure() const {
  if (map_.version != verdict_map_version_) return std::nullopt;
  for (const auto& [id, record] : records_) {
    if (!record.is_due) continue;
    record_probe("slow_server_evicted");
    return ServerFailure{id, ServerState::kEvicted, record.reason};
  }
  return std::nullopt;
}

std::string SlowServerDetector::describe_exclusion(ServerId server) const {
  const auto entry = records_.find(server);
  if (entry == records_.end() || map_.is_available(server) || is_bug_seeded("no_slow_server_exclusion")) return {};
  const Record& record = entry->second;
  const bool awaits_tick = !record.is_replaced && has_slow_verdict(server);
  if (record.remaining_exclusion == 0s && !awaits_tick) return {};
  if (!is_needed(server)) return awaits_tick ? map_.find_server(server)->failure_reason : record.reason;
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
