#include "server/worker_metrics.h"

#include <map>

#include "wire/training_summary.h"

namespace chainps {
namespace {

/// Bounds the series of one page. A worker reports to only one server, so a cluster of 64 lists 64,000 workers.
constexpr size_t kMaxListedWorkerCount = 1000;

void add_worker_steps(MetricWriter& writer, const std::vector<ServerThreadSample>& threads) {
  std::map<std::string, uint64_t> steps_by_name;  // A superseded process may still be connected under the same name.
  for (const ServerThreadSample& thread : threads) {
    for (const ReceivedReport& received : thread.workers) {
      const ReportedProgress& worker = received.report.progress;
      if (worker.name.empty()) continue;
      uint64_t& step = steps_by_name[make_label_value(worker.name)];
      step = std::max(step, worker.last_step);
    }
  }
  std::multimap<uint64_t, std::string_view> slowest_workers;
  for (const auto& [name, step] : steps_by_name) {
    slowest_workers.emplace(step, name);
    if (slowest_workers.size() > kMaxListedWorkerCount) slowest_workers.erase(std::prev(slowest_workers.end()));
  }
  writer.start_metric("chainps_worker_last_step", "Of each connected, named worker that reports here.");
  for (const auto& [step, name] : slowest_workers) writer.add_sample({{"worker", name}}, step);
}

void add_reported_histograms(MetricWriter& writer, const std::vector<ServerThreadSample>& threads) {
  CallLatencies calls;
  LatencyHistogram staleness;
  for (const ServerThreadSample& thread : threads) {
    calls += thread.report_totals.latencies;
    staleness += thread.report_totals.staleness;
  }
  writer.add_histogram("chainps_worker_push_seconds", "Pushes of the workers that report here.", calls.pushes);
  writer.add_histogram("chainps_worker_pull_seconds", "Pulls of the workers that report here.", calls.pulls);
  writer.add_histogram("chainps_worker_staleness_seconds", "From a pull to the push of its gradients.", staleness);
}

void add_table_traffic(MetricWriter& writer, const std::vector<ServerThreadSample>& threads,
                       const TrainingSummary& summary) {
  std::map<TableId, std::string> labels;  // A dropped table has none.
  for (const ServerThreadSample& thread : threads) {
    for (const auto& [id, table] : thread.tables) labels.try_emplace(id, make_label_value(table.name));
  }
  std::map<std::string_view, TableTraffic> totals;
  std::map<std::string_view, TableActivity> activities;
  for (const auto& [id, label] : labels) {
    TableTraffic& total = totals[label];
    for (const ServerThreadSample& thread : threads) {
      const auto& tables = thread.report_totals.tables;
      if (const auto traffic = tables.find(id); traffic != tables.end()) total += traffic->second;
    }
    if (const auto activity = summary.tables.find(id); activity != summary.tables.end())
      activities[label] = activity->second;
  }
  writer.start_metric("chainps_table_pulled_rows_total", "Of the workers that report here.");
  for (const auto& [label, total] : totals) writer.add_sample({{"table", label}}, total.pulled_row_count);
  writer.start_metric("chainps_table_pushed_rows_total", "Gradients of the workers that report here.");
  for (const auto& [label, total] : totals) writer.add_sample({{"table", label}}, total.pushed_row_count);
  writer.start_metric("chainps_table_gradient_norm", "Root mean square of the L2 norms of recent rows' gradients.");
  for (const auto& [label, activity] : activities) {
    if (activity.squared_gradient_norm.count > 0) writer.add_sample({{"table", label}}, activity.get_gradient_norm());
  }
}

}  // namespace

void add_worker_metrics(MetricWriter& writer, const std::vector<ServerThreadSample>& threads) {
  TrainingSummary summary;
  for (const ServerThreadSample& thread : threads) {
    for (const ReceivedReport& worker : thread.workers) summary.add_worker(worker);
  }
  add_reported_histograms(writer, threads);
  add_worker_steps(writer, threads);
  add_table_traffic(writer, threads, summary);
  std::map<std::string, Mean> means;
  for (const auto& [name, mean] : summary.metrics) means[make_label_value(name)] += mean;
  writer.start_metric("chainps_worker_metric", "Mean of the values that workers have lately passed to report_metrics.");
  for (const auto& [name, mean] : means) writer.add_sample({{"name", name}}, mean.get_value());
}

}  // namespace chainps
