#pragma once

#include <boost/circular_buffer.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include <map>
#include <mutex>
#include <span>

#include "session/pull_call.h"
#include "session/push_builder.h"
#include "wire/worker_report.h"

namespace chainps {

/// Collects the TrainingStatistics of a worker's calls until its next report. Thread-safe.
/// See journal/training-visibility.md.
class TrainingRecorder {
 public:
  static constexpr size_t kMaxMetricCount = 1000;

  void record_pull(std::span<const PullPart> parts, TimePoint now);
  void record_push(std::span<const PushPart> parts, TimePoint now);
  /// Throws kInvalidArgument, and records nothing, if a name is invalid or there are too many.
  void record_metrics(const std::map<std::string, double>& values);

  TrainingStatistics take_statistics();

 private:
  struct RecentPull {
    uint64_t ids_hash = 0;
    TimePoint start_time;
  };

  struct Metric {
    Mean value;
    bool is_reported = false;  // Reports repeat it until the next value arrives, which may take many steps.
  };

  /// Covers a window of pending steps, with several pulls in each.
  static constexpr size_t kRecentPullCount = 64;

  std::mutex mutex_;
  boost::unordered_flat_map<TableId, TableTraffic> tables_;
  std::map<std::string, Metric> metrics_;
  LatencyHistogram staleness_;
  boost::circular_buffer<RecentPull> recent_pulls_{kRecentPullCount};  // The latest first.
};

}  // namespace chainps
