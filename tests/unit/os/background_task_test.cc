#include "os/background_task.h"

#include <gtest/gtest.h>

namespace chainps {
namespace {

TEST(BackgroundTaskTest, BlockedTaskDelaysItsCallerOnlyOnce) {
  int run_count = 0;
  std::promise<void> release;
  const std::future<void> released = release.get_future();
  {
    BackgroundTask background;
    for (int index = 0; index < 2; ++index) background.run_unless_busy([&] { ++run_count; }, 1h);
    EXPECT_EQ(run_count, 2);
    background.run_unless_busy([&] { released.wait(); }, 1ms);
    background.run_unless_busy([&] { ++run_count; }, 1h);
    release.set_value();
  }
  EXPECT_EQ(run_count, 2);
}

}  // namespace
}  // namespace chainps
