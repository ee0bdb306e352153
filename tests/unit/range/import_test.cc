// The rows that a restore loads, on a member and on a copy that is being filled.
#include <gtest/gtest.h>

#include "range/digest.h"
#include "range/stream_messages.h"
#include "rows/heap_memory.h"
#include "unit/wire/request_builder.h"
#include "wire/row_records.h"

namespace chainps {
namespace {

class ImportTest : public testing::Test {
 protected:
  struct Record {
    uint64_t id = 0;
    std::array<float, 2> values{};
  };

  /// Applies the entry to the member, and to the copy once that has begun.
  void import_rows(const std::vector<uint64_t>& ids) {
    std::vector<Record> records(ids.size());
    std::ranges::transform(ids, records.begin(), [](uint64_t id) { return Record{id, {5, 5}}; });
    const Buffer entry = build_import_request({}, kTable, sizeof(Record), std::as_bytes(std::span(records)));
    ASSERT_TRUE(member_.get_state().apply_entry(entry).is_ok());
    if (copy_) copy_->get_state().apply_entry(entry);
  }

  void push_row(uint64_t id) {
    member_.get_state().tables.apply_fragment(build_row_request({.operation = Operation::kStage}, {id}, 2, -1));
  }

  void copy_message(const Buffer& message) { ASSERT_TRUE(load_stream_message(message, memory_, copy_)); }

  bool try_copy_row() {
    const auto chunk = scan_.take_chunk(member_.get_state().tables, 1);
    if (chunk) copy_message(build_chunk_message({}, *chunk));
    return chunk.has_value();
  }

  static float read_row(const RangeLog& log, uint64_t id) {
    std::array<float, 2> values{};
    log.get_state().tables.find_table(kTable)->read_rows({&id, 1}, values.data());
    return values[0];
  }

  static uint64_t compute_row_digest(const RangeLog& log) {
    return std::get<DigestReply>(compute_digest(log.get_state(), {kTable}, {}).body).digest;
  }

  HeapMemory memory_;
  RangeLog member_{memory_, kNoLogIndex, {.tables = {{kTable, {"item", 2, Optimizer::make_sgd(1)}}}}};
  std::unique_ptr<RangeLog> copy_;
  RowScan scan_;
};

TEST_F(ImportTest, ACopyGetsTheRowsOnBothSidesOfItsCursor) {
  import_rows({1, 2, 3});
  copy_message(build_begin_message({}, member_));
  try_copy_row();
  import_rows({4, 5, 6, 7, 8, 9, 10, 11, 12});
  while (try_copy_row()) {
  }
  EXPECT_EQ(copy_->get_state().tables.get_row_count(), 12);
  EXPECT_EQ(compute_row_digest(*copy_), compute_row_digest(member_));
}

TEST_F(ImportTest, ALateRepeatOverwritesNoPush) {
  import_rows({1, 2});
  push_row(1);
  copy_message(build_begin_message({}, member_));
  try_copy_row();
  import_rows({1, 2});
  import_rows({1, 3});
  while (try_copy_row()) {
  }
  EXPECT_EQ(read_row(member_, 1), 6);
  EXPECT_EQ(read_row(*copy_, 1), 6);
  EXPECT_EQ(compute_row_digest(*copy_), compute_row_digest(member_));
}

TEST_F(ImportTest, ALateRepeatRevivesNoDeletedRow) {
  import_rows({1, 2});
  Buffer deletion = build_row_request({}, {1}, 0);
  reinterpret_cast<SectionHeader*>(get_body<RequestHeader>(deletion).data())->kind = SectionKind::kDelete;
  member_.get_state().tables.apply_fragment(deletion);
  copy_message(build_begin_message({}, member_));
  try_copy_row();
  import_rows({1, 2});
  EXPECT_EQ(read_row(member_, 1), 0);
  EXPECT_EQ(read_row(*copy_, 1), 0);
}

TEST_F(ImportTest, ALateRepeatRevivesNoExpiredRow) {
  TableSet& tables = member_.get_state().tables;
  TableRecord record = tables.get_record(kTable);
  record.add_version({record.spec.optimizer, {.ttl_s = 1}});
  tables.create_table(record);
  import_rows({1});
  for (int count = 0; count < 2; ++count) tables.apply_time_entry({.advances_time = true});
  import_rows({1});
  EXPECT_EQ(read_row(member_, 1), 0);
}

TEST_F(ImportTest, AnEmptyTableCountsAgainstTheMemoryLimit) {
  EXPECT_GE(memory_.get_allocated_bytes(), sizeof(RowTable));
  member_.get_state().tables.drop_table(kTable);
  EXPECT_EQ(memory_.get_allocated_bytes(), 0);
}

}  // namespace
}  // namespace chainps
