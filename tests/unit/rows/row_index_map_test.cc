#include "rows/row_index_map.h"

#include <gtest/gtest.h>

#include <functional>

#include "base/units.h"
#include "rows/heap_memory.h"

namespace chainps {
namespace {

/// Inserts get_id(0) to get_id(count - 1), with lookups at every stage of every migration.
void check_insertions(RowIndex count, const std::function<uint64_t(uint64_t)>& get_id) {
  HeapMemory memory;
  {
    RowIndexMap map(memory);
    const auto find_index = [&](uint64_t id) {
      return map.find_index(id, [&](RowIndex index) { return get_id(index) == id; });
    };
    for (RowIndex index = 0; index < count; ++index) {
      ASSERT_EQ(find_index(get_id(index)), kNoRow);
      map.insert_index(get_id(index), index);
      const RowIndex earlier_index = mix_bits(index) % (index + 1);
      ASSERT_EQ(find_index(get_id(earlier_index)), earlier_index);
      ASSERT_LE(memory.get_allocated_bytes(), 17 * size_t{index} + 128 * kKiB);
    }
    for (RowIndex index = 0; index < count; ++index) ASSERT_EQ(find_index(get_id(index)), index);
  }
  EXPECT_EQ(memory.get_allocated_bytes(), 0U);
}

TEST(RowIndexMapTest, StoresSequentialStridedAndHashedIds) {
  check_insertions(300'000, [](uint64_t index) { return index; });
  check_insertions(100'000, [](uint64_t index) { return UINT64_MAX - index; });
  check_insertions(100'000, [](uint64_t index) { return index << 20; });
  check_insertions(100'000, [](uint64_t index) { return index << 44; });
  check_insertions(100'000, mix_bits);
}

TEST(RowIndexMapTest, FreesEverySegmentWhenDestroyedDuringAMigration) {
  for (RowIndex count = 17'000; count < 19'000; count += 250) check_insertions(count, mix_bits);
}

TEST(RowIndexMapTest, StoresIdsThatOverflowOneSegment) {
  std::vector<uint64_t> ids;
  for (uint64_t id = 0; ids.size() < 18'000; ++id) {
    if (mix_bits(id) >> 60 == 0) ids.push_back(id);
  }
  check_insertions(ids.size(), [&](uint64_t index) { return ids[index]; });
}

}  // namespace
}  // namespace chainps
