#pragma once

#include <map>
#include <set>

#include "ring/cluster_map.h"

namespace chainps::simulation {

/// Every map that a manager has held.
class MapHistory {
 public:
  void record_map(const ClusterMap& map);

  /// The reference stays valid, and keeps its value, when a newer map is recorded.
  [[nodiscard]] const ClusterMap& get_latest_map() const { return maps_.rbegin()->second; }
  /// Returns the servers that took part in `range` since it last had three members.
  [[nodiscard]] const std::set<ServerId>& get_recent_participants(RangeId range) const {
    return recent_participants_.at(range);
  }

 private:
  std::map<MapVersion, ClusterMap> maps_{{0, {}}};
  std::map<RangeId, std::set<ServerId>> recent_participants_;
};

}  // namespace chainps::simulation
