#include "os/resources.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>

#include "os/cgroup.h"
#include "os/file.h"

namespace chainps {

size_t get_physical_memory_bytes() { return sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE); }

size_t read_resident_bytes(pid_t pid) {
  size_t virtual_page_count = 0;
  size_t resident_page_count = 0;
  std::ifstream(fmt::format("/proc/{}/statm", pid)) >> virtual_page_count >> resident_page_count;
  return resident_page_count * sysconf(_SC_PAGESIZE);
}

std::vector<int> list_allowed_cpus() {
  cpu_set_t allowed{};
  sched_getaffinity(0, sizeof(allowed), &allowed);
  std::vector<int> cpus;
  for (int cpu = 0; cpu < CPU_SETSIZE; ++cpu) {
    if (CPU_ISSET(cpu, &allowed)) cpus.push_back(cpu);
  }
  return cpus;
}

size_t count_usable_cores() { return std::min<size_t>(list_allowed_cpus().size(), read_cgroup_cpu_limit()); }

size_t get_default_memory_limit() {
  return std::min<size_t>(get_physical_memory_bytes(), read_cgroup_memory_limit()) / 5 * 4;
}

uint32_t get_default_thread_count(uint32_t server_count) {
  return std::clamp<uint32_t>(count_usable_cores() / 2 / server_count, 1, 4);
}

void raise_descriptor_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

int get_reserved_descriptor_count(int descriptor_limit) { return std::clamp(descriptor_limit / 8, 48, 4096); }

int get_descriptor_table_size() { return std::min(getdtablesize(), 65'536); }

void reserve_descriptor_table() {
  const FileDescriptor highest(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, get_descriptor_table_size() - 1));
}

}  // namespace chainps
