#include "base/log.h"

#include <gmock/gmock.h>

#include <future>

#include "base/error.h"

namespace chainps {
namespace {

using testing::ElementsAre;
using testing::Pair;

class LogTest : public testing::Test {
 protected:
  LogTest() {
    set_log_callback(
        [this, is_unblocked = unblock_promise_.get_future().share()](LogLevel level, std::string_view text) {
          is_unblocked.wait();
          messages_.emplace_back(level, text);
        });
  }

  ~LogTest() override {
    set_log_callback({});
    set_log_level(LogLevel::kInfo);
  }

  void deliver_messages() {
    unblock_promise_.set_value();
    while (!flush_log()) continue;
  }

  std::promise<void> unblock_promise_;
  std::vector<std::pair<LogLevel, std::string>> messages_;
};

TEST_F(LogTest, CallbackReceivesTheEnabledLevelsInOrder) {
  set_log_level(LogLevel::kWarning);
  write_log("a");
  write_error("b\n{}", 1);
  write_warning("c");
  deliver_messages();
  EXPECT_THAT(messages_, ElementsAre(Pair(LogLevel::kError, "b?1"), Pair(LogLevel::kWarning, "c")));
}

TEST_F(LogTest, BlockedDestinationDropsAndCountsTheExcess) {
  constexpr size_t kMessageCount = 5000;
  const std::string text(1000, 'x');
  for (size_t index = 0; index < kMessageCount; ++index) write_log("{}", text);
  EXPECT_FALSE(flush_log());
  deliver_messages();
  EXPECT_LT(messages_.size(), 1100);
  size_t accounted_count = 0;
  for (const auto& [level, message] : messages_) {
    accounted_count += message == text ? 1 : std::stoul(message.substr(std::string_view("dropped ").size()));
  }
  EXPECT_EQ(accounted_count, kMessageCount);
}

TEST(LogDeathTest, ExitDeliversTheLastMessage) {
  EXPECT_EXIT((write_warning("last message"), std::exit(0)), testing::ExitedWithCode(0), "Z warning last message");
}

TEST(ErrorTest, MessageHasNoControlCharacters) {
  EXPECT_EQ(make_status(StatusCode::kNotFound, "table {}", "\x1b[2J\n\x7f\u009b é€").message, "table ?[2J\n?? é€");
}

}  // namespace
}  // namespace chainps
