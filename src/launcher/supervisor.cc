#include "launcher/supervisor.h"

#include <condition_variable>
#include <csignal>
#include <mutex>

#include "base/log.h"
#include "base/time.h"

namespace chainps {

std::jthread supervise_process(std::string name, ProcessSpec spec) {
  return std::jthread([name = std::move(name), spec = std::move(spec)](const std::stop_token& stop_token) {
    constexpr Duration kCheckInterval = 1s;
    std::mutex mutex;
    std::unique_lock lock(mutex);
    ProcessId process;
    while (!stop_token.stop_requested()) {
      try {
        if (!is_running(process)) {
          process = spawn_process(spec, ProcessLifetime::kEndsWithCaller);
          write_log("started {} with pid {}", name, process.pid);
        }
      } catch (const Error& error) {
        write_log("{}", error.what());
      }
      std::condition_variable_any().wait_for(lock, stop_token, kCheckInterval, [] { return false; });
    }
    send_signal(process, SIGKILL);
    wait_for_exit(process);
  });
}

}  // namespace chainps
