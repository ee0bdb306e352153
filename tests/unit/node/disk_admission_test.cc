#include "unit/node/scripted_server.h"
#include "unit/range/staged_log.h"

namespace chainps {
namespace {

class DiskAdmissionTest : public ScriptedServerTest {
 protected:
  DiskAdmissionTest() {
    map_.durability = Durability::kDisk;
    for (ServerRecord& server : map_.servers) {
      server.info.directory_id = DiskId{to_underlying(server.info.id)};
      server.info.durability = Durability::kDisk;
    }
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

  void send_fragment(uint64_t worker, Duration start_time) {
    RequestHeader header = make_header(Operation::kStage);
    header.worker = WorkerId{worker};
    header.ballot = {.round = 1};
    header.sequence = 1;
    header.set_push_start_time(start_time);
    deliver_frame(client_, build_row_request(header, {0, 1, 2, 3}, kStagedDim));
  }

  /// Returns the workers of the entries that the head forwards within `duration`, and acknowledges those.
  std::vector<uint64_t> take_admitted_workers(Duration duration = 2ms) {
    transport_.advance_time(duration);
    std::vector<uint64_t> workers;
    for (const auto& sent : transport_.take_frames(FrameType::kRequest)) {
      const auto& entry = get_header<RequestHeader>(sent.frame);
      if (entry.operation != Operation::kAdvanceTime) workers.push_back(to_underlying(entry.worker));
      acknowledge_entry(to_underlying(entry.index));
    }
    return workers;
  }

  std::vector<WorkerId> take_reported_workers() {
    std::vector<WorkerId> workers;
    for (const auto& sent : transport_.take_frames(FrameType::kServerHeartbeat))
      std::ranges::copy(decode_message<ServerHeartbeat>(sent.frame).value().abandoned_workers,
                        std::back_inserter(workers));
    return workers;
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

TEST_F(DiskAdmissionTest, BeyondTheLimitOnlyTheCurrentPushIsAdmitted) {
  start_head_with_staged_push();
  report_limit(4 * kMiB);
  send_fragment(7, 1s);
  send_fragment(8, 2s);
  EXPECT_THAT(take_admitted_workers(), testing::ElementsAre(7));
  report_limit(0);
  send_fragment(7, 1s);
  EXPECT_THAT(take_admitted_workers(500ms), testing::IsEmpty());
  report_limit(16 * kMiB);
  EXPECT_THAT(take_admitted_workers(), testing::ElementsAre(7, 8));
}

TEST_F(DiskAdmissionTest, AStalledPushIsReportedOnlyForAnOlderOne) {
  start_head_with_staged_push();
  report_limit(4 * kMiB);
  send_fragment(7, 2s);
  ASSERT_THAT(take_admitted_workers(), testing::ElementsAre(7));
  send_fragment(6, 3s);
  EXPECT_THAT(take_admitted_workers(400ms), testing::IsEmpty());
  EXPECT_THAT(take_reported_workers(), testing::IsEmpty());
  send_fragment(8, 1s);
  EXPECT_THAT(take_admitted_workers(150ms), testing::IsEmpty());
  EXPECT_THAT(take_reported_workers(), testing::Contains(WorkerId{7}));
}

TEST_F(DiskAdmissionTest, AnOlderPushIsStagedBesideAStalledOneOnlyIfNoManagerAbortsThat) {
  start_head_with_staged_push();
  report_limit(4 * kMiB);
  for (int count = 0; count < 9; ++count) {
    send_fragment(8, 1s);
    ASSERT_THAT(take_admitted_workers(500ms), testing::IsEmpty());
  }
  transport_.advance_time(1s);
  send_fragment(8, 1s);
  EXPECT_THAT(take_admitted_workers(), testing::Contains(8));
}

TEST_F(DiskAdmissionTest, TheClientOfAWaitingFragmentHearsOfItEverySecond) {
  start_head_with_staged_push();
  report_limit(0);
  take_reply_codes();
  send_fragment(8, 1s);
  send_fragment(8, 1s);
  for (const Duration duration : {300ms, 1050ms, 1050ms}) {
    transport_.advance_time(duration);
    EXPECT_THAT(take_reply_codes(), testing::ElementsAre(ReplyCode::kLaterPush));
  }
  report_limit(16 * kMiB);
  EXPECT_THAT(take_admitted_workers(), testing::ElementsAre(8));
}

TEST_F(DiskAdmissionTest, AnAnnouncedFragmentKeepsItsPositionUntilItsReservationExpires) {
  start_head_with_staged_push();
  report_limit(16 * kMiB);
  take_reply_codes();
  RequestHeader header = make_header(Operation::kAnnounceFragment);
  header.worker = WorkerId{8};
  header.sequence = 1;
  header.set_push_start_time(1s);
  for (const uint64_t fragment_index : {0, 1}) {
    header.fragment_index = fragment_index;
    deliver_frame(client_, encode_frame(header, uint64_t{kMaxRequestBytes}));
  }
  EXPECT_THAT(take_reply_codes(), testing::ElementsAre(ReplyCode::kSendFragment, ReplyCode::kSendFragment));
  send_fragment(9, 2s);
  EXPECT_THAT(take_admitted_workers(900ms), testing::IsEmpty());
  transport_.advance_time(200ms);
  report_limit(12 * kMiB);
  EXPECT_THAT(take_admitted_workers(), testing::ElementsAre(9));
}

TEST_F(DiskAdmissionTest, AFullServerRefusesOnlyTablesBeyondThoseOfAUsualModel) {
  start_head_with_staged_push();
  memory_.set_limit_bytes(memory_.get_allocated_bytes());
  take_reply_codes();
  const auto try_create_table = [&](uint32_t id) {
    deliver_frame(client_, encode_frame(make_header(Operation::kCreateTable), TableRecord{TableId{id}, {"empty", 1}}));
    return !take_admitted_workers(0s).empty();
  };
  constexpr uint32_t kFirstId = 100;
  uint32_t table_count = 0;
  while (table_count < 20'000 && try_create_table(kFirstId + table_count)) ++table_count;
  EXPECT_GT(table_count, 1000U);
  EXPECT_THAT(take_reply_codes(), testing::ElementsAre(ReplyCode::kMemoryLimit));
  EXPECT_GT(memory_.get_overhead_bytes(), table_count * sizeof(StorePartition));
  EXPECT_TRUE(try_create_table(kFirstId));
  memory_.set_limit_bytes(kGiB);
  EXPECT_TRUE(try_create_table(kFirstId + table_count));
}

}  // namespace
}  // namespace chainps
