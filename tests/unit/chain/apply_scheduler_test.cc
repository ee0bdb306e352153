#include "chain/apply_scheduler.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "unit/session/fake_transport.h"

namespace chainps {
namespace {

TEST(ApplyScheduler, BoundsTheRowsOfEachIterationAndServesTheMembersInTurn) {
  constexpr uint64_t kRowsPerEntry = 600;
  FakeTransport transport;
  ApplyScheduler scheduler(transport, 1000);
  std::vector<size_t> member_indexes;
  std::map<TimePoint, uint64_t> row_counts;
  std::array<int, 3> entry_counts{4, 4, 2};
  std::deque<ApplyScheduler::Task> tasks;
  const auto apply_entries = [&](size_t index) {
    for (; entry_counts.at(index) > 0 && tasks[index].try_continue(); --entry_counts.at(index)) {
      member_indexes.push_back(index);
      row_counts[transport.get_time()] += kRowsPerEntry;
      scheduler.add_rows(kRowsPerEntry);
    }
  };
  for (size_t index = 0; index < entry_counts.size(); ++index)
    tasks.emplace_back(scheduler, [&, index] { apply_entries(index); });
  for (size_t index = 0; index < entry_counts.size(); ++index) apply_entries(index);
  transport.advance_time(1ms);
  EXPECT_THAT(member_indexes, testing::ElementsAre(0, 0, 0, 0, 1, 1, 2, 2, 1, 1));
  EXPECT_THAT(row_counts, testing::Each(testing::Pair(testing::_, 2 * kRowsPerEntry)));
}

}  // namespace
}  // namespace chainps
