// Deletion, expiry and admission in the state machine of a range, and in its copies and splits.
#include <gtest/gtest.h>

#include <numeric>

#include "range/digest.h"
#include "range/listing.h"
#include "range/stream_messages.h"
#include "rows/heap_memory.h"
#include "rows/rank_sample.h"
#include "unit/wire/request_builder.h"

namespace chainps {
namespace {

class RowLifecycleTest : public testing::Test {
 protected:
  using Ids = std::vector<uint64_t>;
  static constexpr uint32_t kDim = 40;

  void create_table(const RowPolicy& policy) {
    get_tables().create_table({kTable, {"item", kDim, Optimizer::make_sgd(1), {}, {}, policy}});
  }

  static Buffer build_deletion(const Ids& ids) {
    Buffer request = build_row_request({}, ids, 0);
    reinterpret_cast<SectionHeader*>(get_body<RequestHeader>(request).data())->kind = SectionKind::kDelete;
    return request;
  }

  void push_rows(const Ids& ids) { get_tables().apply_fragment(build_row_request({}, ids, kDim, -1)); }
  void advance_time(int seconds) {
    while (seconds-- > 0) get_tables().apply_time_entry({.advances_time = true});
  }
  void sweep_all_rows() { get_tables().sweep_rows(SIZE_MAX); }

  float read_row(uint64_t id) {
    std::array<float, kDim> values{};
    get_rows().read_rows({&id, 1}, values.data());
    return values[0];
  }

  static Ids list_ids(const TableSet& tables) {
    Ids ids;
    for (std::optional<RingPosition> position = 0; position;) {
      const auto reply = std::get<ListRowsReply>(list_rows(tables, {kTable, *position, 500}).body);
      ids.insert(ids.end(), reply.ids.begin(), reply.ids.end());
      position = reply.next_position;
    }
    std::ranges::sort(ids);
    return ids;
  }

  static std::vector<uint64_t> list_digests(const RangeState& state) {
    std::vector<uint64_t> digests;
    for (DigestReply reply; !reply.is_last; digests.push_back(reply.digest)) {
      reply = std::get<DigestReply>(compute_digest(state, reply.next, {}).body);
    }
    return digests;
  }

