#include "os/supervisor.h"

#include <gtest/gtest.h>
#include <sys/resource.h>

#include <atomic>
#include <system_error>
#include <tuple>

#include "base/time.h"
#include "os/polling.h"

namespace chainps {
namespace {

std::jthread supervise_sleep(std::function<bool()> needs_restart) {
  return supervise_process("sleep", {{"/bin/sleep", "600"}, "/dev/null"}, std::move(needs_restart));
}

/// While it exists, every attempt to open a descriptor fails with EMFILE.
class DescriptorExhaustion {
 public:
  DescriptorExhaustion() {
    getrlimit(RLIMIT_NOFILE, &original_limit_);
    const rlimit limit{.rlim_cur = 0, .rlim_max = original_limit_.rlim_max};
    EXPECT_EQ(setrlimit(RLIMIT_NOFILE, &limit), 0);
  }
  ~DescriptorExhaustion() { setrlimit(RLIMIT_NOFILE, &original_limit_); }
  DescriptorExhaustion(const DescriptorExhaustion&) = delete;
  DescriptorExhaustion& operator=(const DescriptorExhaustion&) = delete;

 private:
  rlimit original_limit_{};
};

TEST(Supervisor, ContinuesAfterASystemError) {
  std::atomic<int> call_count = 0;
  const std::jthread supervisor = supervise_sleep([&]() -> bool {
    ++call_count;
    throw std::system_error(EMFILE, std::system_category());
  });
  EXPECT_TRUE(poll_until([&] { return call_count >= 2; }, 60s, 10ms));
}

TEST(Supervisor, StopsWithoutAFreeDescriptor) {
  std::atomic<bool> is_child_running = false;
  std::jthread supervisor = supervise_sleep([&] {
    is_child_running = true;
    return false;
  });
  ASSERT_TRUE(poll_until([&] { return is_child_running.load(); }, 60s, 10ms));
  const DescriptorExhaustion exhaustion;
  supervisor.request_stop();
  supervisor.join();  // An exception that left the thread would abort this process.
}

TEST(Supervisor, ALiveProcessIsNotReportedAsExitedWithoutAFreeDescriptor) {
  const ProcessId process = get_current_process();
  const DescriptorExhaustion exhaustion;
  EXPECT_ANY_THROW(std::ignore = is_running(process));
}

}  // namespace
}  // namespace chainps
