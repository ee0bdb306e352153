#include "os/locked_directory.h"

#include <gtest/gtest.h>

#include "os/direct_file.h"
#include "os/temporary_directory.h"

namespace chainps {
namespace {

struct LockedDirectoryTest : testing::Test {
  TemporaryDirectory root{"chainps-locked-directory"};
  std::filesystem::path path = root.get_path() / "data";
  std::shared_ptr<LockedDirectory> directory = std::make_shared<LockedDirectory>(path);
};

TEST_F(LockedDirectoryTest, FollowsARenameAndIgnoresAReplacement) {
  const std::filesystem::path moved_path = root.get_path() / "moved";
  rename(path, moved_path);
  create_directory(path);
  DirectFile(directory, "log").sync_file();
  directory->replace_file("marker", {});
  EXPECT_TRUE(exists(moved_path / "log") && exists(moved_path / "marker") && is_empty(path));
  EXPECT_TRUE(directory->is_at_path(moved_path) && !directory->is_at_path(path) && directory->has_all_files());
}

TEST_F(LockedDirectoryTest, ASyncFailsOnceTheNameLeadsToAnotherFileOrToNone) {
  DirectFile deleted(directory, "deleted");
  DirectFile moved(directory, "moved");
  DirectFile replaced(directory, "replaced");
  remove(path / "deleted");
  rename(path / "moved", root.get_path() / "moved");
  write_file_atomically(path / "replaced", "");
  for (DirectFile* file : {&deleted, &moved, &replaced}) EXPECT_THROW(file->sync_file(), Error);
  EXPECT_FALSE(directory->has_all_files());
  EXPECT_NO_THROW(DirectFile(directory, "new").sync_file());
}

TEST_F(LockedDirectoryTest, NothingIsSyncedOrCreatedWithoutARequiredFile) {
  directory->replace_file("id", {});
  directory->require_file("id");
  DirectFile file(directory, "log");
  remove(path / "id");
  EXPECT_THROW(file.sync_file(), Error);
  EXPECT_THROW(directory->create_file("new"), Error);
  EXPECT_THROW(directory->replace_file("id", {}), Error);
  EXPECT_EQ(directory->list_files(), (std::vector<std::string>{"lock", "log"}));
}

TEST_F(LockedDirectoryTest, OnlyOneHolderWrites) {
  EXPECT_THROW(LockedDirectory{path}, Error);
  directory->unlock();
  const LockedDirectory successor(path);
  EXPECT_THROW(directory->create_file("log"), Error);
}

TEST_F(LockedDirectoryTest, CopiesAFileOfAnySize) {
  LockedDirectory destination(root.get_path() / "destination");
  for (const size_t byte_count : {size_t{2 * kMiB + 1}, size_t{kMiB}, size_t{0}}) {
    const std::string content(byte_count, 'x');
    directory->replace_file("file", std::as_bytes(std::span(content)));
    destination.copy_file(*directory, "file");
    EXPECT_TRUE(read_file(destination.get_path() / "file") == content);
  }
}

}  // namespace
}  // namespace chainps
