#include "os/supervisor.h"

#include <csignal>

#include "base/log.h"
#include "os/polling.h"

namespace chainps {

std::jthread supervise_process(std::string name, ProcessSpec spec, std::function<bool()> needs_restart,
                               std::function<void(ProcessId)> on_start) {
  return std::jthread([name = std::move(name), spec = std::move(spec), needs_restart = std::move(needs_restart),
                       on_start = std::move(on_start)](const std::stop_token& stop_token) {
    constexpr Duration kCheckInterval = 1s;
    ProcessId process;
    while (!stop_token.stop_requested()) {
      try {
        if (is_running(process) && needs_restart()) {
          send_signal(process, SIGKILL);
          wait_for_exit(process);
        }
        if (!is_running(process)) {
          process = spawn_process(spec, ProcessLifetime::kEndsWithCaller);
          write_log("started {} with pid {}", name, process.pid);
          on_start(process);
        }
      } catch (const std::exception& error) {
        write_error("cannot supervise {}: {}", name, error.what());
      }
      sleep_unless_stopped(stop_token, kCheckInterval);
    }
    try {
      send_signal(process, SIGKILL);
      wait_for_exit(process);
    } catch (const std::exception& error) {  // The parent-death signal kills the child when this process exits.
      write_error("cannot stop {}: {}", name, error.what());
    }
  });
}

}  // namespace chainps
