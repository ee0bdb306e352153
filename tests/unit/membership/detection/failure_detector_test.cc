#include "membership/detection/failure_detector.h"

#include <gmock/gmock.h>

#include <set>

#include "unit/ring/test_maps.h"

namespace chainps {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Numbers = std::set<uint64_t>;

/// Servers 1 to `ring_size` are neighbours in a ring, and the next one is a spare.
class FailureDetectorTest : public testing::Test {
 public:
  explicit FailureDetectorTest(const ManagerSettings& settings = {.min_failure_timeout = 500ms}, uint32_t ring_size = 6)
      : ring_size(ring_size), detector(settings, /*has_peers=*/true, now) {
    map.version = MapVersion{1};
    detector.update_map(map, now);
    for (const ServerRecord& server : map.servers) detector.record_probe_state(server.info.id, ProbeState::kOpen);
    EXPECT_THAT(run_for(2s), IsEmpty());
  }

  /// Returns the servers that the detector reported as failed at any time.
  Numbers run_for(Duration duration) {
    Numbers failed;
    for (const TimePoint end = now + duration; now < end;) {
      now += kHeartbeatInterval;
      for (uint64_t server = 1; server <= ring_size + 1; ++server) {
        if (!unheard.contains(server)) detector.record_heartbeat(make_heartbeat(server), ConnectionId{server}, now);
      }
      if (!peer_suspects.empty()) detector.record_suspects({1, peer_suspects}, now);
      detector.handle_tick(now);
      for (const ServerFailure& failure : get_observations().failures) failed.insert(to_underlying(failure.server));
    }
    return failed;
  }

  ServerHeartbeat make_heartbeat(uint64_t server) {
    ServerHeartbeat heartbeat{.server = make_server(server), .map_version = map.version};
    if (starved.contains(server)) heartbeat.load = {.busy_percent = 90, .cpu_percent = 30};
    if (server > ring_size) return heartbeat;
    for (const uint64_t peer : list_neighbours(server)) {
      const Duration silence = get_cut_duration(peer, server);
      const Duration delay = slow.contains(server) || slow.contains(peer) ? 400ms : 1ms;
      heartbeat.links.push_back({ServerId{peer}, silence, std::max({silence, get_cut_duration(server, peer), delay})});
      heartbeat.links.back().path_delay = path_delay;
      if (has_heavy_traffic) heartbeat.links.back().backlog = heartbeat.links.back().lag - silence;
    }
    return heartbeat;
  }

  [[nodiscard]] Numbers list_neighbours(uint64_t server) const {
    return {server % ring_size + 1, (server + ring_size - 2) % ring_size + 1};
  }
  Duration get_cut_duration(uint64_t from, uint64_t to) {
    return cut_times.contains({from, to}) ? now - cut_times[{from, to}] : 0ms;
  }
  void cut_link(uint64_t from, uint64_t to) { cut_times[{from, to}] = now; }
  void isolate_server(uint64_t server) {
    unheard.insert(server);
    for (const uint64_t peer : list_neighbours(server)) cut_link(server, peer);
  }
  void set_state(uint64_t server, ServerState state) {
    map.servers[server - 1].state = state;
    detector.update_map(map, now);
  }
  [[nodiscard]] Observations get_observations() const { return detector.get_observations(map, now); }

  uint32_t ring_size;
  TimePoint now{1h};
  ClusterMap map = create_initial_map(make_servers(ring_size, 1), ring_size, 3);
  FailureDetector detector;
  Numbers unheard;
  Numbers slow;
  Numbers starved;  // They wait for a CPU.
  Duration path_delay = 1ms;
  bool has_heavy_traffic = false;
  std::map<std::pair<uint64_t, uint64_t>, TimePoint> cut_times;
  std::vector<ServerId> peer_suspects;
};

class AdaptiveTimeoutTest : public FailureDetectorTest {
 public:
  explicit AdaptiveTimeoutTest(uint32_t ring_size = 6) : FailureDetectorTest(ManagerSettings{}, ring_size) {}

  /// Isolates `server` until it is evicted, readmits it after `absence`, and returns the duration of its silence.
  Duration measure_timeout(uint64_t server, Duration absence = 0s) {
    const TimePoint start_time = now;
    isolate_server(server);
    while (run_for(kHeartbeatInterval).empty() && now - start_time < 5s) {
    }
    const Duration timeout = now - start_time;
    set_state(server, ServerState::kEvicted);
    run_for(absence);
    end_isolation();
    set_state(server, ServerState::kServing);
    return timeout;
  }

