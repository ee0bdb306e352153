#include <gtest/gtest.h>
#include <openssl/crypto.h>
#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <future>
#include <thread>

#include "base/time.h"
#include "net/tls_handshake.h"

namespace chainps {
namespace {

TEST(ForkBlockerTest, ForkWaitsUntilOtherThreadsHaveLeftOpenSsl) {
  struct Progress {
    std::promise<void> entry;
    std::atomic<bool> is_inside = false;
  } progress;
  // OpenSSL calls this inside SSL_new().
  const auto delay_creation = [](void*, void*, CRYPTO_EX_DATA*, int, long, void* argument) {
    Progress& progress = *static_cast<Progress*>(argument);
    progress.is_inside = true;
    progress.entry.set_value();
    std::this_thread::sleep_for(200ms);
    progress.is_inside = false;
  };
  const int index = CRYPTO_get_ex_new_index(CRYPTO_EX_INDEX_SSL, 0, &progress, delay_creation, nullptr, nullptr);
  std::future<void> entry = progress.entry.get_future();
  std::promise<void> fork_end;
  std::thread thread([end = fork_end.get_future()] {
    const TlsHandshake handshake(ConnectionRole::kConnector, Secret{});
    end.wait();
  });
  entry.wait();
  const pid_t pid = fork();
  if (pid == 0) _exit(progress.is_inside ? 1 : 0);
  fork_end.set_value();
  thread.join();
  CRYPTO_free_ex_index(CRYPTO_EX_INDEX_SSL, index);

  int status = -1;
  ASSERT_EQ(waitpid(pid, &status, 0), pid);
  EXPECT_EQ(status, 0);
}

}  // namespace
}  // namespace chainps
