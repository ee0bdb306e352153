#include "os/process.h"

#include <gtest/gtest.h>
#include <sched.h>

#include <csignal>
#include <future>
#include <thread>

#include "base/time.h"
#include "chainps/status.h"

namespace chainps {
namespace {

ProcessId spawn_sleep(const std::vector<int>& cpus = {}) {
  return spawn_process({{"/bin/sleep", "600"}, "/dev/null", cpus}, ProcessLifetime::kEndsWithCaller);
}

TEST(Process, ReusedPidIsNotSignalled) {
  const ProcessId process = spawn_sleep();
  const ProcessId earlier_process{process.pid, process.start_ticks - 1};
  EXPECT_FALSE(is_running(earlier_process));
  send_signal(earlier_process, SIGKILL);
  std::this_thread::sleep_for(50ms);
  EXPECT_TRUE(is_running(process));

  send_signal(process, SIGTERM);
  EXPECT_NO_THROW(wait_for_exit(process));
}

TEST(Process, DoesNotInheritIgnoredStopSignals) {
  for (const int signal_number : {SIGINT, SIGTERM}) {
    const auto previous_handler = std::signal(signal_number, SIG_IGN);
    const ProcessId process = spawn_sleep();
    EXPECT_EQ(std::signal(signal_number, previous_handler), SIG_IGN);
    send_signal(process, signal_number);
    EXPECT_NO_THROW(wait_for_exit(process));
  }
}

TEST(Process, OutlivesTheSpawningThread) {
  const ProcessId process = std::async(std::launch::async, [] { return spawn_sleep(); }).get();
  std::this_thread::sleep_for(50ms);
  EXPECT_TRUE(is_running(process));
}

TEST(Process, IsPinnedToItsCpus) {
  const int cpu = sched_getcpu();
  cpu_set_t cpus;
  ASSERT_EQ(sched_getaffinity(spawn_sleep({cpu}).pid, sizeof(cpus), &cpus), 0);
  EXPECT_EQ(CPU_COUNT(&cpus), 1);
  EXPECT_TRUE(CPU_ISSET(cpu, &cpus));
}

TEST(Process, MissingExecutableThrows) {
  EXPECT_THROW(spawn_process({{"/missing/program"}, "/dev/null"}, ProcessLifetime::kDetached), Error);
}

}  // namespace
}  // namespace chainps
