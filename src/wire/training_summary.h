#pragma once

#include <cmath>
#include <map>

#include "wire/worker_report.h"

namespace chainps {

struct TableActivity {
  double pulled_rows_per_s = 0;
  double pushed_rows_per_s = 0;
  Mean squared_gradient_norm;

  /// The root mean square of the L2 norms of the rows' gradients. NaN without a push.
  [[nodiscard]] double get_gradient_norm() const { return std::sqrt(squared_gradient_norm.get_value()); }
};

/// What the workers are doing at present.
struct TrainingSummary {
  std::map<TableId, TableActivity> tables;
  std::map<std::string, Mean> metrics;

  void add_worker(const ReceivedReport& worker) {
    if (!worker.is_recent()) return;
    const double interval_s = to_seconds(worker.report.interval);
    for (const TableTraffic& traffic : worker.report.statistics.tables) {
      TableActivity& table = tables[traffic.table];
      table.pulled_rows_per_s += static_cast<double>(traffic.pulled_row_count) / interval_s;
      table.pushed_rows_per_s += static_cast<double>(traffic.pushed_row_count) / interval_s;
      table.squared_gradient_norm += traffic.squared_gradient_norm;
    }
    for (const auto& [name, value] : worker.report.statistics.metrics) metrics[name] += value;
  }
};

}  // namespace chainps
