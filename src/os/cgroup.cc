#include "os/cgroup.h"

#include <algorithm>
#include <fstream>
#include <vector>

namespace chainps {
namespace {

/// Returns the directories of this process's cgroup and of its ancestors, in the v2 hierarchy and in that of the v1
/// `controller`. A container may see its own cgroup at the mount point, and none of the others.
std::vector<std::filesystem::path> list_cgroup_directories(const std::filesystem::path& root,
                                                           const std::string& controller) {
  std::vector<std::filesystem::path> directories;
  std::ifstream lines(root / "proc/self/cgroup");
  for (std::string hierarchy, controllers, name;
       std::getline(lines, hierarchy, ':') && std::getline(lines, controllers, ':') && std::getline(lines, name);) {
    if (!controllers.empty() && (',' + controllers + ',').find(',' + controller + ',') == std::string::npos) continue;
    const std::filesystem::path mount_point = root / "sys/fs/cgroup" / (controllers.empty() ? "" : controller);
    for (auto group = std::filesystem::path(name).relative_path(); !group.empty(); group = group.parent_path()) {
      directories.push_back(mount_point / group);
    }
    directories.push_back(mount_point);
  }
  return directories;
}

/// The quota is "max" in v2, and -1 in v1, if there is none.
uint64_t parse_cpu_limit(std::istream& quota_file, std::istream& period_file) {
  int64_t quota_us = 0;
  int64_t period_us = 0;
  const bool has_limit = quota_file >> quota_us && period_file >> period_us && quota_us > 0 && period_us > 0;
  return has_limit ? (quota_us + period_us - 1) / period_us : UINT64_MAX;
}

}  // namespace

uint64_t read_cgroup_memory_limit(const std::filesystem::path& root) {
  uint64_t lowest_limit = UINT64_MAX;
  for (const std::filesystem::path& directory : list_cgroup_directories(root, "memory")) {
    for (const char* file_name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
      if (uint64_t limit = 0; std::ifstream(directory / file_name) >> limit)
        lowest_limit = std::min(lowest_limit, limit);
    }
  }
  return lowest_limit;
}

uint64_t read_cgroup_cpu_limit(const std::filesystem::path& root) {
  uint64_t lowest_limit = UINT64_MAX;
  for (const std::filesystem::path& directory : list_cgroup_directories(root, "cpu")) {
    std::ifstream v2_file(directory / "cpu.max");
    std::ifstream v1_quota_file(directory / "cpu.cfs_quota_us");
    std::ifstream v1_period_file(directory / "cpu.cfs_period_us");
    lowest_limit =
        std::min({lowest_limit, parse_cpu_limit(v2_file, v2_file), parse_cpu_limit(v1_quota_file, v1_period_file)});
  }
  return lowest_limit;
}

}  // namespace chainps
