#include "range/range_state.h"

#include <gtest/gtest.h>

#include "../wire/request_builder.h"
#include "rows/heap_memory.h"

namespace chainps {
namespace {

constexpr Ballot kFirstBallot{1};
constexpr Ballot kSecondBallot{2};

/// One worker, and one row that each applied push increases by 1.
class RangeStateTest : public testing::Test {
 protected:
  RangeStateTest() {
    const TableRecord record{kTable, {"item", 1, Optimizer::make_sgd(1)}};
    state_.apply_entry(encode_frame(RequestHeader{.operation = Operation::kCreateTable}, record));
    fence_session(kFirstBallot, 5);
    resolve_session(kFirstBallot, 0);
  }

  [[nodiscard]] RequestHeader make_header(Operation operation, Ballot ballot, uint64_t committed_sequence) const {
    return {.operation = operation, .worker = worker_, .ballot = ballot, .commit = {committed_sequence}};
  }

  Outcome fence_session(Ballot ballot, OwnerNumber owner) {
    return state_.apply_entry(encode_frame(make_header(Operation::kFence, ballot, 0), FenceRequest{owner}));
  }

  ReplyCode resolve_session(Ballot ballot, uint64_t committed_sequence) {
    return state_.apply_entry(allocate_frame(make_header(Operation::kResolve, ballot, committed_sequence), 0)).code;
  }

  ReplyCode stage_push(uint64_t sequence, Ballot ballot = kFirstBallot, uint16_t flags = 0, uint32_t dim = 1) {
    RequestHeader header = make_header(Operation::kStage, ballot, 0);
    header.sequence = sequence;
    header.flags = flags;
    return state_.apply_entry(build_row_request(header, {9}, dim, -1)).code;
  }

  float pull_row(uint64_t committed_sequence) {
    const Buffer request = build_row_request(make_header(Operation::kPull, {}, committed_sequence), {9}, 1);
    const Buffer reply = state_.answer_entry(request, state_.apply_entry(request), {});
    return *reinterpret_cast<const float*>(get_body<ReplyHeader>(reply).data());
  }

