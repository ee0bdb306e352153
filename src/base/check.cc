#include "base/check.h"

#include <fmt/format.h>

#include <atomic>
#include <cstdlib>

namespace chainps {
namespace {
std::atomic<CheckFailureHandler> failure_handler = nullptr;
}

void set_check_failure_handler(CheckFailureHandler handler) { failure_handler = handler; }

void fail_check(const char* condition, const char* file, int line) {
  const std::string message = fmt::format("{}:{}: invariant violated: {}", file, line, condition);
  if (const CheckFailureHandler handler = failure_handler) handler(message.c_str());
  fmt::print(stderr, "{}\n", message);
  std::abort();
}

}  // namespace chainps
