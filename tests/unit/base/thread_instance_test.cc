#include "base/thread_instance.h"

#include <gtest/gtest.h>

#include <cstdlib>
#include <memory>
#include <thread>

namespace chainps {
namespace {

struct ThreadValue {
  std::shared_ptr<int> number = std::make_shared<int>(7);
};

TEST(ThreadInstanceTest, IsSeparateAndEndsWithItsThread) {
  const ThreadValue* own = &get_thread_instance<ThreadValue>();
  std::weak_ptr<int> other;
  std::thread([&] { other = get_thread_instance<ThreadValue>().number; }).join();
  EXPECT_TRUE(other.expired());
  EXPECT_EQ(&get_thread_instance<ThreadValue>(), own);
}

TEST(ThreadInstanceTest, IsRecreatedDuringExit) {
  const auto use_before_and_during_exit = [] {
    *get_thread_instance<ThreadValue>().number = 1;
    std::ignore = std::atexit([] { std::_Exit(*get_thread_instance<ThreadValue>().number); });
    std::exit(0);
  };
  EXPECT_EXIT(use_before_and_during_exit(), testing::ExitedWithCode(7), "");
}

}  // namespace
}  // namespace chainps
