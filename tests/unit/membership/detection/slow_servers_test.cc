#include "membership/detection/slow_servers.h"

#include <gmock/gmock.h>

#include "base/units.h"
#include "membership/detection/link_faults.h"
#include "unit/ring/test_maps.h"

namespace chainps {
namespace {

/// Servers 1 to 8 are neighbours in a ring, and server 9 is a spare.
class SlowServerDetectorTest : public testing::Test {
 protected:
  /// Both ends of a link report the worse of their conditions.
  struct Condition {
    Duration delay = 1ms;
    uint32_t loss_ppm = 0;
    Duration lag = 1ms;
    ThreadLoad load{.busy_percent = 50, .cpu_percent = 48};
    uint64_t bytes_per_second = 50 * kMiB;
  };

  static constexpr uint64_t kServerCount = 8;
  static constexpr ServerId kSuspect{2};
  static constexpr ServerId kSpare{kServerCount + 1};
  static constexpr ThreadLoad kStarvedLoad{.busy_percent = 100, .cpu_percent = 30};

  SlowServerDetectorTest() {
    for (const ServerRecord& record : map_.servers) {
      const ServerHeartbeat heartbeat{.server = record.info, .memory_limit_bytes = kGiB};
      servers_[record.info.id] = {.info = record.info, .threads = {{.heartbeat = heartbeat}}, .state = record.state};
    }
    run_for(kHeartbeatInterval);
  }

  /// Returns the reason for the first eviction within `duration`, or an empty string.
  std::string run_for(Duration duration) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      now_ += kHeartbeatInterval;
      for (uint64_t number = 1; number <= kServerCount; ++number) record_heartbeat(number);
      update_link_health(servers_, 500ms, now_);
      detector_.handle_tick(now_);
      if (const auto failure = detector_.find_failure()) {
        EXPECT_EQ(failure->server, kSuspect);
        return failure->reason;
      }
    }
    return {};
  }

  void record_heartbeat(uint64_t number) {
    const ServerId server{number};
    ThreadView& thread = servers_[server].threads.front();
    const Condition& own = server == kSuspect || server == second_suspect_ ? suspect_ : others_;
    thread.receive_time = now_;
    thread.heartbeat.load = own.load;
    thread.heartbeat.replicas.clear();
    for (const RangeConfig& range : map_.ranges)
      thread.heartbeat.replicas.push_back({.range = range.id, .last_index = LogIndex{pending_entry_count_}});
    thread.heartbeat.links.clear();
    for (const uint64_t offset : {uint64_t{0}, kServerCount - 2}) {
      const ServerId peer{(number + offset) % kServerCount + 1};
      const auto has_end = [&](ServerId end) { return server == end || peer == end; };
      const bool is_suspect = (has_end(kSuspect) || has_end(second_suspect_)) && !has_end(fast_peer_);
      const Condition& link = is_suspect ? suspect_ : others_;
      thread.heartbeat.links.push_back({.peer = peer,
                                        .lag = link.lag,
                                        .bytes_per_second = own.bytes_per_second,
                                        .path_delay = link.delay,
                                        .loss_ppm = link.loss_ppm});
    }
  }

  void set_state(ServerId server, ServerState state) {
    servers_[server].state = map_.find_server(server)->state = state;
  }

  /// Scales the traffic of all servers, as a slow server does by delaying the workers.
  void set_bytes_per_second(uint64_t bytes_per_second) {
    suspect_.bytes_per_second = others_.bytes_per_second = bytes_per_second;
  }

  void replace_suspect(const std::string& reason) {
    for (RangeConfig& range : map_.ranges) std::ranges::replace(range.members, kSuspect, kSpare);
    std::ranges::replace(map_.ring, kSuspect, kSpare);
    set_state(kSpare, ServerState::kServing);
    set_state(kSuspect, ServerState::kEvicted);
    map_.find_server(kSuspect)->failure_reason = reason;
  }

  /// Lets the spare replace the suspect, and returns for how long that is excluded. Then restores the map.
  Duration measure_exclusion() {
    suspect_.loss_ppm = 10'000;
    const ClusterMap original_map = map_;
    replace_suspect(run_for(3s));
    const TimePoint start_time = now_;
    while (!detector_.describe_exclusion(kSuspect).empty()) run_for(kHeartbeatInterval);
    map_ = original_map;
    set_state(kSuspect, ServerState::kServing);
    set_state(kSpare, ServerState::kSpare);
    return now_ - start_time;
  }

