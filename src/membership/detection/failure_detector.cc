#include "membership/detection/failure_detector.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include <algorithm>
#include <ranges>

#include "base/containers.h"
#include "base/log.h"
#include "base/test_hooks.h"
#include "membership/decision/former_member_return.h"
#include "membership/decision/merge_decision.h"
#include "membership/decision/move_budget.h"
#include "membership/decision/rebuild_decision.h"
#include "membership/detection/link_faults.h"
#include "membership/detection/server_speed.h"
#include "membership/detection/survey_plan.h"

namespace chainps {
namespace {

constexpr Duration kMinQuarantine = 1s;
constexpr Duration kMaxQuarantine = 10min;
/// Applies while a range lacks a replica and no other server can provide it.
constexpr Duration kMaxDegradedQuarantine = 30s;
/// An eviction this soon after the end of a quarantine doubles it.
constexpr Duration kQuarantineResetPeriod = 15s;
/// After this many evictions in a row, each that soon after an admission, silence is no longer taken for a pause.
constexpr int kMaxRelapseCount = 2;
/// How long a silent server that the map does not list is remembered.
constexpr Duration kViewRetention = 60s;
/// A stream that breaks in every epoch gets a new epoch at most this often.
constexpr Duration kStreamRestartInterval = 100ms;
/// Multiplies the failure timeout of a server that the managers cannot hear but its chain neighbours can.
constexpr int kWorkingServerTimeoutFactor = 10;
/// Replaces it while a table call is stalled, which must end within the 2 s of guarantee 4.
constexpr int kStalledCatalogTimeoutFactor = 2;
/// Servers that register within this many failure timeouts of each other join the ring together.
constexpr int kRegistrationTimeoutFactor = 4;
/// 10 s by default: a restarted process is back by then, and finds the plan unchanged.
constexpr int kIdleMapTimeoutFactor = 20;
/// The cluster is overloaded once a server has been saturated for this long, and until none has been for the rest of
/// kMaxSaturationTime.
constexpr Duration kOverloadTimeout = 1s;
constexpr Duration kMaxSaturationTime = 5s;
/// Workers that never pause saturate any cluster, and uneven shares may be what limits them.
constexpr Duration kMaxRebalancingDelay = 5min;
/// Servers that get SIGTERM within this of each other give up their drains before any range moves. The last three would
/// otherwise receive all replicas, and might have neither the disk space nor the time to save them.
constexpr Duration kStopDrainDelay = 1s;
/// The total for overlapping drains, which the servers give up after 10 s.
constexpr Duration kMaxStopDrainDelay = 2s;

constexpr Duration kMinCopyRetryDelay = 2s;
constexpr Duration kMaxCopyRetryDelay = 30s;

bool is_out_of_memory(const ReplicaReport& report) { return report.phase == ReplicaPhase::kOutOfMemory; }
bool is_caught_up(const ReplicaReport& report) { return report.phase == ReplicaPhase::kCaughtUp; }

/// A member that is only silent is evicted sooner, after which the merge is tried again.
constexpr int kSealTimeoutFactor = 3;

void delay_next_copy(ServerView& server, TimePoint now) {
  if (now >= server.copy_retry_time) {
    server.copy_retry_delay = std::clamp(2 * server.copy_retry_delay, kMinCopyRetryDelay, kMaxCopyRetryDelay);
  }
  server.copy_retry_time = now + server.copy_retry_delay;
}

bool needs_decision(const ReplicaReport& report) {
  return report.phase == ReplicaPhase::kCaughtUp || report.phase == ReplicaPhase::kStreamBroken ||
         report.phase == ReplicaPhase::kRebuildFailed || report.phase == ReplicaPhase::kSourceCrashed ||
         report.phase == ReplicaPhase::kAwaitsRemoval || report.phase == ReplicaPhase::kSealed ||
         is_out_of_memory(report);
}

bool has_write_error(const ThreadView& thread) { return !thread.heartbeat.write_error.empty(); }

std::optional<ServerFailure> find_write_failure(const ClusterMap& map, const ServerView& server) {
  if (!server.is_available() || std::ranges::none_of(server.threads, has_write_error)) return std::nullopt;
  // Without disk durability, the end of a copy is the quickest repair, and most synced epochs have no replacement. But
  // a range that awaits a checkpoint can spare a participant, and gets that checkpoint only while it serves.
  const auto is_held_up = [&](uint32_t range_index) {
    const RangeConfig& range = map.ranges[range_index];
    const std::vector<ServerId> participants = range.list_participants();
    return range.is_synced() && participants.size() >= kMaxReplicaCount && contains_value(participants, server.info.id);
  };
  if (!server.info.is_durable() && std::ranges::none_of(server.range_indexes, is_held_up)) return std::nullopt;
  for (const ThreadView& thread : server.threads) {
    if (!has_write_error(thread)) continue;
    return ServerFailure{server.info.id, ServerState::kEvicted, thread.heartbeat.write_error};
  }
  return std::nullopt;
}

/// A stop is the server's own statement, so it needs no timeout or witness.
std::optional<ServerFailure> find_stop(const ServerView& server) {
  if (server.stop.phase == StopPhase::kSaving && (server.is_available() || server.state == ServerState::kEvicted))
    return ServerFailure{server.info.id, ServerState::kStopping, "it is saving its replicas"};
  // No map can record the stop of a removed server, and a failure that stays pending suspends the other detectors.
  if (server.stop.phase == StopPhase::kStopped && server.state && server.state != ServerState::kStopped &&
      server.state != ServerState::kRemoved)
    return ServerFailure{server.info.id, ServerState::kStopped, "its data directory has all that it held"};
  return std::nullopt;
}

Duration compute_quarantine_limit(const ClusterMap& map, const ServerViews& servers) {
  const auto is_available = [&](ServerId server) { return servers.at(server).is_available(); };
  Duration limit = kMaxQuarantine;
  for (const RangeConfig& range : map.ranges) {
    if (range.is_lost) continue;
    const std::vector<ServerId> participants = range.list_participants();
    // A range that waits for a server has nothing to lose from an unreliable one.
    if (range.members.empty() || !std::ranges::all_of(participants, is_available)) return kMinQuarantine;
    if (participants.size() < map.replica_count) limit = kMaxDegradedQuarantine;
  }
  return limit;
}

/// Returns the servers whose next frame is overdue at this manager, or at a chain neighbour.
std::set<ServerId> list_silent_servers(const ServerViews& servers, TimePoint now) {
  constexpr Duration kMinSilence = 3 * kHeartbeatInterval / 2;
  std::set<ServerId> silent_servers;
  for (const auto& [id, server] : servers) {
    if (!server.is_available()) continue;
    if (server.get_silence(now) >= kMinSilence) silent_servers.insert(id);
    for (const ThreadView& thread : server.threads) {
      for (const LinkReport& link : thread.heartbeat.links) {
        if (link.is_closed || link.silence >= kMinSilence) silent_servers.insert(link.peer);
      }
    }
  }
  return silent_servers;
}

bool has_saturated_server(const ServerViews& servers, Duration report_lifetime, TimePoint now) {
  const auto is_busy = [](const ThreadView& thread) {
    return thread.heartbeat.load.busy_percent >= kSaturatedThreadPercent;
  };
  return std::ranges::any_of(std::views::values(servers), [&](const ServerView& server) {
    return server.is_available() && (server.is_congested() || std::ranges::any_of(server.threads, is_busy)) &&
           server.is_heard_within(report_lifetime, now);
  });
}

/// A server counts as heard if a later process on its data directory is. Each restart of a whole cluster at new
/// addresses adds a set of servers that will never be heard again, which says nothing about the manager's network.
bool hears_half_of_servers(const ServerViews& servers, Duration timeout, TimePoint now) {
  size_t available_count = 0;
  std::vector<const ServerView*> silent_servers;
  for (const auto& [id, server] : servers) {
    if (!server.is_available()) continue;
    ++available_count;
    if (!server.is_heard_within(timeout, now)) silent_servers.push_back(&server);
  }
  if (2 * silent_servers.size() <= available_count) return true;
  ServerIndex index(servers);
  std::erase_if(silent_servers, [&](const ServerView* server) {
    return std::ranges::any_of(index.list_directory_users(server->info), [&](const ServerView* successor) {
      return successor->info.has_files_of(server->info) && successor->is_heard_within(timeout, now);
    });
  });
  return 2 * silent_servers.size() <= available_count;
}

void index_ranges(const ClusterMap& map, ServerViews& servers) {
  for (auto& [id, server] : servers) server.range_indexes.clear();
  for (uint32_t index = 0; index < map.ranges.size(); ++index) {
    const auto add_range = [&](ServerId server) {
      std::vector<uint32_t>& indexes = servers.at(server).range_indexes;
      if (indexes.empty() || indexes.back() != index) indexes.push_back(index);
    };
    std::ranges::for_each(map.ranges[index].list_referenced_servers(), add_range);
    for (const ServerId server : map.ranges[index].planned_chain) {
      if (servers.contains(server)) add_range(server);
    }
  }
}

}  // namespace

FailureDetector::FailureDetector(const ManagerSettings& settings, bool has_peers, TimePoint now)
    : failure_timeout_(settings.failure_timeout),
      report_lifetime_(failure_timeout_ / 2),
      tick_time_(now),
      resume_time_(now),
      cut_off_time_(now),
      map_time_(now),
      crashes_(failure_timeout_, has_peers),
      suspicion_(settings.min_failure_timeout, failure_timeout_) {}

ServerView& FailureDetector::find_or_add_server(const ServerInfo& info, TimePoint now) {
  ServerView& server = servers_[info.id];
  if (server.threads.empty()) {
    server = {.info = info,
              .threads = std::vector(info.thread_count, ThreadView{now}),
              .crash_doubt_time = now,
              .last_silent_time = now};
  }
  return server;
}

bool FailureDetector::record_heartbeat(ServerHeartbeat heartbeat, ConnectionId connection, TimePoint now) {
  ServerView& server = find_or_add_server(heartbeat.server, now);
  if (heartbeat.thread_index >= server.threads.size()) return false;
  for (const ServerId predecessor : server.info.stopped_predecessors)
    record_stop({predecessor, StopPhase::kStopped}, now);
  ThreadView& thread = server.threads[heartbeat.thread_index];
  const auto has_more_reports = [&](const auto& predicate) {
    return std::ranges::count_if(heartbeat.replicas, predicate) >
           std::ranges::count_if(thread.heartbeat.replicas, predicate);
  };
  const bool has_new_report = has_more_reports(needs_decision);
  // The backoff counts consecutive failures. A copy that ends beside a failed one does not interrupt them.
  if (has_more_reports(is_caught_up) && now >= server.copy_retry_time) server.copy_retry_delay = {};
  if (has_more_reports(is_out_of_memory)) delay_next_copy(server, now);
  if (thread.has_reported()) suspicion_.record_heartbeat_gap(server, now - thread.receive_time, now);
  // Only thread 0 exchanges its registry. The others keep reporting the inherited one, which could seem newer for good.
  if (heartbeat.thread_index != 0) heartbeat.registry = {};
  if (heartbeat.thread_index == 0) server.relayed_registry.reset();
  if (thread.connection != connection) connection_servers_[connection] = server.info.id;
  const TimePoint receive_time = now + heartbeat.time_offset;
  thread = {receive_time, std::move(heartbeat), connection};
  const auto has_overdue_peer = [&](const LinkReport& link) {
    const auto peer = link.silence > kHeartbeatInterval ? servers_.find(link.peer) : servers_.end();
    return peer != servers_.end() && suspicion_.is_overdue(peer->second, now);
  };
  return has_new_report || std::ranges::any_of(thread.heartbeat.links, has_overdue_peer) ||
         std::ranges::any_of(get_crash_votes(), &CrashVote::has_evidence);
}

bool FailureDetector::record_disconnection(ConnectionId connection) {
  const auto entry = connection_servers_.extract(connection);
  const auto server = entry ? servers_.find(entry.mapped()) : servers_.end();
  if (server == servers_.end()) return false;
  for (ThreadView& thread : server->second.threads)
    thread.is_disconnected = thread.is_disconnected || thread.connection == connection;
  return true;
}

void FailureDetector::record_stop(const StopNotice& notice, TimePoint now) {
  const auto view = servers_.find(notice.server);
  if (view == servers_.end()) return;
  ServerView& server = view->second;
  if (notice.phase < server.stop.phase) return;
  // The notices of the server's other threads must not hide the error of one.
  if (notice.phase > server.stop.phase || !notice.write_error.empty()) server.stop = notice;
  server.stop_notice_time = now;
}

void FailureDetector::record_suspects(const SuspectList& list, TimePoint now) {
  std::ranges::sort((peer_suspects_[list.manager_index] = {now, list.suspects}).servers);
  crashes_.record_votes(list, now);
  for (const StoredRegistryReport& report : list.registries) {
    if (const auto view = servers_.find(report.server); view != servers_.end()) view->second.relayed_registry = report;
  }
}

void FailureDetector::record_probe_state(ServerId server, ProbeState state) {
  if (const auto view = servers_.find(server); view != servers_.end()) view->second.probe_state = state;
}

bool FailureDetector::needs_probe(ServerIndex& index, const ServerView& server, TimePoint now) const {
  // A manager that is behind must not repeat the handshakes of all new servers.
  if (!server.state) return server.is_heard_within(kWorkingServerTimeoutFactor * failure_timeout_, now);
  if (has_crashed(*server.state)) return false;
  // A machine that loses power leaves the connection open. Only a new one shows that its address has another server.
  const auto has_taken_address = [&](const ServerView* other) {
    return other != &server && other->info.address == server.info.address &&
           other->is_heard_within(failure_timeout_, now);
  };
  return server.probe_state != ProbeState::kOpen || server.is_heard_within(report_lifetime_, now) ||
         std::ranges::none_of(index.list_servers_at(server.info.address), has_taken_address);
}

void FailureDetector::update_crash_verdicts(TimePoint now) {
  crashes_.update_verdicts(servers_, map_.version, has_current_view(now), now);
}

void FailureDetector::update_map(const ClusterMap& map, TimePoint now) {
  map_time_ = now;
  map_ = map;
  boost::unordered_flat_map<ServerId, const ServerRecord*> records;
  for (const ServerRecord& record : map.servers) {
    find_or_add_server(record.info, now);
    records.emplace(record.info.id, &record);
  }
  index_ranges(map, servers_);
  const auto was_draining = [&](ServerId server) { return servers_.at(server).state == ServerState::kDraining; };
  if (std::ranges::none_of(map.ring, was_draining)) first_stop_drain_time_ = now;
  for (auto& [id, server] : servers_) {
    const ServerRecord* record = records.contains(id) ? records.at(id) : nullptr;
    const bool was_available = server.is_available();
    if (record != nullptr && !server.state) {
      registration_time_ = now;
      server.first_listed_version = map.version;
    }
    // An operator's drain takes the server out of the ring, and so does a spare that replaces it.
    if (record != nullptr && record->state == ServerState::kDraining && server.state != ServerState::kDraining &&
        contains_value(map.ring, id) && !is_bug_seeded("stop_drain_moves_at_once")) {
      move_resume_time_ = std::min(now + kStopDrainDelay, first_stop_drain_time_ + kMaxStopDrainDelay);
    }
    if (server.state == ServerState::kEvicted && map.is_available(id)) suspicion_.record_readmission(server, now);
    if (server.state != ServerState::kCrashed) server.verdict_time = now;
    if (record != nullptr && server.state != record->state) suspicion_.record_state_change(id, now);
    server.state = record != nullptr ? std::optional(record->state) : std::nullopt;
    if (server.state == ServerState::kRemoved) server.is_removed = true;
    if (server.state == ServerState::kStopped) server.stop = {id, StopPhase::kStopped};
    if (was_available && !server.is_available()) {
      suspicion_.record_eviction(server, now);
      start_quarantine(server, now);
    }
    if (!was_available && server.is_available()) server.admission_time = now;
  }
  quarantine_limit_ = compute_quarantine_limit(map, servers_);
  update_crash_verdicts(now);
}

void FailureDetector::start_quarantine(ServerView& server, TimePoint now) const {
  const bool is_steady = server.is_heard_within(report_lifetime_, now) && !suspicion_.was_recently_silent(server, now);
  server.relapse_count = now < server.admission_time + kQuarantineResetPeriod ? server.relapse_count + 1 : 0;
  // A server that was merely paused returns at once, because it then needs no copy.
  if (!is_steady && server.relapse_count < kMaxRelapseCount) return;
  const bool is_repeated = now < server.quarantine_start + server.quarantine + kQuarantineResetPeriod;
  server.quarantine = is_repeated ? std::clamp(2 * server.quarantine, kMinQuarantine, kMaxQuarantine) : kMinQuarantine;
  server.quarantine_start = now;
}

void FailureDetector::handle_tick(TimePoint now) {
  if (now - tick_time_ > report_lifetime_) resume_time_ = now;
  tick_time_ = now;
  std::erase_if(servers_, [&](const auto& entry) {
    return !entry.second.state && entry.second.get_silence(now) > kViewRetention;
  });
  update_crash_verdicts(now);
  for (auto& [id, server] : servers_) {
    if (server.get_silence(now) >= failure_timeout_) server.last_silent_time = now;
  }
  // A server without a replica has no neighbour to witness its silence. If most servers are such and lose power, only
  // the managers can evict them.
  if (!hears_half_of_servers(servers_, report_lifetime_, now) && !hears_all_members(now)) cut_off_time_ = now;
  suspicion_.handle_tick(servers_);
  update_link_health(servers_, failure_timeout_, now);
  const int sign = has_saturated_server(servers_, report_lifetime_, now) ? 1 : -1;
  saturation_time_ = std::clamp<Duration>(saturation_time_ + sign * kHeartbeatInterval, 0s, kMaxSaturationTime);
  plan_surveys(map_, servers_, get_silence_timeout(), now);
}

bool FailureDetector::hears_all_members(TimePoint now) const {
  const auto is_heard = [&](ServerId member) { return servers_.at(member).is_heard_within(report_lifetime_, now); };
  return std::ranges::all_of(map_.ranges, [&](const RangeConfig& range) {
    return !range.members.empty() && std::ranges::all_of(range.members, is_heard);
  });
}

std::optional<SurveyRequest> FailureDetector::take_survey_request(ServerId id) {
  const auto entry = servers_.find(id);
  if (entry == servers_.end() || entry->second.survey_peers.empty()) return std::nullopt;
  ServerView& server = entry->second;
  if (tick_time_ - server.survey_request_time < SurveyRequest::kLifetime / 3 &&
      std::ranges::includes(server.requested_survey_peers, server.survey_peers))
    return std::nullopt;
  server.requested_survey_peers = server.survey_peers;
  server.survey_request_time = tick_time_;
  SurveyRequest request;
  for (const ServerId peer : server.survey_peers) request.peers.push_back({peer, servers_.at(peer).info.address});
  return request;
}

bool FailureDetector::has_current_view(TimePoint now) const {
  return now - tick_time_ <= report_lifetime_ && now - resume_time_ >= failure_timeout_;
}

bool FailureDetector::is_witness(TimePoint now) const {
  return has_current_view(now) && now - cut_off_time_ >= failure_timeout_;
}

std::vector<ServerId> FailureDetector::list_suspects(TimePoint now) const {
  std::vector<ServerId> suspects;
  if (!is_witness(now)) return suspects;
  for (const auto& [id, server] : servers_) {
    if (server.state && !has_crashed(*server.state) && server.get_silence(now) >= get_silence_timeout()) {
      suspects.push_back(id);
    }
  }
  return suspects;
}

std::vector<StoredRegistryReport> FailureDetector::list_suspected_registries(TimePoint now) const {
  std::vector<StoredRegistryReport> reports;
  if (is_bug_seeded("registry_is_not_relayed")) return reports;
  for (const auto& [id, server] : servers_) {
    if (server.is_available() && server.is_heard_within(report_lifetime_, now) && count_suspecting_peers(id, now) > 0)
      reports.push_back(server.get_reported_registry());
  }
  return reports;
}

size_t FailureDetector::count_suspecting_peers(ServerId server, TimePoint now) const {
  return std::ranges::count_if(peer_suspects_, [&](const auto& entry) {
    return now - entry.second.receive_time < report_lifetime_ &&
           std::ranges::binary_search(entry.second.servers, server);
  });
}

std::optional<ServerFailure> FailureDetector::find_silent_failure(ServerIndex& index, const ServerView& server,
                                                                  TimePoint now) const {
  const Duration silence = server.get_silence_since_admission(now);
  if (!server.is_available() || silence < failure_timeout_) return std::nullopt;
  Duration timeout = (server.is_congested() ? kCongestedSilenceFactor : 1) * failure_timeout_;
  const bool is_urgent = is_catalog_stalled_ && !server.is_congested() && !is_bug_seeded("catalog_stall_is_ignored");
  const int working_factor = is_urgent ? kStalledCatalogTimeoutFactor : kWorkingServerTimeoutFactor;
  for (const ServerView* neighbour : index.list_link_reporters(server.info.id)) {
    const auto link = neighbour->links.find(server.info.id);
    if (link == neighbour->links.end() || !neighbour->is_working(failure_timeout_, now)) continue;
    if (link->second.silence < report_lifetime_) timeout = working_factor * failure_timeout_;
  }
  timeout = std::max(timeout, get_silence_timeout());
  if (std::min(silence, now - cut_off_time_) < timeout || count_suspecting_peers(server.info.id, now) == 0)
    return std::nullopt;
  return ServerFailure{server.info.id, ServerState::kEvicted,
                       fmt::format("silent for {} ms, also witnessed by another manager", silence / 1ms)};
}

bool FailureDetector::is_candidate(AdmissionCheck& admission, const ServerView& server, TimePoint now) const {
  const Duration quarantine = std::min(server.quarantine, quarantine_limit_);
  // While the ranges do without it, a server that keeps falling silent must first be heard steadily for that long.
  if (server.relapse_count >= kMaxRelapseCount && quarantine_limit_ == kMaxQuarantine && server.long_gap_time &&
      now < *server.long_gap_time + quarantine) {
    return false;
  }
  return !server.is_available() && server.is_heard_within(report_lifetime_, now) &&
         server.probe_state == ProbeState::kOpen && now >= server.quarantine_start + quarantine &&
         count_suspecting_peers(server.info.id, now) < 2 && admission.list_obstacles(server).empty();
}

void FailureDetector::collect_reports(const ServerView& server, TimePoint now, PhaseReports& reports) const {
  for (const ThreadView& thread : server.threads) {
    for (const ReplicaReport& report : thread.heartbeat.replicas) {
      if (report.phase == ReplicaPhase::kStreamBroken && now - map_time_ < kStreamRestartInterval) continue;
      if (needs_decision(report)) reports.insert({report.range, report.epoch, server.info.id, report.phase});
    }
  }
}

Observations FailureDetector::get_observations(const ClusterMap& map, TimePoint now) const {
  Observations observations{
      .share_limits = compute_share_limits(map, servers_),
      .has_recent_registration = now - registration_time_ < kRegistrationTimeoutFactor * failure_timeout_,
      .stored_replicas = collect_stored_replicas(servers_),
      .catch_up_candidates = find_catch_up_candidates(map, servers_),
      .isolated_ranges = find_isolated_ranges(map, servers_, failure_timeout_, now),
      .snapshot_epochs = collect_snapshot_epochs(map, servers_),
      .last_applied_indexes = collect_last_applied_indexes(map, servers_, report_lifetime_, now),
      .has_recent_stop_drain = now < move_resume_time_,
      .is_map_idle = now - map_time_ >= kIdleMapTimeoutFactor * failure_timeout_,
      .defers_rebalancing = saturation_time_ >= kOverloadTimeout && now - map_time_ < kMaxRebalancingDelay};
  crashes_.collect_observations(servers_, now, observations);
  const bool is_current = has_current_view(now);
  observations.merge_reports =
      collect_merge_reports(map, servers_, is_current && now - map_time_ >= kSealTimeoutFactor * failure_timeout_);
  ServerIndex index(servers_);
  AdmissionCheck admission(map, servers_, get_silence_timeout(), now);
  std::map<ServerId, ServerFailure> witnessed_failures;
  if (is_current) {
    for (const ServerFailure& failure : suspicion_.list_failures(map, servers_, now))
      witnessed_failures.emplace(failure.server, failure);
  }
  for (const auto& [id, server] : servers_) {
    collect_reports(server, now, observations.reports);
    if (observations.is_map_idle && server.state != ServerState::kServing &&
        server.is_heard_within(failure_timeout_, now))
      observations.heard_absent_servers.insert(id);
    if (now < server.copy_retry_time) observations.share_limits[id] = 0;
    if (const auto stop = find_stop(server)) observations.failures.push_back(*stop);
    if (is_current && !server.is_presumed_dead()) {
      if (const auto witnessed = witnessed_failures.find(id); witnessed != witnessed_failures.end()) {
        observations.failures.push_back(witnessed->second);
      } else if (const auto failure = find_silent_failure(index, server, now)) {
        observations.failures.push_back(*failure);
      }
      if (const auto failure = find_write_failure(map, server)) observations.failures.push_back(*failure);
      if (is_candidate(admission, server, now)) observations.candidates.push_back(server.info);
    }
  }
  if (is_current && observations.failures.empty()) {
    observations.failures = find_link_failures(map, servers_, get_silence_timeout(), now);
  }
  if (!observations.failures.empty()) observations.silent_servers = list_silent_servers(servers_, now);
  return observations;
}

}  // namespace chainps
