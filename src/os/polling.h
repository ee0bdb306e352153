#pragma once

#include <functional>
#include <thread>

#include "base/time.h"

namespace chainps {

/// Evaluates `condition` every `interval`. Returns false if it is still false after `timeout`.
bool poll_until(const std::function<bool()>& condition, Duration timeout, Duration interval);

/// Returns false as soon as a stop is requested, and otherwise true after `duration`.
bool sleep_unless_stopped(const std::stop_token& stop_token, Duration duration);

/// Starts a thread that calls `poll` every `interval` until it is stopped, and logs each new Error that `poll` throws.
std::jthread start_polling_thread(const char* activity, std::function<void(const std::stop_token&)> poll,
                                  Duration interval = 500ms);

}  // namespace chainps
