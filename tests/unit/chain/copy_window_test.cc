#include "chain/copy_window.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <deque>
#include <vector>

#include "base/hash.h"
#include "base/units.h"

namespace chainps {
namespace {

struct CopyOutcome {
  Duration duration{};
  Duration max_queueing_delay{};
};

/// Copies 64 MiB over a link that sends `bytes_per_us`, and echoes each chunk `round_trip` after it has been sent.
/// At the default `epoch_age`, no drain is due.
CopyOutcome simulate_copy(int64_t bytes_per_us, Duration round_trip, Duration epoch_age = 1h) {
  CopyQueue queue;
  CopyWindow window(queue, {}, 3 * kMiB);
  const TimePoint start_time(epoch_age);
  CopyOutcome outcome;
  std::deque<TimePoint> echo_times;
  TimePoint now = start_time;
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
  outcome.duration = link_idle_time - start_time;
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

TEST(CopyWindow, LosesAtMostTheDurationOfItsDrains) {
  EXPECT_LT(simulate_copy(125, 2ms, 0s).duration, simulate_copy(125, 2ms).duration + 3 * 25ms);
  for (const Duration round_trip : {200us, 100'000us}) {
    EXPECT_EQ(simulate_copy(125, round_trip, 0s).duration, simulate_copy(125, round_trip).duration);
  }
}

TEST(CopyWindow, GrowsToItsMaximumOnALongRoundTrip) {
  const CopyOutcome outcome = simulate_copy(1250, 100ms);
  EXPECT_GT(outcome.duration, 2100ms);
  EXPECT_LT(outcome.duration, 2700ms);
}

struct SharedLinkOutcome {
  double bandwidth_share = 0;  // Of what the log entries leave.
  Duration entry_delay_p99{};
};

/// Eight copies share a joiner's link for 2 s. Log entries arrive at random, and take half of its `bytes_per_us`.
/// The link begins with a queue of `backlog`. If that is positive, only the delays of the last second count.
SharedLinkOutcome simulate_shared_link(int64_t bytes_per_us, Duration backlog = {}) {
  struct Copy {
    CopyQueue queue;
    CopyWindow window{queue, {2, RangeId{0}}, 3 * kMiB / 8};
    std::deque<std::pair<TimePoint, uint64_t>> echoes;
  };
  constexpr size_t kEntryBytes = 32 * kKiB;
  constexpr int64_t kStepUs = 20;
  constexpr int64_t kDurationUs = 2'000'000;
  std::array<Copy, 8> copies;
  std::vector<Duration> entry_delays;
  size_t copied_bytes = 0;
  TimePoint link_idle_time(backlog);
  for (int64_t time_us = 0; time_us < kDurationUs; time_us += kStepUs) {
    const TimePoint now(time_us * 1us);
    const auto send_bytes = [&](Copy& copy, size_t byte_count) {
      copy.queue.link_sent_bytes += byte_count;
      link_idle_time = std::max(link_idle_time, now) + static_cast<int64_t>(byte_count) * Duration(1us) / bytes_per_us;
      return link_idle_time;
    };
    if (const uint64_t draw = mix_bits(time_us); std::cmp_less(draw % kEntryBytes, bytes_per_us * kStepUs / 2)) {
      entry_delays.push_back(send_bytes(copies[draw / kEntryBytes % copies.size()], kEntryBytes) - now);
    }
    for (Copy& copy : copies) {
      for (; !copy.echoes.empty() && copy.echoes.front().first <= now; copy.echoes.pop_front()) {
        copy.window.record_echo(copy.echoes.front().second, now);
      }
      for (; !copy.window.is_full(); copy.window.record_chunk(now)) {
        copied_bytes += copy.window.get_chunk_bytes();
        copy.echoes.emplace_back(send_bytes(copy, copy.window.get_chunk_bytes()) + 500us,
                                 copy.window.get_sent_chunk_number() + 1);
      }
    }
  }
  const size_t remaining_bytes = bytes_per_us * kDurationUs - entry_delays.size() * kEntryBytes;
  if (backlog > Duration{})
    entry_delays.erase(entry_delays.begin(), entry_delays.begin() + std::ssize(entry_delays) / 2);
  std::ranges::sort(entry_delays);
  return {static_cast<double>(copied_bytes) / static_cast<double>(remaining_bytes),
          entry_delays[entry_delays.size() * 99 / 100]};
}

TEST(CopyWindow, SeveralCopiesFillWhatLogEntriesLeaveOfALink) {
  for (const int64_t bytes_per_us : {85, 170, 680}) {
    SCOPED_TRACE(bytes_per_us);
    const SharedLinkOutcome outcome = simulate_shared_link(bytes_per_us);
    EXPECT_GT(outcome.bandwidth_share, 0.85);
    EXPECT_LT(outcome.entry_delay_p99, 10ms);
  }
}

TEST(CopyWindow, DrainsABacklogThatPrecedesTheCopies) {
  for (const int64_t bytes_per_us : {85, 170}) {
    SCOPED_TRACE(bytes_per_us);
    const SharedLinkOutcome outcome = simulate_shared_link(bytes_per_us, 40ms);
    EXPECT_GT(outcome.bandwidth_share, 0.85);
    EXPECT_LT(outcome.entry_delay_p99, 10ms);
  }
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

struct OverloadShares {
  double link_share = 0;
  double interface_share = 0;
};

struct OverloadedSource {
  size_t member_count = 2;
  size_t sharing_link_count = 0;
  uint64_t link_bytes = 4 * kMiB;        // Sent in each round trip of 20 ms on the copy's link, without its chunks.
  uint64_t interface_bytes = 16 * kMiB;  // The same for all connections.
};

/// Returns the shares between `start_age` and `end_age` of the epoch.
OverloadShares simulate_overloaded_source(const OverloadedSource& source, Duration start_age = 5s,
                                          Duration end_age = 25s) {
  CopyQueue queue;
  CopyWindow window(queue, {source.member_count, RangeId{0}}, 3 * kMiB, {},
                    {source.member_count == 1, source.sharing_link_count});
  run_round_trips(window, 10, 1ms);
  uint64_t source_sent_bytes = 0;
  double chunk_bytes = 0;
  double round_count = 0;
  for (TimePoint now; now < TimePoint(end_age); now += 20ms) {
    uint64_t round_bytes = 0;
    for (; !window.is_full(); window.record_chunk(now)) round_bytes += window.get_chunk_bytes();
    queue.link_sent_bytes += source.link_bytes;
    source_sent_bytes += source.interface_bytes + source.sharing_link_count * round_bytes;
    window.record_source_load({.sent_bytes = source_sent_bytes}, now + 20ms);
    window.record_echo(window.get_sent_chunk_number(), now + 20ms);
    if (now < TimePoint(start_age)) continue;
    chunk_bytes += static_cast<double>(round_bytes);
    ++round_count;
  }
  const double all_chunk_bytes = static_cast<double>(source.sharing_link_count) * chunk_bytes;
  return {chunk_bytes / (chunk_bytes + round_count * static_cast<double>(source.link_bytes)),
          all_chunk_bytes / (all_chunk_bytes + round_count * static_cast<double>(source.interface_bytes))};
}

TEST(CopyWindow, KeepsAShareOfAnOverloadedLink) { EXPECT_NEAR(simulate_overloaded_source({}).link_share, 0.2, 0.02); }

TEST(CopyWindow, StarvedRepairsKeepAShareOfTheInterface) {
  EXPECT_NEAR(simulate_overloaded_source({.member_count = 1, .sharing_link_count = 1}).interface_share, 0.2, 0.02);
  for (const size_t member_count : {1, 2}) {
    const OverloadedSource source{.member_count = member_count, .sharing_link_count = 3, .link_bytes = kMiB};
    EXPECT_NEAR(simulate_overloaded_source(source).interface_share, 0.2, 0.02);
  }
}

TEST(CopyWindow, TheInterfaceShareIsNotEnforcedOnRepairsThatHaveHalfOfIt) {
  const OverloadShares shares = simulate_overloaded_source({.member_count = 1, .sharing_link_count = 3});
  EXPECT_NEAR(shares.link_share, 0.2, 0.02);
  EXPECT_NEAR(shares.interface_share, 0.16, 0.02);
}

TEST(CopyWindow, TheInterfaceShareWaitsForTheBacklogOfTheFailover) {
  EXPECT_NEAR(simulate_overloaded_source({.member_count = 1, .sharing_link_count = 1}, 1100ms, 1900ms).link_share, 0.2,
              0.02);
}

TEST(CopyWindow, DoesNotTakeItsOwnQueueForALongPath) {
  constexpr int64_t kBytesPerUs = 30;
  CopyQueue queue;
  CopyWindow window(queue, {2, RangeId{0}}, 3 * kMiB);
  ASSERT_EQ(run_round_trips(window, 10, 150ms), 3 * kMiB);  // Amid the backlog of a failover.
  std::deque<std::pair<TimePoint, uint64_t>> echoes;
  TimePoint now(150ms);
  TimePoint link_idle_time;
  for (; now < TimePoint(2s); echoes.pop_front()) {
    for (; !window.is_full(); window.record_chunk(now)) {
      const auto chunk_bytes = static_cast<int64_t>(window.get_chunk_bytes());
      queue.link_sent_bytes += chunk_bytes;
      link_idle_time = std::max(link_idle_time, now) + chunk_bytes * Duration(1us) / kBytesPerUs;
      echoes.emplace_back(link_idle_time + 500us, window.get_sent_chunk_number() + 1);
    }
    now = echoes.front().first;
    queue.unsent_bytes = std::max<int64_t>((link_idle_time - now) / 1us, 0) * kBytesPerUs;
    window.record_echo(echoes.front().second, now);
  }
  EXPECT_LT(link_idle_time - now, 10ms);
}

TEST(CopyWindow, DoesNotTakeABacklogOfEntriesForALongPath) {
  CopyQueue queue{.unsent_bytes = kMiB};
  CopyWindow window(queue, {2, RangeId{0}}, kMiB);
  uint64_t chunk_bytes = 0;
  for (int round = 0; round < 1000; ++round) {
    for (; !window.is_full(); window.record_chunk({})) chunk_bytes += window.get_chunk_bytes();
    queue.link_sent_bytes += kMiB;
    window.record_echo(window.get_sent_chunk_number(), TimePoint(300ms));
  }
  EXPECT_NEAR(static_cast<double>(chunk_bytes) / static_cast<double>(chunk_bytes + queue.link_sent_bytes), 0.2, 0.03);
}

TEST(CopyWindow, IgnoresTheDelayOnlyWhileASoleMemberIsSaturated) {
  for (const size_t member_count : {1, 2}) {
    CopyQueue queue;
    CopyWindow window(queue, {member_count, RangeId{0}}, kMiB, {}, {.is_sole_member = member_count == 1});
    run_round_trips(window, 10, 1ms);
    window.record_source_load({0ms}, TimePoint(0ms));
    window.record_source_load({99ms}, TimePoint(100ms));
    EXPECT_EQ(run_round_trips(window, 30, 10ms), member_count == 1 ? kMiB : kMiB / 32);
    window.record_source_load({179ms}, TimePoint(200ms));
    EXPECT_EQ(run_round_trips(window, 30, 10ms), kMiB / 32);
  }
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
