#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <random>

#include "network_fixture.h"
#include "os/resources.h"
#include "wire/request.h"

namespace chainps {
namespace {

class ConnectionTest : public NetworkTest, public testing::WithParamInterface<Encryption> {
 protected:
  Endpoint endpoint = start_listener({credentials.secret, GetParam()});
};

INSTANTIATE_TEST_SUITE_P(Plaintext, ConnectionTest, testing::Values(Encryption::kRemote));
INSTANTIATE_TEST_SUITE_P(Tls, ConnectionTest, testing::Values(Encryption::kAlways));

TEST_P(ConnectionTest, DeliversFramesOfEverySizeInOrder) {
  const ConnectionId connection = loop.open_connection(endpoint, client);
  std::mt19937_64 random(1);
  std::vector<Buffer> frames = {make_frame(8), make_frame(40 * kMiB)};
  while (frames.size() < 3000) frames.push_back(make_frame(8 + random() % (1U << (random() % 20)), frames.size()));

  for (const Buffer& frame : frames) loop.send_frame(connection, frame);
  EXPECT_GT(loop.get_queued_bytes(connection), 40 * kMiB);
  run_until([&] { return server.frames.size() == frames.size(); });
  loop.set_send_mode(server.connections[0], SendMode::kImmediate);
  loop.set_send_mode(connection, SendMode::kChainLink);
  for (const Buffer& frame : server.frames) loop.send_frame(server.connections[0], frame);
  run_until([&] { return client.frames.size() == frames.size(); });

  EXPECT_EQ(loop.get_queued_bytes(connection), 0);
  for (size_t index = 0; index < frames.size(); ++index) {
    ASSERT_TRUE(view_as_text(client.frames[index]) == view_as_text(frames[index])) << index;
    ASSERT_EQ(reinterpret_cast<uintptr_t>(client.frames[index].data()) % kFrameAlignment, 0);
  }
}

TEST_P(ConnectionTest, KeepsOnlyTheHeadersOfRequestsBeyondThePartialRequestLimit) {
  server.partial_request_limit = kMiB;
  const ConnectionId connection = loop.open_connection(endpoint, client);
  std::mt19937_64 random(1);
  std::vector<Buffer> frames;
  while (frames.size() < 1000) frames.push_back(make_frame(8 + random() % (1U << (random() % 23)), frames.size()));
  for (const Buffer& frame : frames) loop.send_frame(connection, frame);
  run_until([&] { return server.frames.size() == frames.size(); });

  for (size_t index = 0; index < frames.size(); ++index) {
    const size_t size = frames[index].size() > kMiB ? sizeof(RequestHeader) : frames[index].size();
    ASSERT_TRUE(view_as_text(server.frames[index]) == view_as_text(frames[index].slice(0, size))) << index;
  }
  EXPECT_EQ(FrameReader::get_total_charged_bytes(), 0U);
}

TEST_P(ConnectionTest, SendsMoreBuffersThanOneSystemCallTakes) {
  const ConnectionId connection = connect_and_wait(endpoint);
  const Buffer frame = make_frame(16);
  for (int count = 0; count < 5000; ++count) loop.send_frame(connection, frame);
  run_until([&] { return server.frames.size() == 5000; });
  EXPECT_EQ(view_as_text(server.frames.back()), view_as_text(frame));
}

TEST_P(ConnectionTest, ChainLinkWritesAFullBatchAtOnceAndTheRestAfterTheIteration) {
  const ConnectionId connection = connect_and_wait(endpoint);
  loop.set_send_mode(connection, SendMode::kChainLink);
  for (int count = 0; count < 5; ++count) loop.send_frame(connection, make_frame(8 * kKiB));
  EXPECT_EQ(loop.get_queued_bytes(connection), 40 * kKiB);
  loop.send_frame(connection, make_frame(8 * kKiB));
  EXPECT_LT(loop.get_queued_bytes(connection), 48 * kKiB);
  loop.send_frame(connection, make_frame(64));
  run_until([&] { return server.frames.size() == 7; });
}

TEST_P(ConnectionTest, PacedFramesWaitForAnotherFrameOrAFullBatch) {
  const ConnectionId connection = connect_and_wait(endpoint);
  loop.set_send_mode(connection, SendMode::kChainLink);
  loop.send_frame(connection, make_frame(64));
  run_until([&] { return server.frames.size() == 1; });

  for (int count = 0; count < 2; ++count) {
    loop.send_paced_frame(connection, make_frame(64), 1h);
    loop.run_iteration(0s);
  }
  EXPECT_EQ(loop.get_queued_bytes(connection), 128);
  loop.send_frame(connection, make_frame(64));
  run_until([&] { return server.frames.size() == 4; });
  loop.send_paced_frame(connection, make_frame(48 * kKiB), 1h);
  run_until([&] { return server.frames.size() == 5; });
}

TEST_P(ConnectionTest, PacedFrameWakesTheLoopAfterItsInterval) {
  const ConnectionId connection = connect_and_wait(endpoint);
  loop.set_send_mode(connection, SendMode::kChainLink);
  const TimePoint start_time = loop.get_time();
  loop.send_frame(connection, make_frame(64));
  run_until([&] { return server.frames.size() == 1; });

  loop.send_paced_frame(connection, make_frame(64), 20ms);
  while (loop.get_queued_bytes(connection) > 0) loop.run_iteration(1h);
  EXPECT_GE(loop.get_time() - start_time, 20ms);
  run_until([&] { return server.frames.size() == 2; });
}

TEST_P(ConnectionTest, CloseDeliversQueuedFramesAndIsOrderly) {
  const ConnectionId connection = connect_and_wait(endpoint);
  loop.send_frame(connection, make_frame(64));
  loop.close_connection(connection);
  loop.send_frame(connection, make_frame(64));

  EXPECT_EQ(wait_for_close(server), CloseReason::kOrderly);
  EXPECT_EQ(server.frames.size(), 1);
  EXPECT_TRUE(client.close_reasons.empty());
}

TEST_P(ConnectionTest, CloseInsideHandlerStopsDelivery) {
  struct ClosingHandler : RecordingHandler {
    void handle_frame(ConnectionId connection, Buffer frame) override {
      transport->close_connection(connection);
      frames.push_back(frame);
    }
    Transport* transport = nullptr;
  } handler;
  handler.transport = &loop;
  loop.open_connection(endpoint, handler);
  run_until([&] { return !server.connections.empty(); });
  for (int count = 0; count < 3; ++count) loop.send_frame(server.connections[0], make_frame(64));

  wait_for_close(server);
  EXPECT_EQ(handler.frames.size(), 1);
  EXPECT_TRUE(handler.close_reasons.empty());
}

TEST_P(ConnectionTest, InvalidFrameSizeResetsOnlyThatConnection) {
  const ConnectionId other_connection = connect_and_wait(endpoint);
  for (const size_t size : {size_t{0}, size_t{12}, kMaxFrameBytes + 8}) {
    const Buffer frame = make_frame(16);
    get_header<FrameHeader>(frame).size = size;
    loop.send_frame(connect_and_wait(endpoint), frame);
    EXPECT_EQ(wait_for_close(server), CloseReason::kMalformed);
    EXPECT_EQ(wait_for_close(client), CloseReason::kBroken);
    wait_for_log(fmt::format("frame size {} ", size));
  }
  loop.send_frame(other_connection, make_frame(16));
  run_until([&] { return server.frames.size() == 1; });
}

TEST_P(ConnectionTest, ResetThatASendConsumedIsNotOrderly) {
  const ConnectionId connection = connect_and_wait(endpoint);
  const Buffer invalid_frame = make_frame(8);
  get_header<FrameHeader>(invalid_frame).size = 1;
  loop.set_send_mode(connection, SendMode::kImmediate);
  loop.send_frame(connection, invalid_frame);
  wait_for_close(server);

  for (int count = 0; count < 3; ++count) loop.send_frame(connection, make_frame(8));
  EXPECT_TRUE(client.close_reasons.empty());
  EXPECT_EQ(wait_for_close(client), CloseReason::kBroken);
}

TEST_P(ConnectionTest, ChainLinkOvertakesThousandsOfReadyClients) {
  constexpr size_t kClientCount = 2000;
  raise_descriptor_limit();
  connect_and_wait(endpoint);
  for (size_t count = 0; count < kClientCount; ++count) connect_and_wait(endpoint);
  run_until([&] { return server.connections.size() > kClientCount && client.connections.size() > kClientCount; });
  loop.set_send_mode(server.connections[0], SendMode::kChainLink);

  for (size_t index = 1; index <= kClientCount; ++index) loop.send_frame(client.connections[index], make_frame(8));
  loop.send_frame(client.connections[0], make_frame(16));
  run_until([&] { return std::ranges::count(server.frames, 16, &Buffer::size) == 1; });
  EXPECT_LT(server.frames.size(), kClientCount);
  run_until([&] { return server.frames.size() == kClientCount + 1; });
}

TEST_P(ConnectionTest, ForkedChildHoldsNoSocket) {
  const ConnectionId connection = connect_and_wait(endpoint);
  const pid_t child = fork();
  if (child == 0) _exit(static_cast<int>(sleep(100)));

  loop.send_frame(connection, make_frame(8));
  loop.close_connection(connection);
  EXPECT_EQ(wait_for_close(server), CloseReason::kOrderly);
  EXPECT_EQ(server.frames.size(), 1);
  kill(child, SIGKILL);
  waitpid(child, nullptr, 0);
}

// GoogleTest runs a suite of this name first, before other tests have left threads. ThreadSanitizer permits no new
// thread after the fork of a process that has several.
using ConnectionDeathTest = ConnectionTest;
INSTANTIATE_TEST_SUITE_P(All, ConnectionDeathTest, testing::Values(Encryption::kRemote, Encryption::kAlways));

TEST_P(ConnectionDeathTest, KilledProcessIsAnOrderlyCloseThenARefusal) {
  listener.reset();
  const pid_t child = fork();
  if (child == 0) {
    alarm(100);
    EventLoop child_loop(credentials);
    Listener child_listener(endpoint.address, {credentials.secret, GetParam()});
    child_listener.start({{&child_loop, &server}});
    while (server.connections.empty()) child_loop.run_iteration(1s);
    raise(SIGKILL);
  }
  const auto connect_until_closed = [&] {
    loop.open_connection(endpoint, client);
    return wait_for_close(client);
  };
  CloseReason reason = CloseReason::kRefused;
  while (client.connections.empty() && reason == CloseReason::kRefused) reason = connect_until_closed();
  EXPECT_EQ(reason, CloseReason::kOrderly);
  waitpid(child, nullptr, 0);
  EXPECT_EQ(connect_until_closed(), CloseReason::kRefused);
}

TEST(FrameReaderTest, ReassemblesInterleavedStreamsAtEveryReadSize) {
  const std::array streams = {fmt::format("{}{}", view_as_text(make_frame(24, 1)), view_as_text(make_frame(40, 2))),
                              fmt::format("{}{}", view_as_text(make_frame(56, 3)), view_as_text(make_frame(8)))};
  for (size_t read_size = 1; read_size <= streams[0].size(); ++read_size) {
    ReceiveArena arena;
    std::array readers = {FrameReader(arena), FrameReader(arena)};
    std::array<std::string, 2> received;
    for (size_t offset = 0; offset < streams[0].size(); offset += read_size) {
      for (const size_t index : {0, 1}) {
        const std::string bytes = streams[index].substr(offset, read_size);
        const ReceiveRegions regions = readers[index].prepare_read();
        const size_t first_size = bytes.copy(reinterpret_cast<char*>(regions.first.data()), regions.first.size());
        bytes.copy(reinterpret_cast<char*>(regions.second.data()), regions.second.size(), first_size);
        readers[index].finish_read(bytes.size());
        for (Buffer frame; !(frame = readers[index].take_frame()).empty();) received[index] += view_as_text(frame);
      }
    }
    EXPECT_EQ(received, streams) << read_size;
  }
}

}  // namespace
}  // namespace chainps
