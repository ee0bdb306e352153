#include <gtest/gtest.h>

#include <random>
#include <set>

#include "base/containers.h"
#include "membership/decision/map_decision.h"
#include "membership/decision/target_chains.h"
#include "unit/ring/test_maps.h"

namespace chainps {
namespace {

/// Feeds random observations to decide_map(), and checks each epoch of one range against its unpruned history.
class RandomHistory {
 public:
  explicit RandomHistory(uint32_t seed)
      : random_(seed),
        map_(create_initial_map(make_servers(3 + seed % 4, seed % 3), 1, 3)),
        epochs_{map_.ranges[0]},
        last_server_(map_.servers.size()) {}

  void apply_random_events() {
    Observations observations;
    for (uint64_t id = 1; id <= last_server_; ++id) {
      const ServerId server{id};
      if (crashed_.contains(server)) continue;
      if (draw_chance(3)) observations.reports.insert(make_report(server, ReplicaPhase::kCaughtUp));
      if (draw_chance(10)) observations.reports.insert(make_report(server, ReplicaPhase::kStreamBroken));
      if (draw_chance(25) && count_recent_crashes() < 2 && !may_have_two_failures()) {
        crashed_.insert(server);
        observations.failures.push_back({server, ServerState::kCrashed});
      } else if (draw_chance(5)) {
        observations.failures.push_back({server, ServerState::kEvicted});
      } else if (draw_chance(2)) {
        observations.candidates.push_back(make_server(id));
      }
    }
    if (draw_chance(5)) ++last_server_;
    apply_observations(observations);
  }

  void expect_convergence() {
    last_server_ += 3;
    for (int round = 0; round < 8; ++round) {
      Observations observations;
      for (uint64_t id = 1; id <= last_server_; ++id) {
        if (crashed_.contains(ServerId{id})) continue;
        observations.candidates.push_back(make_server(id));
        observations.reports.insert(make_report(ServerId{id}, ReplicaPhase::kCaughtUp));
      }
      apply_observations(observations);
    }
    const RangeConfig& range = map_.ranges[0];
    const Observations observations;
    const MoveBudget budget(map_, observations.share_limits);
    EXPECT_EQ(range.members, TargetChains(map_, observations, budget).choose_chain(range));
    EXPECT_EQ(range.list_referenced_servers().size(), 3);
  }

  [[nodiscard]] bool has_rebuilt() const {
    return std::ranges::any_of(epochs_, [](const RangeConfig& range) { return range.rebuild.has_value(); });
  }

 private:
  bool draw_chance(uint32_t period) { return random_() % period == 0; }

  [[nodiscard]] PhaseReport make_report(ServerId server, ReplicaPhase phase) const {
    return {RangeId{0}, epochs_.back().epoch, server, phase};
  }

  [[nodiscard]] size_t count_recent_crashes() const {
    std::set<ServerId> participants;
    for (const RangeConfig& range : epochs_) {
      if (range.members.size() == 3) participants.clear();
      for (const ServerId server : range.list_participants()) participants.insert(server);
    }
    return std::ranges::count_if(participants, [&](ServerId server) { return crashed_.contains(server); });
  }

  /// A server that left without a replacement counts as a failure, besides the crashes.
  [[nodiscard]] bool may_have_two_failures() const {
    bool lacks_participant = false;
    for (const RangeConfig& range : epochs_) {
      if (range.members.size() == 3) lacks_participant = false;
      if (!range.rebuild && range.list_participants().size() < 3) lacks_participant = true;
    }
    return lacks_participant && count_recent_crashes() > 0;
  }

  void apply_observations(Observations observations) {
    observations.has_recent_registration = true;  // Growth would split the range.
    auto decision = decide_map(map_, observations, {});
    if (!decision) return;
    ++decision->map.version;
    EXPECT_EQ(validate_successor_map(map_, decision->map).message, "");
    map_ = decision->map;
    const RangeConfig& next = map_.ranges[0];
    EXPECT_FALSE(next.is_lost);
    if (next.epoch == epochs_.back().epoch) return;
    next.rebuild ? check_rebuild(*next.rebuild) : check_serving_epoch(next, observations.reports);
    epochs_.push_back(next);
  }

  void check_serving_epoch(const RangeConfig& next, const PhaseReports& reports) const {
    const RangeConfig& previous = epochs_.back();
    const auto available_count = std::ranges::count_if(map_.servers, &ServerRecord::is_available);
    EXPECT_GE(std::ssize(next.list_participants()), std::min<ptrdiff_t>(available_count, 3));
    EXPECT_TRUE(next.list_participants().size() >= 2 || count_recent_crashes() >= 2);
    for (const ServerId member : next.members) {
      if (previous.has_member(member)) continue;
      EXPECT_TRUE(previous.has_joiner(member) || (previous.rebuild && previous.rebuild->target == member));
      EXPECT_TRUE(reports.contains(make_report(member, ReplicaPhase::kCaughtUp)));
    }
  }

  void check_rebuild(const Rebuild& rebuild) const {
    const auto is_source = [&](ServerId server) { return contains_value(rebuild.sources, server); };
    for (auto range = epochs_.rbegin(); !range->has_member(rebuild.target); ++range) {
      EXPECT_NE(range->find_former_member(rebuild.target), nullptr);
      EXPECT_TRUE(range->members.empty() || std::ranges::any_of(range->joiners, is_source));
    }
  }

  std::mt19937 random_;
  ClusterMap map_;
  std::vector<RangeConfig> epochs_;
  std::set<ServerId> crashed_;
  uint64_t last_server_;
};

TEST(RandomMapDecisions, KeepTheSafetyRulesAndConverge) {
  int rebuild_count = 0;
  for (uint32_t seed = 0; seed < 1000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    RandomHistory history(seed);
    for (int step = 0; step < 40; ++step) history.apply_random_events();
    history.expect_convergence();
    if (history.has_rebuilt()) ++rebuild_count;
  }
  EXPECT_GT(rebuild_count, 100);
}

}  // namespace
}  // namespace chainps
