#include "membership/store/restore_acknowledgements.h"

#include <gtest/gtest.h>

namespace chainps {
namespace {

using SilentNames = std::vector<std::string>;

/// Has one range with the members a, b and c, and the spare d.
class RestoreAcknowledgements : public testing::Test {
 protected:
  RestoreAcknowledgements() {
    for (uint64_t id = 1; id <= 4; ++id)
      map_.servers.push_back({{ServerId{id}, std::string(1, static_cast<char>('a' + id - 1))}});
    map_.ranges.push_back({.members = {ServerId{1}, ServerId{2}, ServerId{3}}});
  }

  SilentNames list_awaited_names(bool may_be_outdated = false) const {
    return list_silent_names(list_awaited_groups(map_, may_be_outdated), {});
  }

  ClusterMap map_;
};

TEST_F(RestoreAcknowledgements, ACrashVerdictIsNoneButAStopOrARemovalIs) {
  for (ServerRecord& record : map_.servers) record.state = ServerState::kCrashed;
  EXPECT_EQ(list_awaited_names(), (SilentNames{"a", "b", "c"}));
  for (const ServerState state : {ServerState::kStopped, ServerState::kRemoved}) {
    map_.servers[1].state = state;
    EXPECT_EQ(list_awaited_names(), SilentNames{});
  }
}

TEST_F(RestoreAcknowledgements, ARangeWithoutMembersNeedsOneOfItsLastEpoch) {
  map_.ranges[0] = {.former_members = {{ServerId{1}, Epoch{2}}, {ServerId{2}, Epoch{3}}, {ServerId{3}, Epoch{3}}}};
  map_.servers[0].state = ServerState::kStopped;
  EXPECT_EQ(list_awaited_names(), (SilentNames{"b", "c"}));
}

TEST_F(RestoreAcknowledgements, OnlyTheNextProcessOnItsDirectoryShowsTheEndOfAMember) {
  std::vector<AwaitedGroup> groups = list_awaited_groups(map_, /*may_be_outdated=*/false);
  const ServerInfo member = map_.servers[0].info;
  ServerInfo namesake{ServerId{9}, member.name};
  EXPECT_EQ(list_silent_names(groups, {member}), SilentNames{});
  EXPECT_EQ(list_silent_names(groups, {namesake}).size(), 3);
  remove_ended_groups(groups, {member, namesake});
  EXPECT_EQ(groups.size(), 1);
  namesake.predecessors = {member.id};
  remove_ended_groups(groups, {namesake});
  EXPECT_TRUE(groups.empty());
}

TEST_F(RestoreAcknowledgements, AnEarlierProcessOnTheSameDiskDoesNotShowTheEndOfAMember) {
  map_.servers[2].info.directory_id = DiskId{7};
  map_.servers[2].info.durability = Durability::kDisk;
  map_.servers.insert(
      map_.servers.begin(),
      {{.id = ServerId{8}, .directory_id = DiskId{7}, .durability = Durability::kDisk}, ServerState::kCrashed});
  EXPECT_EQ(list_awaited_names().size(), 3);
  map_.servers.push_back({{.id = ServerId{9}, .directory_id = DiskId{7}, .durability = Durability::kDisk}});
  EXPECT_EQ(list_awaited_names(), SilentNames{});
}

TEST_F(RestoreAcknowledgements, AnOutdatedMapNeedsEveryServerThatWasNotRemoved) {
  map_.servers[0].state = ServerState::kStopped;
  map_.servers[1].state = ServerState::kRemoved;
  EXPECT_EQ(list_awaited_names(/*may_be_outdated=*/true), (SilentNames{"a", "c", "d"}));
}

}  // namespace
}  // namespace chainps
