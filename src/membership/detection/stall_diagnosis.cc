#include "membership/detection/stall_diagnosis.h"

#include "base/test_hooks.h"

namespace chainps {

StallDiagnosis diagnose_stall(const RangeConfig& range, const ServerViews& servers) {
  const std::vector<ServerId> participants = range.list_participants();
  std::vector<ReplicaReport> reports;
  for (const ServerId server : participants) {
    const ReplicaReport* report = servers.at(server).find_report(range);
    if (report == nullptr || report->epoch != range.epoch) return {server, server, "has not adopted the epoch"};
    reports.push_back(*report);
  }
  const size_t tail_index = range.members.size() - 1;
  if (reports.front().phase == ReplicaPhase::kSyncing && tail_index > 0) {
    return {participants[1], participants[0], "offers no log to the head"};
  }
  for (size_t index = 1; index < reports.size(); ++index) {
    const size_t sender_index = std::min(index - 1, tail_index);
    if (reports[index].phase == ReplicaPhase::kSyncing ||
        reports[index].last_index < reports[sender_index].last_index) {
      return {participants[index], participants[sender_index], "receives no entries"};
    }
  }
  for (size_t index = tail_index; index > 0; --index) {
    if (reports[index - 1].applied_index < reports[index].applied_index) {
      return {participants[index - 1], participants[index], "receives no acknowledgements"};
    }
  }
  return {participants.back(), participants[tail_index], "confirms no entries"};
}

bool has_short_queues(const RangeConfig& range, const ServerViews& servers, Duration delay_limit, TimePoint now) {
  const std::vector<ServerId> participants = range.list_participants();
  const auto is_lagging = [&](const auto& entry) {
    return contains_value(participants, entry.first) && std::max(entry.second.lag, entry.second.silence) >= delay_limit;
  };
  // A member that cannot write holds up the range, and diagnose_stall() would blame another participant.
  const auto has_write_error = [](const ThreadView& thread) { return !thread.heartbeat.write_error.empty(); };
  for (const ServerId member : range.members) {
    if (std::ranges::any_of(servers.at(member).threads, has_write_error) && !is_bug_seeded("write_error_blames_peer"))
      return false;
  }
  return std::ranges::all_of(participants, [&](ServerId id) {
    const ServerView& server = servers.at(id);
    return server.is_available() && server.is_heard_within(delay_limit, now) && server.get_disk_delay() < delay_limit &&
           std::ranges::none_of(server.links, is_lagging);
  });
}

}  // namespace chainps
