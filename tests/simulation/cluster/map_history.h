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

  MapHistory(ServerPredicate is_dead, ServerPredicate had_full_disk)
      : is_dead_(std::move(is_dead)), had_full_disk_(std::move(had_full_disk)) {}

  void record_map(const ClusterMap& map);
  void permit_false_verdicts() { permits_false_verdicts_ = true; }

  /// The reference stays valid, and keeps its value, when a newer map is recorded.
  [[nodiscard]] const ClusterMap& get_latest_map() const { return maps_.rbegin()->second; }
  [[nodiscard]] const std::map<MapVersion, ClusterMap>& get_maps() const { return maps_; }
  [[nodiscard]] bool has_reported_loss() const { return has_reported_loss_; }
  /// Whether fewer than replica_count have failed of the servers that took part in `range` since it last had
  /// replica_count members. A server that left without a replacement counts as failed.
  [[nodiscard]] bool must_survive(RangeId range, const ServerPredicate& is_dead) const;
  [[nodiscard]] const std::set<ServerId>& get_recent_participants(RangeId range) const {
    return repairs_.at(range).participants.at(0);
  }

 private:
  /// What has happened to a range since it last had replica_count members.
  struct Repair {
    /// By a number of missing participants: the participants of the first epoch that lacked so many, and of later ones.
    std::map<size_t, std::set<ServerId>> participants{{0, {}}};
    std::set<ServerId> forgotten_former_members;
  };

  void check_verdicts(const ClusterMap& map) const;
  void record_repair(const ClusterMap& map, const RangeConfig* previous_range, const RangeConfig& range);

  ServerPredicate is_dead_;
  ServerPredicate had_full_disk_;
  bool permits_false_verdicts_ = false;
  std::set<ServerId> removed_servers_;  // An operator has given up their data, so even stopped ones count as dead.
  bool has_reported_loss_ = false;
  std::map<MapVersion, ClusterMap> maps_{{kNoMapVersion, {}}};
  std::map<RangeId, Repair> repairs_;
};

}  // namespace chainps::simulation
