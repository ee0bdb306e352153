#include "range/merge.h"

#include <gtest/gtest.h>

#include <numeric>

#include "range/digest.h"
#include "range/listing.h"
#include "rows/heap_memory.h"
#include "unit/wire/request_builder.h"

namespace chainps {
namespace {

class MergeTest : public testing::Test {
 protected:
  using Log = std::unique_ptr<RangeLog>;
  using Parts = std::array<Log, 2>;
  static constexpr std::array kArcs{Arc{0, UINT64_MAX / 3}, Arc{UINT64_MAX / 3 + 1, UINT64_MAX}};
  static constexpr uint32_t kDim = 8;
  static constexpr WorkerId kWorker{7};
  static constexpr uint64_t kIdCount = 20'000;

  static Outcome apply_entry(RangeLog& log, const Buffer& request) {
    const Buffer entry = Buffer::copy_from(request.get_bytes());
    get_header<RequestHeader>(entry).index = log.get_last_index() + 1;
    log.try_append(entry);
    Outcome result;
    log.apply_entries(log.get_last_index(), [&](const Buffer&, const Outcome& outcome) { result = outcome; });
    return result;
  }
  static RequestHeader make_header(Operation operation, uint64_t round = 1) {
    return {.operation = operation, .worker = kWorker, .ballot = {round, ClientId{1}}};
  }
  static std::vector<uint64_t> make_ids(uint64_t first, uint64_t count) {
    std::vector<uint64_t> ids(count);
    std::iota(ids.begin(), ids.end(), first);
    return ids;
  }
  /// Adds 1 to each row in `arc`.
  static Buffer build_fragment(const Arc& arc, uint16_t flags = 0) {
    RequestHeader header = make_header(Operation::kStage);
    header.sequence = 1;
    header.flags = flags;
    return restrict_request(build_row_request(header, make_ids(0, 100), kDim, -1), {}, arc);
  }
  static float read_row(const RangeLog& log, uint64_t id) {
    std::array<float, kDim> values{};
    log.get_state().tables.find_table(kTable)->read_rows({&id, 1}, values.data());
    return values[0];
  }
  static void write_rows(RangeLog& log, const Arc& arc, const std::vector<uint64_t>& ids) {
    log.get_state().tables.apply_fragment(restrict_request(build_row_request({}, ids, kDim, -1), {}, arc));
  }
  static void advance_time(RangeLog& log, int seconds) {
    while (seconds-- > 0) log.get_state().tables.apply_time_entry({.advances_time = true});
  }
  static std::vector<uint64_t> list_digests(const RangeLog& log) {
    std::vector<uint64_t> digests;
    for (DigestReply reply; !reply.is_last; digests.push_back(reply.digest)) {
      reply = std::get<DigestReply>(compute_digest(log.get_state(), reply.next, {}).body);
    }
    return digests;
  }

  Log create_range(const RowPolicy& policy = {}) {
    const TableRecord table{kTable, {"item", kDim, Optimizer::make_sgd(1), {}, {}, policy}};
    auto log = std::make_unique<RangeLog>(memory_, kNoLogIndex, RangeSnapshot{.tables = {table}});
    apply_entry(*log, encode_frame(make_header(Operation::kFence), FenceRequest{1}));
    apply_entry(*log, allocate_frame(make_header(Operation::kResolve), 0));
    return log;
  }
  static Parts split_range(const Log& whole) {
    return {std::make_unique<RangeLog>(*whole, RangeId{0}, kArcs[0]),
            std::make_unique<RangeLog>(*whole, RangeId{1}, kArcs[1])};
  }
  Log merge_parts(const Parts& parts) {
    return merge_logs(memory_, std::array{LogPart{parts[0].get(), kArcs[0]}, LogPart{parts[1].get(), kArcs[1]}});
  }
  static void expect_one_push(RangeLog& log) {
    log.get_state().sessions.advance_commit(kWorker, {1});
    for (uint64_t id = 0; id < 100; ++id) ASSERT_EQ(read_row(log, id), 1) << "id " << id;
  }

