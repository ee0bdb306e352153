// An LD_PRELOAD library that kills the process group before its Nth step, where N is CHAINPS_KILL_STEP.
//
// A step is a rename, or the first of consecutive removals, signals or writes to files. If CHAINPS_KILL_ON_SEND is set,
// each write to a socket is a step too.

#include <dlfcn.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <csignal>
#include <cstdint>
#include <cstdio>
#include <cstdlib>

namespace {

enum class CallKind : uint8_t { kRename, kRemoval, kSignal, kWrite, kSend };

std::atomic<long> remaining_step_count;
std::atomic<CallKind> previous_kind;
bool counts_sends = false;

// NOLINTBEGIN(concurrency-mt-unsafe): no other thread exists yet.
[[gnu::constructor]] void read_environment() {
  if (const char* step = getenv("CHAINPS_KILL_STEP")) remaining_step_count = strtol(step, nullptr, 10);
  counts_sends = getenv("CHAINPS_KILL_ON_SEND") != nullptr;
  unsetenv("LD_PRELOAD");  // The nodes that the command starts are not interrupted.
}
// NOLINTEND(concurrency-mt-unsafe)

template <class Result, class... Arguments>
Result forward_call(CallKind kind, const char* name, Arguments... arguments) {
  const bool is_step =
      kind == CallKind::kSend ? counts_sends : previous_kind.exchange(kind) != kind || kind == CallKind::kRename;
  if (is_step && --remaining_step_count == 0) syscall(SYS_kill, 0, SIGKILL);
  return reinterpret_cast<Result (*)(Arguments...)>(dlsym(RTLD_NEXT, name))(arguments...);
}

}  // namespace

// NOLINTBEGIN(readability-inconsistent-declaration-parameter-name)
#pragma GCC visibility push(default)
extern "C" {

int rename(const char* source, const char* target) noexcept {
  return forward_call<int>(CallKind::kRename, "rename", source, target);
}
int link(const char* source, const char* target) noexcept {
  return forward_call<int>(CallKind::kRename, "link", source, target);
}
int remove(const char* path) noexcept { return forward_call<int>(CallKind::kRemoval, "remove", path); }
int unlinkat(int directory, const char* path, int flags) noexcept {
  return forward_call<int>(CallKind::kRemoval, "unlinkat", directory, path, flags);
}
int kill(pid_t pid, int signal_number) noexcept {
  return forward_call<int>(CallKind::kSignal, "kill", pid, signal_number);
}
int killpg(pid_t group, int signal_number) noexcept {
  return forward_call<int>(CallKind::kSignal, "killpg", group, signal_number);
}
ssize_t pwrite(int descriptor, const void* bytes, size_t byte_count, off_t offset) {
  return forward_call<ssize_t>(CallKind::kWrite, "pwrite", descriptor, bytes, byte_count, offset);
}
ssize_t send(int descriptor, const void* bytes, size_t byte_count, int flags) {
  return forward_call<ssize_t>(CallKind::kSend, "send", descriptor, bytes, byte_count, flags);
}
ssize_t sendmsg(int descriptor, const msghdr* message, int flags) {
  return forward_call<ssize_t>(CallKind::kSend, "sendmsg", descriptor, message, flags);
}
}
#pragma GCC visibility pop
// NOLINTEND(readability-inconsistent-declaration-parameter-name)
