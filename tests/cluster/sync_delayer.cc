// An LD_PRELOAD library that delays each fsync and fdatasync by 30 ms.
#include <sys/syscall.h>
#include <unistd.h>

namespace {

int sync_after_delay(long system_call, int descriptor) {
  constexpr useconds_t kDelayMicroseconds = 30'000;
  usleep(kDelayMicroseconds);
  return static_cast<int>(syscall(system_call, descriptor));
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
extern "C" int fsync(int descriptor) { return sync_after_delay(SYS_fsync, descriptor); }
extern "C" int fdatasync(int descriptor) { return sync_after_delay(SYS_fdatasync, descriptor); }
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
