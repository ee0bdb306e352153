#include "chain/copy_window.h"

#include <gtest/gtest.h>

#include <deque>

#include "base/hash.h"
#include "base/units.h"

namespace chainps {
namespace {

struct CopyOutcome {
  Duration duration{};
  Duration max_queueing_delay{};
};

/// Copies 64 MiB over a link that sends `bytes_per_us`, and echoes each chunk `round_trip` after it has been sent.
CopyOutcome simulate_copy(int64_t bytes_per_us, Duration round_trip) {
  CopyQueue queue;
  CopyWindow window(queue, {}, 3 * kMiB);
  CopyOutcome outcome;
  std::deque<TimePoint> echo_times;
  TimePoint now;
  TimePoint link_idle_time;
  for (size_t sent_bytes = 0, echo_count = 0; sent_bytes < 64 * kMiB; echo_times.pop_front()) {
    while (!window.is_full()) {
      const auto chunk_bytes = static_cast<int64_t>(window.get_chunk_bytes());
      link_idle_time = std::max(link_idle_time, now) + chunk_bytes * Duration(1us) / bytes_per_us;
      outcome.max_queueing_delay = std::max(outcome.max_queueing_delay, link_idle_time - now);
      echo_times.push_back(link_idle_time + round_trip);
      sent_bytes += chunk_bytes;
      window.record_chunk(now);
    }
    now = echo_times.front();
    window.record_echo(++echo_count, now);
  }
  outcome.duration = link_idle_time.time_since_epoch();
  return outcome;
}

TEST(CopyWindow, FillsLinksOfAnySpeedWithoutALongQueue) {
  for (const int64_t bytes_per_us : {12, 25, 125, 1250}) {
    SCOPED_TRACE(bytes_per_us);
    const CopyOutcome outcome = simulate_copy(bytes_per_us, 2ms);
    EXPECT_LT(outcome.max_queueing_delay, 20ms);
    EXPECT_LT(outcome.duration, 64 * kMiB / bytes_per_us * 1us + 20ms);
  }
}

TEST(CopyWindow, GrowsToItsMaximumOnALongRoundTrip) {
  const CopyOutcome outcome = simulate_copy(1250, 100ms);
  EXPECT_GT(outcome.duration, 2100ms);
  EXPECT_LT(outcome.duration, 2700ms);
}

/// Fills `window` and echoes it after `round_trip`, `round_count` times. Returns the bytes of the last round.
size_t run_round_trips(CopyWindow& window, int round_count, Duration round_trip) {
  size_t sent_bytes = 0;
  for (int round = 0; round < round_count; ++round) {
    for (sent_bytes = 0; !window.is_full(); window.record_chunk({})) sent_bytes += window.get_chunk_bytes();
    window.record_echo(window.get_sent_chunk_number(), TimePoint(round_trip));
  }
  return sent_bytes;
}

TEST(CopyWindow, ShrinksWhenOtherTrafficTakesTheBandwidthAndGrowsAgain) {
  CopyQueue queue;
  CopyWindow window(queue, {2, RangeId{0}}, kMiB);
  EXPECT_EQ(run_round_trips(window, 10, 1ms), kMiB);
  EXPECT_EQ(run_round_trips(window, 20, 10ms), kMiB / 32);
  EXPECT_EQ(run_round_trips(window, 10, 1ms), kMiB);
}

TEST(CopyWindow, KeepsAShareOfAnOverloadedLinkThatIsLargerForASoleMember) {
  const auto measure_share = [](size_t member_count) {
    CopyQueue queue;
    CopyWindow window(queue, {member_count, RangeId{0}}, 3 * kMiB);
    run_round_trips(window, 10, 1ms);
    double chunk_bytes = 0;
    for (int round = 0; round < 1000; ++round) {
      for (; !window.is_full(); window.record_chunk({})) chunk_bytes += static_cast<double>(window.get_chunk_bytes());
      queue.link_sent_bytes += 4 * kMiB;
      window.record_echo(window.get_sent_chunk_number(), TimePoint(20ms));
    }
    return chunk_bytes / (chunk_bytes + static_cast<double>(queue.link_sent_bytes));
  };
  EXPECT_NEAR(measure_share(2), 0.2, 0.02);
  EXPECT_NEAR(measure_share(1), 0.25, 0.02);
}

TEST(CopyWindow, IsNotStarvedByJitterOrALongerPath) {
  CopyQueue queue;
  CopyWindow window(queue, {2, RangeId{0}}, kMiB);
  size_t sent_bytes = 0;
  for (uint64_t round = 0; round < 1000; ++round) {
    sent_bytes += run_round_trips(window, 1, 1ms + static_cast<int>(mix_bits(round) % 20) * 1ms);
  }
  EXPECT_GT(sent_bytes, 500 * kMiB);
  EXPECT_EQ(run_round_trips(window, 40, 100ms), kMiB);
}

TEST(CopyWindow, FavoursTheRangeWithFewestMembersAndThenPassesToTheNext) {
  CopyQueue queue;
  CopyWindow second(queue, {2, RangeId{0}}, kMiB);
  {
    CopyWindow first(queue, {1, RangeId{1}}, kMiB);
    EXPECT_EQ(run_round_trips(first, 10, 1ms), kMiB);
    const size_t waiting_bytes = run_round_trips(second, 10, 1ms);
    EXPECT_GT(waiting_bytes, 0U);
    EXPECT_LE(waiting_bytes, kMiB / 32);
  }
  EXPECT_EQ(run_round_trips(second, 1, 1ms), kMiB);
}

}  // namespace
}  // namespace chainps
