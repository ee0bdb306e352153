#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "runtime/virtual_process.h"
#include "wire/codec.h"
#include "wire/control_messages.h"

namespace chainps::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

struct RecordingProcess final : VirtualProcess, ConnectionHandler {
  RecordingProcess(VirtualNetwork& network, const std::string& address)
      : VirtualProcess(network, network.get_host(address)) {
    get_loop().set_accept_handler(*this);
  }

  void handle_frame(ConnectionId /*connection*/, Buffer frame) override {
    versions.push_back(to_underlying(decode_message<MapNotice>(frame)->version));
  }
  void handle_close(ConnectionId /*connection*/, CloseReason reason) override { close_reasons.push_back(reason); }

  std::vector<uint64_t> versions;
  std::vector<CloseReason> close_reasons;
};

struct VirtualNetworkTest : testing::Test {
  void send_versions(ConnectionId connection, std::initializer_list<uint64_t> versions) {
    for (const uint64_t version : versions)
      client.get_loop().send_frame(connection, encode_message(MapNotice{MapVersion{version}}));
    scheduler.run_for(10s);
  }
  ConnectionId connect_client() {
    const ConnectionId connection = client.get_loop().open_connection({"server"}, client);
    scheduler.run_for(10s);
    return connection;
  }

  Scheduler scheduler{1};
  VirtualNetwork network{scheduler, {}};
  RecordingProcess client{network, "client"};
  RecordingProcess server{network, "server"};
};

TEST_F(VirtualNetworkTest, HeldFramesArriveInOrderOnceTheRuleIsRemoved) {
  const ConnectionId connection = connect_client();
  const RuleId rule = network.add_rule({.destinations = {&server.get_host()}});
  send_versions(connection, {1, 2, 3});
  EXPECT_THAT(server.versions, IsEmpty());
  network.remove_rule(rule);
  send_versions(connection, {4, 5});
  EXPECT_THAT(server.versions, ElementsAre(1, 2, 3, 4, 5));
}

TEST_F(VirtualNetworkTest, AnExitClosesIdleConnectionsAndRefusesNewOnes) {
  connect_client();
  server.crash(CrashKind::kProcessExit);
  scheduler.run_for(1s);
  connect_client();
  EXPECT_THAT(client.close_reasons, ElementsAre(CloseReason::kOrderly, CloseReason::kRefused));
}

TEST_F(VirtualNetworkTest, APowerLossIsSilentUntilTheRestartedHostResetsTheConnection) {
  const ConnectionId connection = connect_client();
  server.crash(CrashKind::kPowerLoss);
  send_versions(connection, {1});
  EXPECT_THAT(client.close_reasons, IsEmpty());
  RecordingProcess restarted_server(network, "server");
  send_versions(connection, {2});
  EXPECT_THAT(client.close_reasons, ElementsAre(CloseReason::kBroken));
  EXPECT_THAT(restarted_server.versions, IsEmpty());
}

TEST_F(VirtualNetworkTest, ATimerThatRearmsItselfFiresOncePerIteration) {
  int fire_count = 0;
  Timer timer(client.get_loop(), [&] {
    ++fire_count;
    timer.fire_within(0s);
  });
  timer.fire_within(0s);
  scheduler.run_for(3 * VirtualProcess::kDefaultIterationDuration);
  EXPECT_EQ(fire_count, 3);
}

}  // namespace
}  // namespace chainps::simulation
