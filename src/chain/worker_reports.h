#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include <vector>

#include "wire/request.h"
#include "wire/worker_report.h"

namespace chainps {

/// The sums of all reports that a thread has received.
struct ReportTotals {
  CallLatencies latencies;
  LatencyHistogram staleness;
  boost::unordered_flat_map<TableId, TableTraffic> tables;
};

/// What the workers have reported to one thread of a server.
class WorkerReports {
 public:
  void record_report(ClientId client, WorkerReport report, TimePoint now) {
    totals_.latencies += report.latencies;
    totals_.staleness += report.statistics.staleness;
    for (const TableTraffic& traffic : report.statistics.tables) totals_.tables[traffic.table] += traffic;
    latest_reports_.insert_or_assign(client, std::pair(std::move(report), now));
  }

  void remove_client(ClientId client) { latest_reports_.erase(client); }

  [[nodiscard]] const ReportTotals& get_totals() const { return totals_; }

  [[nodiscard]] std::vector<ReceivedReport> list_latest_reports(TimePoint now) const {
    std::vector<ReceivedReport> reports;
    reports.reserve(latest_reports_.size());
    for (const auto& [client, entry] : latest_reports_) reports.push_back({entry.first, now - entry.second});
    return reports;
  }

 private:
  ReportTotals totals_;
  boost::unordered_flat_map<ClientId, std::pair<WorkerReport, TimePoint>> latest_reports_;
};

}  // namespace chainps
