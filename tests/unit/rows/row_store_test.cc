#include "rows/row_store.h"

#include <gtest/gtest.h>

#include <map>

#include "rows/heap_memory.h"

namespace chainps {
namespace {

constexpr TableId kStoreTable{3};

/// A store whose records hold a copy of the id's low bits as their time, and the ids that it must have.
class RowStoreTest : public testing::TestWithParam<size_t> {
 protected:
  void insert_id(uint64_t id) {
    if (!ids_.emplace(get_ring_position(kStoreTable, id), id).second) return;
    set_write_time(store_.obtain_record(id).record, static_cast<RowTime>(id));
    store_.divide_full_partitions();
  }

  void erase_id(uint64_t id) {
    if (ids_.erase(get_ring_position(kStoreTable, id)) > 0) store_.erase_record(id);
    ASSERT_EQ(store_.find_record(id), nullptr);
  }

  void check_store(const RowStore& store, const Arc& arc = {}) const {
    auto expected = ids_.lower_bound(arc.first);
    uint64_t row_count = 0;
    for (std::optional<RingPosition> position = 0; position; position = store.view_partition(*position).next_position) {
      for (const auto& [record_position, record] : store.view_partition(*position).rows.list_records()) {
        ASSERT_NE(expected, ids_.end());
        ASSERT_EQ(record_position, expected->first);
        ASSERT_EQ(store.find_record(expected->second), record);
        ASSERT_EQ(read_write_time(record), static_cast<RowTime>(expected++->second));
        ++row_count;
      }
    }
    EXPECT_EQ(expected, ids_.upper_bound(arc.last));
    EXPECT_EQ(store.get_row_count(), row_count);
  }

