#pragma once

#include <chrono>

namespace chainps {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;
/// Protocol modules read the time from their Transport, never from the clock.
using TimePoint = std::chrono::time_point<std::chrono::steady_clock, Duration>;

constexpr double to_seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }

}  // namespace chainps
