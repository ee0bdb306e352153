#include <gtest/gtest.h>

#include <numeric>

#include "../wire/request_builder.h"
#include "range/table_set.h"
#include "rows/heap_memory.h"
#include "unit/range/staged_log.h"

namespace chainps {
namespace {

TEST(SplitRange, MovesTheRowsWithoutMoreMemory) {
  HeapMemory memory;
  TableSet whole(memory);
  whole.create_table({kTable, {"item", 16, Optimizer::make_sgd(1)}});
  std::vector<uint64_t> ids(200'000);
  std::iota(ids.begin(), ids.end(), 0);
  whole.apply_fragment(build_row_request({}, ids, 16, -1));
  const size_t whole_bytes = memory.get_allocated_bytes();

  const Arc middle_arc{UINT64_MAX / 3, UINT64_MAX / 7 * 5};
  const TableSet middle(whole, middle_arc);
  EXPECT_LE(memory.get_allocated_bytes(), whole_bytes + whole_bytes / 100);
  std::array<float, 16> row{};
  for (const uint64_t id : ids) {
    const bool is_moved = middle_arc.contains(get_ring_position(kTable, id));
    middle.find_table(kTable)->read_rows({&id, 1}, row.data());
    ASSERT_EQ(row[0], is_moved ? 1 : 0);
    whole.find_table(kTable)->read_rows({&id, 1}, row.data());
    ASSERT_EQ(row[0], is_moved ? 0 : 1);
  }
  EXPECT_EQ(middle.get_row_count() + whole.get_row_count(), ids.size());
}

TEST(SplitRange, ThePartsTogetherReserveAboutAsMuchAsTheWhole) {
  for (const size_t limit_bytes : {SIZE_MAX, 64 * kMiB}) {
    HeapMemory memory(limit_bytes);
    RangeLog whole(memory, kNoLogIndex);
    for (const Buffer& entry : build_large_push_entries({})) {
      whole.try_append(entry);
      whole.apply_entries(whole.get_last_index());
    }
    const size_t whole_bytes = memory.get_reserved_bytes();
    const RangeLog first(whole, RangeId{1}, {0, UINT64_MAX / 2});
    const RangeLog second(whole, RangeId{2}, {UINT64_MAX / 2 + 1, UINT64_MAX});
    EXPECT_LE(memory.get_reserved_bytes() - whole_bytes, whole_bytes + whole_bytes / 8);
  }
}

TEST(SplitRange, SharesTheStagedFragmentsAndAppliesEachRowOnce) {
  HeapMemory memory;
  RangeLog whole(memory, kNoLogIndex);
  const std::vector<Buffer> entries = build_large_push_entries({});
  for (const Buffer& entry : entries) whole.try_append(entry);
  whole.apply_entries(whole.get_last_index());

  const size_t buffer_bytes = Buffer::get_referenced_bytes();
  RangeLog first(whole, RangeId{1}, {0, UINT64_MAX / 2});
  RangeLog second(whole, RangeId{2}, {UINT64_MAX / 2 + 1, UINT64_MAX});
  EXPECT_LE(Buffer::get_referenced_bytes(), buffer_bytes + Buffer::kBlockBytes);

  for (RangeLog* part : {&first, &second}) {
    part->get_state().sessions.advance_commit(get_header<RequestHeader>(entries.back()).worker, {1});
  }
  std::vector<float> row(kStagedDim);
  for (uint64_t id = 0; id < 4 * kStagedFragmentCount; ++id) {
    const RangeLog& part = get_ring_position(kTable, id) <= UINT64_MAX / 2 ? first : second;
    part.get_state().tables.find_table(kTable)->read_rows({&id, 1}, row.data());
    EXPECT_EQ(row[0], 1);
  }
}

}  // namespace
}  // namespace chainps
