#include "node/heartbeat_sender.h"

#include <algorithm>

namespace chainps {
namespace {

/// Periodic ticks are this late without any fault.
constexpr Duration kTickTolerance = 5ms;
/// A server that has had no map for this long assumes that its cluster waits for this many servers to start.
constexpr Duration kSmallClusterStartTime = 1s;
constexpr size_t kAssumedServerCount = 1000;

bool has_delayed_link(const ServerHeartbeat& heartbeat, Duration min_delay) {
  return std::ranges::any_of(heartbeat.links,
                             [&](const LinkReport& link) { return std::max(link.silence, link.lag) >= min_delay; });
}

/// Omits the measurements, which change all the time and which no decision waits for.
uint64_t hash_heartbeat_state(ServerHeartbeat heartbeat, Duration min_link_delay) {
  const bool is_delayed = has_delayed_link(heartbeat, min_link_delay);
  heartbeat.allocated_bytes = heartbeat.memory_limit_bytes = heartbeat.memory_refusal_count = 0;
  heartbeat.disk_delay = heartbeat.disk_service_time = {};
  heartbeat.repair_traffic = {};
  heartbeat.load = {};
  for (LinkReport& link : heartbeat.links) link = {.peer = link.peer, .is_closed = link.is_closed};
  for (ReplicaReport& replica : heartbeat.replicas) {
    replica.applied_index = replica.last_index = {};
    replica.row_count = replica.state_bytes = replica.replay_bytes = 0;
  }
  return hash_encoded_value(heartbeat, is_delayed ? 1 : 0);
}

}  // namespace

Duration HeartbeatSender::get_interval() const {
  const bool is_waiting = map_.servers.empty() && transport_.get_time() - start_time_ >= kSmallClusterStartTime;
  return get_heartbeat_interval(is_waiting ? kAssumedServerCount : map_.servers.size());
}

void HeartbeatSender::record_report(uint32_t thread_index, Report report, TimePoint build_time) {
  const TimePoint now = transport_.get_time();
  const bool is_paced = get_interval() > kHeartbeatInterval;
  Thread& thread = threads_[thread_index];
  bool has_news = true;
  if (auto* heartbeat = std::get_if<ServerHeartbeat>(&report);
      heartbeat != nullptr && (is_paced || thread_index != 0)) {
    // An overload delays the links of all servers, whose reports must not then overload the managers.
    const Duration min_link_delay = kHeartbeatInterval + (is_paced ? kHeartbeatInterval : kTickTolerance);
    const bool may_repeat = !is_paced || now - send_time_ >= kHeartbeatInterval - kTickTolerance;
    const uint64_t state_hash = hash_heartbeat_state(*heartbeat, min_link_delay);
    has_news = std::exchange(thread.state_hash, state_hash) != state_hash ||
               (may_repeat && has_delayed_link(*heartbeat, min_link_delay));
  }
  thread = {std::move(report), build_time, thread.state_hash};
  if (thread_index != 0) {
    if (has_news) send_timer_.fire_within(0s);
  } else if (has_news || now + kHeartbeatInterval > deadline_ + kTickTolerance) {
    send_reports();
  }
}

void HeartbeatSender::send_reports() {
  const TimePoint now = transport_.get_time();
  std::vector<ThreadReport> reports;
  for (auto& [thread_index, thread] : threads_) {
    // Invariant: a report counts as current only until its thread's next one is due, so that a stuck thread is silent.
    const Duration overdue_time = std::max<Duration>(now - thread.build_time - kHeartbeatInterval, 0s);
    if (std::exchange(thread.is_sent, true) && overdue_time >= kHeartbeatInterval) continue;
    auto* heartbeat = std::get_if<ServerHeartbeat>(&thread.report);
    if (heartbeat == nullptr) {
      reports.push_back({thread_index, encode_message(std::get<StopNotice>(thread.report))});
      continue;
    }
    heartbeat->time_offset = get_interval() - kHeartbeatInterval - overdue_time;
    if (overdue_time > 0s) heartbeat->expired_workers.clear();  // They may have reconnected.
    reports.push_back({thread_index, encode_message(*heartbeat)});
    heartbeat->abandoned_workers.clear();
    heartbeat->expired_workers.clear();
  }
  send_timer_.cancel();
  send_time_ = now;
  deadline_ = managers_.send_reports(reports, get_interval()) ? now + get_interval() : now;
}

}  // namespace chainps