  void end_isolation() {
    unheard.clear();
    cut_times.clear();
    run_for(kHeartbeatInterval);
  }
};

TEST_F(AdaptiveTimeoutTest, BacksOffOnlyForAServerThatKeepsReturning) {
  for (const Duration expected : {100ms, 200ms, 400ms, 500ms, 500ms}) EXPECT_EQ(measure_timeout(2), expected);
  EXPECT_EQ(measure_timeout(5), 100ms);
  run_for(5min);
  EXPECT_EQ(measure_timeout(2), 100ms);
}

TEST_F(AdaptiveTimeoutTest, FollowsTheJitterOfTheServerAndOfTheCluster) {
  unheard = {2};
  EXPECT_THAT(run_for(100ms), IsEmpty());
  end_isolation();
  EXPECT_EQ(measure_timeout(2), 350ms);
  EXPECT_EQ(measure_timeout(5), 100ms);
  unheard = {1, 2, 3};
  EXPECT_THAT(run_for(100ms), IsEmpty());
  end_isolation();
  EXPECT_EQ(measure_timeout(6), 350ms);
  run_for(10s);
  EXPECT_EQ(measure_timeout(3), 100ms);
}

TEST_F(AdaptiveTimeoutTest, GrowsForAServerThatReportsDelaysButNotForItsNeighbour) {
  starved = {2};
  slow = {5};
  run_for(1s);
  EXPECT_EQ(measure_timeout(2), 350ms);
  EXPECT_EQ(measure_timeout(5), 500ms);
  EXPECT_EQ(measure_timeout(3), 100ms);
  EXPECT_EQ(measure_timeout(6), 100ms);
}

TEST_F(AdaptiveTimeoutTest, AnEvictedServerIsUnheardUntilItsNextHeartbeat) {
  const ServerView& server = detector.get_servers().at(ServerId{2});
  isolate_server(2);
  EXPECT_THAT(run_for(100ms), ElementsAre(2));
  set_state(2, ServerState::kEvicted);
  EXPECT_FALSE(server.is_heard_within(500ms, now));
  end_isolation();
  EXPECT_TRUE(server.is_heard_within(500ms, now));
}

TEST_F(AdaptiveTimeoutTest, ASoleMemberGetsTheWholeFailureTimeout) {
  map.ranges[0].members = make_ids({2});
  EXPECT_EQ(measure_timeout(2), 500ms);
}

TEST_F(AdaptiveTimeoutTest, ACostlyEvictionGetsHalfTheFailureTimeout) {
  map.durability = Durability::kDisk;
  EXPECT_EQ(measure_timeout(2), 250ms);
}

TEST_F(AdaptiveTimeoutTest, ServersThatFailAlmostTogetherAreEvictedTogether) {
  isolate_server(2);
  const TimePoint start_time = now;
  for (const uint64_t server : {3, 5}) {
    now += 20ms;
    detector.record_heartbeat(make_heartbeat(server), ConnectionId{server}, now);
    isolate_server(server);
  }
  now = start_time;
  EXPECT_THAT(run_for(100ms), ElementsAre(2, 3));
}

TEST_F(AdaptiveTimeoutTest, AServerThatReturnsBeforeTheMapArrivesGetsNoQuarantine) {
  isolate_server(2);
  EXPECT_THAT(run_for(100ms), ElementsAre(2));
  end_isolation();
  set_state(2, ServerState::kEvicted);
  EXPECT_THAT(get_observations().candidates, ElementsAre(make_server(2)));
}

class LargeClusterTimeoutTest : public AdaptiveTimeoutTest {
 public:
  LargeClusterTimeoutTest() : AdaptiveTimeoutTest(/*ring_size=*/48) { run_for(5s); }

