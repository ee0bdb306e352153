#include "membership/detection/survey_plan.h"

#include <gtest/gtest.h>

#include "membership/detection/failure_detector.h"
#include "unit/ring/test_maps.h"

namespace chainps {
namespace {

TEST(SurveyPlanTest, AnEvictedThirdSurveysItsChainsAndASample) {
  constexpr uint32_t kServerCount = 300;
  const TimePoint now{1h};
  std::vector<ServerInfo> infos = make_servers(kServerCount, 0);
  for (ServerInfo& info : infos) info.id = ServerId{mix_bits(to_underlying(info.id))};
  ClusterMap map = create_initial_map(infos, kServerCount, 3);
  for (size_t index = 0; index < kServerCount; index += 3) map.servers[index].state = ServerState::kEvicted;
  FailureDetector detector({}, /*has_peers=*/true, now);
  detector.update_map(map, now);
  for (const ServerInfo& info : infos) {
    detector.record_probe_state(info.id, ProbeState::kOpen);
    detector.record_heartbeat({.server = info, .replicas = {{}}}, ConnectionId{1}, now);
  }
  detector.handle_tick(now);

  const ServerViews& servers = detector.get_servers();
  for (const auto& [id, server] : servers) {
    EXPECT_LE(server.survey_peers.size(), (server.is_available() ? 2 : 1) * kSurveySampleSize);
    for (const ServerId peer : server.survey_peers) EXPECT_TRUE(servers.at(peer).survey_peers.contains(id));
    EXPECT_EQ(detector.take_survey_request(id).value().peers.size(), server.survey_peers.size());
    EXPECT_FALSE(detector.take_survey_request(id));
  }
  for (const RangeConfig& range : map.ranges) {
    for (const ServerId subject : range.planned_chain) {
      for (const ServerId peer : range.planned_chain) {
        if (map.is_available(subject) || !map.is_available(peer)) continue;
        EXPECT_TRUE(servers.at(subject).survey_peers.contains(peer));
      }
    }
  }
}

}  // namespace
}  // namespace chainps
