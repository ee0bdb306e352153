#pragma once

#include <functional>
#include <thread>

#include "os/process.h"

namespace chainps {

/// Keeps a child process running, starting it again whenever it exits, until the returned thread is destroyed.
/// That thread also polls `needs_restart`, and replaces the running process if it returns true.
[[nodiscard]] std::jthread supervise_process(
    std::string name, ProcessSpec spec, std::function<bool()> needs_restart,
    std::function<void(ProcessId)> on_start = [](ProcessId) {});

}  // namespace chainps
