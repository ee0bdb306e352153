#include "ring/chain_order.h"

#include <map>

namespace chainps {
namespace {

// Measured CPU time per pull and push; see journal/placement.md. Only the ratios matter.
constexpr int kHeadCostUs = 22;
constexpr int kTailCostUs = 38;
constexpr int kForwardCostUs = 14;  // Of a middle member, and of each end of a copy stream.

int get_tail_cost_us(const RangeConfig& range) {
  return kTailCostUs + (kForwardCostUs * static_cast<int>(range.joiners.size()));
}

std::map<ServerId, int> sum_role_costs_us(const ClusterMap& map) {
  std::map<ServerId, int> costs_us;
  for (const RangeConfig& range : map.ranges) {
    if (range.members.empty()) continue;
    for (const ServerId server : range.list_participants()) costs_us[server] += kForwardCostUs;
    costs_us[range.members.front()] += kHeadCostUs - kForwardCostUs;
    costs_us[range.members.back()] += get_tail_cost_us(range) - kForwardCostUs;
  }
  return costs_us;
}

}  // namespace

void order_degraded_chains(const ClusterMap& map, std::vector<RangeConfig*> changed_ranges) {
  std::erase_if(changed_ranges, [&](const RangeConfig* range) {
    return range->joiners.empty() || range->members.size() >= map.replica_count;
  });
  std::map<ServerId, int> costs_us = sum_role_costs_us(map);
  // Each swap lowers the sum of the squared costs, so the loop ends.
  for (bool has_swapped = true; has_swapped;) {
    has_swapped = false;
    for (RangeConfig* range : changed_ranges) {
      ServerId& head = range->members.front();
      ServerId& tail = range->members.back();
      const int difference_us = get_tail_cost_us(*range) - kHeadCostUs;
      if (costs_us[tail] - costs_us[head] <= difference_us) continue;
      costs_us[tail] -= difference_us;
      costs_us[head] += difference_us;
      std::swap(head, tail);
      has_swapped = true;
    }
  }
}

void order_planned_chains(ClusterMap& map) {
  std::map<ServerId, double> costs_us;
  for (const RangeConfig& range : map.ranges) {
    const double share = range.arc.get_share();
    for (const ServerId server : range.planned_chain) costs_us[server] += share * kForwardCostUs;
    costs_us[range.planned_chain.front()] += share * (kHeadCostUs - kForwardCostUs);
    costs_us[range.planned_chain.back()] += share * (kTailCostUs - kForwardCostUs);
  }
  // Each reversal lowers the sum of the squared costs, so the loop ends.
  for (bool has_reversed = true; has_reversed;) {
    has_reversed = false;
    for (RangeConfig& range : map.ranges) {
      double& head_cost_us = costs_us[range.planned_chain.front()];
      double& tail_cost_us = costs_us[range.planned_chain.back()];
      const double difference_us = range.arc.get_share() * (kTailCostUs - kHeadCostUs);
      // A reversal is a new epoch, which is not worth a gain below a twentieth.
      if (tail_cost_us - head_cost_us <= difference_us + tail_cost_us / 20) continue;
      tail_cost_us -= difference_us;
      head_cost_us += difference_us;
      std::ranges::reverse(range.planned_chain);
      has_reversed = true;
    }
  }
}

}  // namespace chainps