  /// Delays the heartbeats of servers 1 to `server_count` by 200 ms.
  void delay_heartbeats(uint64_t server_count) {
    for (uint64_t server = 1; server <= server_count; ++server) unheard.insert(server);
    EXPECT_THAT(run_for(200ms), IsEmpty());
    end_isolation();
  }
};

TEST_F(LargeClusterTimeoutTest, ASilenceOrACutMustOutlastTheDelaysOfMostServers) {
  delay_heartbeats(30);
  EXPECT_EQ(measure_timeout(40, /*absence=*/5s), 1400ms);
  run_for(30s);
  EXPECT_EQ(measure_timeout(41), 100ms);
  delay_heartbeats(30);
  cut_link(44, 45);
  EXPECT_THAT(run_for(2s), IsEmpty());
  EXPECT_THAT(run_for(1s), testing::SizeIs(1));
}

TEST_F(LargeClusterTimeoutTest, BacksOffForAllServers) {
  uint64_t server = 0;
  for (const Duration expected : {100ms, 200ms, 400ms, 500ms}) EXPECT_EQ(measure_timeout(server += 5), expected);
}

TEST_F(LargeClusterTimeoutTest, TheDelaysOfOneZoneDoNotExtendTheFailureTimeout) {
  delay_heartbeats(16);
  EXPECT_EQ(measure_timeout(40), 500ms);
}

TEST_F(FailureDetectorTest, EvictsAdjacentSilentServersWithoutAnotherManager) {
  isolate_server(2);
  isolate_server(3);
  EXPECT_THAT(run_for(450ms), IsEmpty());
  EXPECT_THAT(run_for(50ms), ElementsAre(2, 3));
}

TEST_F(FailureDetectorTest, ServerWithoutNeighboursNeedsASecondManager) {
  unheard = {7};
  EXPECT_THAT(run_for(10s), IsEmpty());
  EXPECT_EQ(detector.list_suspects(now), make_ids({7}));
  peer_suspects = make_ids({7});
  EXPECT_THAT(run_for(50ms), ElementsAre(7));
}

TEST_F(FailureDetectorTest, ServerThatAnotherManagerReadmittedGetsAFullTimeout) {
  unheard = {7};
  peer_suspects = make_ids({7});
  EXPECT_THAT(run_for(10s), ElementsAre(7));
  set_state(7, ServerState::kEvicted);
  set_state(7, ServerState::kSpare);
  EXPECT_THAT(run_for(450ms), IsEmpty());
  EXPECT_THAT(run_for(50ms), ElementsAre(7));
}

TEST_F(FailureDetectorTest, ServerThatItsNeighboursHearGetsALongerTimeout) {
  unheard = {2};
  peer_suspects = make_ids({2});
  EXPECT_THAT(run_for(4s), IsEmpty());
  EXPECT_THAT(run_for(2s), ElementsAre(2));
}

TEST_F(FailureDetectorTest, CutOffManagerEvictsNobody) {
  unheard = {1, 2, 3, 4, 5, 6, 7};
  peer_suspects = make_ids({1, 2, 3, 4, 5, 6, 7});
  EXPECT_THAT(run_for(20s), IsEmpty());
  EXPECT_THAT(detector.list_suspects(now), IsEmpty());
  for (uint64_t server = 1; server <= 7; ++server) {
    unheard.erase(server);
    EXPECT_THAT(run_for(100ms), IsEmpty());
  }
}

TEST_F(FailureDetectorTest, ServersWhoseSuccessorsAreHeardDoNotMakeTheManagerSeemCutOff) {
  // After two restarts at new addresses, the map lists two earlier processes for each data directory.
  unheard = {1, 2, 3, 4, 5, 6, 7};
  peer_suspects = make_ids({1, 2, 3, 4, 5, 6, 7});
  Numbers failed;
  for (int round = 0; round < 40; ++round) {
    for (const uint64_t directory_index : {0, 1, 2}) {
      ServerHeartbeat heartbeat{.server = make_server(10 + directory_index)};
      heartbeat.server.predecessors = make_ids({1 + directory_index, 4 + directory_index});
      detector.record_heartbeat(heartbeat, ConnectionId{10 + directory_index}, now);
    }
    failed.merge(run_for(kHeartbeatInterval));
  }
  EXPECT_EQ(failed, unheard);
}

TEST_F(FailureDetectorTest, PausedManagerWaitsForAFullTimeout) {
  isolate_server(2);
  now += 5s;
  EXPECT_THAT(get_observations().failures, IsEmpty());
  EXPECT_THAT(run_for(500ms), IsEmpty());
  EXPECT_THAT(run_for(50ms), ElementsAre(2));
}

TEST_F(FailureDetectorTest, EvictsOneEndOfALinkThatIsCutOneWay) {
  cut_link(2, 3);
  EXPECT_THAT(run_for(900ms), IsEmpty());
  EXPECT_THAT(run_for(200ms), ElementsAre(testing::AnyOf(2, 3)));
}

TEST_F(FailureDetectorTest, TheLinksOfAReadmittedServerGetAFullTimeout) {
  cut_link(2, 3);
  EXPECT_THAT(run_for(900ms), IsEmpty());
  set_state(2, ServerState::kEvicted);
  set_state(2, ServerState::kServing);
  EXPECT_THAT(run_for(950ms), IsEmpty());
  EXPECT_THAT(run_for(50ms), ElementsAre(testing::AnyOf(2, 3)));
}

TEST_F(FailureDetectorTest, EvictsTheEndWithMoreBrokenLinks) {
  cut_link(1, 2);
  cut_link(3, 2);
  EXPECT_THAT(run_for(2s), ElementsAre(2));
}

TEST_F(FailureDetectorTest, ASilentLinkOfACongestedServerGetsFiveSeconds) {
  has_heavy_traffic = true;
  slow = {1, 2, 3, 4, 5, 6};
  cut_link(2, 3);
  cut_link(3, 2);
  EXPECT_THAT(run_for(4900ms), IsEmpty());
  EXPECT_THAT(run_for(200ms), ElementsAre(testing::AnyOf(2, 3)));
}

TEST_F(FailureDetectorTest, LagWithoutHeavyTrafficDelaysNoEvictionAfterACut) {
  slow = {1, 2, 3, 4, 5, 6};
  cut_link(2, 3);
  cut_link(3, 2);
  EXPECT_THAT(run_for(1100ms), ElementsAre(testing::AnyOf(2, 3)));
}

TEST_F(FailureDetectorTest, AShortBacklogDelaysNoEvictionAfterACut) {
  has_heavy_traffic = true;
  cut_link(2, 3);
  EXPECT_THAT(run_for(850ms), IsEmpty());
  slow = {2, 3};
  EXPECT_THAT(run_for(150ms), ElementsAre(testing::AnyOf(2, 3)));
}

TEST_F(AdaptiveTimeoutTest, ACongestedServerGetsThreeFailureTimeouts) {
  has_heavy_traffic = true;
  slow = {1, 2, 3, 4, 5, 6};
  EXPECT_THAT(run_for(2s), IsEmpty());
  isolate_server(2);
  peer_suspects = {ServerId{2}};
  EXPECT_THAT(run_for(1450ms), IsEmpty());
  EXPECT_THAT(run_for(50ms), ElementsAre(2));
}

TEST_F(FailureDetectorTest, CongestionDelaysNoEvictionOfAWholeFailureDomain) {
  for (ServerRecord& record : map.servers)
    record.info.failure_domain = std::to_string(to_underlying(record.info.id) % 2);
  detector = FailureDetector({}, /*has_peers=*/true, now);
  detector.update_map(map, now);
  has_heavy_traffic = true;
  slow = {1, 2, 3, 4, 5, 6};
  EXPECT_THAT(run_for(2s), IsEmpty());
  for (const uint64_t server : {2, 4, 6}) isolate_server(server);
  EXPECT_THAT(run_for(500ms), ElementsAre(2, 4, 6));
}

TEST_F(FailureDetectorTest, ASilentLinkGetsTwoSecondsIfRoundTripsAreLong) {
  path_delay = 125ms;
  cut_link(2, 3);
  EXPECT_THAT(run_for(1950ms), IsEmpty());
  EXPECT_THAT(run_for(50ms), ElementsAre(testing::AnyOf(2, 3)));
}

TEST_F(FailureDetectorTest, ALaggingLinkIsNotBroken) {
  slow = {4};
  EXPECT_THAT(run_for(60s), IsEmpty());
}

TEST_F(FailureDetectorTest, ALastingOverloadDefersRebalancingForFiveMinutes) {
  has_heavy_traffic = true;
  for (const bool lacks_cpu : {false, true}) {
    detector.update_map(map, now);
    (lacks_cpu ? starved : slow) = {4};
    run_for(500ms);
    EXPECT_FALSE(get_observations().defers_rebalancing);
    run_for(4min);
    EXPECT_TRUE(get_observations().defers_rebalancing);
    run_for(1min);
    EXPECT_FALSE(get_observations().defers_rebalancing);
    detector.update_map(map, now);
    EXPECT_TRUE(get_observations().defers_rebalancing);
    slow = starved = {};
    run_for(7s);
    EXPECT_FALSE(get_observations().defers_rebalancing);
  }
}

TEST_F(FailureDetectorTest, ACompleteCopyResetsTheBackoffOfAbandonedCopies) {
  const auto report_phase = [&](ReplicaPhase phase) {
    ServerHeartbeat heartbeat = make_heartbeat(4);
    heartbeat.replicas = {{map.ranges[0].id, map.ranges[0].epoch, phase}};
    detector.record_heartbeat(heartbeat, ConnectionId{4}, now);
  };
  const auto measure_backoff = [&] {
    report_phase(ReplicaPhase::kOutOfMemory);
    const TimePoint start_time = now;
    while (get_observations().share_limits.contains(ServerId{4})) run_for(1s);
    return now - start_time;
  };
  for (const Duration expected : {2s, 4s, 8s, 16s, 30s, 30s}) EXPECT_EQ(measure_backoff(), expected);
  report_phase(ReplicaPhase::kCaughtUp);
  EXPECT_EQ(measure_backoff(), 2s);
}

TEST_F(FailureDetectorTest, GeneralOverloadEvictsNobody) {
  slow = {1, 2, 4, 5};
  EXPECT_THAT(run_for(60s), IsEmpty());
  slow.clear();
  EXPECT_THAT(run_for(60s), IsEmpty());
}

TEST_F(FailureDetectorTest, RepeatedEvictionsOfAReachableServerDoubleItsQuarantine) {
  for (const Duration quarantine : {1s, 2s, 4s}) {
    set_state(7, ServerState::kEvicted);
    run_for(quarantine - 50ms);
    EXPECT_THAT(get_observations().candidates, IsEmpty());
    run_for(50ms);
    EXPECT_THAT(get_observations().candidates, testing::SizeIs(1));
    set_state(7, ServerState::kSpare);
  }
}

TEST_F(FailureDetectorTest, AnotherServerAtTheAddressMeansACrashOnlyOnceNobodyHearsTheOldOne) {
  detector.record_probe_state(ServerId{2}, ProbeState::kWrongServer);
  EXPECT_THAT(run_for(2s), IsEmpty());
  unheard = {2};
  EXPECT_THAT(run_for(2s), IsEmpty());
  isolate_server(2);
  run_for(500ms);
  EXPECT_THAT(get_observations().failures,
              ElementsAre(testing::FieldsAre(ServerId{2}, ServerState::kCrashed, testing::_, false)));
  detector.record_suspects({.manager_index = 1, .crash_votes = {{.server = ServerId{2}, .is_heard = true}}}, now);
  detector.update_crash_verdicts(now);
  EXPECT_THAT(get_observations().failures,
              ElementsAre(testing::FieldsAre(ServerId{2}, ServerState::kEvicted, testing::_, false)));
}

TEST_F(FailureDetectorTest, OnlyAHeartbeatFromAfterTheVerdictWithdrawsIt) {
  const ServerHeartbeat delayed_heartbeat = make_heartbeat(2);
  ++map.version;
  set_state(2, ServerState::kCrashed);
  detector.record_heartbeat(delayed_heartbeat, ConnectionId{2}, now);
  detector.update_crash_verdicts(now);
  EXPECT_THAT(get_observations().false_crashes, IsEmpty());
  run_for(50ms);
  EXPECT_EQ(get_observations().false_crashes, make_ids({2}));
}

TEST_F(AdaptiveTimeoutTest, AServerThatKeepsFallingSilentReturnsOnlyOnceItIsSteady) {
  const auto is_candidate = [&] { return !get_observations().candidates.empty(); };
  const auto miss_heartbeats = [&] {
    unheard.insert(7);
    run_for(300ms);
    unheard.clear();
  };
  run_for(20s);
  for (int eviction_count = 1; eviction_count <= 3; ++eviction_count) {
    set_state(7, ServerState::kSpare);
    miss_heartbeats();
    set_state(7, ServerState::kEvicted);
    run_for(100ms);
    EXPECT_EQ(is_candidate(), eviction_count < 3);
  }
  for (int count = 0; count < 20; ++count) {
    miss_heartbeats();
    run_for(500ms);
    EXPECT_FALSE(is_candidate());
  }
  run_for(1s);
  EXPECT_TRUE(is_candidate());
}

TEST_F(FailureDetectorTest, ARemovedServerThatHadStoppedHidesNoBrokenLink) {
  unheard.insert(7);
  set_state(7, ServerState::kStopped);
  set_state(7, ServerState::kRemoved);
  EXPECT_THAT(run_for(2s), IsEmpty());
  cut_link(1, 2);
  cut_link(3, 2);
  EXPECT_THAT(run_for(2s), ElementsAre(2));
}

}  // namespace
}  // namespace chainps
