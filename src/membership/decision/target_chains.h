#pragma once

#include <string_view>
#include <vector>

#include "membership/decision/move_budget.h"

namespace chainps {

/// Chooses the chain that each range converges to: its planned chain, with a **substitute** for each server that is not
/// serving, or whose failure domain the chain already has. Repairs and drains thus leave the plan as it is, and a
/// server that returns gets exactly its own replicas back.
class TargetChains {
 public:
  /// All arguments outlive this object. The servers of `map` must not change meanwhile.
  TargetChains(const ClusterMap& map, const Observations& observations, const MoveBudget& budget);

  /// Draining servers fill in if too few serve. `range` must not be counted in the budget.
  [[nodiscard]] std::vector<ServerId> choose_chain(const RangeConfig& range) const;

 private:
  struct Candidate {
    ServerId id{};
    size_t ring_index = 0;
    size_t domain_index = 0;
    double share_limit = 0;
  };
  /// Null stands for a position that needs a substitute.
  using Chain = std::vector<const Candidate*>;

  /// Returns null unless `server` is serving.
  [[nodiscard]] const Candidate* find_candidate(ServerId server) const;
  [[nodiscard]] const Candidate* choose_substitute(const RangeConfig& range, const Chain& chain) const;
  void remove_repeated_domains(const RangeConfig& range, Chain& chain) const;

  const ClusterMap& map_;
  const Observations& observations_;
  const MoveBudget& budget_;
  std::vector<Candidate> candidates_;  // The serving servers, sorted by id.
  size_t domain_count_ = 0;
};

}  // namespace chainps
