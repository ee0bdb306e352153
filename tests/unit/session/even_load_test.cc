#include <gtest/gtest.h>

#include <cmath>

#include "session/row_partition.h"
#include "unit/ring/test_maps.h"

namespace chainps {
namespace {

constexpr uint32_t kEvenRangeCount = 64;
constexpr size_t kEvenIdCount = 1'000'000;

/// Returns the rows that a call sends to its busiest range, relative to the mean.
double compute_imbalance(const std::function<uint64_t(uint64_t index)>& get_id) {
  std::vector<uint64_t> ids(kEvenIdCount);
  for (uint64_t index = 0; index < ids.size(); ++index) ids[index] = get_id(index);
  const RowPartition::Part part{{.table = TableId{1}}, ids};
  const RowPartition partition(RangeIndex(create_initial_map(make_servers(8), kEvenRangeCount, 3)), {&part, 1});
  const auto busiest =
      std::ranges::max(partition.get_ranges(), {}, [](const RowSlice& range) { return range.rows.size(); });
  return static_cast<double>(busiest.rows.size()) * kEvenRangeCount / partition.get_row_count();
}

// The blocks of a dense tensor have sequential ids.
TEST(EvenLoad, SequentialAndStridedIds) {
  for (const uint64_t stride : {1UL, 64UL, 1000UL, 1UL << 20, 1UL << 32, 1UL << 44}) {
    EXPECT_LT(compute_imbalance([&](uint64_t index) { return index * stride; }), 1.05) << "stride " << stride;
  }
}

TEST(EvenLoad, ZipfIds) {
  // The quantiles of a Zipf distribution with exponent 1 over 10^9 ids.
  EXPECT_LT(compute_imbalance([](uint64_t index) { return std::pow(1e9, static_cast<double>(index) / kEvenIdCount); }),
            1.05);
}

}  // namespace
}  // namespace chainps
