// An LD_PRELOAD library that delays each fsync and fdatasync by 30 ms, or by CHAINPS_SYNC_DELAY_MS, and each read-only
// open of a checkpoint's range file by CHAINPS_OPEN_DELAY_MS.
#include <linux/fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstdlib>
#include <cstring>

namespace {

void apply_delay(const char* variable, useconds_t default_delay_ms) {
  const char* value = secure_getenv(variable);
  usleep(1000 * (value == nullptr ? default_delay_ms : static_cast<useconds_t>(std::strtoul(value, nullptr, 10))));
}

int sync_after_delay(long system_call, int descriptor) {
  apply_delay("CHAINPS_SYNC_DELAY_MS", 30);
  return static_cast<int>(syscall(system_call, descriptor));
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" int fsync(int descriptor) { return sync_after_delay(SYS_fsync, descriptor); }
extern "C" int fdatasync(int descriptor) { return sync_after_delay(SYS_fdatasync, descriptor); }
extern "C" int open(const char* path, int flags, unsigned mode) {
  if ((flags & O_ACCMODE) == O_RDONLY && std::strstr(path, "/range-") != nullptr)
    apply_delay("CHAINPS_OPEN_DELAY_MS", 0);
  return static_cast<int>(syscall(SYS_openat, AT_FDCWD, path, flags, mode));
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
