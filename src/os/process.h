#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <functional>
#include <string>
#include <vector>

namespace chainps {

/// Identifies a process even after the kernel has reused its pid. The default value identifies none.
struct ProcessId {
  pid_t pid = 0;
  uint64_t start_ticks = 0;  // The start time, in clock ticks since boot.

  bool operator==(const ProcessId&) const = default;
};

struct ProcessSpec {
  std::vector<std::string> arguments;  // The first is the executable, as for execvp(3). No shell interprets them.
  std::filesystem::path log_file;      // Standard output and standard error are appended to it. Empty: inherited.
  std::vector<int> cpus;               // The CPU affinity. Empty: that of the calling thread.
  /// Called on another thread, with the status from waitpid(2), if the process exits before the caller does.
  std::function<void(int wait_status)> on_exit;
};

enum class ProcessLifetime { kEndsWithCaller, kDetached };

/// Starts a child process in a session of its own, and reaps it when it exits. Throws if it cannot be executed.
/// The child's standard input is a duplicate of `input_descriptor`, or /dev/null if that is negative.
ProcessId spawn_process(const ProcessSpec& spec, ProcessLifetime lifetime, int input_descriptor = -1);

/// Runs a command to its end, and returns its standard output and standard error.
std::string read_process_output(const std::vector<std::string>& arguments);

/// execv(3). The first argument is the executable's path.
[[noreturn]] void replace_current_process(const std::vector<std::string>& arguments);

[[nodiscard]] ProcessId get_current_process();
/// Returns the processes of this PID namespace whose standard input is the file at `path`, opened under that name and
/// not through another hard link. It omits those that this process may not inspect.
[[nodiscard]] std::vector<ProcessId> list_processes_with_input(const std::filesystem::path& path);
/// True for a paused process too; false once the process has exited and its sockets are closed. Throws if it cannot
/// tell.
[[nodiscard]] bool is_running(ProcessId process);
/// Returns the bytes that `process` has read from files, which excludes its sockets, or 0 if it has exited.
[[nodiscard]] uint64_t count_file_read_bytes(ProcessId process);
/// Does nothing if `process` has exited.
void send_signal(ProcessId process, int signal_number);
/// `leader` must come from spawn_process(), which gives each process a group of its own.
void kill_process_group(ProcessId leader);
/// Throws kTimeout if `process` still runs after two minutes.
void wait_for_exit(ProcessId process);

}  // namespace chainps
