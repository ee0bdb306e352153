#include "os/cgroup.h"

#include <algorithm>
#include <fstream>

namespace chainps {
namespace {

/// A container may see its own cgroup at `mount_point`, and none of the directories of `group`.
uint64_t read_lowest_limit(const std::filesystem::path& mount_point, std::filesystem::path group,
                           const char* file_name) {
  uint64_t lowest_limit = UINT64_MAX;
  for (group = group.relative_path();; group = group.parent_path()) {
    std::ifstream file(mount_point / group / file_name);
    if (uint64_t limit = 0; file >> limit) lowest_limit = std::min(lowest_limit, limit);
    if (group.empty()) return lowest_limit;
  }
}

}  // namespace

uint64_t read_cgroup_memory_limit(const std::filesystem::path& root) {
  const std::filesystem::path mount_point = root / "sys/fs/cgroup";
  std::ifstream lines(root / "proc/self/cgroup");
  uint64_t limit = UINT64_MAX;
  for (std::string hierarchy, controllers, group;
       std::getline(lines, hierarchy, ':') && std::getline(lines, controllers, ':') && std::getline(lines, group);) {
    if (controllers.empty()) {
      limit = std::min({limit, read_lowest_limit(mount_point, group, "memory.max"),
                        read_lowest_limit(mount_point, group, "memory.high")});
    } else if (controllers == "memory") {
      limit = std::min(limit, read_lowest_limit(mount_point / "memory", group, "memory.limit_in_bytes"));
    }
  }
  return limit;
}

}  // namespace chainps
