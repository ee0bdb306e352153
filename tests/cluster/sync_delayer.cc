// An LD_PRELOAD library that delays each fsync and fdatasync by 30 ms, or by CHAINPS_SYNC_DELAY_MS, and each read-only
// open of a checkpoint's range file by CHAINPS_OPEN_DELAY_MS. A process's first CHAINPS_MISSING_OPEN_COUNT such opens
// fail with ENOENT. Once it has written CHAINPS_WRITE_LIMIT_BYTES in blocks of 16 KiB or more, each further such write
// blocks until SIGKILL. If CHAINPS_WRITE_LIMIT_FLAG names a file, only the writes after its creation count. With
// CHAINPS_CRASHES_AT_MANIFEST=1, the process crashes instead of creating a manifest.
#include <linux/fcntl.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <cerrno>
#include <csignal>
#include <cstdlib>
#include <cstring>

namespace {

unsigned read_setting(const char* variable, unsigned default_value) {
  const char* value = secure_getenv(variable);
  return value == nullptr ? default_value : static_cast<unsigned>(std::strtoul(value, nullptr, 10));
}

int sync_after_delay(long system_call, int descriptor) {
  usleep(1000 * read_setting("CHAINPS_SYNC_DELAY_MS", 30));
  return static_cast<int>(syscall(system_call, descriptor));
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" int fsync(int descriptor) { return sync_after_delay(SYS_fsync, descriptor); }
extern "C" int fdatasync(int descriptor) { return sync_after_delay(SYS_fdatasync, descriptor); }
extern "C" int open(const char* path, int flags, unsigned mode) {
  if ((flags & O_ACCMODE) == O_RDONLY && std::strstr(path, "/range-") != nullptr) {
    usleep(1000 * read_setting("CHAINPS_OPEN_DELAY_MS", 0));
    static std::atomic<unsigned> open_count;
    if (open_count++ < read_setting("CHAINPS_MISSING_OPEN_COUNT", 0)) {
      errno = ENOENT;
      return -1;
    }
  }
  return static_cast<int>(syscall(SYS_openat, AT_FDCWD, path, flags, mode));
}
extern "C" int link(const char* source, const char* target) noexcept {
  if (read_setting("CHAINPS_CRASHES_AT_MANIFEST", 0) != 0 && std::strstr(target, "/manifest") != nullptr)
    kill(getpid(), SIGKILL);
  return static_cast<int>(syscall(SYS_linkat, AT_FDCWD, source, AT_FDCWD, target, 0));
}
extern "C" ssize_t pwrite(int descriptor, const void* bytes, size_t byte_count, off_t offset) {
  static std::atomic<size_t> written_bytes = 0;
  const size_t limit_bytes = read_setting("CHAINPS_WRITE_LIMIT_BYTES", 0);
  const char* flag_path = secure_getenv("CHAINPS_WRITE_LIMIT_FLAG");
  const bool is_limited = limit_bytes > 0 && (flag_path == nullptr || access(flag_path, F_OK) == 0);
  if (is_limited && byte_count >= 16384 && written_bytes.fetch_add(byte_count) + byte_count > limit_bytes) {
    while (true) pause();
  }
  return syscall(SYS_pwrite64, descriptor, bytes, byte_count, offset);
}
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
