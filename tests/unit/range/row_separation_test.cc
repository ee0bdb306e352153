#include <gtest/gtest.h>

#include <numeric>

#include "../wire/request_builder.h"
#include "range/table_set.h"
#include "rows/heap_memory.h"
#include "unit/range/staged_log.h"

namespace chainps {
namespace {

std::vector<std::byte> export_table(const TableSet& tables) {
  const RowTable& table = *tables.get_tables().at(kTable);
  std::vector<std::byte> records(table.get_row_count() * table.get_record_bytes());
  table.export_records(0, table.get_row_count(), records.data());
  return records;
}

Buffer build_fragment(uint64_t first_id, size_t row_count) {
  std::vector<uint64_t> ids(row_count);
  std::iota(ids.begin(), ids.end(), first_id);
  return build_row_request({}, ids, 3, static_cast<float>(first_id + 1));
}

TEST(RowSeparation, EndsWithTheRowsOfARangeThatWasNeverShared) {
  const Arc left_arc{0, UINT64_MAX / 2};
  const Arc right_arc{UINT64_MAX / 2 + 1, UINT64_MAX};
  const TableRecord record{kTable, {"item", 3, Optimizer::make_adagrad(1)}};
  HeapMemory memory;
  TableSet whole(memory);
  TableSet expected(memory);
  whole.create_table(record);
  expected.create_table(record);
  whole.apply_fragment(build_fragment(0, 100));
  expected.apply_fragment(restrict_request(build_fragment(0, 100), {}, left_arc));

  TableSet left(whole, left_arc);
  TableSet right(whole, right_arc);
  for (uint64_t first_id = 0; left.separate_rows(256); first_id += 5) {
    const Buffer fragment = build_fragment(first_id, 60);
    left.apply_fragment(restrict_request(fragment, {}, left_arc));
    right.apply_fragment(restrict_request(fragment, {}, right_arc));
    expected.apply_fragment(restrict_request(fragment, {}, left_arc));
  }

  EXPECT_FALSE(left.is_shared());
  EXPECT_EQ(export_table(left), export_table(expected));
  EXPECT_EQ(left.get_state_bytes(), expected.get_state_bytes());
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
    first.get_state().tables.find_table(kTable)->read_rows({&id, 1}, row.data());  // The parts still share it.
    EXPECT_EQ(row[0], 1);
  }
}

}  // namespace
}  // namespace chainps
