#pragma once

#include <map>

#include "membership/detection/server_view.h"

namespace chainps {

/// A thread that waits for a CPU for this share of the time shares it with another process or virtual machine.
inline constexpr double kSlowCpuWaitPercent = 30;
inline constexpr double kSaturatedThreadPercent = 85;
/// A slow server must be this many times worse than the baseline.
inline constexpr double kSlowOutlierFactor = 4;

/// What the latest heartbeats say about the speed and the load of one server.
struct ServerSpeed {
  // The paths to more than half of its chain neighbours are at least this bad. One bad path blames neither end.
  double delay_ms = 0;
  double loss_percent = 0;
  // The highest that a neighbour reports. They include queues.
  double lag_ms = 0;
  double smoothed_lag_ms = 0;
  // The highest lag of the paths that keep exceeding get_lag_limit(), and for which it is to blame. 0 without any.
  double own_lag_ms = 0;
  // The highest of its threads. See ThreadLoad.
  double busy_percent = 0;
  double cpu_percent = 0;
  double cpu_wait_percent = 0;
  // The sums over its threads.
  double total_cpu_percent = 0;
  double link_bytes_per_second = 0;
};

/// Summarizes the heartbeats of the available servers that have chain links.
class SpeedSurvey {
 public:
  /// Ignores the servers that have not been heard within half of `failure_timeout`.
  SpeedSurvey(const ServerViews& servers, Duration failure_timeout, TimePoint now);

  [[nodiscard]] const std::map<ServerId, ServerSpeed>& get_speeds() const { return speeds_; }
  /// Returns the median of the servers' `link_bytes_per_second`, which follows the rate of the workers' steps.
  [[nodiscard]] double compute_throughput() const;
  /// Returns the figures with which to compare those of `server`: the median of the others for the sums, and otherwise
  /// their upper quartile, without the neighbours' lags. Paths to `server` do not count, so the result is nullopt if
  /// there is no other.
  [[nodiscard]] std::optional<ServerSpeed> compute_baseline(ServerId server) const;

 private:
  struct Path {
    double delay_ms = 0;      // The lowest of its connections, because a busy thread delays only its own.
    double loss_percent = 0;  // The highest, because only a connection with much traffic reveals it.
    double lag_ms = 0;        // The lowest of the current and the smoothed lags at both ends.
  };

  [[nodiscard]] std::optional<ServerSpeed> compute_baseline_without(ServerId server) const;
  void add_server(const ServerView& server);
  void attribute_paths(const ServerViews& servers, ServerId server, ServerSpeed& speed) const;
  void attribute_lags(double lag_limit_ms);

  std::map<ServerId, ServerSpeed> speeds_;
  mutable std::optional<ServerSpeed> common_baseline_;
  std::map<std::pair<ServerId, ServerId>, Path> paths_;  // The lower id is first.
};

}  // namespace chainps
