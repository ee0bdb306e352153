#include "unit/node/scripted_server.h"

namespace chainps {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::IsEmpty;

/// A head whose share holds four fragments, and a client of protocol version 4.
class UnorderedFragmentQueueTest : public ScriptedServerTest {
 protected:
  static constexpr uint32_t kDim = 4096;
  static constexpr uint64_t kWorkerCount = 40;

  UnorderedFragmentQueueTest() {
    transport_.protocol_version = 4;
    start_server(1);
    successor_ = accept_link_at(2);
    const TableSpec spec{"wide", kDim, Optimizer::make_sgd(1), Initializer::make_constant(0)};
    deliver_frame(client_, encode_frame(make_header(Operation::kCreateTable), TableRecord{kTable, spec}));
    for (uint64_t worker = 1; worker <= kWorkerCount; ++worker) {
      deliver_frame(client_,
                    encode_frame(make_worker_header(Operation::kFence, worker), FenceRequest{to_underlying(kClient)}));
      deliver_frame(client_, allocate_frame(make_worker_header(Operation::kResolve, worker), 0));
    }
    take_admitted_fragments();
    const MemoryShare share{.pending_bytes = 4 * kDim * sizeof(float)};
    deliver_frame(successor_, PushLimitReporter().build_report({get_range().id, get_range().epoch}, {.memory = share}));
  }

  RequestHeader make_worker_header(Operation operation, uint64_t worker) {
    RequestHeader header = make_header(operation);
    header.worker = WorkerId{worker};
    header.ballot = {.round = 1};
    return header;
  }

  /// The request id is 100 * `worker` + `sequence`.
  void send_fragment(uint64_t worker, uint64_t sequence) {
    RequestHeader header = make_worker_header(Operation::kStage, worker);
    header.sequence = sequence;
    header.request_id = 100 * worker + sequence;
    deliver_frame(client_, build_row_request(header, {0}, kDim));
  }

  void send_commit(uint64_t worker, uint64_t sequence) {
    RequestHeader header = make_worker_header(Operation::kCommit, worker);
    header.commit.sequence = sequence;
    deliver_frame(client_, allocate_frame(header, 0));
  }

  /// Acknowledges all entries for `duration`, and returns the request ids of the fragments among them.
  std::vector<uint64_t> take_admitted_fragments(Duration duration = 10ms) {
    std::vector<uint64_t> request_ids;
    const std::array<MemoryUsage, 2> usages = {{{0, kGiB}, {0, kGiB}}};
    for (const TimePoint end_time = transport_.get_time() + duration; transport_.get_time() < end_time;) {
      transport_.advance_time(2ms);
      for (const auto& sent : transport_.take_frames(FrameType::kRequest)) {
        const auto& entry = get_header<RequestHeader>(sent.frame);
        if (entry.operation == Operation::kStage) request_ids.push_back(entry.request_id);
        deliver_frame(successor_, ChainMessageBuilder{get_range().id, get_range().epoch}.build_message(
                                      FrameType::kAcknowledge, entry.index, std::as_bytes(std::span(usages))));
      }
    }
    return request_ids;
  }

  /// Returns the ids of the fragments that the head has requested. A refusal would make the client repeat its payload.
  std::vector<uint64_t> take_requested_fragments() {
    std::vector<uint64_t> request_ids;
    for (const auto& sent : transport_.take_frames(FrameType::kReply)) {
      const auto& reply = get_header<ReplyHeader>(sent.frame);
      EXPECT_THAT(reply.code, testing::AnyOf(ReplyCode::kApplying, ReplyCode::kLaterPush));
      if (reply.code == ReplyCode::kApplying) request_ids.push_back(reply.request_id);
    }
    return request_ids;
  }

  ConnectionId successor_{};
};

TEST_F(UnorderedFragmentQueueTest, APipelinedFragmentIsRequestedOnceThereIsSpace) {
  for (uint64_t sequence = 1; sequence <= kMaxPendingPushes; ++sequence) send_fragment(1, sequence);
  EXPECT_THAT(take_admitted_fragments(), ElementsAre(101, 102, 103, 104, 105));
  for (int count = 0; count < 3; ++count) {
    EXPECT_THAT(take_admitted_fragments(1s), IsEmpty());
    const auto notices = transport_.take_frames(FrameType::kMapNotice);
    ASSERT_FALSE(notices.empty());
    EXPECT_GE(decode_message<MapNotice>(notices.back().frame).value().link_backlog, 500ms);
  }
  EXPECT_THAT(take_requested_fragments(), IsEmpty());

  send_commit(1, 3);
  take_admitted_fragments();
  EXPECT_THAT(take_requested_fragments(), ElementsAre(106, 107));
  send_fragment(1, 6);
  EXPECT_THAT(take_admitted_fragments(), ElementsAre(106));
}

TEST_F(UnorderedFragmentQueueTest, AFragmentIsRequestedIfTheRangeWillHearOfNoEarlierCommit) {
  for (uint64_t sequence = 1; sequence <= 5; ++sequence) send_fragment(1, sequence);
  send_fragment(2, 3);
  EXPECT_THAT(take_admitted_fragments(), testing::Not(Contains(203)));
  take_admitted_fragments(200ms);
  EXPECT_THAT(take_requested_fragments(), ElementsAre(203));
}

TEST_F(UnorderedFragmentQueueTest, TheOldestPushesOfManyWorkersStayWithinTheShareAndAllComplete) {
  for (uint64_t worker = 1; worker <= kWorkerCount; ++worker) send_fragment(worker, 1);
  size_t committed_count = 0;
  for (uint64_t round = 0; round < kWorkerCount && committed_count < kWorkerCount; ++round) {
    const std::vector<uint64_t> request_ids = take_admitted_fragments();
    EXPECT_LE(request_ids.size(), 16U);
    for (const uint64_t request_id : request_ids) send_commit(request_id / 100, 1);
    committed_count += request_ids.size();
    for (const uint64_t request_id : take_requested_fragments()) send_fragment(request_id / 100, 1);
  }
  EXPECT_EQ(committed_count, kWorkerCount);
}

TEST_F(UnorderedFragmentQueueTest, AStalledPushWithAnEstimatedStartTimeIsReportedAlthoughItIsTheOldest) {
  const auto has_reported_worker = [this] {
    return std::ranges::any_of(transport_.take_frames(FrameType::kServerHeartbeat), [](const auto& sent) {
      return !decode_message<ServerHeartbeat>(sent.frame).value().abandoned_workers.empty();
    });
  };
  const auto run_with_live_client = [this](Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 100ms) {
      deliver_frame(client_, encode_message(ClientHeartbeat{}));
      take_admitted_fragments(100ms);
    }
  };
  // Nine fill the bypass, and the last has the turn of the PushQueue.
  for (uint64_t worker = 1; worker <= 11; ++worker) send_fragment(worker, 1);
  run_with_live_client(2s);
  send_fragment(12, 1);
  run_with_live_client(500ms);
  EXPECT_FALSE(has_reported_worker());
  run_with_live_client(1s);
  EXPECT_TRUE(has_reported_worker());
}

}  // namespace
}  // namespace chainps
