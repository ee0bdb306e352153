#include "range/change_log.h"

#include <gtest/gtest.h>

#include <numeric>

namespace chainps {
namespace {

constexpr TableId kChangedTable{3};

void delete_ids(ChangeLog& changes, uint64_t first_id, size_t id_count) {
  std::vector<uint64_t> ids(id_count);
  std::iota(ids.begin(), ids.end(), first_id);
  changes.record_deletions(kChangedTable, ids, /*row_count=*/0);
}

TEST(ChangeLog, ForgetsTheMarksWhoseDeletionsExceedItsLimit) {
  ChangeLog changes;
  changes.add_mark(1, 10);
  delete_ids(changes, 0, 4000);
  changes.add_mark(2, 11);
  EXPECT_EQ(changes.list_deletions(changes.find_mark(1).value()).size(), 4000);
  delete_ids(changes, 4000, 100);
  EXPECT_FALSE(changes.find_mark(1));
  const std::vector<RowKey> deletions = changes.list_deletions(changes.find_mark(2).value());
  ASSERT_EQ(deletions.size(), 100);
  EXPECT_EQ(deletions.front().id, 4000);
  delete_ids(changes, 0, 5000);
  EXPECT_FALSE(changes.find_mark(2));
}

TEST(ChangeLog, EachPartOfASplitKeepsTheMarksAndItsOwnDeletions) {
  ChangeLog whole;
  for (const uint64_t checkpoint : {1, 2}) {
    whole.add_mark(checkpoint, 10);
    delete_ids(whole, checkpoint * 100, 50);
  }
  const Arc arc{0, UINT64_MAX / 2};
  const ChangeLog part(whole, arc);
  for (const uint64_t checkpoint : {1, 2}) {
    std::vector<RowKey> expected = whole.list_deletions(whole.find_mark(checkpoint).value());
    std::erase_if(expected, [&](const RowKey& key) { return !arc.contains(get_ring_position(key.table, key.id)); });
    EXPECT_EQ(part.list_deletions(part.find_mark(checkpoint).value()), expected);
  }
}

}  // namespace
}  // namespace chainps
