#pragma once

#include <thread>

#include "os/process.h"

namespace chainps {

/// Keeps a child process running, starting it again whenever it exits, until the returned thread is destroyed.
[[nodiscard]] std::jthread supervise_process(std::string name, ProcessSpec spec);

}  // namespace chainps