  /// Applies a random push, deletion or time entry, restricted to `arc`. Only `seed` determines it.
  static void apply_random_entry(TableSet& tables, uint64_t seed, const Arc& arc = {}) {
    Ids ids(300);
    std::ranges::generate(ids, [id = mix_bits(seed)]() mutable { return (id += 7919) % 30'000; });
    if (seed % 10 == 0) {
      tables.apply_time_entry({.advances_time = true, .is_creation_suspended = seed % 70 == 0});
    } else {
      const Buffer fragment = seed % 7 == 0 ? build_deletion(ids) : build_row_request({}, ids, kDim, -1);
      tables.apply_fragment(tables.mark_skipped_sections(restrict_request(fragment, {}, arc)));
    }
  }

  TableSet& get_tables() { return log_.get_state().tables; }
  RowTable& get_rows() { return *get_tables().find_table(kTable); }

  static constexpr RowPolicy kWholePolicy{.ttl_s = 9, .min_push_count = 2, .on_memory_limit = MemoryLimitAction::kSkip};
  HeapMemory memory_;
  RangeLog log_{memory_, kNoLogIndex};
};

TEST_F(RowLifecycleTest, ADeletedRowStartsAgain) {
  create_table({});
  push_rows({1, 2, 3});
  get_tables().apply_fragment(build_deletion({1, 3, 4}));
  EXPECT_EQ(list_ids(get_tables()), Ids{2});
  EXPECT_EQ(get_rows().get_discard_counts().deleted_rows, 2);
  push_rows({1, 2});
  EXPECT_EQ(read_row(1), 1);
  EXPECT_EQ(read_row(2), 2);
  EXPECT_EQ(get_tables().get_state_bytes(), sizeof(float) * 2 * kDim);
}

TEST_F(RowLifecycleTest, AListingVisitsNoPushCounter) {
  create_table({.min_push_count = 2});
  Ids ids(1000);
  std::iota(ids.begin(), ids.end(), 0);
  push_rows(ids);
  push_rows({1});
  const auto reply = std::get<ListRowsReply>(list_rows(get_tables(), {kTable, 0, 1}).body);
  EXPECT_EQ(reply.ids, Ids{1});
  EXPECT_FALSE(reply.next_position);
}

TEST_F(RowLifecycleTest, AResetFreesThePushCountersAndKeepsTheRows) {
  create_table({.min_push_count = 2});
  push_rows({1, 2});
  push_rows({1});
  get_tables().apply_time_entry({.advances_time = true, .counter_resets = {kTable}});
  EXPECT_EQ(get_tables().get_stored_bytes(), get_rows().get_record_bytes());
  push_rows({1, 2});
  EXPECT_EQ(list_ids(get_tables()), Ids{1});
  push_rows({2});
  EXPECT_EQ(list_ids(get_tables()), (Ids{1, 2}));
}

TEST_F(RowLifecycleTest, ARowExpiresAfterItsTtlWhetherOrNotItIsSwept) {
  create_table({.ttl_s = 3});
  push_rows({1, 2, 3});
  advance_time(3);
  EXPECT_EQ(read_row(1), 1);
  push_rows({2});
  advance_time(1);
  EXPECT_EQ(read_row(1), 0);
  EXPECT_EQ(list_ids(get_tables()), Ids{2});
  push_rows({1});
  EXPECT_EQ(read_row(1), 1);
  const std::vector<uint64_t> digests = list_digests(log_.get_state());
  sweep_all_rows();
  EXPECT_EQ(list_digests(log_.get_state()), digests);
  EXPECT_EQ(get_tables().get_row_count(), 2);
  EXPECT_EQ(get_rows().get_discard_counts().expired_rows, 2);
}

TEST_F(RowLifecycleTest, AnEvictionKeepsTheRowsThatWereWrittenLast) {
  create_table({.max_row_count = 1});
  for (uint64_t first_id = 0; first_id < 30'000; first_id += 10'000) {
    Ids ids(10'000);
    std::iota(ids.begin(), ids.end(), first_id);
    push_rows(ids);
    advance_time(1);
  }
  const WriteRank cutoff = RankSample(get_rows(), RecordKind::kRow, 0).select_cutoff(15'000, 0);
  get_tables().apply_time_entry({.advances_time = true, .evictions = {{kTable, 1, cutoff}}});
  EXPECT_EQ(list_ids(get_tables()).size(), 30'000) << "an eviction for another version of the table took effect";
  get_tables().apply_time_entry({.advances_time = true, .evictions = {{kTable, 0, cutoff}}});
  const Ids ids = list_ids(get_tables());
  EXPECT_NEAR(ids.size(), 15'000, 600);
  EXPECT_GE(ids.front(), 10'000);
  EXPECT_EQ(ids.end()[-10'000], 20'000);
}

TEST_F(RowLifecycleTest, AnIdGetsItsRowWithItsThirdPush) {
  create_table({.ttl_s = 2, .min_push_count = 3});
  for (int count = 0; count < 2; ++count) push_rows({1, 2, 3});
  EXPECT_TRUE(list_ids(get_tables()).empty());
  get_tables().apply_fragment(build_deletion({2}));
  push_rows({1, 2});
  EXPECT_EQ(read_row(1), 1);
  advance_time(3);
  push_rows({3});
  EXPECT_TRUE(list_ids(get_tables()).empty());
  EXPECT_EQ(get_rows().get_discard_counts().unadmitted_gradients, 8);
  advance_time(3);
  sweep_all_rows();
  EXPECT_EQ(get_rows().get_allocated_bytes(), 0);
}

TEST_F(RowLifecycleTest, AFragmentOfASuspensionSkipsOnlyNewRowsEvenAfterItsEnd) {
  create_table({.on_memory_limit = MemoryLimitAction::kSkip});
  push_rows({1});
  get_tables().apply_time_entry({.is_creation_suspended = true});
  const Buffer fragment = get_tables().mark_skipped_sections(build_row_request({}, {1, 2}, kDim, -1));
  advance_time(1);
  ASSERT_FALSE(get_tables().is_creation_suspended());
  get_tables().apply_fragment(fragment);
  EXPECT_EQ(read_row(1), 2);
  EXPECT_EQ(list_ids(get_tables()), Ids{1});
  EXPECT_EQ(get_rows().get_discard_counts().skipped_gradients, 1);
}

TEST_F(RowLifecycleTest, ACopyUnderChurnEndsIdentical) {
  create_table(kWholePolicy);
  uint64_t seed = 0;
  while (seed < 300) apply_random_entry(get_tables(), ++seed);
  std::unique_ptr<RangeLog> copy;
  ASSERT_TRUE(load_stream_message(build_begin_message({}, log_), memory_, copy));
  for (RowScan scan; const auto chunk = scan.take_chunk(get_tables(), 8 * kKiB);) {
    ASSERT_TRUE(load_stream_message(build_chunk_message({}, *chunk), memory_, copy));
    apply_random_entry(get_tables(), ++seed);
    apply_random_entry(copy->get_state().tables, seed);
    (seed / 40 % 2 == 0 ? get_tables() : copy->get_state().tables).sweep_rows(1000);
  }
  EXPECT_GT(seed, 400);
  EXPECT_GT(list_ids(get_tables()).size(), 3000);
  EXPECT_EQ(list_digests(copy->get_state()), list_digests(log_.get_state()));
}

TEST_F(RowLifecycleTest, AReplayFreesTheRowsThatExpireInIt) {
  constexpr uint64_t kRowsPerSecond = 1000;
  constexpr uint64_t kTtlSeconds = 20;
  create_table({.ttl_s = kTtlSeconds});
  const ChainMessageBuilder messages{};
  std::unique_ptr<RangeLog> replayed;
  const auto replay = [&](const Buffer& frame) { ASSERT_TRUE(replay_stream_message(frame, memory_, replayed)); };
  const auto replay_entry = [&](const Buffer& entry) {
    get_header<RequestHeader>(entry).index = replayed->get_last_index() + 1;
    replay(entry);
    replay(messages.build_message(FrameType::kStreamApply, replayed->get_last_index()));
  };
  replay(build_begin_message(messages, log_));
  replay(messages.build_message(FrameType::kStreamEnd));
  const RequestHeader session{.worker = WorkerId{1}, .ballot = {1}};
  const auto make_header = [&](Operation operation) {
    RequestHeader header = session;
    header.operation = operation;
    return header;
  };
  replay_entry(encode_frame(make_header(Operation::kFence), FenceRequest{1}));
  replay_entry(allocate_frame(make_header(Operation::kResolve), 0));
  for (uint64_t second = 1; second <= 10 * kTtlSeconds; ++second) {
    Ids ids(kRowsPerSecond);
    std::iota(ids.begin(), ids.end(), second * kRowsPerSecond);
    RequestHeader header = session;
    header.sequence = second;
    header.commit = {second - 1};
    replay_entry(build_row_request(header, ids, kDim, -1));
    replay_entry(encode_frame(make_header(Operation::kAdvanceTime), TimeEntry{.advances_time = true}));
  }
  EXPECT_GE(replayed->get_state().tables.get_row_count(), kTtlSeconds * kRowsPerSecond);
  EXPECT_LE(replayed->get_state().tables.get_row_count(), kTtlSeconds * kRowsPerSecond * 5 / 4);
}

TEST_F(RowLifecycleTest, SplittingCommutesWithChurn) {
  const Arc arc{UINT64_MAX / 5, UINT64_MAX / 3 * 2};
  create_table(kWholePolicy);
  RangeLog other_whole(memory_, kNoLogIndex, log_.get_state().take_snapshot());
  RangeLog early_part(other_whole, RangeId{1}, arc);
  for (uint64_t seed = 1; seed < 400; ++seed) {
    apply_random_entry(get_tables(), seed);
    apply_random_entry(early_part.get_state().tables, seed, arc);
    get_tables().sweep_rows(100);
  }
  const RangeLog late_part(log_, RangeId{1}, arc);
  EXPECT_GT(list_ids(late_part.get_state().tables).size(), 1000);
  EXPECT_EQ(list_digests(late_part.get_state()), list_digests(early_part.get_state()));
}

}  // namespace
}  // namespace chainps
