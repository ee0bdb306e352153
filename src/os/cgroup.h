#pragma once

#include <cstdint>
#include <filesystem>

namespace chainps {

/// Returns the lowest memory limit of this process's cgroup (v1 or v2) and its ancestors, or UINT64_MAX.
/// `root` contains proc/ and sys/.
uint64_t read_cgroup_memory_limit(const std::filesystem::path& root = "/");
/// Likewise for the CPU quota, in cores, rounded up.
uint64_t read_cgroup_cpu_limit(const std::filesystem::path& root = "/");

}  // namespace chainps
