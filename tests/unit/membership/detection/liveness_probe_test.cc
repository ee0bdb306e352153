#include "membership/detection/liveness_probe.h"

#include <gtest/gtest.h>

#include "unit/session/fake_transport.h"

namespace chainps {
namespace {

using enum CloseReason;

struct Attempt {
  bool opens = false;
  CloseReason close_reason{};
};

ProbeState get_final_state(const std::vector<Attempt>& attempts) {
  FakeTransport transport;
  ProbeState state = ProbeState::kUnknown;
  LivenessProbe probe(transport, {.address = "server:1"}, [&](ProbeState new_state) { state = new_state; });
  for (const auto& [opens, close_reason] : attempts) {
    const ConnectionId connection = transport.find_connection("server:1");
    if (opens) transport.connections.at(connection).handler->handle_open(connection);
    transport.break_connection(connection, close_reason);
    transport.advance_time(300ms);
  }
  return state;
}

bool confirms_crash(const std::vector<Attempt>& attempts) { return get_final_state(attempts) == ProbeState::kRefused; }

TEST(LivenessProbe, OrderlyCloseAndRefusalConfirmACrash) {
  EXPECT_TRUE(confirms_crash({{true, kOrderly}, {false, kRefused}}));
}

TEST(LivenessProbe, ListenerMayOutliveTheConnection) {
  EXPECT_TRUE(confirms_crash({{true, kOrderly}, {false, kBroken}, {false, kRefused}}));
}

TEST(LivenessProbe, EvidenceLastsUntilAConnectionOpens) {
  EXPECT_EQ(get_final_state({{false, kWrongServer}, {false, kBroken}}), ProbeState::kWrongServer);
  EXPECT_EQ(get_final_state({{true, kOrderly}, {false, kRefused}, {true, kBroken}}), ProbeState::kUnknown);
}

TEST(LivenessProbe, FirewallConfirmsNothing) {
  EXPECT_FALSE(confirms_crash({{true, kBroken}, {false, kRefused}, {false, kRefused}}));
  EXPECT_FALSE(confirms_crash({{false, kOrderly}, {false, kRefused}}));
  EXPECT_FALSE(confirms_crash({{true, kOrderly}, {true, kBroken}, {false, kRefused}}));
}

}  // namespace
}  // namespace chainps
