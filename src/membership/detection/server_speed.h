#pragma once

#include <map>

#include "membership/detection/server_view.h"

namespace chainps {

/// What the latest heartbeats say about the speed and the load of one server.
struct ServerSpeed {
  // The paths to more than half of its chain neighbours are at least this bad. One bad path blames neither end.
  double delay_ms = 0;
  double loss_percent = 0;
  // The highest that a neighbour reports. They include queues.
  double lag_ms = 0;
  double smoothed_lag_ms = 0;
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
  /// Ignores the servers that have not been heard within `report_lifetime`.
  SpeedSurvey(const ServerViews& servers, Duration report_lifetime, TimePoint now);

  [[nodiscard]] const std::map<ServerId, ServerSpeed>& get_speeds() const { return speeds_; }
  /// Returns the figures with which to compare those of `server`: the median of the others for the sums, and otherwise
  /// their upper quartile, without the lags. Paths to `server` do not count, so the result is nullopt if there is no
  /// other.
  [[nodiscard]] std::optional<ServerSpeed> compute_baseline(ServerId server) const;

 private:
  struct Path {
    double delay_ms = 0;      // The lowest of its connections, because a busy thread delays only its own.
    double loss_percent = 0;  // The highest, because only a connection with much traffic reveals it.
  };

  [[nodiscard]] std::optional<ServerSpeed> compute_baseline_without(ServerId server) const;
  void add_server(const ServerView& server);
  void attribute_paths(const ServerViews& servers, ServerId server, ServerSpeed& speed) const;

  std::map<ServerId, ServerSpeed> speeds_;
  mutable std::optional<ServerSpeed> common_baseline_;
  std::map<std::pair<ServerId, ServerId>, Path> paths_;  // The lower id is first.
};

}  // namespace chainps
