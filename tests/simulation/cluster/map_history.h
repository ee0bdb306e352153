#pragma once

#include <functional>
#include <map>
#include <set>

#include "ring/cluster_map.h"

namespace chainps::simulation {

/// Every map that a manager has held. Throws a Violation for a verdict or a loss that no fault explains.
class MapHistory {
 public:
  using ServerPredicate = std::function<bool(ServerId)>;

  /// `has_crashed` is false for a server that is dead because it has stopped.
  MapHistory(ServerPredicate is_dead, ServerPredicate has_crashed)
      : is_dead_(std::move(is_dead)), has_crashed_(std::move(has_crashed)) {}

  void record_map(const ClusterMap& map);
  /// Starts again without a map, and ignores the maps of earlier restore generations from now on.
  void start_generation(uint64_t restore_generation);
  void permit_false_verdicts() { permits_false_verdicts_ = true; }

  /// The reference stays valid, and keeps its value, when a newer map of its generation is recorded.
  [[nodiscard]] const ClusterMap& get_latest_map() const { return maps_.rbegin()->second; }
  [[nodiscard]] const std::map<MapVersion, ClusterMap>& get_maps() const { return maps_; }
  [[nodiscard]] bool has_reported_loss() const { return has_reported_loss_; }
  /// Whether fewer than replica_count have failed of the servers that took part in `range` since it last had
  /// replica_count members. One that may be alive never counts, whether or not it was replaced. Also false once an
  /// operator has given up the disks of all participants of a synced epoch. While `range` awaits a checkpoint,
  /// only removed servers count.
  [[nodiscard]] bool must_survive(RangeId range, const ServerPredicate& is_dead) const;

 private:
  /// What has happened to a range since it last had replica_count members.
  struct Repair {
    std::set<ServerId> participants;
    std::set<ServerId> joiners;
    std::set<std::vector<ServerId>> synced_epochs;  // The participants of each.
  };

  void check_verdicts(const ClusterMap& map) const;

  ServerPredicate is_dead_;
  ServerPredicate has_crashed_;
  bool permits_false_verdicts_ = false;
  std::set<ServerId> removed_servers_;  // An operator has given up their data, so even stopped ones count as dead.
  bool has_reported_loss_ = false;
  std::map<MapVersion, ClusterMap> maps_{{kNoMapVersion, {}}};
  std::map<RangeId, Repair> repairs_;
  uint64_t restore_generation_ = 0;
};

}  // namespace chainps::simulation
