#include "etcd/start_decision.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace chainps {
namespace {

constexpr uint32_t kMaxFailedStartCount = 3;

/// A directory that etcd cannot open must not keep the other two from forming a quorum.
bool is_usable(const EtcdDirectoryState& directory) { return directory.failed_start_count < kMaxFailedStartCount; }

/// Returns that of the running members or, without any, of the most directories.
uint64_t select_cluster_id(const EtcdMemberReports& reports) {
  const auto get_id = [](const EtcdMemberReport& report) { return report.directory.log.cluster_id; };
  return get_id(std::ranges::max(reports, {}, [&](const EtcdMemberReport& report) {
    return std::tuple(report.is_running(), report.directory.has_data(),
                      std::ranges::count(reports, get_id(report), get_id), !report.directory.is_copy);
  }));
}

std::vector<size_t> list_members_in_phase(const EtcdMemberReports& reports, EtcdMemberPhase phase) {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < reports.size(); ++index) {
    if (reports[index].phase == phase) indexes.push_back(index);
  }
  return indexes;
}

bool is_deadlocked(const EtcdMemberReports& reports) {
  return std::ranges::any_of(reports, &EtcdDirectoryState::is_deadlocked, &EtcdMemberReport::directory);
}

/// Whether so many directories are empty, restored or unusable that a committed write may be in none of the others, or
/// another etcd cluster may have succeeded this one.
bool may_have_lost_writes(const EtcdMemberReports& reports) {
  const uint64_t cluster_id = select_cluster_id(reports);
  const auto is_intact = [&](const EtcdMemberReport& report) {
    const EtcdDirectoryState& directory = report.directory;
    // The empty log of a member that had just joined holds no write, and names no peer.
    if (!report.is_running() && directory.log.last_position.index == 0) return false;
    return directory.log.cluster_id == cluster_id && !directory.is_copy && is_usable(directory);
  };
  const auto has_other_cluster = [&](const EtcdDirectoryState& directory) {
    return directory.has_data() && directory.log.cluster_id != cluster_id;
  };
  return 2 * std::ranges::count_if(reports, is_intact) <= std::ssize(reports) ||
         (std::ranges::none_of(reports, &EtcdMemberReport::is_running) &&
          std::ranges::any_of(reports, has_other_cluster, &EtcdMemberReport::directory));
}

/// Unlike a resumed cluster, a new one does not depend on the old membership, and makes the managers confirm the map.
bool needs_new_cluster(const EtcdMemberReports& reports) {
  return is_deadlocked(reports) || may_have_lost_writes(reports);
}

bool have_enough_running_voters(const EtcdMemberReports& reports) {
  if (is_deadlocked(reports)) return false;
  const size_t running_voter_count = list_members_in_phase(reports, EtcdMemberPhase::kVoter).size();
  return std::ranges::any_of(reports, [&](const EtcdMemberReport& report) {
    return report.is_running() && 2 * running_voter_count > report.voter_count;
  });
}

}  // namespace

bool must_restart_running_members(const EtcdMemberReports& reports) {
  return list_members_in_phase(reports, EtcdMemberPhase::kUnreachable).empty() &&
         std::ranges::any_of(reports, &EtcdMemberReport::is_running) && !have_enough_running_voters(reports) &&
         needs_new_cluster(reports);
}

std::vector<size_t> rank_waiting_members(const EtcdMemberReports& reports) {
  const uint64_t cluster_id = select_cluster_id(reports);
  std::vector<size_t> indexes = list_members_in_phase(reports, EtcdMemberPhase::kWaiting);
  std::erase_if(indexes,
                [&](size_t index) { return cluster_id == 0 || reports[index].directory.log.cluster_id != cluster_id; });
  std::ranges::stable_sort(indexes, std::greater(), [&](size_t index) {
    return std::pair(is_usable(reports[index].directory), reports[index].directory.log.last_position);
  });
  return indexes;
}

EtcdStartDecision decide_etcd_start(const EtcdMemberReports& reports, size_t member_index) {
  using enum EtcdStartAction;
  const auto wait_for = [&](std::string_view event) -> EtcdStartDecision {
    const bool has_data = reports[member_index].directory.has_data();
    return {kWait, fmt::format("{} for {}", has_data ? "waits" : "has no data and waits", event)};
  };
  if (const auto indexes = list_members_in_phase(reports, EtcdMemberPhase::kUnreachable); !indexes.empty()) {
    return wait_for(
        fmt::format("a quorum of the others, or else for members {}, whose data may be newer; if they are "
                    "gone for good, see 'chainps recover-etcd --help'",
                    indexes));
  }
  if (select_cluster_id(reports) == 0) {
    if (member_index != 0) return wait_for("member 0 to create a new etcd cluster");
    return {kCreate, "creates a new etcd cluster, because no member has data"};
  }

  const std::string_view cause =
      is_deadlocked(reports) ? "the members have formed no quorum" : "most directories are empty or restored";
  if (must_restart_running_members(reports)) {
    return wait_for(fmt::format("a restart of the members that still run, because {}", cause));
  }
  const size_t running_voter_count = list_members_in_phase(reports, EtcdMemberPhase::kVoter).size();
  const std::vector<size_t> ranking = rank_waiting_members(reports);
  const size_t rank = std::ranges::find(ranking, member_index) - ranking.begin();
  if (rank == ranking.size() || 2 * (running_voter_count + rank) > reports.size() ||
      have_enough_running_voters(reports)) {
    return wait_for("the other members to form a quorum");
  }
  if (!needs_new_cluster(reports)) {
    const EtcdLogPosition& position = reports[member_index].directory.log.last_position;
    return {kResume, fmt::format("resumes from its data at term {} and index {}, after comparing it with all members",
                                 position.term, position.index)};
  }
  if (!is_usable(reports[ranking.front()].directory)) {
    return {kSetDataAside, "moves its data to the subdirectory 'replaced', because etcd can open no member's data"};
  }
  if (rank > 0) return wait_for(fmt::format("member {} to create a new etcd cluster", ranking.front()));
  return {kRecreate, fmt::format("creates a new etcd cluster from its data, because {}", cause)};
}

}  // namespace chainps
