#include "bench/churn_check.h"

#include <algorithm>
#include <atomic>

#include "bench/expiry_checker.h"
#include "bench/waiting.h"
#include "os/parallel.h"

namespace chainps::bench {
namespace {

constexpr size_t kMaxNewIdThreadCount = 16;
/// The shards of a run start at slightly different times.
constexpr double kTimeUncertaintySeconds = 0.1;

struct TimedPush {
  WorkerStep push;
  double start_s = 0;
  double end_s = 0;  // A bound on when it was applied.
};

/// Omits the workers whose samples do not correspond to their steps, such as restarted ones.
std::vector<TimedPush> list_timed_pushes(const History& history) {
  std::vector<TimedPush> pushes;
  for (const WorkerHistory& worker : history.workers) {
    const auto& counters = worker.counters;
    if (counters.completed_step_count != counters.acknowledged_step ||
        worker.pushes.size() < counters.acknowledged_step)
      continue;
    // The commit is sent at once, but only a later request of the worker confirms it.
    for (uint64_t step = 1; step <= counters.acknowledged_step; ++step) {
      const double end_s = step < counters.acknowledged_step ? worker.pushes[step].get_end_s() : history.expiry_end_s;
      pushes.push_back({{worker.worker, step}, worker.pushes[step - 1].get_due_s(), end_s});
    }
  }
  std::ranges::sort(pushes, {}, &TimedPush::start_s);
  return pushes;
}

/// Returns the number of the new ids of `push` whose rows have each fingerprint: none, the expected one, or another.
std::array<uint64_t, 3> classify_new_ids(Client& client, const BenchTable& table, WorkerStep push) {
  const TablePlan& plan = table.plan;
  std::vector<uint64_t> ids(plan.get_table().new_ids_per_step);
  for (uint32_t index = 0; index < ids.size(); ++index) ids[index] = plan.get_new_id(push.worker, push.step, index);
  const size_t word_count = plan.counts_in_state() ? get_state_dim(table.table.get_spec()) : plan.get_table().dim;
  std::vector<float> words(ids.size() * word_count);
  if (plan.counts_in_state()) {
    client.pull_optimizer_state({{table.table, ids, words}});
  } else {
    client.pull({{table.table, ids, words}});
  }
  const Fingerprint expected = plan.get_update_fingerprint(TablePlan::get_new_id_update());
  std::array<uint64_t, 3> counts{};
  for (size_t index = 0; index < ids.size(); ++index) {
    const std::optional<Fingerprint> observed = plan.decode_fingerprint(0, &words[index * word_count]);
    ++counts[observed == 0 ? 0 : (observed == expected ? 1 : 2)];
  }
  return counts;
}

}  // namespace

std::vector<bool> find_retained_rows(const TablePlan& plan, const History& history) {
  const double ttl_s = plan.get_table().ttl_s - kTimeUncertaintySeconds;
  std::vector<bool> is_retained(plan.get_table().row_count, true);
  std::vector<float> write_times_s(is_retained.size());  // Lower bounds.
  std::vector<RowUpdate> updates;
  for (const auto& [push, start_s, end_s] : list_timed_pushes(history)) {
    check_interrupt();
    plan.generate_updates(push.worker, push.step, updates);
    for (const RowUpdate& update : updates) {
      if (end_s - write_times_s[update.row] >= ttl_s) is_retained[update.row] = false;
      write_times_s[update.row] = static_cast<float>(start_s);
    }
  }
  for (size_t row = 0; row < is_retained.size(); ++row) {
    if (history.expiry_end_s - write_times_s[row] >= ttl_s) is_retained[row] = false;
  }
  return is_retained;
}

NewIdResult check_new_ids(const std::filesystem::path& cluster_file, const BenchTable& table,
                          std::span<const WorkerStep> last_steps, double step_interval_s, Shard shard) {
  const TableWorkload& layout = table.plan.get_table();
  if (layout.new_ids_per_step == 0) return {};
  const uint64_t max_step_count =
      layout.ttl_s > 0 ? static_cast<uint64_t>(get_watch_duration_s(layout) / step_interval_s) : UINT64_MAX;
  std::atomic<uint64_t> lost_count = 0;
  std::atomic<uint64_t> duplicated_count = 0;
  std::atomic<uint64_t> row_count = 0;
  run_in_parallel(std::min(last_steps.size(), kMaxNewIdThreadCount), [&](size_t thread_index, size_t thread_count) {
    Client client = connect_client(cluster_file);
    for (size_t index = thread_index * shard.count + shard.index; index < last_steps.size();
         index += thread_count * shard.count) {
      const auto [worker, last_step] = last_steps[index];
      for (uint64_t step = 1 + last_step - std::min(last_step, max_step_count); step <= last_step + 1; ++step) {
        check_interrupt();
        const auto [absent_count, exact_count, wrong_count] = classify_new_ids(client, table, {worker, step});
        const bool is_committed = step <= last_step;
        lost_count += is_committed && layout.ttl_s == 0 ? absent_count : 0;
        duplicated_count += wrong_count + (is_committed ? 0 : exact_count);
        row_count += is_committed ? layout.new_ids_per_step : 0;
      }
    }
    client.close();
  });
  return {{lost_count, duplicated_count}, row_count};
}

}  // namespace chainps::bench
