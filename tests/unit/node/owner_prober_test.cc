#include "node/owner_prober.h"

#include <set>

#include "unit/node/scripted_server.h"
#include "wire/retry_budget.h"

namespace chainps {
namespace {

class OwnerProberTest : public ScriptedServerTest {
 protected:
  void submit_request(ConnectionId connection, Buffer request) {
    deliver_frame(connection, std::move(request));
    const std::array<MemoryUsage, 2> usages = {{{0, kGiB}, {0, kGiB}}};
    const ChainMessageBuilder messages{get_range().id, get_range().epoch};
    for (const uint64_t index : take_indexes(FrameType::kRequest)) {
      deliver_frame(successor_,
                    messages.build_message(FrameType::kAcknowledge, LogIndex{index}, std::as_bytes(std::span(usages))));
    }
  }

  /// Connects the owner `number` of the worker `number`, and stages a push that it never commits.
  ConnectionId stage_push(uint64_t number) {
    const ConnectionId connection = transport_.open_connection({"worker"}, *node_);
    deliver_frame(connection, encode_message(ClientHello{map_.cluster_id, ClientId{number}}));
    RequestHeader header = make_header(Operation::kFence);
    header.client = ClientId{number};
    header.worker = WorkerId{number};
    header.ballot = {.round = 1};
    submit_request(connection, encode_frame(header, FenceRequest{number}));
    header.operation = Operation::kResolve;
    submit_request(connection, allocate_frame(header, 0));
    header.operation = Operation::kStage;
    header.sequence = 1;
    submit_request(connection, build_row_request(header, {number}, 1));
    return connection;
  }

  void start_head() {
    start_server(1);
    successor_ = accept_link_at(2);
    const TableSpec spec{"item", 1, Optimizer::make_sgd(1), Initializer::make_constant(0)};
    submit_request(client_, encode_frame(make_header(Operation::kCreateTable), TableRecord{kTable, spec}));
  }

  std::set<WorkerId> take_reported_workers() {
    std::set<WorkerId> workers;
    for (const auto& sent : transport_.take_frames(FrameType::kServerHeartbeat)) {
      const ServerHeartbeat heartbeat = decode_message<ServerHeartbeat>(sent.frame).value();
      workers.insert(heartbeat.abandoned_workers.begin(), heartbeat.abandoned_workers.end());
    }
    return workers;
  }

  ConnectionId successor_{};
};

TEST_F(OwnerProberTest, ABarrierProbesFewOfManyWaitingOwnersAndFindsThePausedOne) {
  constexpr uint64_t kPausedNumber = 200;
  start_head();
  for (uint64_t number = 2; number < kPausedNumber; ++number) stage_push(number);
  const ConnectionId paused_connection = stage_push(kPausedNumber);

  for (Duration elapsed{}; elapsed < 1800ms; elapsed += OwnerProber::kInterval) {
    submit_request(client_, allocate_frame(make_header(Operation::kBarrier), 0));
    transport_.advance_time(OwnerProber::kInterval);
    const auto probes = transport_.take_frames(FrameType::kClientHeartbeat);
    EXPECT_LE(probes.size(), OwnerProber::kMaxProbesPerInterval);
    for (const auto& probe : probes) {
      if (probe.connection != paused_connection) deliver_frame(probe.connection, encode_message(ClientHeartbeat{}));
    }
  }
  EXPECT_THAT(take_reported_workers(), testing::ElementsAre(WorkerId{kPausedNumber}));
}

TEST_F(OwnerProberTest, WithoutABarrierTheSilenceTimeoutGrowsWithTheClients) {
  start_head();
  stage_push(2);
  for (uint64_t number = 3; number <= 2 * RetryBudget::kUnpacedClientCount; ++number) {
    deliver_frame(transport_.open_connection({"worker"}, *node_),
                  encode_message(ClientHello{map_.cluster_id, ClientId{number}}));
  }
  EXPECT_EQ(transport_.connections.at(client_).timeout_factor, 2U);
  EXPECT_EQ(transport_.connections.at(successor_).timeout_factor, 1U);
  transport_.advance_time(2 * kOwnerSilenceTimeout - 1s);
  EXPECT_THAT(take_reported_workers(), testing::IsEmpty());
  transport_.advance_time(3s);
  EXPECT_THAT(take_reported_workers(), testing::ElementsAre(WorkerId{2}));
}

}  // namespace
}  // namespace chainps
