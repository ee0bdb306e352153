#include "cli/training_status.h"

#include <fmt/ranges.h>
#include <boost/algorithm/string/case_conv.hpp>

#include <algorithm>
#include <numeric>
#include <set>

#include "chainps/client.h"
#include "cli/text_table.h"
#include "client/arguments.h"
#include "net/cluster_file.h"
#include "net/event_loop.h"
#include "wire/codec.h"
#include "wire/training_summary.h"

namespace chainps {
namespace {

using StatusJson = nlohmann::ordered_json;

/// Asks every thread of the reachable servers at once. A failed server's workers soon report to another.
class ReportCollector final : private ConnectionHandler {
 public:
  explicit ReportCollector(const ClusterFile& cluster) : loop_(cluster.read_credentials()) {}

  std::vector<ReceivedReport> collect_reports(const std::vector<ServerInfo>& servers, Duration timeout) {
    for (const ServerInfo& server : servers) {
      for (uint32_t thread_index = 0; thread_index < server.thread_count; ++thread_index) {
        const ConnectionId connection = loop_.open_connection(make_endpoint(server, thread_index), *this);
        pending_connections_.insert(connection);
        loop_.send_frame(connection, encode_message(WorkerListRequest{}));
      }
    }
    const TimePoint deadline = loop_.get_time() + timeout;
    while (!pending_connections_.empty() && loop_.get_time() < deadline)
      loop_.run_iteration(deadline - loop_.get_time());
    std::erase_if(reports_, [](const ReceivedReport& worker) { return !worker.report.is_valid(); });
    return std::move(reports_);
  }

 private:
  void handle_frame(ConnectionId connection, Buffer frame) override {
    if (auto response = decode_message<WorkerListResponse>(frame))
      std::ranges::move(response->workers, std::back_inserter(reports_));
    loop_.close_connection(connection);
    pending_connections_.erase(connection);
  }
  void handle_close(ConnectionId connection, CloseReason /*reason*/) override {
    pending_connections_.erase(connection);
  }

  std::set<ConnectionId> pending_connections_;
  std::vector<ReceivedReport> reports_;
  EventLoop loop_;
};

double count_samples(const LatencyHistogram& histogram) {
  return std::accumulate(histogram.counts.begin(), histogram.counts.end(), 0.0);
}

double compute_mean_ms(const LatencyHistogram& histogram) {
  return 1000 * histogram.sum_seconds / count_samples(histogram);
}

StatusJson describe_metrics(const TrainingSummary& summary) {
  StatusJson metrics = StatusJson::object();
  for (const auto& [name, mean] : summary.metrics) metrics[name] = mean.get_value();
  return metrics;
}

StatusJson describe_worker(const ReceivedReport& worker) {
  const WorkerReport& report = worker.report;
  TrainingSummary summary;
  summary.add_worker(worker);
  return {
      {"worker_id", report.progress.name},
      {"last_step", report.progress.last_step},
      {"pushes_per_s", worker.is_recent() ? count_samples(report.latencies.pushes) / to_seconds(report.interval) : 0},
      {"push_ms", compute_mean_ms(report.latencies.pushes)},
      {"pull_ms", compute_mean_ms(report.latencies.pulls)},
      {"staleness_ms", compute_mean_ms(report.statistics.staleness)},
      {"report_age_s", to_seconds(worker.age)},
      {"metrics", describe_metrics(summary)}};
}

StatusJson describe_tables(const StatusReport& report, TrainingSummary& summary, Duration timeout) {
  Client client = Client::connect(report.cluster_file, {.timeout = timeout});
  StatusJson tables = StatusJson::array();
  for (const Table& table : client.list_tables()) {
    const TableSpec& spec = table.get_spec();
    const TableActivity& activity = summary.tables[table.get_handle()->record.id];
    try {
      tables.push_back({{"name", spec.name},
                        {"dim", spec.dim},
                        {"optimizer", get_optimizer_name(spec.optimizer.kind)},
                        {"rows", client.count_rows(table)},
                        {"pulled_rows_per_s", activity.pulled_rows_per_s},
                        {"pushed_rows_per_s", activity.pushed_rows_per_s},
                        {"gradient_norm", activity.get_gradient_norm()}});
    } catch (const Error& error) {
      if (error.get_code() != StatusCode::kNotFound) throw;  // The table was dropped meanwhile.
    }
  }
  return tables;
}

std::string format_metric_values(const StatusJson& metrics) {
  std::vector<std::string> entries;
  for (const auto& [name, value] : metrics.items())
    entries.push_back(fmt::format("{}={:.4g}", name, value.get<double>()));
  return fmt::format("{}", fmt::join(entries, " "));
}

std::string format_status_cell(const StatusJson& value) {
  if (value.is_object()) return format_metric_values(value);
  if (value.is_string()) return value.get_ref<const std::string&>().empty() ? "-" : value.get<std::string>();
  if (!value.is_number_float()) return value.dump();
  const double number = value;
  if (std::isnan(number)) return "-";
  return number >= 1e3 && number < 1e12 ? fmt::format("{:.0f}", number) : fmt::format("{:.3g}", number);
}

/// The keys are the headings.
std::string format_objects(const StatusJson& objects) {
  if (objects.empty()) return "";
  std::vector<Row> rows(1);
  for (const auto& [key, value] : objects.front().items()) rows[0].push_back(boost::to_upper_copy(key));
  for (const StatusJson& object : objects)
    std::ranges::transform(object, std::back_inserter(rows.emplace_back()), format_status_cell);
  return format_table(rows);
}

}  // namespace

StatusJson fetch_training_status(const StatusReport& report, const TrainingStatusOptions& options, Duration timeout) {
  constexpr Duration kServerTimeout = 5s;
  StatusJson status = StatusJson::object();
  if (!options.lists_tables && !options.lists_workers) return status;
  std::vector<ReceivedReport> workers =
      ReportCollector(ClusterFile::read(report.cluster_file))
          .collect_reports(report.response.list_reachable_servers(), std::min(timeout, kServerTimeout));
  TrainingSummary summary;
  for (const ReceivedReport& worker : workers) summary.add_worker(worker);
  if (options.lists_tables) status["tables"] = describe_tables(report, summary, timeout);
  if (options.lists_workers) {
    std::ranges::sort(workers, {},
                      [](const ReceivedReport& worker) { return std::string_view(worker.report.progress.name); });
    status["workers"] = StatusJson::array();
    for (const ReceivedReport& worker : workers) status["workers"].push_back(describe_worker(worker));
    status["metrics"] = describe_metrics(summary);
  }
  return status;
}

std::string format_training_status(const StatusJson& status) {
  std::string text;
  for (const auto& [key, value] : status.items()) {
    if (value.is_array()) text += value.empty() ? fmt::format("\nNo {}.\n", key) : format_objects(value);
  }
  const StatusJson metrics = status.value("metrics", StatusJson::object());
  return metrics.empty() ? text : text + format_table({{"METRICS OF ALL WORKERS"}, {format_metric_values(metrics)}});
}

}  // namespace chainps