  HeapMemory memory_;
};

TEST_F(MergeTest, UndoesASplitWithoutMoreMemory) {
  const Log whole = create_range();
  write_rows(*whole, {}, make_ids(0, kIdCount));
  const std::vector<uint64_t> digests = list_digests(*whole);
  const Parts parts = split_range(whole);
  const size_t allocated_bytes = memory_.get_allocated_bytes();
  const Log merged = merge_parts(parts);
  EXPECT_LE(memory_.get_allocated_bytes(), allocated_bytes + kKiB);
  EXPECT_EQ(list_digests(*merged), digests);
  EXPECT_EQ(merged->get_state().tables.get_row_count(), kIdCount);
}

TEST_F(MergeTest, StagesEachRowOfARepeatedFragmentOnce) {
  for (const uint16_t flags : {uint16_t{0}, kApplyOnArrival}) {
    for (const std::vector<Arc>& repeated_arcs :
         {std::vector{kArcs[0], kArcs[1], Arc{}}, std::vector{Arc{}, kArcs[1], Arc{}}}) {
      // The whole retained the fragment at the split, and a failover of the second part has dropped it.
      const Parts parts = split_range(create_range());
      apply_entry(*parts[0], restrict_entry(build_fragment({}, flags), {}, kArcs[0]));
      const Log merged = merge_parts(parts);
      for (const Arc& arc : repeated_arcs) ASSERT_TRUE(apply_entry(*merged, build_fragment(arc, flags)).is_ok());
      expect_one_push(*merged);
    }
  }
}

TEST_F(MergeTest, ALateResolveOfOnePartDropsNothing) {
  const Parts parts = split_range(create_range());
  for (const Log& part : parts) apply_entry(*part, encode_frame(make_header(Operation::kFence, 2), FenceRequest{1}));
  const Buffer resolve = allocate_frame(make_header(Operation::kResolve, 2), 0);
  apply_entry(*parts[0], resolve);
  EXPECT_EQ(apply_entry(*merge_parts(parts), resolve).code, ReplyCode::kStaleBallot);
}

TEST_F(MergeTest, RowsKeepTheirAgesAndNoneReturns) {
  constexpr int kTtlSeconds = 10;
  const auto merge_aged_parts = [&] {
    const Parts parts = split_range(create_range({.ttl_s = kTtlSeconds}));
    advance_time(*parts[0], 100);
    for (size_t index = 0; index < parts.size(); ++index) {
      write_rows(*parts[index], kArcs[index], make_ids(0, kIdCount));
      advance_time(*parts[index], 6);
      write_rows(*parts[index], kArcs[index], make_ids(kIdCount, kIdCount));
      advance_time(*parts[index], 6);
    }
    return merge_parts(parts);
  };
  // Only one of the two replicas converts its stored times before the end.
  const std::array replicas{merge_aged_parts(), merge_aged_parts()};
  replicas[1]->get_state().tables.sweep_rows(SIZE_MAX);
  EXPECT_EQ(replicas[1]->get_state().tables.get_row_count(), kIdCount);
  for (const Log& log : replicas) {
    write_rows(*log, {}, make_ids(0, 100));
    advance_time(*log, kTtlSeconds - 6);
    for (uint64_t id = 0; id < 2 * kIdCount; ++id) ASSERT_EQ(read_row(*log, id), id < 100 || id >= kIdCount ? 1 : 0);
    write_rows(*log, {}, make_ids(kIdCount, 100));
    advance_time(*log, 1);
    for (uint64_t id = kIdCount; id < 2 * kIdCount; ++id) ASSERT_EQ(read_row(*log, id), id < kIdCount + 100 ? 2 : 0);
  }
  EXPECT_EQ(list_digests(*replicas[0]), list_digests(*replicas[1]));
}

TEST_F(MergeTest, ListsAndCountsOnlyTheRequestedArc) {
  const Log log = create_range();
  write_rows(*log, {}, make_ids(0, kIdCount));
  for (const Arc& arc : kArcs) {
    uint64_t listed_count = 0;
    ListRowsReply reply{.next_position = 0};
    while (reply.next_position) {
      reply =
          std::get<ListRowsReply>(list_rows(log->get_state().tables, {kTable, *reply.next_position, 999}, arc).body);
      listed_count += reply.ids.size();
    }
    const auto is_in_arc = [&](uint64_t id) { return arc.contains(get_ring_position(kTable, id)); };
    EXPECT_EQ(listed_count, std::ranges::count_if(make_ids(0, kIdCount), is_in_arc));
    EXPECT_EQ(reply.row_count, listed_count);
  }
}

}  // namespace
}  // namespace chainps
