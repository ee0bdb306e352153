#include <numeric>

#include "unit/session/session_fixture.h"

namespace chainps {
namespace {

using enum Operation;
using testing::ElementsAre;
using testing::IsEmpty;
using RouterTest = SessionTest;

TEST_F(RouterTest, FetchesAnAnnouncedMapOnceAndResendsOnlyToChangedRanges) {
  push_rows({lower_id_, upper_id_}, 1);
  const Request original = take_requests(kStage, 2)[0];
  advance_epoch().members = {ServerId{2}, ServerId{3}};
  send_message("s1", MapNotice{map_.version});
  send_message("s2", MapNotice{map_.version});
  EXPECT_EQ(transport_.take_frames(FrameType::kMapRequest).size(), 1U);
  send_message("s1", MapUpdate{map_});

  const Request resent = take_request(kStage);
  EXPECT_EQ(resent.address, "s1");
  EXPECT_EQ(resent.header.epoch, map_.ranges[0].epoch);
  EXPECT_EQ(resent.header.sequence, original.header.sequence);
  EXPECT_EQ(get_header<RequestHeader>(original.frame).epoch, original.header.epoch) << "a sent frame was modified";
  EXPECT_EQ(session_->get_counters().retry_count, 1U);
}

TEST_F(RouterTest, ResendsAfterLosingTheConnectionToTheHeadOrTheTail) {
  pull_rows({upper_id_});
  take_request(kPull);
  for (const char* address : {"s1", "s0"}) {
    transport_.break_connection(transport_.find_connection(address));
    transport_.advance_time(10ms);
    EXPECT_EQ(take_request(kPull).address, "s1");
    EXPECT_NE(transport_.find_connection(address), ConnectionId{});
  }
}

TEST_F(RouterTest, RequestsTheNextMapWhenAnIdleConnectionCloses) {
  transport_.break_connection(transport_.find_connection("s0"));
  transport_.advance_time(1ms);
  EXPECT_EQ(transport_.take_frames(FrameType::kMapRequest).size(), 1U);
}

}  // namespace
}  // namespace chainps