  ClusterMap map_ = create_initial_map(make_servers(kServerCount, 1), kServerCount, 3);
  ServerViews servers_;
  SlowServerDetector detector_{map_, servers_, 500ms};
  TimePoint now_{1h};
  Condition suspect_;
  Condition others_;
  ServerId fast_peer_{};  // Its link to the suspect is like the others.
  ServerId second_suspect_{};
  uint64_t pending_entry_count_ = 10;  // In each range.
};

TEST_F(SlowServerDetectorTest, EvictsOnlyForPersistentDelay) {
  for (int episode = 0; episode < 5; ++episode) {
    suspect_.delay = 60ms;
    EXPECT_EQ(run_for(11s), "");
    suspect_ = others_;
    EXPECT_EQ(run_for(11s), "");
  }
  suspect_.delay = 60ms;
  EXPECT_EQ(run_for(12s), "it is slow: its round trips take 60.0 ms, and those of its peers 1.0 ms");
}

TEST_F(SlowServerDetectorTest, EvictsSoonerIfCallsStall) {
  suspect_ = {.delay = 60ms, .lag = 300ms};
  set_bytes_per_second(30 * kMiB);
  EXPECT_EQ(run_for(950ms), "");
  EXPECT_NE(run_for(50ms), "");
}

TEST_F(SlowServerDetectorTest, EvictsSoonerIfTheThroughputFalls) {
  suspect_ = {.delay = 60ms, .lag = 60ms};
  set_bytes_per_second(30 * kMiB);
  EXPECT_EQ(run_for(1950ms), "");
  EXPECT_NE(run_for(50ms), "");
}

TEST_F(SlowServerDetectorTest, EvictsNoSoonerIfTheWorkersHaveStopped) {
  suspect_ = {.delay = 60ms, .lag = 60ms};
  set_bytes_per_second(kKiB);
  pending_entry_count_ = 1;
  EXPECT_EQ(run_for(11s), "");
}

TEST_F(SlowServerDetectorTest, ComparesTheThroughputWithThatJustBeforeTheFault) {
  suspect_.lag = others_.lag = 100ms;  // As while a table is filled.
  set_bytes_per_second(100 * kMiB);
  EXPECT_EQ(run_for(10s), "");
  others_.lag = 1ms;
  suspect_.delay = 60ms;
  set_bytes_per_second(50 * kMiB);
  EXPECT_NE(run_for(2s), "");
}

TEST_F(SlowServerDetectorTest, GivesAServerThatShedsLoadTimeToRecover) {
  suspect_ = {.delay = 200ms, .lag = 250ms, .bytes_per_second = 30 * kMiB};
  EXPECT_EQ(run_for(11s), "");
  EXPECT_NE(run_for(1s), "");
}

TEST_F(SlowServerDetectorTest, KeepsALaggingServerUntilTheThroughputHalves) {
  set_bytes_per_second(3 * kMiB);  // Only the sum of its links exceeds the minimum of a saturated server.
  EXPECT_EQ(run_for(1s), "");
  suspect_.lag = 400ms;
  EXPECT_EQ(run_for(60s), "");
  set_bytes_per_second(kMiB);
  EXPECT_THAT(run_for(1s), testing::HasSubstr("its links lag by 400 ms"));
}

