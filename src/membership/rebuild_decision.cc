#include "membership/rebuild_decision.h"

#include <algorithm>
#include <ranges>

#include "base/containers.h"

namespace chainps {
namespace {

std::vector<RebuildInput> list_inputs(const Rebuild& rebuild) {
  std::vector<RebuildInput> inputs = {{rebuild.target, rebuild.standby}};
  for (const ServerId source : rebuild.sources) inputs.push_back({source});
  return inputs;
}

class RebuildPlanner {
 public:
  RebuildPlanner(const ClusterMap& map, const RangeConfig& range, bool assumes_return)
      : map_(map), range_(range), assumes_return_(assumes_return) {}

  [[nodiscard]] std::optional<Rebuild> plan_any_standby() const {
    for (const Standby& standby : std::views::reverse(range_.standbys)) {
      if (auto rebuild = plan_standby(standby)) return rebuild;
    }
    return std::nullopt;
  }

 private:
  /// It needs the log of one joiner of each serving epoch since the eviction.
  [[nodiscard]] std::optional<Rebuild> plan_standby(const Standby& standby) const {
    const auto target = find_holder(standby.server, standby.server);
    if (!target) return std::nullopt;
    Rebuild rebuild{.target = *target, .standby = standby.server};
    for (const auto& [epoch, joiners] : range_.joiner_history) {
      if (epoch < standby.eviction_epoch) continue;
      std::vector<ServerId> holders;
      for (const ServerId joiner : joiners) {
        if (const auto holder = find_holder(joiner, std::nullopt)) holders.push_back(*holder);
      }
      if (holders.empty()) return std::nullopt;
      if (std::ranges::find_first_of(holders, rebuild.sources) == holders.end()) rebuild.sources.push_back(holders[0]);
    }
    return rebuild;
  }

  /// Returns a server that can supply the replica of `standby` or, without one, the joiner log of `server`.
  [[nodiscard]] std::optional<ServerId> find_holder(ServerId server, std::optional<ServerId> standby) const {
    for (const ServerRecord& record : map_.servers) {
      if (!map_.holds_data(record.info.id, server)) continue;
      const bool has_failed = contains_value(range_.failed_inputs, RebuildInput{record.info.id, standby});
      if (!has_failed && (assumes_return_ || record.is_available())) return record.info.id;
    }
    return std::nullopt;
  }

  const ClusterMap& map_;
  const RangeConfig& range_;
  bool assumes_return_;
};

}  // namespace

RangeConfig record_rebuild_failures(const ClusterMap& map, RangeConfig range, const PhaseReports& reports) {
  std::erase_if(range.failed_inputs,
                [&](const RebuildInput& input) { return range.standbys.empty() || map.has_crashed(input.holder); });
  if (!range.rebuild) return range;
  for (const RebuildInput& input : list_inputs(*range.rebuild)) {
    const bool has_failed = reports.contains({range.id, range.epoch, input.holder, ReplicaPhase::kRebuildFailed});
    if (has_failed && !contains_value(range.failed_inputs, input)) range.failed_inputs.push_back(input);
  }
  return range;
}

bool is_rebuild_running(const ClusterMap& map, const RangeConfig& range) {
  return range.rebuild && std::ranges::all_of(list_inputs(*range.rebuild), [&](const RebuildInput& input) {
           return map.is_available(input.holder) && !contains_value(range.failed_inputs, input);
         });
}

std::optional<Rebuild> plan_rebuild(const ClusterMap& map, const RangeConfig& range) {
  return RebuildPlanner(map, range, /*assumes_return=*/false).plan_any_standby();
}

bool may_be_rebuilt(const ClusterMap& map, const RangeConfig& range) {
  return RebuildPlanner(map, range, /*assumes_return=*/true).plan_any_standby().has_value();
}

}  // namespace chainps
