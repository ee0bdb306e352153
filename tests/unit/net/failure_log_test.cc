#include "net/failure_log.h"

#include <gmock/gmock.h>

#include "base/log.h"

namespace chainps {
namespace {

TEST(FailureLog, RepeatsDoNotHideAnotherFailure) {
  static std::vector<std::string> lines;
  lines.clear();
  set_log_sink([](std::string_view message) { lines.emplace_back(message); });
  FailureLog log;
  for (int port = 1; port <= 100; ++port) {
    log.record_failure(fmt::format("worker:{}", port), ConnectionFailure(CloseReason::kWrongServer, "replaced id"));
    log.record_failure("server:1", ConnectionFailure(CloseReason::kBroken, "unknown host"));
  }
  log.record_failure("server:2", ConnectionFailure(CloseReason::kUnauthenticated, "another secret"));
  set_log_sink(nullptr);
  using testing::HasSubstr;
  EXPECT_THAT(lines,
              testing::ElementsAre(HasSubstr("replaced id"), HasSubstr("unknown host"), HasSubstr("another secret")));
}

}  // namespace
}  // namespace chainps
