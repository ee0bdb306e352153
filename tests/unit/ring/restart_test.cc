#include "ring/restart.h"

#include <gtest/gtest.h>

namespace chainps {
namespace {

ServerInfo make_process(uint64_t id, const std::string& name, const std::string& address, uint64_t directory_id) {
  return {.id = ServerId{id}, .name = name, .address = address, .directory_id = DiskId{directory_id}};
}

TEST(Restart, TheDirectoryOutranksTheNameAndTheNameTheAddress) {
  const ServerInfo predecessor = make_process(1, "a", "host:1", 10);
  const RestartEvidence directory = classify_restart(make_process(2, "b", "host:2", 10), predecessor);
  const RestartEvidence name = classify_restart(make_process(2, "a", "host:1", 20), predecessor);
  const RestartEvidence address = classify_restart(make_process(2, "b", "host:1", 20), predecessor);
  EXPECT_TRUE(directory.is_restart() && name.is_restart() && address.may_be_restart());
  EXPECT_FALSE(address.is_restart());
  EXPECT_GT(directory, name);
  EXPECT_GT(name, address);
  EXPECT_FALSE(classify_restart(make_process(2, "b", "host:2", 20), predecessor).may_be_restart());
}

TEST(Restart, ADefaultNameIsOnlyAnAddress) {
  EXPECT_EQ(classify_restart(make_process(2, "host:1", "host:1", 20), make_process(1, "host:1", "host:1", 10)),
            RestartEvidence{.has_same_address = true});
}

TEST(Restart, OnlyAMarkerIdentifiesADirectoryWithoutAnId) {
  const ServerInfo predecessor = make_process(1, "a", "host:1", 0);
  ServerInfo successor = make_process(2, "b", "host:2", 0);
  EXPECT_FALSE(classify_restart(successor, predecessor).may_be_restart());
  successor.predecessors = {predecessor.id};
  EXPECT_TRUE(classify_restart(successor, predecessor).has_same_directory);
}

TEST(Restart, TheIdOfADirectoryClaimsItsFilesOnlyWithDiskDurability) {
  ServerInfo predecessor = make_process(1, "a", "host:1", 10);
  ServerInfo successor = make_process(2, "a", "host:1", 10);
  EXPECT_FALSE(successor.has_files_of(predecessor));
  successor.durability = Durability::kDisk;
  EXPECT_FALSE(successor.has_files_of(predecessor));
  predecessor.durability = Durability::kDisk;
  EXPECT_TRUE(successor.has_data_of(predecessor));
}

}  // namespace
}  // namespace chainps
