// An LD_PRELOAD library that adds an hour to each reading of CLOCK_REALTIME. To the kernel, every deadline on that
// clock then looks as if the clock had stepped back by an hour since the deadline was computed.
#include <sys/syscall.h>
#include <unistd.h>

#include <ctime>

// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int clock_gettime(clockid_t clock, timespec* time) noexcept {
  const int result = static_cast<int>(syscall(SYS_clock_gettime, clock, time));
  if (clock == CLOCK_REALTIME) time->tv_sec += 3600;
  return result;
}
