#include "base/check.h"

#include <fmt/format.h>
#include <poll.h>
#include <unistd.h>

#include <atomic>
#include <cstdlib>

#include "chainps/log.h"

namespace chainps {
namespace {
constexpr int kWriteTimeoutMilliseconds = 100;
std::atomic<CheckFailureHandler> failure_handler = nullptr;
}  // namespace

void set_check_failure_handler(CheckFailureHandler handler) { failure_handler = handler; }

void fail_check(const char* condition, const char* file, int line) {
  const std::string message = fmt::format("{}:{}: invariant violated: {}", file, line, condition);
  if (const CheckFailureHandler handler = failure_handler) handler(message.c_str());
  flush_log();
  // A process that hung in this write would look alive.
  pollfd output{.fd = STDERR_FILENO, .events = POLLOUT};
  if (poll(&output, 1, kWriteTimeoutMilliseconds) == 1) fmt::print(stderr, "{}\n", message);
  std::abort();
}

}  // namespace chainps
