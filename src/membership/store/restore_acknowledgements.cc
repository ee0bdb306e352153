#include "membership/store/restore_acknowledgements.h"

#include <set>

#include "base/test_hooks.h"

namespace chainps {
namespace {

/// Returns the members of the last epoch of `range` that had any.
std::set<ServerId> list_last_members(const RangeConfig& range) {
  std::set<ServerId> members(range.members.begin(), range.members.end());
  if (!members.empty() || range.former_members.empty()) return members;
  const Epoch last_epoch = std::ranges::max(range.former_members, {}, &FormerMember::eviction_epoch).eviction_epoch;
  for (const FormerMember& former_member : range.former_members) {
    if (former_member.eviction_epoch == last_epoch) members.insert(former_member.server);
  }
  return members;
}

bool is_successor_of(const ServerInfo& server, const ServerInfo& member) {
  return server.id != member.id && server.has_files_of(member);
}

template <class Relation>
bool has_related_server(const AwaitedGroup& group, const std::vector<ServerInfo>& servers, Relation relation) {
  return std::ranges::find_first_of(servers, group, relation) != servers.end();
}

}  // namespace

std::vector<AwaitedGroup> list_awaited_groups(const ClusterMap& map, bool may_be_outdated) {
  if (is_bug_seeded("no_restore_acknowledgement")) return {};
  std::set<std::set<ServerId>> id_groups;
  if (may_be_outdated) {
    for (const ServerRecord& record : map.servers) id_groups.insert({record.info.id});
  } else {
    for (const RangeConfig& range : map.ranges) id_groups.insert(list_last_members(range));
  }
  const auto has_ended = [&](ServerId id) { return map.is_removed(id) || (map.is_stopped(id) && !may_be_outdated); };
  std::vector<AwaitedGroup> groups;
  for (const std::set<ServerId>& ids : id_groups) {
    if (ids.empty() || std::ranges::any_of(ids, has_ended)) continue;
    AwaitedGroup& group = groups.emplace_back();
    for (const ServerId id : ids) group.push_back(map.find_server(id)->info);
  }
  // A disk id does not tell which of two processes came first, but the order of `servers` does.
  for (auto record = map.servers.begin(); record != map.servers.end(); ++record) {
    const auto is_successor = [&](const ServerRecord& later) { return is_successor_of(later.info, record->info); };
    if (std::none_of(record + 1, map.servers.end(), is_successor)) continue;
    std::erase_if(groups, [&](const AwaitedGroup& group) { return contains_value(group, record->info); });
  }
  return groups;
}

void remove_ended_groups(std::vector<AwaitedGroup>& groups, const std::vector<ServerInfo>& servers) {
  std::erase_if(groups, [&](const AwaitedGroup& group) { return has_related_server(group, servers, is_successor_of); });
}

std::vector<std::string> list_silent_names(const std::vector<AwaitedGroup>& groups,
                                           const std::vector<ServerInfo>& servers) {
  std::set<std::string> names;
  for (const AwaitedGroup& group : groups) {
    if (has_related_server(group, servers, &ServerInfo::has_files_of)) continue;
    for (const ServerInfo& member : group) names.insert(member.name);
  }
  return {names.begin(), names.end()};
}

}  // namespace chainps
