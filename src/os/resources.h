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
/// The allowed CPUs, or the quota of the cgroup if that is lower.
size_t count_usable_cores();

/// The memory that the rows of one machine may use by default: 80% of its physical memory or of the cgroup's limit.
size_t get_default_memory_limit();

/// The threads of each of `server_count` servers on this machine: half of its cores, which leaves CPU time for the
/// ranges of a crashed server. Every client connects to every thread, so there are at most 4.
uint32_t get_default_thread_count(uint32_t server_count);

/// Raises the soft RLIMIT_NOFILE to the hard limit.
void raise_descriptor_limit();
/// Returns how many descriptors workers must leave for chain links, heartbeats, files and the operator's commands.
/// A failover needs new ones, and a server that cannot open them would be evicted.
int get_reserved_descriptor_count(int descriptor_limit);
/// The descriptors for which a process may spend kernel memory in advance, at 8 bytes each.
int get_descriptor_table_size();
/// Call it before starting threads. Afterwards, each doubling of the table blocks for an RCU grace period: 20 to 50 ms.
void reserve_descriptor_table();

}  // namespace chainps
