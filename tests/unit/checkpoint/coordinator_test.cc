#include "checkpoint/coordinator.h"

#include "unit/session/session_fixture.h"

namespace chainps {
namespace {

using CheckpointCoordinatorTest = ScriptedTest;

// A rollback of etcd can undo one split before another range splits.
TEST_F(CheckpointCoordinatorTest, FailsIfTheArcsChangeAfterTheScanAndTheRangeCountDoesNot) {
  const auto coordinator = std::make_unique<CheckpointCoordinator>(transport_, std::vector<std::string>{"m0"},
                                                                   CheckpointOptions{.directory = "checkpoint"});
  answer_open_request(0);
  transport_.advance_time(10ms);
  for (const auto& sent : transport_.take_frames(FrameType::kCheckpointRequest)) {
    transport_.deliver_frame(sent.connection, encode_message(CheckpointResponse{.is_done = true}));
  }
  transport_.advance_time(10ms);
  ASSERT_FALSE(coordinator->get_outcome().has_value());

  --advance_epoch().arc.last;
  --map_.ranges[1].arc.first;
  ++map_.ranges[1].epoch;
  send_message("m0", MapUpdate{map_});
  transport_.advance_time(10ms);
  const Status outcome = coordinator->get_outcome().value_or(Status{});
  EXPECT_EQ(outcome.code, StatusCode::kUnavailable);
  EXPECT_EQ(outcome.message, "a range has split");
}

}  // namespace
}  // namespace chainps
