#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/containers.h"
#include "membership/detection/liveness_probe.h"
#include "wire/control_messages.h"
#include "wire/manager_messages.h"
#include "wire/stop_messages.h"

namespace chainps {

/// One server's reports about its links to one peer: the worst over its threads.
struct LinkHealth {
  Duration silence{};
  Duration lag{};
  Duration backlog{};
  Duration smoothed_lag{};
  TimePoint update_time;
};

struct ThreadView {
  TimePoint receive_time;  // With ServerHeartbeat::time_offset. At first: when the manager learned of the server.
  ServerHeartbeat heartbeat;
  ConnectionId connection{};  // On which `heartbeat` arrived.
  bool is_disconnected = false;

  [[nodiscard]] bool has_reported() const { return heartbeat.server.id != ServerId{}; }
};

/// Multiplies the failure timeout of a congested server, whose network drops heartbeats and their retransmissions.
inline constexpr int kCongestedSilenceFactor = 3;

/// All that one manager knows about one server apart from the map.
struct ServerView {
  ServerInfo info;
  std::vector<ThreadView> threads;
  std::optional<ServerState> state;     // In the manager's map, if it is listed there.
  MapVersion first_listed_version{};    // While it has a state: the oldest of the manager's maps that lists it.
  std::vector<uint32_t> range_indexes;  // Of the ranges in the manager's map that refer to it, or plan it.
  ProbeState probe_state = ProbeState::kUnknown;
  std::optional<std::string> crash_reason;  // Set while this manager has a crash verdict that its map lacks.
  TimePoint crash_doubt_time;               // When the managers last did not agree that it has crashed.
  TimePoint verdict_time;                   // While its state is kCrashed: since when.
  bool has_outlived_verdict = false;        // Its state is kCrashed, but it has adopted the map that says so.
  std::optional<TimePoint> running_time;    // Its last heartbeat that arrived while this manager was not paused.
  bool is_crash_witnessed = false;          // It ended within kCrashWitnessTimeout of `running_time`.
  bool is_removed = false;                  // Remains true when the map no longer lists it.
  TimePoint admission_time;                 // When a map last made it available.
  TimePoint last_silent_time;               // When its silence last exceeded the failure timeout.
  // The state of Suspicion. The durations decay exponentially.
  Duration peak_jitter{};
  Duration peak_predicted_jitter{};  // From its own reports about its CPU and its network.
  Duration backoff_timeout{};
  TimePoint eviction_time;
  Duration eviction_timeout{};                    // Its timeout at `eviction_time`, or 0 if it was not silent.
  std::optional<TimePoint> long_gap_time;         // When a silence of at least the minimum timeout last ended.
  std::optional<TimePoint> silent_eviction_time;  // Earlier heartbeats no longer show that it is alive.
  std::map<ServerId, LinkHealth> links;
  Duration congestion{};  // Grows while one of its links delivers behind a backlog, and falls otherwise.
  std::map<ServerId, TimePoint> link_fault_times;  // By peer, for recent faults that either end reported.
  // See plan_surveys().
  bool is_survey_subject = false;
  std::set<ServerId> survey_peers;
  std::set<ServerId> requested_survey_peers;  // Those of the last SurveyRequest.
  TimePoint survey_request_time;
  // A server that was evicted although its heartbeats arrived is not readmitted during its quarantine.
  TimePoint quarantine_start;
  Duration quarantine{};
  int relapse_count = 0;  // Its consecutive evictions that came soon after an admission.
  // A server that has abandoned a copy counts as full until then, whatever the estimate says.
  TimePoint copy_retry_time;
  Duration copy_retry_delay{};
  StopNotice stop;  // The most advanced.
  TimePoint stop_notice_time;
  std::optional<StoredRegistryReport> relayed_registry;  // From another manager, since the last heartbeat of thread 0.

  /// The end of a pause or cut looks like congestion too, but only for a heartbeat or two.
  [[nodiscard]] bool is_congested() const { return congestion >= 4 * kHeartbeatInterval; }
  [[nodiscard]] bool is_available() const { return state && chainps::is_available(*state); }
  [[nodiscard]] bool has_reported() const { return std::ranges::all_of(threads, &ThreadView::has_reported); }
  [[nodiscard]] bool is_disconnected() const { return std::ranges::all_of(threads, &ThreadView::is_disconnected); }
  [[nodiscard]] bool is_presumed_dead() const {
    if (stop.phase == StopPhase::kStopped) return true;
    if (!state) return is_removed || is_disconnected();
    return has_crashed(*state) ? !has_outlived_verdict : crash_reason.has_value();
  }
  /// Returns the silence of the thread that has been silent the longest.
  [[nodiscard]] Duration get_silence(TimePoint now) const {
    return now - std::min(now, std::ranges::min_element(threads, {}, &ThreadView::receive_time)->receive_time);
  }
  /// Another manager may have readmitted the server before its first heartbeat reached this one.
  [[nodiscard]] Duration get_silence_since_admission(TimePoint now) const {
    return std::min(get_silence(now), now - admission_time);
  }
  [[nodiscard]] bool is_heard_within(Duration timeout, TimePoint now) const {
    if (now - get_silence(now) < silent_eviction_time) return false;
    return stop.phase == StopPhase::kRunning && !is_presumed_dead() && has_reported() && get_silence(now) < timeout;
  }
  [[nodiscard]] bool is_working(Duration failure_timeout, TimePoint now) const {
    return is_available() && is_heard_within(failure_timeout / 2, now);
  }
  [[nodiscard]] bool is_evicted_but_running(Duration failure_timeout, TimePoint now) const {
    return state == ServerState::kEvicted && is_heard_within(failure_timeout / 2, now);
  }
  [[nodiscard]] bool holds_replicas() const {
    return std::ranges::any_of(threads, [](const ThreadView& thread) { return !thread.heartbeat.replicas.empty(); });
  }
  [[nodiscard]] StoredRegistryReport get_reported_registry() const {
    const ServerHeartbeat& heartbeat = threads.front().heartbeat;
    return {info.id, heartbeat.cluster_id, heartbeat.stored_registry.value_or(heartbeat.registry)};
  }
  [[nodiscard]] Duration get_disk_delay() const {
    Duration delay{};
    for (const ThreadView& thread : threads) delay = std::max(delay, thread.heartbeat.disk_delay);
    return delay;
  }
  /// Returns `timeout`, extended by up to as much again if even its fastest path has long round trips. A new connection
  /// takes several of them, and so does each large message while TCP's window grows.
  [[nodiscard]] Duration extend_for_round_trips(Duration timeout) const {
    constexpr int kRoundTripCount = 16;
    std::optional<Duration> min_delay;
    for (const ThreadView& thread : threads) {
      for (const LinkReport& link : thread.heartbeat.links) {
        if (link.path_delay > 0s) min_delay = std::min(min_delay.value_or(link.path_delay), link.path_delay);
      }
    }
    return std::clamp(kRoundTripCount * min_delay.value_or(0s), timeout, 2 * timeout);
  }
  /// Returns its latest report about `range`, which may be of another epoch, or null.
  [[nodiscard]] const ReplicaReport* find_report(const RangeConfig& range) const {
    const std::vector<ReplicaReport>& reports = threads[range.get_thread_index(info)].heartbeat.replicas;
    const auto found = std::ranges::lower_bound(reports, range.id, {}, &ReplicaReport::range);
    return found != reports.end() && found->range == range.id ? &*found : nullptr;
  }
};

using ServerViews = std::map<ServerId, ServerView>;

}  // namespace chainps
