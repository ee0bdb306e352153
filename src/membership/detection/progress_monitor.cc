#include "membership/detection/progress_monitor.h"

#include <algorithm>
#include <ranges>
#include <set>

#include "base/log.h"
#include "base/test_hooks.h"
#include "membership/detection/stall_diagnosis.h"

namespace chainps {
namespace {

/// A disk is faulty only if it is this many times slower than the median of the others.
constexpr int kDiskOutlierFactor = 8;
constexpr Duration kDiskTimeConstant = 4s;
constexpr Duration kEvictionRetention = 30s;
constexpr uint32_t kMaxCopyRestartCount = 10;
constexpr Duration kMinDomainBackoff = 5s;
constexpr Duration kMaxDomainBackoff = 30min;
constexpr int kDomainBackoffFactor = 8;
constexpr Duration kDomainBackoffRetention = 2 * kMaxDomainBackoff;

/// An inherited map counts, because no manager sends a server the version that it already has.
MapVersion get_thread_map_version(const ThreadView& thread) { return thread.heartbeat.map_version; }

/// Returns the participants of all ranges and, while one is being rebuilt, every server of the ring.
std::set<ServerId> list_busy_servers(const ClusterMap& map) {
  std::set<ServerId> servers;
  bool needs_rebuild = false;
  for (const RangeConfig& range : map.ranges) {
    servers.insert(range.members.begin(), range.members.end());
    servers.insert(range.joiners.begin(), range.joiners.end());
    needs_rebuild =
        needs_rebuild || std::ranges::none_of(range.members, std::bind_front(&ClusterMap::is_available, &map));
  }
  if (needs_rebuild) servers.insert(map.ring.begin(), map.ring.end());
  return servers;
}

}  // namespace

void ProgressMonitor::update_domain_backoffs() {
  for (auto& [domain, backoff] : domain_backoffs_) backoff.elapsed_time += tick_interval_;
  std::erase_if(domain_backoffs_,
                [](const auto& entry) { return entry.second.elapsed_time > kDomainBackoffRetention; });
  const auto is_serving = [](const ServerRecord& record) { return record.state == ServerState::kServing; };
  const auto get_id = [](const ServerRecord& record) { return record.info.id; };
  if (std::ranges::equal(map_.servers | std::views::filter(is_serving), std::views::keys(serving_domains_), {}, get_id))
    return;
  const auto previous_domains = std::exchange(serving_domains_, {});
  for (const ServerRecord& record : map_.servers) {
    if (record.state == ServerState::kServing)
      serving_domains_.emplace_back(record.info.id, record.info.failure_domain);
  }
  for (const auto& [server, domain] : previous_domains) {
    const ServerRecord* record = map_.find_server(server);
    if (record != nullptr && record->state != ServerState::kEvicted && record->state != ServerState::kCrashed) continue;
    DomainBackoff& backoff = domain_backoffs_[domain];
    // Servers that fail together count once.
    if (backoff.elapsed_time < backoff.delay) continue;
    backoff = {.delay = std::clamp(kDomainBackoffFactor * backoff.delay, kMinDomainBackoff, kMaxDomainBackoff)};
  }
}

std::set<std::string> ProgressMonitor::list_backoff_domains() const {
  std::set<std::string> domains;
  for (const auto& [domain, backoff] : domain_backoffs_) {
    if (backoff.elapsed_time < backoff.delay) domains.insert(domain);
  }
  return domains;
}

void ProgressMonitor::handle_tick(TimePoint now, Duration interval) {
  tick_interval_ = interval;
  std::erase_if(eviction_times_, [&](TimePoint time) { return now - time > kEvictionRetention; });
  update_servers(now);
  summarize_servers();
  update_ranges(now);
  slow_servers_.handle_tick(now, interval);
  update_domain_backoffs();
}

void ProgressMonitor::update_servers(TimePoint now) {
  // Both maps have the same order, so one pass updates the entries in place.
  auto entry = heard_servers_.begin();
  for (const auto& [id, server] : servers_) {
    if (!server.is_heard_within(failure_timeout_ / 2, now)) continue;
    while (entry != heard_servers_.end() && entry->first < id) entry = heard_servers_.erase(entry);
    entry = heard_servers_.try_emplace(entry, id);
    ServerProgress& progress = (entry++)->second;
    if (std::exchange(progress.is_available, server.is_available()) && !server.is_available())
      eviction_times_.push_back(now);

    const MapVersion version =
        get_thread_map_version(*std::ranges::min_element(server.threads, {}, get_thread_map_version));
    const bool is_stuck = std::exchange(progress.map_version, version) == version && version < map_.version;
    progress.map_lag = is_stuck ? progress.map_lag + tick_interval_ : 0s;

    progress.store_error.clear();
    for (const ThreadView& thread : server.threads) {
      if (thread.heartbeat.is_stored_map_stale && progress.store_error.empty())
        progress.store_error = thread.heartbeat.write_error;
    }
    progress.store_failure_duration =
        progress.store_error.empty() ? 0s : progress.store_failure_duration + tick_interval_;

    // A long queue for few file threads explains a stall, but is no fault of the disk.
    progress.disk_delay = {};
    for (const ThreadView& thread : server.threads) {
      const Duration delay = std::min(thread.heartbeat.disk_delay, thread.heartbeat.disk_service_time);
      progress.disk_delay = std::max(progress.disk_delay, delay);
    }
    progress.smoothed_disk_delay += (std::min(progress.disk_delay, failure_timeout_) - progress.smoothed_disk_delay) /
                                    (kDiskTimeConstant / tick_interval_);
  }
  heard_servers_.erase(entry, heard_servers_.end());
}

void ProgressMonitor::summarize_servers() {
  available_versions_.clear();
  busy_disk_delays_.clear();
  disk_users_.clear();
  const auto has_slow_disk = [&](const auto& entry) { return entry.second.disk_delay >= get_slow_disk_delay(); };
  // An idle disk is always fast.
  const std::set<ServerId> busy_servers =
      std::ranges::any_of(heard_servers_, has_slow_disk) ? list_busy_servers(map_) : std::set<ServerId>{};
  for (auto& [id, progress] : heard_servers_) {
    if (progress.is_available) available_versions_.push_back(progress.map_version);
    progress.has_busy_disk = progress.is_available && busy_servers.contains(id);
    if (progress.has_busy_disk) busy_disk_delays_.push_back(progress.get_compared_disk_delay());
  }
  std::ranges::sort(available_versions_);
  std::ranges::sort(busy_disk_delays_);
  if (available_versions_.size() == heard_servers_.size()) return;
  for (const auto& [id, progress] : heard_servers_) disk_users_.emplace(servers_.at(id).info.directory_id, id);
}

void ProgressMonitor::update_ranges(TimePoint now) {
  std::map<RangeId, RangeProgress> previous = std::exchange(busy_ranges_, {});
  for (const RangeConfig& range : map_.ranges) {
    const ReplicaReport* head = range.members.empty() ? nullptr : servers_.at(range.members.front()).find_report(range);
    if (head == nullptr) continue;
    const bool has_work = head->phase == ReplicaPhase::kSyncing || head->last_index > head->applied_index;
    if (!has_work && range.joiners.empty()) continue;
    RangeProgress& progress =
        busy_ranges_[range.id] = {range.list_participants(), head->applied_index, range.epoch, range.arc.first};
    const RangeProgress& earlier = previous[range.id];
    if (earlier.participants != progress.participants) continue;
    progress.restart_count = earlier.restart_count + (earlier.epoch != range.epoch ? 1 : 0);
    if (!has_work || earlier.applied_index != progress.applied_index) continue;
    progress.stall = earlier.stall + tick_interval_;
    if (has_short_queues(range, servers_, failure_timeout_ / 2, now)) {
      progress.unexplained_stall = earlier.unexplained_stall + tick_interval_;
    }
  }
}

// An eviction adds the load of its copies. If that made the next server seem faulty, no repair would ever end.
Duration ProgressMonitor::get_progress_timeout() const {
  return 2 * silence_timeout_ * std::max<int64_t>(1, std::ssize(eviction_times_));
}

std::string ProgressMonitor::describe_map_fault(const ServerView& server, const ServerProgress& progress) const {
  const std::string& error = std::ranges::min_element(server.threads, {}, get_thread_map_version)->heartbeat.map_error;
  const Duration delivery_timeout = server.is_congested() ? kCongestedSilenceFactor * get_progress_timeout()
                                                          : server.extend_for_round_trips(get_progress_timeout());
  if (progress.map_lag < (error.empty() ? delivery_timeout : failure_timeout_ / 2)) return {};
  // If most servers lack the map, this manager is the faulty one.
  const ptrdiff_t newer_count =
      available_versions_.end() - std::ranges::upper_bound(available_versions_, progress.map_version);
  if (2 * newer_count <= std::ssize(available_versions_) - (progress.is_available ? 1 : 0)) return {};
  return error.empty() ? "it adopts no new cluster map" : "it refuses the cluster map: " + error;
}

std::string ProgressMonitor::describe_disk_fault(const ServerProgress& progress) const {
  // It holds up its repaired chains. The delay is for the removal of the synced files, which may free enough space.
  if (progress.store_failure_duration >= failure_timeout_ && !is_bug_seeded("unstored_map_is_no_fault"))
    return "it cannot store the cluster map: " + progress.store_error;
  const bool is_hung = progress.disk_delay >= (progress.is_available ? get_progress_timeout() : failure_timeout_);
  const Duration delay = is_hung ? progress.disk_delay : std::min(progress.disk_delay, progress.smoothed_disk_delay);
  const size_t other_count = busy_disk_delays_.size() - (progress.has_busy_disk ? 1 : 0);
  if ((!is_hung && delay < get_slow_disk_delay()) || other_count == 0) return {};
  // If its own delay precedes that of the others' median, it is no outlier in any case.
  if (delay < kDiskOutlierFactor * busy_disk_delays_[(other_count - 1) / 2]) return {};
  // A slow disk still makes progress, so its replacement must cost no redundancy.
  if (!is_hung && !map_.has_redundant_server()) return {};
  return fmt::format("an operation on its data directory takes {} ms", delay / 1ms);
}

// A rebuild could not tell their files apart, and each would pass for a restart of the other. An earlier process on the
// same directory is soon no longer heard.
const ServerView* ProgressMonitor::find_server_with_same_disk(const ServerView& server) const {
  if (server.is_available() || server.info.directory_id == DiskId{} || is_bug_seeded("shared_disk_id")) return nullptr;
  const auto [first, last] = disk_users_.equal_range(server.info.directory_id);
  for (const auto& [directory_id, id] : std::ranges::subrange(first, last)) {
    const auto other = servers_.find(id);
    if (other != servers_.end() && id != server.info.id && !other->second.is_presumed_dead()) return &other->second;
  }
  return nullptr;
}

std::string ProgressMonitor::describe_fault(const ServerView& server) const {
  if (server.info.protocol_version < map_.active_version)
    return make_old_build_status(map_.active_version, server.info.protocol_version).message;
  const auto progress = heard_servers_.find(server.info.id);
  if (progress == heard_servers_.end()) return {};
  if (std::string reason = slow_servers_.describe_exclusion(server.info.id); !reason.empty()) return reason;
  if (const ServerView* other = find_server_with_same_disk(server)) {
    return fmt::format("its data directory has the same disk-id as that of {}; start one of them on an empty directory",
                       other->info.name);
  }
  const std::string map_fault = describe_map_fault(server, progress->second);
  return map_fault.empty() ? describe_disk_fault(progress->second) : map_fault;
}

std::string ProgressMonitor::describe_stall(const RangeConfig& range) const {
  const auto progress = busy_ranges_.find(range.id);
  if (progress == busy_ranges_.end() || progress->second.stall < 2 * failure_timeout_ ||
      progress->second.participants != range.list_participants()) {
    return {};
  }
  for (const ServerId participant : range.list_participants()) {
    for (const ThreadView& thread : servers_.at(participant).threads) {
      if (thread.heartbeat.write_error.empty()) continue;
      return fmt::format("no progress for {} s: {} cannot write: {}", progress->second.stall / 1s,
                         map_.format_names({participant}), thread.heartbeat.write_error);
    }
  }
  const StallDiagnosis diagnosis = diagnose_stall(range, servers_);
  return fmt::format("no progress for {} s: {} {}", progress->second.stall / 1s,
                     map_.format_names({diagnosis.receiver}), diagnosis.symptom);
}

std::optional<ServerFailure> ProgressMonitor::find_unexplained_failure() const {
  const RangeConfig* stalled_range = nullptr;
  StallDiagnosis diagnosis;
  std::map<ServerId, std::set<ServerId>> stalled_peers;
  for (const auto& [id, progress] : busy_ranges_) {
    const bool is_stalled = progress.unexplained_stall >= get_progress_timeout();
    if (!is_stalled && progress.restart_count < kMaxCopyRestartCount) continue;
    const size_t index = map_.find_range_index(progress.first_position);
    const RangeConfig* range =
        index < map_.ranges.size() && map_.ranges[index].id == id ? &map_.ranges[index] : nullptr;
    if (range == nullptr || range->list_participants() != progress.participants) continue;
    stalled_range = range;
    diagnosis = is_stalled
                    ? diagnose_stall(*range, servers_)
                    : StallDiagnosis{progress.participants.back(), range->members.back(), "loses every copy stream"};
    stalled_peers[diagnosis.receiver].insert(diagnosis.sender);
    stalled_peers[diagnosis.sender].insert(diagnosis.receiver);
  }
  if (stalled_range == nullptr) return std::nullopt;
  record_probe("unexplained_stall");
  // Either end of the hop may be faulty. A faulty sender fails with several receivers.
  const bool is_sender_faulty = stalled_peers[diagnosis.sender].size() > stalled_peers[diagnosis.receiver].size() &&
                                stalled_range->members.size() > 1;
  return ServerFailure{is_sender_faulty ? diagnosis.sender : diagnosis.receiver, ServerState::kEvicted,
                       fmt::format("range {} makes no progress: {} {}", to_underlying(stalled_range->id),
                                   map_.format_names({diagnosis.receiver}), diagnosis.symptom)};
}

std::vector<ServerFailure> ProgressMonitor::list_failures() const {
  std::vector<ServerFailure> failures;
  for (const auto& [id, server] : servers_) {
    std::string fault = server.is_available() ? describe_fault(server) : "";
    if (!fault.empty()) failures.push_back({id, ServerState::kEvicted, std::move(fault)});
  }
  if (!failures.empty()) return failures;
  if (auto failure = find_unexplained_failure()) return {*std::move(failure)};
  if (auto failure = slow_servers_.find_failure()) return {*std::move(failure)};
  return {};
}

void ProgressMonitor::remove_faulty_candidates(std::vector<ServerInfo>& candidates) const {
  std::erase_if(candidates, [this](const ServerInfo& info) { return !describe_fault(servers_.at(info.id)).empty(); });
}

}  // namespace chainps