  /// Enough for about 40 partitions.
  static uint64_t get_id_count() { return std::min<uint64_t>(60'000, 4'000'000 / GetParam() + 100); }

  HeapMemory memory_;
  RowStore store_{kStoreTable, GetParam(), memory_};
  std::map<RingPosition, uint64_t> ids_;
};

INSTANTIATE_TEST_SUITE_P(RecordBytes, RowStoreTest, testing::Values(16, 268, 40'000));

TEST_P(RowStoreTest, FollowsRandomInsertionsAndErasures) {
  uint64_t counter = 0;
  for (const uint64_t insertion_percent : {90, 50, 10, 70}) {
    for (uint64_t step = 0; step < 2 * get_id_count(); ++step) {
      const uint64_t id = mix_bits(++counter) % get_id_count();
      mix_bits(++counter) % 100 < insertion_percent ? insert_id(id) : erase_id(id);
    }
    check_store(store_);
    EXPECT_EQ(store_.get_allocated_bytes(), memory_.get_allocated_bytes());
  }
  for (uint64_t id = 0; id < get_id_count(); ++id) erase_id(id);
  EXPECT_EQ(memory_.get_allocated_bytes(), 0);
}

TEST_P(RowStoreTest, TakesRowsInEitherRingOrder) {
  std::map<RingPosition, uint64_t> ordered_ids;
  for (uint64_t id = 0; id < get_id_count(); ++id) ordered_ids[get_ring_position(kStoreTable, id)] = id;
  const auto middle = ordered_ids.lower_bound(UINT64_MAX / 2);
  for (auto entry = middle; entry != ordered_ids.end(); ++entry) insert_id(entry->second);
  for (auto entry = middle; entry != ordered_ids.begin();) insert_id((--entry)->second);
  check_store(store_);
}

TEST_P(RowStoreTest, OrderedInsertionsDivideNoPartition) {
  for (uint64_t id = 0; id < get_id_count(); ++id) ids_[get_ring_position(kStoreTable, id)] = id;
  std::vector<std::byte*> records;
  for (const auto& [position, id] : ids_) {
    store_.prepare_ordered_insertions(position);
    set_write_time(records.emplace_back(store_.obtain_record(id).record), static_cast<RowTime>(id));
  }
  check_store(store_);
  EXPECT_EQ(store_.get_allocated_bytes(), memory_.get_allocated_bytes());
  EXPECT_LE(store_.get_allocated_bytes(), get_id_count() * (GetParam() + GetParam() / 16 + 16));
  auto record = records.begin();
  for (const auto& [position, id] : ids_) {
    ASSERT_EQ(store_.find_record(id), *record++);
    ASSERT_LE(store_.view_partition(position).rows.get_row_count(), get_id_count() / 8);
  }
}

TEST_P(RowStoreTest, ABatchInsertsARepeatedIdOnce) {
  std::array<uint64_t, RowStore::kMaxBatchSize> ids{};
  std::array<ObtainedRecord, ids.size()> records{};
  uint64_t counter = 0;
  for (uint64_t first_id = 0; first_id < get_id_count(); first_id += ids.size() / 2) {
    for (uint64_t& id : ids) id = first_id + mix_bits(++counter) % ids.size();
    store_.obtain_records(ids, records.data());
    for (size_t index = 0; index < ids.size(); ++index) {
      ASSERT_EQ(records[index].is_new, ids_.emplace(get_ring_position(kStoreTable, ids[index]), ids[index]).second);
      ASSERT_EQ(records[index].record, store_.find_record(ids[index]));
      set_write_time(records[index].record, static_cast<RowTime>(ids[index]));
    }
    store_.divide_full_partitions();
  }
  check_store(store_);
}

TEST_P(RowStoreTest, NoRecordMovesWhileTheLayoutVersionIsUnchanged) {
  std::map<uint64_t, std::byte*> records;  // Since the last change of the version.
  uint64_t version = store_.get_layout_version();
  uint64_t change_count = 0;
  for (uint64_t id = 0; id < get_id_count(); ++id) {
    insert_id(id);
    if (id % 50 == 49) erase_id(id - 10);
    if (store_.get_layout_version() != version) {
      version = store_.get_layout_version();
      ++change_count;
      records.clear();
    }
    records[id] = store_.find_record(id);
    for (const auto& [earlier_id, record] : records) ASSERT_EQ(store_.find_record(earlier_id), record);
  }
  EXPECT_LT(change_count, get_id_count() / 2);
}

TEST_P(RowStoreTest, MemoryStaysLevelUnderChurn) {
  for (uint64_t id = 0; id < get_id_count(); ++id) insert_id(id);
  const size_t initial_bytes = memory_.get_allocated_bytes();
  for (uint64_t id = 0; id < 5 * get_id_count(); ++id) {
    erase_id(id);
    insert_id(id + get_id_count());
    ASSERT_LE(memory_.get_allocated_bytes(), initial_bytes + initial_bytes / 6);
  }
}

TEST_P(RowStoreTest, ErasesByPredicate) {
  for (uint64_t id = 0; id < get_id_count(); ++id) insert_id(id);
  for (const uint64_t divisor : {50, 2, 1}) {
    uint64_t call_count = 0;
    for (std::optional<RingPosition> position = 0; position;) {
      position = store_.erase_records_if(*position, [&](const std::byte* record, RingPosition /*position*/) {
        ++call_count;
        return read_record_id(record) % divisor == 0;
      });
    }
    EXPECT_EQ(call_count, ids_.size());
    std::erase_if(ids_, [&](const auto& entry) { return entry.second % divisor == 0; });
    check_store(store_);
  }
}

TEST_P(RowStoreTest, SplitsAtAnyPosition) {
  for (uint64_t id = 0; id < get_id_count(); ++id) insert_id(id);
  const RingPosition boundary = std::next(ids_.begin(), 30)->first;
  for (const Arc& arc : {Arc{boundary, boundary}, Arc{boundary + 1, UINT64_MAX / 3 * 2}, Arc{0, boundary - 1},
                         Arc{UINT64_MAX / 3 * 2 + 1, UINT64_MAX}}) {
    RowStore part(kStoreTable, GetParam(), memory_);
    part.take_records(store_, arc);
    check_store(part, arc);
  }
  EXPECT_EQ(store_.get_row_count(), 0);
}

}  // namespace
}  // namespace chainps
