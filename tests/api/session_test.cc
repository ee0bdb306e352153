#include <sys/wait.h>

#include <future>
#include <thread>

#include "api/cluster_fixture.h"

namespace chainps {
namespace {

using enum StatusCode;
using testing::Each;
using SessionTest = ClusterTest;

TEST_F(SessionTest, AsynchronousPushesCopyTheirInputsAndCloseFlushesThem) {
  for (int count = 0; count < 100; ++count) client_.push_async(increment_);
  std::ranges::fill(gradients_, 1000);
  client_.close();
  client_.close();
  expect_error(kClosed, "closed", [&] { client_.push(increment_); });
  Client other = connect_client();
  EXPECT_THAT(pull_counts(other), Each(100));
}

TEST_F(SessionTest, ARestartedWorkerResumesAndSupersedesItsPredecessor) {
  client_.push(increment_, {.step = 41});
  client_.push({});
  Client successor = connect_client({.worker_id = name_});
  EXPECT_EQ(successor.get_last_step(), 42U);
  successor.push(increment_, {.step = 42});
  expect_error(kConflict, "step 41 is older", [&] { successor.push(increment_, {.step = 41}); });
  expect_error(kSuperseded, "worker_id", [&] { client_.push(increment_); });
  expect_error(kSuperseded, "worker_id", [&] { client_.close(); });
  EXPECT_THAT(pull_counts(successor), Each(1));
}

TEST_F(SessionTest, ThreadsShareAClientAndSyncSeesAllWorkers) {
  Client uncoalesced = connect_client({.coalesce = false, .io_thread = client_.get_io_thread()});
  Client classic = connect_client({.atomicity = Atomicity::kRange});
  std::vector<std::jthread> threads;
  for (Client* client : {&client_, &client_, &uncoalesced, &classic}) {
    threads.emplace_back([this, client] {
      for (int count = 1; count <= 50; ++count) {
        client->push(increment_);
        EXPECT_THAT(pull_counts(*client), Each(testing::Ge(count)));
      }
      client->push(increment_);
    });
  }
  threads.clear();
  client_.sync();
  EXPECT_THAT(pull_counts(client_), Each(4 * 51));
  EXPECT_EQ(uncoalesced.get_counters().update_message_count, 51U * 8);
}

TEST_F(SessionTest, CompletionsStartCallsButCannotBlock) {
  std::promise<void> finished;
  const Completion push_next = [&](const Status& status) {
    EXPECT_EQ(status.code, kOk);
    expect_error(kUnavailable, "I/O thread", [&] { client_.push(increment_); });
    if (client_.get_last_step() == 20) return finished.set_value();
    client_.push_async(increment_, {}, push_next);
  };
  client_.push_async(increment_, {}, push_next);
  finished.get_future().wait();
  EXPECT_THAT(pull_counts(client_), Each(20));
}

TEST_F(SessionTest, FlushReportsAFailedPushThatNobodyAwaited) {
  client_.drop_table(name_);
  client_.push_async(increment_);
  expect_error(kNotFound, "the push with step 1 failed", [&] { client_.flush(); });
  client_.flush();
}

TEST_F(SessionTest, AnonymousClientsOpenWhileOthersClose) {
  std::vector<std::jthread> threads(8);
  for (std::jthread& thread : threads) {
    thread = std::jthread([this] {
      for (int count = 0; count < 10; ++count) connect_client().push(increment_);
    });
  }
  threads.clear();
  EXPECT_THAT(pull_counts(client_), Each(80));
}

TEST_F(SessionTest, AForkedChildNeitherUsesNorHarmsTheSession) {
  for (int count = 0; count < 50; ++count) client_.push_async(increment_);
  const pid_t child = fork();
  if (child == 0) {
    expect_error(kClosed, "fork", [&] { client_.push(increment_); });
    {
      const Client destroyed = std::move(client_);
    }
    _exit(HasFailure() ? 1 : 0);
  }
  int exit_status = -1;
  waitpid(child, &exit_status, 0);
  EXPECT_EQ(exit_status, 0);
  client_.flush();
  EXPECT_THAT(pull_counts(client_), Each(50));
}

}  // namespace
}  // namespace chainps
