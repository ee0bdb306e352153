#pragma once

#include <sys/types.h>

#include <cstddef>
#include <cstdint>
#include <vector>

namespace chainps {

size_t get_physical_memory_bytes();

/// Returns 0 if the process has exited.
size_t read_resident_bytes(pid_t pid);

std::vector<int> list_allowed_cpus();

/// The memory that the rows of one machine may use by default: 80% of its physical memory or of the cgroup's limit.
size_t get_default_memory_limit();

/// The threads of each of `server_count` servers on this machine: half of its cores, which leaves CPU time for the
/// ranges of a crashed server. Every client connects to every thread, so there are at most 4.
uint32_t get_default_thread_count(uint32_t server_count);

/// Raises the soft RLIMIT_NOFILE to the hard limit.
void raise_descriptor_limit();

}  // namespace chainps
