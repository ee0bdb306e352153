#include "checkpoint/restore_shares.h"

#include <gtest/gtest.h>

namespace chainps {
namespace {

using Shares = std::map<ServerId, std::vector<PartIndex>>;

constexpr ServerId kFirstHolder{1};
constexpr ServerId kSecondHolder{2};

ShareResponse make_listing(std::vector<PartIndex> parts) { return {true, std::move(parts)}; }

TEST(RestoreShares, SharedFilesAreDividedEvenlyAndStayWithTheirServers) {
  const ShareResponses responses = {{kFirstHolder, make_listing({0, 1, 2, 3})},
                                    {kSecondHolder, make_listing({0, 1, 2, 3})}};
  EXPECT_EQ(plan_shares(4, {}, responses).shares, (Shares{{kFirstHolder, {0, 2}}, {kSecondHolder, {1, 3}}}));
  EXPECT_EQ(plan_shares(4, {0}, responses).shares, (Shares{{kFirstHolder, {2}}, {kSecondHolder, {1, 3}}}));
}

TEST(RestoreShares, OnlyAHolderGetsAPartAndAFinishedPartNeedsNone) {
  const SharePlan plan =
      plan_shares(4, {3}, {{kFirstHolder, make_listing({})}, {kSecondHolder, make_listing({0, 1, 9})}});
  EXPECT_EQ(plan.shares, (Shares{{kSecondHolder, {0, 1}}}));
  EXPECT_EQ(plan.unheld_parts, std::vector<PartIndex>{2});
}

TEST(RestoreShares, NoPartCountsAsUnheldUntilEveryServerHasListedItsFiles) {
  const SharePlan plan = plan_shares(2, {}, {{kFirstHolder, make_listing({0})}, {kSecondHolder, {}}});
  EXPECT_FALSE(plan.is_complete);
  EXPECT_TRUE(plan.unheld_parts.empty());
}

}  // namespace
}  // namespace chainps
