#include "bench/workload.h"

#include <gmock/gmock.h>

#include <set>

namespace chainps::bench {
namespace {

const std::string kRequiredKeys = "name = 'test'\nseed = 1\nservers = 4\nworkers = 10\nduration_s = 2\n";
const std::string kTable = "[[tables]]\nname = 'item'\nrows = 100\ndim = 4\nrows_per_step = 8\n";

Workload make_workload(const std::vector<std::string>& assignments) {
  return parse_workload(override_keys(kRequiredKeys + kTable, assignments), "test.toml");
}

void expect_rejection(const std::string& text, const std::string& expected_message) {
  EXPECT_THAT([&] { parse_workload(text, "test.toml"); },
              testing::ThrowsMessage<Error>(testing::HasSubstr(expected_message)));
}

TEST(Workload, HasTheDocumentedDefaults) {
  const Workload workload = make_workload({});
  EXPECT_EQ(workload.range_count, 64);
  EXPECT_EQ(workload.step_interval_ms, 200);
  EXPECT_FALSE(workload.coalesce);
  EXPECT_EQ(workload.tables[0].optimizer, OptimizerKind::kSgd);
  EXPECT_EQ(workload.tables[0].zipf_exponent, 1.05);
  EXPECT_TRUE(workload.tables[0].prefill);
}

TEST(Workload, ErrorsNameTheKey) {
  expect_rejection(kRequiredKeys + "step_interval = 5\n" + kTable, "step_interval");
  expect_rejection(kRequiredKeys + kTable + "optimiser = 'sgd'\n", "optimiser");
  expect_rejection(kRequiredKeys + kTable + "optimizer = 'lion'\n", "lion");
  expect_rejection(kRequiredKeys + kTable + "zipf_exponent = 0\n", "zipf_exponent");
  expect_rejection(kRequiredKeys + kTable + kTable, "another table");
  expect_rejection(kRequiredKeys + "[[tables]]\nname = 'a'\nrows = 5\ndim = 1\nrows_per_step = 6\n", "rows_per_step");
  expect_rejection(kRequiredKeys + kTable + "[[faults]]\nat_s = 3\naction = 'kill'\ntarget = 'head'\n", "at_s");
  expect_rejection(kRequiredKeys + "failure_domains = 5\n" + kTable, "failure_domains");
  const std::string domain_fault = "[[faults]]\nat_s = 1\naction = 'kill'\ntarget = 'domain'\n";
  expect_rejection(kRequiredKeys + kTable + domain_fault, "failure_domains");
  expect_rejection(kRequiredKeys + "failure_domains = 2\n" + kTable + domain_fault + "count = 2\n", "count");
  expect_rejection(kRequiredKeys, "[[tables]]");
  EXPECT_THROW(make_workload({"workers"}), Error);
}

TEST(Workload, SchedulesSpreadAlignedAndStragglingWorkers) {
  EXPECT_DOUBLE_EQ(make_workload({}).get_due_time_s(5, 1), 0.3);
  EXPECT_DOUBLE_EQ(make_workload({"phase = 'aligned'"}).get_due_time_s(5, 1), 0.2);
  const Workload workload = make_workload({"straggler_fraction = 0.2", "straggler_factor = 5"});
  uint64_t due_count = 0;
  for (uint32_t worker = 0; worker < workload.worker_count; ++worker)
    due_count += workload.count_due_steps(worker, 100);
  EXPECT_EQ(due_count, 8 * 10 + 2 * 2);
}

size_t count_most_server_faults_per_incident(const Workload& workload) {
  size_t max_count = 0;
  size_t count = 0;
  for (const Fault& fault : workload.faults) {
    if (fault.waits_for_repair) count = 0;
    if (fault.target <= FaultTarget::kTail) max_count = std::max(max_count, ++count);
  }
  return max_count;
}

TEST(Workload, RandomFaultsAreVariedAndTolerable) {
  const Workload workload = make_workload({"duration_s = 3000", "random_fault_interval_s = 10", "servers = 8"});
  std::set<std::pair<FaultAction, FaultTarget>> kinds;
  for (const Fault& fault : workload.faults) {
    EXPECT_FALSE(fault.is_permanent());
    kinds.emplace(fault.action, fault.target);
  }
  EXPECT_EQ(kinds.size(), 3 * 6);
  EXPECT_NEAR(std::ranges::count(workload.faults, true, &Fault::waits_for_repair), 300, 20);
  EXPECT_EQ(count_most_server_faults_per_incident(workload), 2);
  EXPECT_EQ(count_most_server_faults_per_incident(make_workload({"duration_s = 3000", "random_fault_interval_s = 10"})),
            1);
}

}  // namespace
}  // namespace chainps::bench
