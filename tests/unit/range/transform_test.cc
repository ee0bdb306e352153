#include <gmock/gmock.h>

#include <cfloat>

#include "../wire/request_builder.h"
#include "range/table_set.h"
#include "rows/heap_memory.h"

namespace chainps {
namespace {

using testing::ElementsAre;

class TransformTest : public testing::Test {
 protected:
  static constexpr uint64_t kId = 9;

  void create_table(const Optimizer& optimizer) {
    tables_.create_table({kTable, {"item", 1, optimizer, Initializer::make_constant(3)}});
  }

  void push_gradient(float gradient) {
    tables_.apply_fragment(build_row_request({.operation = Operation::kStage}, {kId}, 1, gradient));
  }

  void transform_value(float scale, float offset) { write_pair(SectionKind::kTransform, scale, offset); }

  void write_pair(SectionKind kind, float first, float second) {
    const Buffer fragment = build_row_request({.operation = Operation::kStage}, {kId}, 2, first);
    reinterpret_cast<SectionHeader*>(get_body<RequestHeader>(fragment).data())->kind = kind;
    for_each_section(fragment, [&](const Section& section) { section.values[1] = second; });
    ASSERT_TRUE(tables_.check_sections(fragment).is_ok());
    tables_.apply_fragment(fragment);
  }

  /// Returns the value, followed by the optimizer state.
  [[nodiscard]] std::vector<float> read_row() const {
    const RowTable& table = *tables_.find_table(kTable);
    std::vector<float> row(1 + get_state_dim(table.get_spec()));
    table.read_rows({&kId, 1}, row.data());
    table.read_states({&kId, 1}, row.data() + 1);
    return row;
  }

  HeapMemory memory_;
  TableSet tables_{memory_};
};

TEST_F(TransformTest, StartsFromTheInitialValueAndKeepsTheState) {
  create_table(Optimizer::make_adagrad(1));
  transform_value(2, 1);
  push_gradient(4);
  transform_value(0.5, 10);
  EXPECT_THAT(read_row(), ElementsAre(13, 16));
  EXPECT_EQ(tables_.get_row_count(), 1);
}

TEST_F(TransformTest, ClampsOnlyAValueBeyondItsBound) {
  create_table(Optimizer::make_sgd(1));
  for (const auto& [scale, offset, expected] :
       {std::array{0.0F, 5.0F, 3.0F}, {-0.0F, 1, 3}, {0, 2, 2}, {-0.0F, 4, 4}, {1, 0, 4}}) {
    write_pair(SectionKind::kClamp, scale, offset);
    EXPECT_THAT(read_row(), ElementsAre(expected));
  }
}

TEST_F(TransformTest, SkipsARowThatACopyHasNotDelivered) {
  create_table(Optimizer::make_sgd(1));
  tables_.set_copy_cursor(RowCursor{});
  transform_value(2, 1);
  write_pair(SectionKind::kReplace, 3, 1);
  EXPECT_EQ(tables_.get_row_count(), 0);
}

TEST_F(TransformTest, ReplacesOnlyExpectedValuesAndKeepsTheState) {
  create_table(Optimizer::make_adagrad(1));
  write_pair(SectionKind::kReplace, 0, 5);
  EXPECT_EQ(tables_.get_row_count(), 0);
  write_pair(SectionKind::kReplace, 3, 5);
  push_gradient(4);
  write_pair(SectionKind::kReplace, 5, 7);
  EXPECT_THAT(read_row(), ElementsAre(4, 16));
  write_pair(SectionKind::kReplace, 4, 7);
  EXPECT_THAT(read_row(), ElementsAre(7, 16));
}

TEST_F(TransformTest, ReplacesOnlyAnExpectedState) {
  create_table(Optimizer::make_adagrad(1));
  push_gradient(4);
  write_pair(SectionKind::kReplaceState, 0, 9);
  EXPECT_THAT(read_row(), ElementsAre(2, 16));
  write_pair(SectionKind::kReplaceState, 16, 9);
  EXPECT_THAT(read_row(), ElementsAre(2, 9));
}

TEST_F(TransformTest, OverflowSaturates) {
  create_table(Optimizer::make_sgd(1));
  transform_value(-FLT_MAX, -FLT_MAX);
  EXPECT_THAT(read_row(), ElementsAre(-FLT_MAX));
}

TEST_F(TransformTest, FtrlKeepsItsAccumulatorAndContinuesFromTheNewValue) {
  create_table(Optimizer::make_ftrl(1));
  push_gradient(4);
  const std::vector<float> trained_row = read_row();
  transform_value(1, 0);
  EXPECT_EQ(read_row(), trained_row);
  transform_value(0, 7);
  push_gradient(0);
  EXPECT_THAT(read_row(), ElementsAre(7, trained_row[1], testing::_));
}

}  // namespace
}  // namespace chainps
