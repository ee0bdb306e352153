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

TEST_F(CgroupTest, Version2CpuQuotaIsRoundedUp) {
  write_text("proc/self/cgroup", "0::/slice/service\n");
  write_text("sys/fs/cgroup/slice/service/cpu.max", "max 100000\n");
  EXPECT_EQ(read_cgroup_cpu_limit(root), UINT64_MAX);
  write_text("sys/fs/cgroup/slice/cpu.max", "250000 100000\n");
  EXPECT_EQ(read_cgroup_cpu_limit(root), 3);
}

TEST_F(CgroupTest, Version1CpuQuotaIsInAHierarchyOfSeveralControllers) {
  write_text("proc/self/cgroup", "6:cpuset:/other\n5:cpu,cpuacct:/job\n");
  write_text("sys/fs/cgroup/cpu/job/cpu.cfs_period_us", "50000\n");
  write_text("sys/fs/cgroup/cpu/job/cpu.cfs_quota_us", "-1\n");
  EXPECT_EQ(read_cgroup_cpu_limit(root), UINT64_MAX);
  write_text("sys/fs/cgroup/cpu/job/cpu.cfs_quota_us", "100000\n");
  EXPECT_EQ(read_cgroup_cpu_limit(root), 2);
}

}  // namespace
}  // namespace chainps
