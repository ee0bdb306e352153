#include "rows/row_table.h"

#include <gtest/gtest.h>

#include <unordered_map>

#include "test_table.h"

namespace chainps {
namespace {

TEST(RowTableTest, ReadsCreateNothing) {
  const TestTable table({"item", 2, Optimizer::make_ftrl(1), Initializer::make_constant(3)});
  EXPECT_EQ(table.read_rows({0, UINT64_MAX}), Values(4, 3));
  EXPECT_EQ(table.read_states({0}), (Values{0.1F, 0.1F, 0, 0}));
  EXPECT_EQ(table.rows.get_row_count(), 0U);
  EXPECT_EQ(table.memory.get_allocated_bytes(), 0U);
}

TEST(RowTableTest, PredictsItsMemory) {
  for (const uint32_t dim : {1U, 64U}) {
    TestTable table({"item", dim, Optimizer::make_sgd(1)});
    const Values gradients(size_t{1000} * dim);
    for (uint64_t row_count = 1000; row_count <= 300'000; row_count += 1000) {
      table.apply_gradients(make_sequential_ids(1000, row_count), gradients);
      const auto byte_count = static_cast<double>(table.memory.get_allocated_bytes());
      ASSERT_EQ(table.rows.get_allocated_bytes(), byte_count);
      ASSERT_NEAR(table.rows.compute_allocated_bytes(row_count), byte_count, 0.09 * byte_count) << row_count;
      ASSERT_NEAR(TestTable(table.rows.get_spec()).rows.compute_growth_bytes(row_count), byte_count, 0.2 * byte_count)
          << row_count;
    }
  }
}

TEST(RowTableTest, RepeatedIdTakesOneStepPerOccurrence) {
  TestTable table({"item", 1, Optimizer::make_adagrad(1)});
  table.apply_gradients(Ids(100, 7), Values(100, -1));
  EXPECT_EQ(table.read_states({7, 8}), (Values{100, 0}));
  EXPECT_EQ(table.rows.get_row_count(), 1U);
}

TEST(RowTableTest, AssignmentResetsTheOptimizerState) {
  TestTable table({"item", 1, Optimizer::make_adam(1, 0.5, 0.75)});
  table.apply_gradients({1}, {4});
  EXPECT_EQ(table.read_states({1}), (Values{2, 4, 1}));
  table.rows.assign_rows(Ids{1, 2}, Values{5, 6}.data());
  EXPECT_EQ(table.read_rows({1, 2}), (Values{5, 6}));
  EXPECT_EQ(table.read_states({1, 2}), Values(6, 0));
}

TEST(RowTableTest, AnIncompleteCopyCreatesOnlyTheRowsBeforeItsCursor) {
  TestTable table({"item", 1, Optimizer::make_sgd(1)});
  Ids ids{1, 2, 3};
  std::ranges::sort(ids, {}, PositionFunction({}));
  table.rows.set_first_missing_position(get_ring_position({}, ids[1]));
  table.rows.assign_rows(ids, Values{10, 20, 30}.data());
  table.apply_gradients(ids, {1, 2, 3});
  EXPECT_EQ(table.read_rows(ids), (Values{9, 0, 0}));
  EXPECT_EQ(table.rows.get_row_count(), 1U);
}

TEST(RowTableTest, KeepsRowsOfEveryWidthAcrossChunks) {
  for (const uint32_t dim : {1U, 3U, 64U, 65U, 1023U, kMaxDim}) {
    TestTable table({"item", dim});
    const Ids ids = make_sequential_ids(2'500'000 / (dim + 2));
    const Values values = make_random_values(ids.size() * dim, dim);
    table.rows.assign_rows(ids, values.data());
    EXPECT_EQ(table.read_rows(ids), values) << "dim " << dim;
  }
}

TEST(RowTableTest, DistinguishesIdsWithTheSameIndexHash) {
  std::unordered_map<uint32_t, uint64_t> ids_by_hash;
  uint64_t id = 0;
  while (ids_by_hash.emplace(get_ring_position({}, id), id).second) ++id;
  const Ids ids{id, ids_by_hash.at(get_ring_position({}, id))};
  TestTable table({"item", 1, Optimizer::make_sgd(1)});
  table.apply_gradients({id}, {-1});
  EXPECT_EQ(table.read_rows(ids), (Values{1, 0}));
  EXPECT_FALSE(table.rows.list_missing_ids(ids).empty());
  table.apply_gradients(ids, {-10, -20});
  EXPECT_EQ(table.read_rows(ids), (Values{11, 20}));
  EXPECT_TRUE(table.rows.list_missing_ids(ids).empty());
}

/// Creates the even elements of `ids` in batches, and after each reads some rows that exist and some that do not.
void check_lookups_during_growth(const Ids& ids) {
  constexpr size_t kBatchSize = 150;
  TestTable table({"item", 1, Optimizer::make_sgd(1)});
  for (size_t end = kBatchSize; end <= ids.size(); end += kBatchSize) {
    Ids new_ids;
    Values gradients;
    Ids read_ids;
    Values expected;
    for (size_t index = end - kBatchSize; index < end; index += 2) {
      new_ids.push_back(ids[index]);
      gradients.push_back(-static_cast<float>(index + 1));
      const size_t read_index = mix_bits(index) % end;
      read_ids.push_back(ids[read_index]);
      expected.push_back(read_index % 2 == 0 ? static_cast<float>(read_index + 1) : 0);
    }
    table.apply_gradients(new_ids, gradients);
    ASSERT_EQ(table.rows.get_row_count(), end / 2);
    ASSERT_EQ(table.read_rows(read_ids), expected);
  }
}

TEST(RowTableTest, FindsRowsThroughoutTheGrowthOfTheIndex) {
  check_lookups_during_growth(make_sequential_ids(300'000));
}

TEST(RowTableTest, FindsRowsThatCrowdOneArcAndFewBuckets) {
  Ids ids;
  for (uint64_t id = 0; ids.size() < 24'000; ++id) {
    if ((get_ring_position({}, id) & 0xc0000000c0000000) == 0) ids.push_back(id);
  }
  check_lookups_during_growth(ids);
}

TEST(RowTableTest, MemoryIsProportionalToTheRowCountAndIsFreed) {
  HeapMemory memory;
  {
    RowTable table({"item", 64}, memory);
    const Values row(64);
    for (uint64_t id = 1; id <= 400'000; ++id) {
      table.assign_rows({&id, 1}, row.data());
      const double ratio = static_cast<double>(memory.get_allocated_bytes()) / (id * row.size() * sizeof(float));
      ASSERT_LE(ratio, id < 200 ? 1.5 : id < 100'000 ? 1.3 : 1.125) << id << " rows";
    }
  }
  EXPECT_EQ(memory.get_allocated_bytes(), 0U);
}

}  // namespace
}  // namespace chainps
