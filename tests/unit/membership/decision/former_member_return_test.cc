#include "membership/decision/former_member_return.h"

#include <gmock/gmock.h>

#include "unit/ring/test_maps.h"

namespace chainps {
namespace {

/// Server 1 has been evicted from all three ranges, and the spare, server 4, is their joiner.
class FormerMemberReturnTest : public testing::Test {
 protected:
  static constexpr ServerId kEvicted{1};
  static constexpr ServerId kReplacement{4};

  /// Each replica has 100 bytes.
  CatchUpCandidates find_candidates(uint64_t replay_bytes, uint64_t copied_bytes) {
    ServerViews servers;
    for (const ServerRecord& record : decision_.map.servers) {
      ServerHeartbeat& heartbeat = servers[record.info.id].threads.emplace_back().heartbeat;
      for (const RangeConfig& range : decision_.map.ranges) {
        heartbeat.replicas.push_back({.range = range.id,
                                      .epoch = range.epoch,
                                      .state_bytes = record.info.id == kReplacement ? copied_bytes : 100,
                                      .replay_epoch = range.epoch,
                                      .replay_bytes = replay_bytes});
      }
    }
    return find_catch_up_candidates(decision_.map, servers);
  }

  MapDecision decision_ =
      decide_map(create_initial_map(make_servers(3, 1), 3, 3), {.failures = {{kEvicted}}}, {}).value_or(MapDecision{});
};

TEST_F(FormerMemberReturnTest, TheShorterOfTheReplayLogAndTheRestOfTheCopyWins) {
  EXPECT_THAT(find_candidates(40, 60), testing::SizeIs(3));
  EXPECT_THAT(find_candidates(41, 60), testing::IsEmpty());
}

TEST_F(FormerMemberReturnTest, TokensReturnBeforeTheCopiesEnd) {
  return_tokens(decision_, kEvicted, find_candidates(0, 0));
  EXPECT_THAT(decision_.map.ring, testing::UnorderedElementsAreArray(make_ids({1, 2, 3})));
}

TEST_F(FormerMemberReturnTest, TokensStayOnceMostCopiesHaveEnded) {
  for (RangeConfig& range : std::span(decision_.map.ranges).first(2)) {
    range.members.push_back(kReplacement);
    range.joiners.clear();
    range.former_members.clear();
  }
  return_tokens(decision_, kEvicted, find_candidates(0, 0));
  EXPECT_THAT(decision_.map.ring, testing::UnorderedElementsAreArray(make_ids({2, 3, 4})));
}

}  // namespace
}  // namespace chainps
