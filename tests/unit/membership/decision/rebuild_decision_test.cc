#include "membership/decision/rebuild_decision.h"

#include <gtest/gtest.h>

namespace chainps {
namespace {

/// Servers 1 to 3 were the members of a range in epoch 5, on disks 1 to 3, and have crashed.
class RebuildFromFiles : public testing::Test {
 protected:
  RebuildFromFiles() {
    for (const uint64_t id : {1, 2, 3}) {
      add_process(id, id, ServerState::kCrashed);
      range_.former_members.push_back({ServerId{id}, Epoch{6}});
    }
    set_last_heard_index(LogIndex{10});
  }

  void set_last_heard_index(std::optional<LogIndex> index) {
    const ReplicaKey key{range_.id, ServerId{1}};
    stored_replicas_.applied_indexes.erase(key);
    if (index) stored_replicas_.applied_indexes[key] = *index;
  }

  void add_process(uint64_t id, uint64_t directory_id, ServerState state) {
    const std::string name = std::to_string(directory_id);
    map_.servers.push_back({{.id = ServerId{id},
                             .name = name,
                             .address = name,
                             .directory_id = DiskId{directory_id},
                             .durability = Durability::kDisk},
                            state});
  }

  /// The new process has the id 10 + `directory_id`.
  void return_disk(uint64_t directory_id, LogPosition position) {
    add_process(10 + directory_id, directory_id, ServerState::kServing);
    stored_replicas_.file_positions[{range_.id, ServerId{directory_id}, ServerId{10 + directory_id}}] = position;
  }

  void set_stored_index(LogIndex index) { range_.min_rebuilt_index = index; }

  void return_corrupt_disk(uint64_t directory_id) {
    return_disk(directory_id, {});
    stored_replicas_.file_positions.at({range_.id, ServerId{directory_id}, ServerId{10 + directory_id}}).reset();
  }

  void set_state(uint64_t id, ServerState state) { map_.find_server(ServerId{id})->state = state; }

  void reuse_address_after_stop(uint64_t id) {
    set_state(id, ServerState::kStopped);
    add_process(20 + id, id, ServerState::kServing);
    map_.servers.back().info.directory_id = DiskId{20 + id};
  }

  [[nodiscard]] RebuildPlan make_plan() const { return plan_rebuild(map_, range_, stored_replicas_); }

 private:
  ClusterMap map_{.durability = Durability::kDisk};
  RangeConfig range_;
  StoredReplicas stored_replicas_;
};

TEST_F(RebuildFromFiles, UsesTheAvailableOneOfSeveralProcessesOnADisk) {
  return_disk(1, {Epoch{5}, LogIndex{20}});
  add_process(21, 1, ServerState::kEvicted);
  return_disk(2, {Epoch{5}, LogIndex{10}});
  return_disk(3, {Epoch{5}, LogIndex{10}});
  EXPECT_EQ(make_plan().rebuild, (Rebuild{.target = ServerId{11}, .former_member = ServerId{1}}));
}

TEST_F(RebuildFromFiles, WaitsForAThirdDiskThatIsBeingRead) {
  return_disk(1, {Epoch{5}, LogIndex{10}});
  return_disk(2, {Epoch{5}, LogIndex{10}});
  add_process(13, 3, ServerState::kServing);
  EXPECT_TRUE(make_plan().is_reading_files);
  EXPECT_EQ(make_plan().rebuild, std::nullopt);
}

TEST_F(RebuildFromFiles, TwoDisksDecideOnlyIfTheyReachTheLastIndexThatTheManagerHeard) {
  return_disk(1, {Epoch{5}, LogIndex{10}});
  return_disk(2, {Epoch{5}, LogIndex{10}});
  EXPECT_EQ(make_plan().missing_servers, std::vector{ServerId{3}}) << "a crash may follow the last heartbeat";
  set_state(3, ServerState::kStopped);
  EXPECT_TRUE(make_plan().rebuild);
  for (const std::optional<LogIndex> index : {std::optional<LogIndex>(), std::optional(LogIndex{11})}) {
    set_last_heard_index(index);
    EXPECT_EQ(make_plan().missing_servers, std::vector{ServerId{3}});
  }
  return_disk(3, {Epoch{5}, LogIndex{10}});
  EXPECT_EQ(make_plan().missing_servers.size(), 3);
}

TEST_F(RebuildFromFiles, OneDiskBesideCorruptOnesNeedsAHeardIndexOrAnOperator) {
  return_disk(1, {Epoch{5}, LogIndex{10}});
  for (const uint64_t directory_id : {2, 3}) return_corrupt_disk(directory_id);
  EXPECT_TRUE(make_plan().rebuild);
  set_last_heard_index(std::nullopt);
  EXPECT_EQ(make_plan().missing_servers, (std::vector{ServerId{2}, ServerId{3}}));
  for (const uint64_t id : {2, 3}) set_state(id, ServerState::kRemoved);
  EXPECT_TRUE(make_plan().rebuild);
}

TEST_F(RebuildFromFiles, OnlyTwoDisksDecideWithoutAStoppedServerWhoseAddressIsReused) {
  reuse_address_after_stop(3);
  return_disk(1, {Epoch{5}, LogIndex{10}});
  return_corrupt_disk(2);
  EXPECT_EQ(make_plan().missing_servers, std::vector{ServerId{3}});
}

TEST_F(RebuildFromFiles, OneDiskThatReachesTheIndexOfTheStopDecidesBesideAReusedAddress) {
  reuse_address_after_stop(3);
  return_disk(1, {Epoch{5}, LogIndex{10}});
  return_corrupt_disk(2);
  set_stored_index(LogIndex{11});
  EXPECT_EQ(make_plan().missing_servers, std::vector{ServerId{3}});
  set_stored_index(LogIndex{10});
  EXPECT_TRUE(make_plan().rebuild);
}

TEST_F(RebuildFromFiles, TwoDisksNeedNoHeardIndexBesideAStoppedServerWhoseAddressIsReused) {
  reuse_address_after_stop(3);
  set_last_heard_index(std::nullopt);
  for (const uint64_t directory_id : {1, 2}) return_disk(directory_id, {Epoch{5}, LogIndex{10}});
  EXPECT_TRUE(make_plan().rebuild);
}

TEST_F(RebuildFromFiles, ComparesFilesWithoutAnEpochByTheirLastIndex) {
  return_disk(3, {Epoch{0}, LogIndex{10}});
  EXPECT_EQ(make_plan().missing_servers, (std::vector{ServerId{1}, ServerId{2}}));
  return_disk(2, {Epoch{0}, LogIndex{20}});
  return_disk(1, {Epoch{0}, LogIndex{10}});
  EXPECT_EQ(make_plan().rebuild, (Rebuild{.target = ServerId{12}, .former_member = ServerId{2}}));
}

}  // namespace
}  // namespace chainps
