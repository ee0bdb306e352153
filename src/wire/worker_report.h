#pragma once

#include <string>
#include <vector>

#include "base/latency_histogram.h"
#include "wire/frame.h"
#include "wire/table_record.h"

namespace chainps {

/// A report has at most this prefix of a worker's name.
inline constexpr size_t kMaxReportedNameBytes = 256;

struct ReportedProgress {
  std::string name;  // Empty for an anonymous worker.
  uint64_t last_step = 0;
};

/// From the start of a call on the client's I/O thread to its completion, with all retries.
struct CallLatencies {
  LatencyHistogram pushes;
  LatencyHistogram pulls;

  CallLatencies& operator+=(const CallLatencies& other) {
    pushes += other.pushes;
    pulls += other.pulls;
    return *this;
  }
};

struct Mean {
  double sum = 0;
  uint64_t count = 0;

  [[nodiscard]] double get_value() const { return sum / static_cast<double>(count); }

  Mean& operator+=(const Mean& other) {
    sum += other.sum;
    count += other.count;
    return *this;
  }
};

/// Rows count as the callers pass them, with duplicate ids.
struct TableTraffic {
  TableId table{};
  uint64_t pulled_row_count = 0;
  uint64_t pushed_row_count = 0;  // Of gradients.
  Mean squared_gradient_norm;     // Of a sample of those rows.

  TableTraffic& operator+=(const TableTraffic& other) {
    pulled_row_count += other.pulled_row_count;
    pushed_row_count += other.pushed_row_count;
    squared_gradient_norm += other.squared_gradient_norm;
    return *this;
  }
};

/// The values that Client::report_metrics() has received under one name.
struct ReportedMetric {
  std::string name;
  Mean value;
};

struct TrainingStatistics {
  std::vector<TableTraffic> tables;
  std::vector<ReportedMetric> metrics;
  LatencyHistogram staleness;  // From the start of a pull to that of the push of its gradients.
};

/// From a worker to one server, which exports it with its own metrics. It has no reply, and any fault may lose it.
struct WorkerReport {
  static constexpr FrameType kType = FrameType::kWorkerReport;
  ReportedProgress progress;
  Duration interval{};  // Since the previous report. The fields below cover it.
  CallLatencies latencies;
  TrainingStatistics statistics;

  [[nodiscard]] bool is_valid() const {
    return progress.name.size() <= kMaxReportedNameBytes && latencies.pushes.is_valid() && latencies.pulls.is_valid() &&
           statistics.staleness.is_valid();
  }
};

/// A connected worker's latest report.
struct ReceivedReport {
  WorkerReport report;
  Duration age{};

  /// Whether it describes the present: a worker reports only while it makes calls.
  [[nodiscard]] bool is_recent() const { return age <= 2 * report.interval + 5s; }
};

/// From a tool to one thread of a server.
struct WorkerListRequest {
  static constexpr FrameType kType = FrameType::kWorkerListRequest;
  uint64_t call_id = 0;
};

struct WorkerListResponse {
  static constexpr FrameType kType = FrameType::kWorkerListResponse;
  std::vector<ReceivedReport> workers;
};

}  // namespace chainps
