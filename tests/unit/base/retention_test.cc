#include "base/retention.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "chainps/status.h"

namespace chainps {
namespace {

TEST(Retention, ParsesRulesStrictly) {
  EXPECT_THAT(parse_retention_rules({"90s:1", "2d:7"}),
              testing::ElementsAre(RetentionRule{90, 1}, RetentionRule{172800, 7}));
  for (const char* text : {"", "1h", "1h:", ":1", "h:1", "1:1", "0s:1", "1h:0", "-1h:1", "1.5h:1", "1h:1:1", " 1h:1",
                           "99999999999d:1", "1h:499"}) {
    EXPECT_THROW(parse_retention_rules({text}), Error) << text;
  }
}

TEST(Retention, KeepsOneCheckpointPerIntervalWhenAppliedAfterEachSave) {
  const std::vector<RetentionRule> rules = parse_retention_rules({"1h:3", "1d:2"});
  std::vector<int64_t> times_s;
  for (int64_t now_s = 0; now_s <= 3 * 86400 + 5 * 3600 + 1800; now_s += 600) {
    times_s.push_back(now_s);
    const std::vector<bool> is_retained = select_retained_checkpoints(times_s, rules);
    for (size_t index = times_s.size(); index-- > 0;) {
      if (!is_retained[index]) times_s.erase(times_s.begin() + static_cast<ptrdiff_t>(index));
    }
    ASSERT_LE(times_s.size(), count_retained_checkpoints(rules));
  }
  for (int64_t& time_s : times_s) time_s = (time_s - int64_t{3} * 86400) / 60;
  EXPECT_THAT(times_s, testing::ElementsAre(-1440, 0, 180, 240, 300, 320, 330));
}

}  // namespace
}  // namespace chainps
