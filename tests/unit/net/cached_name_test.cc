#include "net/cached_name.h"

#include <gtest/gtest.h>

#include <csignal>
#include <future>

namespace chainps {
namespace {

bool is_signal_blocked(int signal_number) {
  sigset_t mask{};
  pthread_sigmask(SIG_SETMASK, nullptr, &mask);
  return sigismember(&mask, signal_number) == 1;
}

TEST(CachedNameTest, OnlyTheQueryThreadBlocksSignals) {
  const auto is_blocked = std::make_shared<std::promise<bool>>();
  std::future<bool> result = is_blocked->get_future();
  const bool was_blocked = is_signal_blocked(SIGTERM);
  CachedName name(HostPort::parse("localhost:1"), [is_blocked] { is_blocked->set_value(is_signal_blocked(SIGTERM)); });
  name.refresh_addresses();
  EXPECT_TRUE(result.get());
  EXPECT_EQ(is_signal_blocked(SIGTERM), was_blocked);
}

}  // namespace
}  // namespace chainps
