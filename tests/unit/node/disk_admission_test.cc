#include "unit/node/scripted_server.h"
#include "unit/range/staged_log.h"

namespace chainps {
namespace {

class DiskAdmissionTest : public ScriptedServerTest {
 protected:
  DiskAdmissionTest() {
    map_.durability = Durability::kDisk;
    for (ServerRecord& server : map_.servers) server.info.disk_id = DiskId{to_underlying(server.info.id)};
  }

  void report_limit(uint64_t limit_bytes) {
    deliver_frame(successor_, build_message(FrameType::kPushLimit, LogIndex{limit_bytes}));
  }

  /// Leaves a push of worker 7 staged, which takes 10 MiB.
  void start_head_with_staged_push() {
    start_server(1);
    successor_ = accept_link_at(2);
    for (const Buffer& entry : build_large_push_entries(make_header({}))) {
      deliver_frame(client_, entry);
      transport_.advance_time(10ms);
      for (const uint64_t index : take_indexes(FrameType::kRequest)) acknowledge_entry(index);
    }
  }

  void acknowledge_entry(uint64_t index) {
    const std::array<MemoryUsage, 2> usages = {{{0, kGiB}, {0, kGiB}}};
    deliver_frame(successor_, ChainMessageBuilder{get_range().id, get_range().epoch}.build_message(
                                  FrameType::kAcknowledge, LogIndex{index}, std::as_bytes(std::span(usages))));
  }

  bool try_push_fragment(uint64_t worker) {
    RequestHeader header = make_header(Operation::kStage);
    header.worker = WorkerId{worker};
    header.sequence = 1;
    deliver_frame(client_, build_row_request(header, {0, 1, 2, 3}, kStagedDim));
    return !take_indexes(FrameType::kRequest).empty();
  }

  ConnectionId successor_{};
};

TEST_F(DiskAdmissionTest, AMemberPassesItsSuccessorsLimitUpstream) {
  start_server(2);
  open_link_from(1);
  successor_ = accept_link_at(3);
  report_limit(kMiB);
  EXPECT_THAT(take_indexes(FrameType::kPushLimit), testing::ElementsAre(kMiB));
  open_link_from(1);
  EXPECT_THAT(take_indexes(FrameType::kPushLimit), testing::ElementsAre(kMiB));
}

TEST_F(DiskAdmissionTest, BeyondTheLimitOnlyThePreferredPushIsAdmitted) {
  start_head_with_staged_push();
  report_limit(4 * kMiB);
  EXPECT_FALSE(try_push_fragment(8));
  EXPECT_TRUE(try_push_fragment(7));
  report_limit(0);
  EXPECT_FALSE(try_push_fragment(7));
  report_limit(16 * kMiB);
  EXPECT_TRUE(try_push_fragment(8));
}

TEST_F(DiskAdmissionTest, APreferredPushPreemptsOnlyAStalledOne) {
  start_head_with_staged_push();
  report_limit(4 * kMiB);
  ASSERT_TRUE(try_push_fragment(7));
  acknowledge_entry(3 + kStagedFragmentCount + 1);
  EXPECT_FALSE(try_push_fragment(6));
  transport_.advance_time(1100ms);
  EXPECT_FALSE(try_push_fragment(8));
  EXPECT_TRUE(try_push_fragment(6));
}

}  // namespace
}  // namespace chainps
