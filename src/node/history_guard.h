#pragma once

#include <optional>

#include "wire/control_messages.h"
#include "wire/transport.h"

namespace chainps {

/// Keeps one server thread from serving rows of a replaced or forked history, and from giving up its data for a map of
/// another history.
class HistoryGuard {
 public:
  /// `map` is the thread's current map.
  HistoryGuard(const Transport& transport, const ServerInfo& info, const ClusterMap& map)
      : transport_(transport), info_(info), map_(map) {}

  /// Returns an error if `next`, a map of the same cluster, has abandoned the map under which this server holds data.
  Status check_successor(const ClusterMap& next);
  void record_adopted_map() { abandoning_recovery_.reset(); }
  /// Returns true if the thread has served clients until now.
  bool record_suspension(const ServiceSuspension& suspension);

  /// Returns an error while the thread must serve no client.
  [[nodiscard]] Status check_service() const;
  [[nodiscard]] const std::optional<MapRecovery>& get_abandoning_recovery() const { return abandoning_recovery_; }

 private:
  [[nodiscard]] bool holds_ranges() const;
  [[nodiscard]] Status describe_fork() const;

  const Transport& transport_;
  const ServerInfo& info_;
  const ClusterMap& map_;
  std::optional<MapRecovery> abandoning_recovery_;
  Status suspension_reason_;
  TimePoint suspension_end_time_;
};

}  // namespace chainps
