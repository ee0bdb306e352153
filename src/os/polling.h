#pragma once

#include <functional>
#include <thread>

namespace chainps {

/// Starts a thread that calls `poll` twice a second until it is stopped, and logs each new Error that `poll` throws.
std::jthread start_polling_thread(const char* activity, std::function<void(const std::stop_token&)> poll);

}  // namespace chainps