  HeapMemory memory_;
  RangeState state_{memory_};
  WorkerId worker_{kAnonymousWorkerBit | 5};
};

TEST_F(RangeStateTest, AppliesAFragmentOnlyWithItsCommit) {
  EXPECT_EQ(stage_push(1), ReplyCode::kOk);
  EXPECT_EQ(pull_row(0), 0);
  EXPECT_EQ(pull_row(1), 1);
  EXPECT_EQ(state_.sessions.get_staged_bytes(), 0);
}

TEST_F(RangeStateTest, AcknowledgesDuplicatesWithoutApplyingThem) {
  stage_push(1);
  EXPECT_EQ(stage_push(1), ReplyCode::kOk);
  EXPECT_EQ(pull_row(1), 1);
  EXPECT_EQ(stage_push(1), ReplyCode::kOk);
  EXPECT_EQ(pull_row(2), 1);
}

TEST_F(RangeStateTest, AppliesOnArrivalExactlyOnce) {
  stage_push(1, kFirstBallot, kApplyOnArrival);
  stage_push(1, kFirstBallot, kApplyOnArrival);
  EXPECT_EQ(pull_row(0), 1);
  EXPECT_EQ(pull_row(1), 1);
}

TEST_F(RangeStateTest, RecoveryDropsTheFragmentsBeyondItsOutcome) {
  stage_push(1);
  stage_push(2);
  EXPECT_EQ(std::get<FenceReply>(fence_session(kSecondBallot, 0).body).staged.size(), 2);
  EXPECT_EQ(stage_push(3), ReplyCode::kStaleBallot);
  EXPECT_EQ(resolve_session(kFirstBallot, 2), ReplyCode::kStaleBallot);
  EXPECT_EQ(resolve_session(kSecondBallot, 1), ReplyCode::kOk);
  EXPECT_EQ(pull_row(3), 1);
}

TEST_F(RangeStateTest, RepeatedRecoveryMessagesChangeNothing) {
  stage_push(1);
  fence_session(kFirstBallot, 5);
  resolve_session(kFirstBallot, 0);
  EXPECT_EQ(pull_row(1), 1);
}

TEST_F(RangeStateTest, RefusesALowerOwner) { EXPECT_EQ(fence_session(kSecondBallot, 4).code, ReplyCode::kSuperseded); }

TEST_F(RangeStateTest, RefusesAWrongDimAndASequenceBeyondTheWindow) {
  EXPECT_EQ(stage_push(1, kFirstBallot, 0, 2), ReplyCode::kInvalidRequest);
  EXPECT_EQ(stage_push(kMaxPendingPushes + 1), ReplyCode::kRetry);
  EXPECT_EQ(pull_row(kMaxPendingPushes + 1), 0);
}

TEST_F(RangeStateTest, APartOfASplitNeedsAsManyEntriesForACommitAsTheWholeRange) {
  RequestHeader header = make_header(Operation::kStage, kFirstBallot, 0);
  header.sequence = 1;
  for (; header.fragment_index < kMaxExtraFragmentsPerEntry + 2; ++header.fragment_index) {
    state_.apply_entry(build_row_request(header, {9}, 1, -1));
  }
  RangeState empty_part(state_, RangeId{1}, Arc{0, 0});
  const Buffer commit = allocate_frame(make_header(Operation::kCommit, {}, 1), 0);
  for (const ReplyCode expected : {ReplyCode::kApplying, ReplyCode::kOk}) {
    EXPECT_EQ(state_.apply_entry(commit).code, expected);
    EXPECT_EQ(empty_part.apply_entry(commit).code, expected);
  }
}

TEST_F(RangeStateTest, APreemptedRecovererDoesNotDeleteTheSession) {
  for (const WorkerId worker : {worker_, hash_worker_name("trainer")}) {
    worker_ = worker;
    fence_session(kSecondBallot, 5);
    resolve_session(kSecondBallot, 0);
    state_.apply_entry(allocate_frame(make_header(Operation::kCloseSession, kFirstBallot, 0), 0));
    EXPECT_EQ(stage_push(1, kSecondBallot), ReplyCode::kOk);
  }
}

TEST_F(RangeStateTest, LateMessagesOfACompactedSessionApplyNoPushTwice) {
  worker_ = hash_worker_name("trainer");
  for (int transmission = 0; transmission < 2; ++transmission) {
    fence_session(kFirstBallot, 6);
    resolve_session(kFirstBallot, 1);
    stage_push(2);
    state_.apply_entry(allocate_frame(make_header(Operation::kCloseSession, kFirstBallot, 2), 0));
    EXPECT_EQ(pull_row(2), 1);
  }
  EXPECT_GT(std::get<FenceReply>(fence_session(kSecondBallot, 6).body).initial_sequence, 2 + kMaxPendingPushes);
}

TEST_F(RangeStateTest, APullOfAForgottenSessionDoesNotRestoreItsCommit) {
  worker_ = hash_worker_name("trainer");
  fence_session(kFirstBallot, 6);
  pull_row(3);
  EXPECT_EQ(std::get<FenceReply>(fence_session(kSecondBallot, 6).body).commit.sequence, 0);
}

TEST_F(RangeStateTest, ARefusalNamesAllUnknownTables) {
  const std::vector tables{TableId{20}, TableId{21}, TableId{22}};
  const Buffer request = allocate_frame(make_header(Operation::kPull, {}, 0), tables.size() * sizeof(SectionHeader));
  std::byte* position = get_body<RequestHeader>(request).data();
  for (const TableId table : tables) append_section(position, {.table = table, .kind = SectionKind::kRead});
  EXPECT_EQ(std::get<std::vector<TableId>>(state_.tables.check_sections(request, true).body), tables);
}

TEST_F(RangeStateTest, ALateFenceDoesNotRecreateAClosedSession) {
  state_.apply_entry(allocate_frame(make_header(Operation::kCloseSession, kFirstBallot, 0), 0));
  EXPECT_EQ(fence_session(kFirstBallot, 5).code, ReplyCode::kNoSession);
  EXPECT_TRUE(state_.sessions.list_records().empty());
}

TEST_F(RangeStateTest, ThePushOfAClosedAnonymousWorkerRemainsInACopyAndInAPartOfASplit) {
  stage_push(1);
  state_.apply_entry(allocate_frame(make_header(Operation::kCloseSession, kFirstBallot, 1), 0));
  ASSERT_EQ(state_.sessions.get_record_count(), 0);
  RangeState copy(memory_, state_.take_snapshot());
  const RangeState part(copy, RangeId{1}, Arc{});
  ASSERT_EQ(part.tables.list_anonymous_pushes().size(), 1);
  EXPECT_EQ(part.tables.list_anonymous_pushes().front().worker, worker_);
}

TEST(AnonymousPushesTest, KeepsTheLastPushOfEachOfTheTwoLatestAnonymousWorkers) {
  AnonymousPushes pushes;
  uint64_t step = 0;
  for (const uint64_t owner : {1U, 2U, 2U, 3U, 3U})
    pushes.record_push({kTable, WorkerId{kAnonymousWorkerBit | owner}, ++step});
  // Neither a named worker nor an assignment displaces them.
  pushes.record_push({kTable, WorkerId{4}, ++step});
  pushes.record_push({make_assignment_key(kTable), WorkerId{kAnonymousWorkerBit | 5}, ++step});
  std::vector<uint64_t> steps;
  for (const AnonymousPush& push : pushes.list_pushes()) steps.push_back(push.step);
  EXPECT_EQ(steps, (std::vector<uint64_t>{6, 3, 5, 7}));
  pushes.drop_table(kTable);
  EXPECT_TRUE(pushes.list_pushes().empty());
}

TEST(TableSetTest, AssignmentOfFormatVersion1IsReplayedAsItWasApplied) {
  for (const auto& [kind, expected_value] :
       {std::pair{SectionKind::kAssign, 2.0F}, {SectionKind::kAssignVersion1, 0.0F}}) {
    HeapMemory memory;
    RangeState state(memory);
    const TableRecord record{kTable, {"item", 1, Optimizer::make_ftrl(1)}};
    state.apply_entry(encode_frame(RequestHeader{.operation = Operation::kCreateTable}, record));
    const Buffer assignment = build_row_request({.operation = Operation::kStage}, {9}, 1, 2);
    reinterpret_cast<SectionHeader*>(get_body<RequestHeader>(assignment).data())->kind = kind;
    state.tables.apply_fragment(assignment);
    state.tables.apply_fragment(build_row_request({.operation = Operation::kStage}, {9}, 1, 0));
    const Buffer reply = state.tables.answer_pull(build_row_request({.operation = Operation::kPull}, {9}, 1));
    EXPECT_EQ(*reinterpret_cast<const float*>(get_body<ReplyHeader>(reply).data()), expected_value);
  }
}

}  // namespace
}  // namespace chainps
