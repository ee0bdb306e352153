#include "bench/final_check.h"

#include <algorithm>
#include <atomic>
#include <map>
#include <set>

#include "base/hash.h"
#include "bench/bench_table.h"
#include "bench/churn_check.h"
#include "bench/cluster_monitor.h"
#include "bench/update_checker.h"
#include "bench/waiting.h"
#include "client/blocking_calls.h"
#include "os/parallel.h"

namespace chainps::bench {
namespace {

constexpr Duration kManagerTimeout = 30s;
/// Reopening a session is what a restarted worker does, but costs a handshake with every server. The other sessions
/// are fenced, which runs the same recovery over shared connections.
constexpr size_t kMaxReopenedSessionCount = 16;
constexpr size_t kMaxFencingThreadCount = 16;

/// A push that its worker never saw acknowledged.
struct UncertainPush {
  WorkerStep push;
  bool is_committed = false;  // According to the reopened session.
  bool is_partial = false;
};

struct Expectation {
  std::vector<WorkerStep> last_steps;
  std::vector<UncertainPush> uncertain_pushes;
};

/// Decides the unacknowledged pushes of `worker_ids`, and returns each session's last step.
std::map<WorkerId, uint64_t> fetch_last_steps(const std::filesystem::path& cluster_file, Client& client,
                                              std::span<const std::string> worker_ids) {
  std::map<WorkerId, uint64_t> last_steps;
  const size_t reopened_count = std::min(worker_ids.size(), kMaxReopenedSessionCount);
  for (const std::string& worker_id : worker_ids.first(reopened_count))
    last_steps[hash_worker_name(worker_id)] = connect_client(cluster_file, worker_id).get_last_step();
  const std::span fenced_ids = worker_ids.subspan(reopened_count);
  if (fenced_ids.empty()) return last_steps;

  distribute_indexes(fenced_ids.size(), kMaxFencingThreadCount, [&](const IndexSource& take_index) {
    Client fencing_client = connect_client(cluster_file);
    while (const auto index = take_index())
      fencing_client.fence_worker(to_underlying(hash_worker_name(fenced_ids[*index])));
  });
  for (const WorkerProgress& worker : client.list_workers())
    last_steps.try_emplace(WorkerId{worker.worker_hash}, worker.last_step);
  return last_steps;
}

// Only the outcome of an unacknowledged push is taken from the cluster, unless it was restored.
Expectation resolve_steps(const std::filesystem::path& cluster_file, Client& client, const History& history,
                          bool is_restored, CheckResult& result) {
  const auto get_min_step = [&](const WorkerHistory& worker) {
    return is_restored ? 0 : worker.counters.acknowledged_step;
  };
  std::vector<std::string> uncertain_ids;
  for (const WorkerHistory& worker : history.workers) {
    if (get_min_step(worker) < worker.counters.submitted_step)
      uncertain_ids.push_back(history.spec.get_worker_id(worker.worker));
  }
  // A worker without a committed push is not listed, so its step is 0.
  std::map<WorkerId, uint64_t> session_steps = fetch_last_steps(cluster_file, client, uncertain_ids);

  Expectation expectation;
  for (const WorkerHistory& worker : history.workers) {
    const uint64_t min_step = get_min_step(worker);
    const uint64_t max_step = worker.counters.submitted_step;
    uint64_t last_step = min_step;
    if (min_step < max_step) {
      const uint64_t session_step = session_steps[hash_worker_name(history.spec.get_worker_id(worker.worker))];
      last_step = std::clamp(session_step, min_step, max_step);
      if (session_step < min_step) ++result.lost_count;
      if (session_step > max_step) ++result.duplicated_count;
      expectation.uncertain_pushes.push_back(
          {{worker.worker, std::min(last_step + 1, max_step)}, last_step == max_step});
    }
    expectation.last_steps.push_back({worker.worker, last_step});
    result.push_count += last_step;
  }
  return expectation;
}

/// Returns the number of rows read.
size_t observe_rows(Client& client, const BenchTable& table, uint32_t first_row, uint32_t end_row,
                    UpdateChecker& checker) {
  std::vector<uint32_t> rows;
  std::vector<uint64_t> ids;
  for (uint32_t row = first_row; row < end_row; ++row) {
    if (!table.plan.get_table().is_tensor() && !checker.needs_row(row)) continue;
    rows.push_back(row);
    ids.push_back(table.plan.get_id(row));
  }
  if (rows.empty()) return 0;
  const TableSpec& spec = table.table.get_spec();
  const size_t word_count = table.plan.counts_in_state() ? get_state_dim(spec) : spec.dim;
  thread_local std::vector<float> words;
  words.resize(rows.size() * word_count);
  if (table.plan.counts_in_state()) {
    client.pull_optimizer_state({{table.table, ids, words}});
  } else {
    client.pull({{table.table, table.get_call_ids(ids), std::span(words).first(table.get_value_count(rows.size()))}});
  }
  for (size_t index = 0; index < rows.size(); ++index) checker.observe_row(rows[index], &words[index * word_count]);
  return rows.size();
}

void check_table(const std::filesystem::path& cluster_file, const BenchTable& table, const History& history,
                 const CheckOptions& options, Expectation& expectation, CheckResult& result) {
  const Shard shard = options.shard;
  UpdateChecker checker(table.plan, expectation.last_steps);
  for (const UncertainPush& uncertain : expectation.uncertain_pushes) checker.watch_rows(uncertain.push);
  std::atomic<uint64_t> row_count = 0;
  visit_batches(cluster_file, table, shard, [&](Client& client, uint32_t first_row, uint32_t end_row) {
    row_count += observe_rows(client, table, first_row, end_row, checker);
  });
  for (UncertainPush& uncertain : expectation.uncertain_pushes) {
    if (checker.reconcile_partial_push(uncertain.push, uncertain.is_committed)) uncertain.is_partial = true;
  }
  if (const TableWorkload& layout = table.plan.get_table(); layout.ttl_s > 0) {
    // Rows go on expiring in a restored cluster.
    checker.reconcile_expiry(options.is_restored ? std::vector<bool>(layout.row_count)
                                                 : find_retained_rows(table.plan, history));
  }
  const NewIdResult new_ids =
      check_new_ids(cluster_file, table, expectation.last_steps, history.spec.plan.step_interval_s, shard);
  for (const RowViolations& violations : {checker.count_violations(), new_ids.violations}) {
    result.lost_count += violations.lost_count;
    result.duplicated_count += violations.duplicated_count;
  }
  result.row_count += row_count + new_ids.row_count;
}

/// Counts the servers of the bench's own cluster that no fault has taken out for good.
size_t count_surviving_servers(const Workload& workload, const History& history) {
  std::set<std::string> failed_names;
  for (const auto& [fault, victim_names, workers] : history.faults) {
    if (fault.is_permanent() && fault.targets_servers()) failed_names.insert(victim_names.begin(), victim_names.end());
  }
  return workload.server_count + workload.spare_count - failed_names.size();
}

}  // namespace

CheckResult check_cluster(const std::filesystem::path& cluster_file, const History& history,
                          const CheckOptions& options) {
  const Workload workload = parse_workload(history.spec.workload_text, "workload");
  Client client = connect_client(cluster_file);
  // Fails if this is another cluster, in which open_tables() would create empty tables.
  for (const TableWorkload& table : workload.tables) client.get_table(history.spec.prefix + table.name);
  const std::vector<BenchTable> tables = open_tables(client, workload, history.spec);

  CheckResult result;
  Expectation expectation = resolve_steps(cluster_file, client, history, options.is_restored, result);
  client.sync();
  for (const BenchTable& table : tables) check_table(cluster_file, table, history, options, expectation, result);
  result.partial_count = std::ranges::count(expectation.uncertain_pushes, true, &UncertainPush::is_partial);

  const ClusterFile cluster = ClusterFile::read(cluster_file);
  if (options.shard.index == 0) {
    result.diverged_range_count =
        std::ranges::count(verify_replicas(cluster, kManagerTimeout), false, &RangeVerification::is_identical);
  }
  const StatusResponse status = fetch_status(cluster, kManagerTimeout);
  result.state_bytes = count_state_bytes(status);
  result.is_healthy = status.is_healthy;
  result.unhealthy_range_count =
      count_unhealthy_ranges(status, options.is_own_cluster ? count_surviving_servers(workload, history) : 0);

  const bool is_correct =
      result.lost_count + result.duplicated_count + result.partial_count + result.diverged_range_count == 0;
  if (is_correct && !options.keeps_tables && options.shard.count == 1) {
    for (const BenchTable& table : tables) client.drop_table(table.table.get_spec().name);
  }
  return result;
}

}  // namespace chainps::bench
