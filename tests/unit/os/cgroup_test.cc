#include "os/cgroup.h"

#include <gtest/gtest.h>

#include <fstream>

#include "os/temporary_directory.h"

namespace chainps {
namespace {

struct CgroupTest : testing::Test {
  void write_text(const char* path, const char* text) const {
    create_directories((root / path).parent_path());
    std::ofstream(root / path) << text;
  }

  TemporaryDirectory directory{"cgroup_test"};
  const std::filesystem::path& root = directory.get_path();
};

TEST_F(CgroupTest, Version2InheritsTheLimitOfAnAncestor) {
  write_text("proc/self/cgroup", "0::/slice/service\n");
  write_text("sys/fs/cgroup/slice/service/memory.max", "max\n");
  EXPECT_EQ(read_cgroup_memory_limit(root), UINT64_MAX);
  write_text("sys/fs/cgroup/slice/memory.max", "4096\n");
  EXPECT_EQ(read_cgroup_memory_limit(root), 4096);
}

TEST_F(CgroupTest, Version1ContainerSeesItsGroupAtTheMountPoint) {
  write_text("proc/self/cgroup", "5:cpu,cpuacct:/other\n4:memory:/docker/a:b\n0::/\n");
  write_text("sys/fs/cgroup/memory/memory.limit_in_bytes", "8192\n");
  EXPECT_EQ(read_cgroup_memory_limit(root), 8192);
}

}  // namespace
}  // namespace chainps