TEST_F(SlowServerDetectorTest, EvictsWithoutASpareOnlyIfTheThroughputHasCollapsed) {
  set_state(kSpare, ServerState::kCrashed);
  suspect_ = {.delay = 300ms, .loss_ppm = 50'000, .lag = 400ms};
  set_bytes_per_second(30 * kMiB);
  EXPECT_EQ(run_for(60s), "");
  set_bytes_per_second(10 * kMiB);
  EXPECT_EQ(run_for(11s), "");
  EXPECT_NE(run_for(1s), "");
}

TEST_F(SlowServerDetectorTest, EvictsWithoutASpareAsSoonAsCallsTakeSeconds) {
  set_state(kSpare, ServerState::kCrashed);
  suspect_.lag = 1s;
  set_bytes_per_second(10 * kMiB);
  EXPECT_EQ(run_for(1500ms), "");
  EXPECT_NE(run_for(1s), "");
}

TEST_F(SlowServerDetectorTest, AServerThatStallsCallsChangesPositionsWithOneThatWasSlowEarlier) {
  const auto evict_as_slow = [this](ServerId server) {
    for (RangeConfig& range : map_.ranges) {
      const auto is_substitute = [&](ServerId other) { return map_.is_available(other) && !range.has_member(other); };
      std::ranges::replace(range.members, server, *std::ranges::find_if(map_.ring, is_substitute));
    }
    set_state(server, ServerState::kEvicted);
    map_.find_server(server)->failure_reason = "it is slow: its links lag";
  };
  constexpr ServerId kEarlier{6};
  set_state(kSpare, ServerState::kCrashed);
  evict_as_slow(kEarlier);
  EXPECT_EQ(run_for(1s), "");
  suspect_.lag = 1s;
  set_bytes_per_second(10 * kMiB);
  ASSERT_NE(run_for(3s), "");
  EXPECT_NE(detector_.describe_exclusion(kEarlier), "");
  evict_as_slow(kSuspect);
  run_for(kHeartbeatInterval);
  EXPECT_EQ(detector_.describe_exclusion(kEarlier), "");
  EXPECT_NE(detector_.describe_exclusion(kSuspect), "");
}

TEST_F(SlowServerDetectorTest, EvictsNobodyWhileSubstitutesHoldTheReplicasOfAFailedServer) {
  for (RangeConfig& range : map_.ranges) std::ranges::replace(range.members, ServerId{6}, kSpare);
  set_state(kSpare, ServerState::kServing);
  set_state(ServerId{6}, ServerState::kCrashed);
  suspect_.lag = 400ms;
  set_bytes_per_second(5 * kMiB);
  EXPECT_EQ(run_for(60s), "");
  std::ranges::replace(map_.ring, ServerId{6}, kSpare);
  EXPECT_NE(run_for(12s), "");
}

TEST_F(SlowServerDetectorTest, EvictsAStalledJoinerUnlessARangeIsUnderRepair) {
  RangeConfig& range = map_.ranges[4];
  range.joiners = {kSuspect};
  const ServerId member = range.members.back();
  range.members.pop_back();
  suspect_.lag = 400ms;
  set_bytes_per_second(kMiB);
  EXPECT_EQ(run_for(60s), "");
  range.members.push_back(member);
  EXPECT_NE(run_for(12s), "");
}

TEST_F(SlowServerDetectorTest, BlamesTheEndOfALaggingLinkThatWaitsForACpu) {
  suspect_ = {.lag = 400ms, .load = {.busy_percent = 70, .cpu_percent = 30}};
  others_.load = {.busy_percent = 50, .cpu_percent = 30};  // Its wait alone is no outlier.
  fast_peer_ = ServerId{1};
  set_bytes_per_second(kMiB);
  EXPECT_THAT(run_for(20s), testing::HasSubstr("its links lag"));
}

TEST_F(SlowServerDetectorTest, EvictsNobodyIfAnEquallySlowServerWouldRemain) {
  second_suspect_ = ServerId{5};
  suspect_ = {.lag = 40ms, .load = kStarvedLoad};
  EXPECT_EQ(run_for(60s), "");
  second_suspect_ = {};
  EXPECT_NE(run_for(12s), "");
}

TEST_F(SlowServerDetectorTest, AVacancyEndsAnExclusionThatAnotherManagerHasDecided) {
  replace_suspect("it is slow: it loses packets");
  EXPECT_EQ(detector_.describe_exclusion(kSuspect), "it is slow: it loses packets");
  run_for(10s);
  EXPECT_NE(detector_.describe_exclusion(kSuspect), "");
  for (RangeConfig& range : map_.ranges) std::ranges::replace(range.members, ServerId{6}, ServerId{1});
  set_state(ServerId{6}, ServerState::kCrashed);
  EXPECT_EQ(detector_.describe_exclusion(kSuspect), "");
}

TEST_F(SlowServerDetectorTest, EvictsAServerThatIsCatchingUp) {
  RangeConfig& range = map_.ranges[0];
  std::erase(range.members, kSuspect);
  range.joiners = {kSuspect};
  suspect_.delay = 60ms;
  EXPECT_EQ(run_for(20s), "");  // A copy would have to start again.
  range.former_members = {{kSuspect, range.epoch}};
  EXPECT_NE(run_for(12s), "");
}

TEST_F(SlowServerDetectorTest, EvictsForLoss) {
  suspect_.loss_ppm = 1000;
  EXPECT_EQ(run_for(20s), "");
  suspect_.loss_ppm = 10'000;
  EXPECT_THAT(run_for(2s), testing::HasSubstr("loses 1.0% of its packets"));
}

TEST_F(SlowServerDetectorTest, EvictsForCpuWaitOnlyIfItDoesHarm) {
  suspect_.load = kStarvedLoad;
  EXPECT_EQ(run_for(20s), "");
  suspect_.lag = 20ms;
  EXPECT_THAT(run_for(12s), testing::HasSubstr("waits for a CPU 70% of the time"));
}

TEST_F(SlowServerDetectorTest, EvictsNobodyForCpuWaitWhileItsPeersHaveLessWork) {
  suspect_ = {.lag = 20ms, .load = {.busy_percent = 99, .cpu_percent = 23}};
  others_.load = {.busy_percent = 5, .cpu_percent = 3};
  EXPECT_EQ(run_for(20s), "");
  others_.load = {.busy_percent = 25, .cpu_percent = 23};
  EXPECT_THAT(run_for(12s), testing::HasSubstr("waits for a CPU 76% of the time"));
}

TEST_F(SlowServerDetectorTest, EvictsNobodyIfAllAreSlow) {
  suspect_ = {.delay = 90ms, .loss_ppm = 15'000, .load = kStarvedLoad};
  others_ = {.delay = 30ms, .loss_ppm = 5000, .load = {.busy_percent = 60, .cpu_percent = 30}};
  EXPECT_EQ(run_for(20s), "");
}

TEST_F(SlowServerDetectorTest, EvictsNobodyForAQueue) {
  suspect_.lag = 150ms;
  EXPECT_EQ(run_for(20s), "");
}

TEST_F(SlowServerDetectorTest, ToleratesMoreDelayInASaturatedNetwork) {
  suspect_ = {.delay = 17ms, .lag = 150ms};
  EXPECT_EQ(run_for(20s), "");
  suspect_.lag = 17ms;
  EXPECT_NE(run_for(30s), "");
}

TEST_F(SlowServerDetectorTest, EvictsNobodyUnderOverload) {
  suspect_.delay = 60ms;
  others_.load = {.busy_percent = 92, .cpu_percent = 90};
  EXPECT_EQ(run_for(20s), "");
}

TEST_F(SlowServerDetectorTest, EvictsNobodyForAHotRange) {
  suspect_ = {.delay = 60ms, .bytes_per_second = 100 * kMiB};
  EXPECT_EQ(run_for(20s), "");
  suspect_ = {.delay = 60ms, .load = {.busy_percent = 80, .cpu_percent = 78}};
  EXPECT_EQ(run_for(20s), "");
  suspect_.load = {.busy_percent = 100, .cpu_percent = 98};
  others_.load = {.busy_percent = 72, .cpu_percent = 70};
  EXPECT_EQ(run_for(20s), "");
}

TEST_F(SlowServerDetectorTest, EvictsNobodyForOneSlowPath) {
  suspect_.delay = 60ms;
  fast_peer_ = ServerId{3};
  EXPECT_EQ(run_for(20s), "");
}

TEST_F(SlowServerDetectorTest, WaitsForARepair) {
  suspect_.delay = 60ms;
  const RangeConfig repaired_range = map_.ranges[4];
  map_.ranges[4].members.pop_back();
  EXPECT_EQ(run_for(20s), "");
  map_.ranges[4] = repaired_range;
  EXPECT_NE(run_for(12s), "");
}

TEST_F(SlowServerDetectorTest, RepeatedEvictionsLengthenTheExclusion) {
  EXPECT_EQ(measure_exclusion(), 30s);
  EXPECT_GT(measure_exclusion(), 50s);
  EXPECT_GT(measure_exclusion(), 100s);
  suspect_ = others_;
  run_for(30min);
  EXPECT_EQ(measure_exclusion(), 30s);
}

}  // namespace
}  // namespace chainps
