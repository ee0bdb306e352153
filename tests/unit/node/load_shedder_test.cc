#include "node/load_shedder.h"

#include <gtest/gtest.h>

#include "unit/ring/test_maps.h"

namespace chainps {
namespace {

/// One server with two threads, of which only the first has links.
class LoadShedderTest : public testing::Test {
 protected:
  struct Thread {
    LoadShedder shedder;
    double busy_share = 0.5;
    double cpu_share = 0.5;
    ThreadTimes times;
  };

  void run_for(Duration duration, Duration interval = LoadShedder::kActiveInterval) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      now_ += interval;
      for (Thread& thread : threads_) {
        thread.times.busy_time += std::chrono::duration_cast<Duration>(thread.busy_share * interval);
        thread.times.cpu_time += std::chrono::duration_cast<Duration>(thread.cpu_share * interval);
        thread.shedder.update_share(now_, thread.times, std::span(neighbours_).first(count_links(thread)));
      }
    }
  }

  [[nodiscard]] size_t count_links(const Thread& thread) const {
    return &thread == threads_.data() ? neighbours_.size() : 0;
  }
  [[nodiscard]] double get_share(size_t thread_index = 0) const {
    return threads_.at(thread_index).shedder.get_share();
  }

  void set_thread_load(double busy_share, double cpu_share) {
    threads_[0].busy_share = busy_share;
    threads_[0].cpu_share = cpu_share;
  }
  void set_neighbours(uint32_t pressure_percent, Duration lag = 1ms, Duration neighbour_lag = 1ms) {
    neighbours_.assign(2, {lag, {pressure_percent, neighbour_lag}});
  }

  TimePoint now_{1h};
  LoadBoard board_;
  std::array<Thread, 2> threads_{{{{board_, 2, 0, now_}}, {{board_, 2, 1, now_}}}};
  std::vector<NeighbourSample> neighbours_{2, {1ms, {50, 1ms}}};
};

TEST_F(LoadShedderTest, OnlyTheThreadThatLosesHalfOfItsCpuShedsAndItStopsAfterwards) {
  set_neighbours(75);
  set_thread_load(0.75, 0.75);
  run_for(1s);
  EXPECT_EQ(get_share(), 0);
  set_thread_load(1, 0.5);
  run_for(150ms);
  EXPECT_EQ(get_share(), 1);
  EXPECT_TRUE(threads_[0].shedder.is_urgent());
  EXPECT_EQ(get_share(1), 0);
  EXPECT_NEAR(threads_[1].shedder.get_server_load().pressure_percent, 150, 5);
  set_thread_load(0.45, 0.45);
  set_neighbours(90);
  run_for(1s);
  EXPECT_EQ(get_share(), 0);
}

TEST_F(LoadShedderTest, ASaturatedThreadShedsOnlyIfItsNeighboursHaveAReserve) {
  set_thread_load(1, 1);
  set_neighbours(90, 30ms);  // The lag is that of its own long iterations.
  run_for(2s);
  EXPECT_EQ(get_share(), 0);
  set_neighbours(60, 30ms);
  run_for(1500ms);
  EXPECT_EQ(get_share(), 1);
  set_thread_load(0.8, 0.8);
  set_neighbours(100, 30ms);
  run_for(2s);
  EXPECT_EQ(get_share(), 0);
}

TEST_F(LoadShedderTest, DuringACopyItShedsOnlyIfItWaitsForACpu) {
  ClusterMap map = create_initial_map(make_servers(3, 1), 1, 3);
  map.ranges[0].joiners = make_ids({4});
  threads_[0].shedder.adopt_map(map, ServerId{1});
  set_thread_load(1, 1);
  run_for(2s);
  EXPECT_EQ(get_share(), 0);
  set_thread_load(1, 0.5);
  run_for(500ms);
  EXPECT_EQ(get_share(), 1);
}

TEST_F(LoadShedderTest, ASinglePauseShedsFewClients) {
  run_for(1s);
  set_thread_load(1, 0);
  run_for(1s, 1s);
  set_thread_load(0.5, 0.5);
  run_for(20ms);
  EXPECT_LT(get_share(), 0.2);
}

TEST_F(LoadShedderTest, AllThreadsShedWithoutExtraPacketsIfAllLinksLag) {
  set_neighbours(10, 50ms, 10ms);
  run_for(400ms);
  for (const Thread& thread : threads_) {
    EXPECT_EQ(thread.shedder.get_share(), 1);
    EXPECT_FALSE(thread.shedder.is_urgent());
  }
  set_neighbours(10, 10ms, 10ms);
  run_for(5s);
  EXPECT_GT(get_share(1), 0.5);
  run_for(20s);
  EXPECT_EQ(get_share(1), 0);
}

TEST_F(LoadShedderTest, LagIsNoEvidenceIfItIsSharedBriefOrOnOneLink) {
  set_neighbours(10, 50ms, 40ms);
  run_for(1s);
  EXPECT_EQ(get_share(), 0);
  set_neighbours(10);
  neighbours_[0].lag = 200ms;
  run_for(1s);
  EXPECT_EQ(get_share(), 0);
  neighbours_[1].lag = 200ms;
  run_for(kHeartbeatInterval);
  EXPECT_EQ(get_share(), 0);
}

TEST_F(LoadShedderTest, ItDoesNotShedIfNoNeighbourReportsItsLoad) {
  neighbours_.clear();
  set_thread_load(1, 0.5);
  run_for(1s);
  EXPECT_EQ(get_share(), 0);
}

}  // namespace
}  // namespace chainps
