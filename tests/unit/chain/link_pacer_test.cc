#include "chain/link_pacer.h"

#include <gtest/gtest.h>

#include "wire/request.h"

namespace chainps {
namespace {

class LinkPacerTest : public testing::Test {
 protected:
  /// Plays one tick with a request of each of `client_count` clients, and returns the interval of the next entries.
  Duration run_tick(uint64_t first_client, uint64_t client_count) {
    for (uint64_t index = 0; index < client_count; ++index)
      pacer_.record_frame(allocate_frame(RequestHeader{.client = ClientId{first_client + index}}, 0));
    pacer_.handle_tick();
    return get_interval(FrameType::kRequest);
  }

  [[nodiscard]] Duration get_interval(FrameType type) const {
    return pacer_.get_write_interval(allocate_frame(type, sizeof(FrameHeader)));
  }

  LinkPacer pacer_;
};

TEST_F(LinkPacerTest, IntervalGrowsWithTheClients) {
  EXPECT_EQ(run_tick(0, 1), 0us);
  EXPECT_EQ(run_tick(100, 12), 0us);
  const Duration interval = run_tick(200, 100);
  EXPECT_GT(interval, 0us);
  EXPECT_LT(interval, 1ms);
  EXPECT_EQ(run_tick(10'000, 5000), 1ms);
  EXPECT_EQ(run_tick(20'000, 5000), 1ms);
  EXPECT_EQ(run_tick(0, 1), 0us);
}

TEST_F(LinkPacerTest, ClientsWithShortStepsDoNotWait) {
  run_tick(0, 500);
  EXPECT_EQ(run_tick(0, 500), 0us);
  EXPECT_EQ(run_tick(0, 500), 0us);
}

TEST_F(LinkPacerTest, PingsFailoversAndCopiesNeverWait) {
  ASSERT_EQ(run_tick(0, 2000), 1ms);
  EXPECT_EQ(get_interval(FrameType::kAcknowledge), 1ms);
  for (const FrameType type : {FrameType::kLinkPing, FrameType::kMapUpdate, FrameType::kLogOffer, FrameType::kSync,
                               FrameType::kStreamChunk, FrameType::kStreamEcho, FrameType::kDurable})
    EXPECT_EQ(get_interval(type), 0us);
}

TEST_F(LinkPacerTest, IgnoresATruncatedRequest) {
  pacer_.record_frame(allocate_frame(FrameType::kRequest, sizeof(FrameHeader)));
  EXPECT_EQ(run_tick(0, 0), 0us);
}

}  // namespace
}  // namespace chainps
