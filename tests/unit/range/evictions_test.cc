// The decisions on max_row_count, with sweeps that outlast many time entries, as those of large tables do.
#include "range/evictions.h"

#include <gtest/gtest.h>

#include <numeric>

#include "rows/heap_memory.h"
#include "unit/wire/request_builder.h"

namespace chainps {
namespace {

class EvictionTest : public testing::Test {
 protected:
  using Ids = std::vector<uint64_t>;

  EvictionTest() { tables_.create_table(record_); }

  static Ids make_ids(uint64_t first_id, size_t count) {
    Ids ids(count);
    std::iota(ids.begin(), ids.end(), first_id);
    return ids;
  }

  void set_policy(const RowPolicy& policy) {
    record_.add_version({record_.spec.optimizer, policy});
    tables_.create_table(record_);
  }

  /// Writes `ids` in their order, a tenth in each second.
  void push_rows(const Ids& ids) {
    for (auto first = ids.begin(); first != ids.end(); first += std::ssize(ids) / 10) {
      const Buffer fragment = build_row_request({}, Ids(first, first + std::ssize(ids) / 10), 1, -1);
      reinterpret_cast<SectionHeader*>(get_body<RequestHeader>(fragment).data())->definition_version =
          record_.get_version();
      tables_.apply_fragment(fragment);
      advance_time();
    }
  }

  void advance_time() {
    TimeEntry entry{.advances_time = true};
    add_evictions(tables_, Arc{}, entry);
    tables_.apply_time_entry(entry);
    tables_.sweep_rows(records_swept_per_second_);
  }

  void finish_evictions() {
    for (int idle_count = 0; idle_count < 2;) {
      const uint64_t row_count = tables_.get_row_count();
      advance_time();
      idle_count = tables_.needs_sweep() || tables_.get_row_count() != row_count ? 0 : idle_count + 1;
    }
  }

  size_t count_missing_rows(const Ids& ids) { return tables_.find_table(kTable)->list_missing_ids(ids).size(); }

  HeapMemory memory_;
  TableSet tables_{memory_};
  TableRecord record_{kTable, {"item", 1, Optimizer::make_sgd(1)}};
  size_t records_swept_per_second_ = 40'000;
};

TEST_F(EvictionTest, ALowerLimitRemovesOnlyTheOldestRows) {
  push_rows(make_ids(0, 400'000));
  set_policy({.max_row_count = 100'000});
  finish_evictions();
  EXPECT_LE(tables_.get_row_count(), 100'000);
  EXPECT_GE(tables_.get_row_count(), 93'750);
  EXPECT_EQ(count_missing_rows(make_ids(320'000, 80'000)), 0);
}

TEST_F(EvictionTest, ALimitFarBelowTheResolutionOfTheSampleIsMetInSeveralRounds) {
  push_rows(make_ids(0, 1'000'000));
  set_policy({.max_row_count = 320});
  finish_evictions();
  EXPECT_EQ(tables_.get_row_count(), 310);
}

TEST_F(EvictionTest, ExpiredRowsAndCountersThatAwaitTheirSweepAreNoExcess) {
  records_swept_per_second_ = 0;  // As in the replay of a log.
  set_policy({.min_push_count = 2});
  for (int count = 0; count < 2; ++count) push_rows(make_ids(0, 100'000));
  push_rows(make_ids(1'000'000, 500'000));
  const WriteRank cutoff = get_first_rank(tables_.get_time());
  const Ids live_ids = make_ids(100'000, 100'000);
  for (int count = 0; count < 2; ++count) push_rows(live_ids);
  const Ids counted_ids = make_ids(200'000, 1000);
  push_rows(counted_ids);
  set_policy({.max_row_count = 101'000, .min_push_count = 2});
  tables_.apply_time_entry({.advances_time = true, .evictions = {{kTable, record_.get_version(), cutoff}}});

  records_swept_per_second_ = 10'000;
  finish_evictions();
  push_rows(counted_ids);
  EXPECT_EQ(count_missing_rows(live_ids), 0);
  EXPECT_EQ(count_missing_rows(counted_ids), 0);
}

TEST_F(EvictionTest, RowsThatWereWrittenInRingOrderAreEvictedGradually) {
  set_policy({.max_row_count = 200'000});
  Ids ids = make_ids(0, 200'000);
  std::ranges::sort(ids, {}, [](uint64_t id) { return get_ring_position(kTable, id); });
  push_rows(ids);
  for (uint64_t first_id = 200'000; first_id < 400'000; first_id += 20'000) {
    push_rows(make_ids(first_id, 20'000));
    finish_evictions();
    ASSERT_GE(tables_.get_row_count(), 187'500);
    ASSERT_LE(tables_.get_row_count(), 200'000);
  }
}

TEST_F(EvictionTest, TheLimitHoldsWhileTheSweepsOfATtlNeverEnd) {
  records_swept_per_second_ = 20'000;
  set_policy({.ttl_s = 60, .max_row_count = 100'000});
  for (uint64_t first_id = 0; first_id < 500'000; first_id += 50'000) push_rows(make_ids(first_id, 50'000));
  ASSERT_TRUE(tables_.needs_sweep());
  const size_t live_count = 500'000 - count_missing_rows(make_ids(0, 500'000));
  EXPECT_GE(live_count, 93'750);
  EXPECT_LE(live_count, 110'000);
}

}  // namespace
}  // namespace chainps
