#include "scenarios/scenario.h"

#include <cstdlib>

#include "base/test_hooks.h"

namespace chainps::simulation {

void Scenario::train_for(Duration duration) {
  scheduler.run_for(duration);
  workload.start_burst();
  scheduler.run_for(scheduler.get_random().draw_duration(50us, 500us));
}

void Scenario::wait_for_eviction(const SimulatedServer& server) {
  wait_until("the eviction of " + server.info.name, [&] { return !get_range().has_member(server.info.id); });
}

void Scenario::wait_for_delivery(const FrameFilter& filter) {
  if (!wait_for_frame(filter, 10s)) throw Violation("progress: timeout before the expected frame");
}

void Scenario::expect_progress(Duration timeout) {
  const TimePoint start_time = scheduler.get_time();
  workload.start_burst();
  wait_for_pending_calls();
  if (scheduler.get_time() - start_time > timeout) {
    throw Violation("latency: a call that was pending at {} ended at {}", format_time(start_time),
                    format_time(scheduler.get_time()));
  }
}

void Scenario::crash_members() {
  for (const ServerId member : get_range().members) cluster.get_server(member).crash();
}

RuleId Scenario::isolate_process(const VirtualProcess& process, RuleEffect effect) {
  return network.add_rule({.sources = {&process.get_host()}, .is_bidirectional = true, .effect = effect});
}

RuleId Scenario::hold_frames(const VirtualProcess& source, const VirtualProcess& destination, FrameFilter filter) {
  return network.add_rule(
      {.sources = {&source.get_host()}, .destinations = {&destination.get_host()}, .frame_filter = std::move(filter)});
}

size_t Scenario::count_applied_pushes(Worker& worker, TrackedRow* row) {
  wait_for_success(worker.pull({row}));
  return row->reads.back().pushes.size();
}

void run_scenario(const SimulationOptions& options, const std::function<void(Scenario&)>& script, uint64_t seed_count) {
  const char* traced_seed = std::getenv("CHAINPS_SEED");
  const uint64_t first_seed = traced_seed != nullptr ? std::stoull(traced_seed) : 1;
  const uint64_t grouped_seed_count = options.checks_latency && !options.workload.group_ranges ? seed_count / 3 : 0;
  const uint64_t last_seed = traced_seed != nullptr ? first_seed : seed_count + grouped_seed_count;
  const char* stride_text = std::getenv("CHAINPS_SEED_STRIDE");
  const uint64_t stride = stride_text != nullptr ? std::stoull(stride_text) : 1;
  const testing::TestInfo& test = *testing::UnitTest::GetInstance()->current_test_info();
  for (uint64_t seed = first_seed; seed <= last_seed && !testing::Test::HasFailure(); seed += stride) {
    SCOPED_TRACE(fmt::format("replay: CHAINPS_SEED={} simulation_test --gtest_filter={}.{}", seed,
                             test.test_suite_name(), test.name()));
    take_probe_counts();
    SimulationOptions seed_options = options;
    seed_options.workload.group_ranges |= seed > seed_count && seed <= seed_count + grouped_seed_count;
    EXPECT_NO_THROW({
      Scenario scenario(seed_options, seed, traced_seed != nullptr);
      scenario.start();
      scenario.train_for(100ms);
      script(scenario);
      scenario.finish();
    });
  }
}

}  // namespace chainps::simulation
