#pragma once

#include <sched.h>
#include <unistd.h>

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <vector>

#include "os/cgroup.h"

namespace chainps {

/// The memory that the rows of one machine may use by default: 80% of its physical memory or of the cgroup's limit.
inline size_t get_default_memory_limit() {
  return std::min<size_t>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE), read_cgroup_memory_limit()) / 5 * 4;
}

inline std::vector<int> list_allowed_cpus() {
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof(allowed), &allowed);
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &allowed)) cpus.push_back(cpu);
  }
  return cpus;
}

/// The threads of each of `server_count` servers on this machine: half of its cores, which leaves the survivors of a
/// crash the slack to take over. Every client connects to every thread, hence the maximum.
inline uint32_t get_default_thread_count(uint32_t server_count) {
  return std::clamp<uint32_t>(list_allowed_cpus().size() / 2 / server_count, 1, 4);
}

}  // namespace chainps
