#include "ring/cluster_map.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include <algorithm>

#include "base/containers.h"
#include "base/error.h"
#include "base/test_hooks.h"
#include "base/thread_instance.h"

namespace chainps {
namespace {

/// Calls `visitor` at least once with each server of RangeConfig::list_referenced_servers().
template <class Visitor>
void visit_referenced_servers(const RangeConfig& range, const Visitor& visitor) {
  std::ranges::for_each(range.members, visitor);
  std::ranges::for_each(range.joiners, visitor);
  std::ranges::for_each(range.former_members, visitor, &FormerMember::server);
  if (range.rebuild) {
    visitor(range.rebuild->target);
    std::ranges::for_each(range.rebuild->sources, visitor);
  }
  for (const EpochJoiners& entry : range.joiner_history) {
    std::ranges::for_each(entry.joiners, visitor);
    std::ranges::for_each(entry.synced_members, visitor);
  }
}

/// The index at which the calling thread last found each server, in whichever map. A map is a plain value that any code
/// edits, so an index inside it could be stale. A hint is checked, and successive maps have nearly the same order.
struct ServerIndexHints {
  boost::unordered_flat_map<ServerId, size_t> indexes;
};

/// Returns servers.size() if none has the id `server`.
size_t find_server_index(const std::vector<ServerRecord>& servers, ServerId server) {
  constexpr size_t kMaxScannedCount = 16;
  const auto scan_servers = [&](size_t first_index) {
    for (size_t distance = 0; distance < servers.size(); ++distance) {
      for (const size_t index : {first_index + distance, first_index - distance - 1}) {
        if (index < servers.size() && servers[index].info.id == server) return index;
      }
    }
    return servers.size();
  };
  if (servers.size() <= kMaxScannedCount) return scan_servers(0);
  auto& hints = get_thread_instance<ServerIndexHints>().indexes;
  if (hints.empty() || hints.size() > 4 * servers.size()) {
    hints.clear();
    for (size_t index = 0; index < servers.size(); ++index) hints[servers[index].info.id] = index;
  }
  size_t& hint = hints[server];
  return hint = scan_servers(std::min(hint, servers.size() - 1));
}

Status validate_range(const ClusterMap& map, const RangeConfig& range) {
  std::optional<ServerId> invalid_server;
  visit_referenced_servers(range, [&](ServerId server) {
    const ServerRecord* record = map.find_server(server);
    if (record == nullptr || record->info.thread_count == 0) invalid_server = server;
  });
  if (invalid_server) {
    return make_status(StatusCode::kInvalidArgument, "range {} names server {:x}, which has no valid record",
                       to_underlying(range.id), to_underlying(*invalid_server));
  }
  const auto is_repeated = [&](ServerId server) {
    return std::ranges::count(range.members, server) + std::ranges::count(range.joiners, server) > 1;
  };
  if (std::ranges::any_of(range.members, is_repeated) || std::ranges::any_of(range.joiners, is_repeated)) {
    return make_status(StatusCode::kInvalidArgument, "range {} has a duplicate participant", to_underlying(range.id));
  }
  if (range.rebuild && !map.has_crashed(range.rebuild->target) &&
      range.find_former_member(range.rebuild->former_member) == nullptr) {
    return make_status(StatusCode::kInvalidArgument, "range {} rebuilds an unknown former member",
                       to_underlying(range.id));
  }
  if (range.members.empty() && !range.joiners.empty()) {
    return make_status(StatusCode::kInvalidArgument, "range {} has joiners but no member", to_underlying(range.id));
  }
  return {};
}

Status validate_ranges(const ClusterMap& map) {
  RingPosition first = 0;
  for (const RangeConfig& range : map.ranges) {
    const bool is_last = &range == &map.ranges.back();
    if (range.arc.first != first || range.arc.last < first || is_last != (range.arc.last == UINT64_MAX)) {
      return make_status(StatusCode::kInvalidArgument, "the arc of range {} leaves a gap or an overlap in the ring",
                         to_underlying(range.id));
    }
    if (Status status = validate_range(map, range); !status.is_ok()) return status;
    first = range.arc.last + 1;
  }
  return {};
}

/// Returns true also if the versions are too far apart to tell.
bool has_ancestor(const ClusterMap& map, const ClusterMap& ancestor) {
  const uint64_t distance = map.version - ancestor.version;
  return ancestor.lineage.empty() || distance >= map.lineage.size() ||
         map.lineage[map.lineage.size() - 1 - distance] == ancestor.lineage.back();
}

Status validate_epochs(const ClusterMap& current, const ClusterMap& next) {
  if (current.ranges.empty()) return {};
  if (next.ranges.empty()) return make_status(StatusCode::kConflict, "map version {} has no ranges", next.version);
  for (const RangeConfig& range : next.ranges) {
    const RangeConfig& previous = current.ranges[current.find_range_index(range.arc.first)];
    const bool is_unchanged = range.epoch == previous.epoch && range.arc == previous.arc &&
                              range.members == previous.members && range.joiners == previous.joiners &&
                              range.rebuild == previous.rebuild && range.is_sealed == previous.is_sealed;
    if (range.epoch <= previous.epoch && !is_unchanged) {
      return make_status(StatusCode::kConflict, "map version {} reissues epoch {} of range {}", next.version,
                         range.epoch, to_underlying(range.id));
    }
  }
  return {};
}

}  // namespace

bool RangeConfig::is_synced() const {
  return !members.empty() && !joiner_history.empty() && !joiner_history.back().synced_members.empty();
}

bool RangeConfig::has_synced_participant(ServerId server) const {
  return std::ranges::any_of(joiner_history, [&](const EpochJoiners& entry) {
    return !entry.synced_members.empty() &&
           (contains_value(entry.synced_members, server) || contains_value(entry.joiners, server));
  });
}

bool RangeConfig::may_read_file(const Arc& file_arc) const {
  return file_arc.contains(arc) ||
         std::ranges::any_of(merged_parts, [&](const MergedPart& part) { return file_arc.contains(part.arc); });
}

Epoch RangeConfig::get_first_logged_epoch() const {
  const Epoch first_epoch = former_members.empty() ? epoch + 1 : former_members.front().eviction_epoch;
  return snapshot_epoch == kNoEpoch ? first_epoch : std::min(first_epoch, snapshot_epoch);
}

bool RangeConfig::has_member(ServerId server) const { return contains_value(members, server); }

bool RangeConfig::has_joiner(ServerId server) const { return contains_value(joiners, server); }

const FormerMember* RangeConfig::find_former_member(ServerId server) const {
  return find_element(former_members, server, &FormerMember::server);
}

std::vector<ServerId> RangeConfig::list_participants() const {
  std::vector<ServerId> servers = members;
  servers.insert(servers.end(), joiners.begin(), joiners.end());
  return servers;
}

std::vector<ServerId> RangeConfig::list_referenced_servers() const {
  std::vector<ServerId> servers;
  visit_referenced_servers(*this, [&](ServerId server) { servers.push_back(server); });
  std::ranges::sort(servers);
  servers.erase(std::unique(servers.begin(), servers.end()), servers.end());
  return servers;
}

bool RangeConfig::refers_to(ServerId server) const {
  bool is_found = false;
  visit_referenced_servers(*this, [&](ServerId other) { is_found = is_found || other == server; });
  return is_found;
}

const ServerRecord* ClusterMap::find_server(ServerId server) const {
  const size_t index = find_server_index(servers, server);
  return index < servers.size() ? &servers[index] : nullptr;
}

ServerRecord* ClusterMap::find_server(ServerId server) {
  const size_t index = find_server_index(servers, server);
  return index < servers.size() ? &servers[index] : nullptr;
}

bool ClusterMap::is_available(ServerId server) const {
  const ServerRecord* record = find_server(server);
  return record != nullptr && record->is_available();
}

bool ClusterMap::has_crashed(ServerId server) const {
  const ServerRecord* record = find_server(server);
  return record != nullptr && chainps::has_crashed(record->state);
}

bool ClusterMap::is_removed(ServerId server) const {
  const ServerRecord* record = find_server(server);
  return record != nullptr && record->state == ServerState::kRemoved;
}

bool ClusterMap::is_stopped(ServerId server) const {
  const ServerRecord* record = find_server(server);
  return record != nullptr && record->state == ServerState::kStopped;
}

bool ClusterMap::may_have_stopped(ServerId server) const {
  const ServerRecord* record = find_server(server);
  return is_stopped(server) ||
         (record != nullptr && record->state == ServerState::kCrashed && record->may_have_stopped);
}

bool ClusterMap::share_failure_domain(ServerId first, ServerId second) const {
  const std::string& domain = find_server(first)->info.failure_domain;
  return !domain.empty() && domain == find_server(second)->info.failure_domain;
}

size_t ClusterMap::count_held_ranges(ServerId server) const {
  return std::ranges::count_if(ranges, [&](const RangeConfig& range) { return range.refers_to(server); });
}

bool ClusterMap::is_stable(const RangeConfig& range) const {
  return range.members.size() == replica_count && range.joiners.empty() && range.former_members.empty() &&
         std::ranges::all_of(range.members, [this](ServerId member) { return is_available(member); });
}

RangeId ClusterMap::allocate_range_id() {
  range_id_count = std::max(range_id_count, static_cast<uint32_t>(ranges.size()));
  return RangeId{range_id_count++};
}

bool ClusterMap::awaits_checkpoint() const { return std::ranges::any_of(ranges, &RangeConfig::awaits_checkpoint); }

bool ClusterMap::has_redundant_server() const {
  return std::ranges::all_of(ranges,
                             [this](const RangeConfig& range) { return range.members.size() == replica_count; }) &&
         std::ranges::count_if(servers, &ServerRecord::is_available) > replica_count;
}

bool ClusterMap::holds_data(ServerId holder, ServerId server) const {
  if (has_crashed(holder)) return false;
  return holder == server || (has_crashed(server) && find_server(holder)->info.has_files_of(find_server(server)->info));
}

bool ClusterMap::has_inherited_replica(ServerId server, const RangeConfig& range) const {
  const auto has_written_replica = [&](ServerId writer) {
    const bool has_files =
        durability == Durability::kDisk || is_stopped(writer) || range.has_synced_participant(writer);
    return writer != server && has_files && holds_data(server, writer);
  };
  return std::ranges::any_of(range.members, has_written_replica) ||
         std::ranges::any_of(range.former_members, has_written_replica, &FormerMember::server);
}

std::string ClusterMap::format_names(const std::vector<ServerId>& ids) const {
  std::string names;
  for (const ServerId server : ids) {
    const ServerRecord* record = find_server(server);
    if (!names.empty()) names += ", ";
    names += record != nullptr ? record->info.name : fmt::format("{:x}", to_underlying(server));
  }
  return names;
}

const RangeConfig* ClusterMap::find_range(RangeId range) const { return find_element(ranges, range, &RangeConfig::id); }

size_t ClusterMap::find_range_index(RingPosition position) const {
  const auto get_token = [](const RangeConfig& range) { return range.arc.last; };
  return std::ranges::lower_bound(ranges, position, {}, get_token) - ranges.begin();
}

void ClusterMap::record_serving_epoch(RangeConfig& range) const {
  std::vector<EpochJoiners>& history = range.joiner_history;
  EpochJoiners entry{range.epoch, range.joiners};
  // Invariant: an acknowledged entry is in the memory of replica_count servers, or on the disks of all participants.
  // Whatever the map says of the absent servers, they may be alive, and then do not count as failures.
  const bool lacks_participants = range.list_participants().size() < replica_count && !is_bug_seeded("no_synced_epoch");
  const bool has_long_history = range.members.size() < replica_count && history.size() >= kMaxJoinerHistorySize;
  // Invariant: a range that was on disk stays on disk until a checkpoint has its pushes. Its first unsynced epoch
  // outdates the files, after which a crash of all members would lose a model that had been saved.
  const bool is_unsaved = range.awaits_checkpoint() && !is_bug_seeded("restart_outdates_files");
  if (durability == Durability::kMemory && (lacks_participants || has_long_history || is_unsaved)) {
    entry.synced_members = range.members;
    std::ranges::sort(entry.synced_members);
    if (range.snapshot_epoch == kNoEpoch) range.snapshot_epoch = range.epoch;
  }
  if (!history.empty() && history.back().joiners == entry.joiners &&
      history.back().synced_members == entry.synced_members) {
    history.pop_back();
  }
  if (range.get_first_logged_epoch() <= range.epoch) history.push_back(std::move(entry));
}

Status validate_successor_map(const ClusterMap& current, const ClusterMap& next) {
  if (current.version != kNoMapVersion && next.cluster_id != current.cluster_id) {
    return make_status(StatusCode::kWrongCluster, "the map has cluster_id {:x}, expected {:x}",
                       to_underlying(next.cluster_id), to_underlying(current.cluster_id));
  }
  if (next.version <= current.version || !has_ancestor(next, current)) {
    return make_status(StatusCode::kConflict, "map version {} is not a successor of version {}", next.version,
                       current.version);
  }
  if (Status status = validate_ranges(next); !status.is_ok()) return status;
  return validate_epochs(current, next);
}

}  // namespace chainps
