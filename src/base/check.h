#pragma once

namespace chainps {

/// Runs before the process aborts. The simulator installs one that reports the seed.
using CheckFailureHandler = void (*)(const char* message);
void set_check_failure_handler(CheckFailureHandler handler);

[[noreturn]] void fail_check(const char* condition, const char* file, int line);

}  // namespace chainps

/// Aborts on a broken invariant, in release builds too. Bad input gets a Status instead.
#define CHAINPS_CHECK(condition) \
  (__builtin_expect(static_cast<bool>(condition), 1) ? void() : ::chainps::fail_check(#condition, __FILE__, __LINE__))
