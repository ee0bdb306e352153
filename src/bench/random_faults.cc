#include "bench/random_faults.h"

#include <algorithm>

#include "bench/random.h"

namespace chainps::bench {
namespace {

constexpr FaultAction kActions[] = {FaultAction::kRestart, FaultAction::kRestart, FaultAction::kPause,
                                    FaultAction::kIsolate};
constexpr FaultTarget kServerTargets[] = {FaultTarget::kHead, FaultTarget::kMiddle, FaultTarget::kTail};
/// A chain that has lost a member has no middle.
constexpr FaultTarget kShortChainTargets[] = {FaultTarget::kHead, FaultTarget::kTail};
constexpr FaultTarget kOtherTargets[] = {FaultTarget::kManager, FaultTarget::kEtcdLeader, FaultTarget::kWorkers};

constexpr double kServerFaultProbability = 0.7;
constexpr double kSecondFaultProbability = 0.3;
constexpr double kMaxSecondFaultDelaySeconds = 0.3;

template <class T, size_t Size>
T choose_element(Random& random, const T (&elements)[Size]) {
  return elements[random.generate_below(Size)];
}

}  // namespace

std::vector<Fault> generate_random_faults(const Workload& workload, double interval_s) {
  const uint32_t surplus_server_count = workload.server_count + workload.spare_count - workload.replica_count;
  const uint32_t tolerated_count = std::min(workload.replica_count - 1, surplus_server_count);
  Random random(workload.seed);
  const auto generate_interval_s = [&] { return interval_s * (0.5 + random.generate_fraction()); };

  std::vector<Fault> faults;
  double at_s = generate_interval_s();
  while (at_s + interval_s < workload.duration_s) {
    const auto target_index = static_cast<uint32_t>(random.generate_bits());
    uint32_t server_fault_count = 0;
    const auto add_fault = [&](double delay_s, bool targets_server) -> Fault& {
      FaultTarget target = choose_element(random, kOtherTargets);
      if (targets_server) {
        const bool has_middle = workload.replica_count - server_fault_count++ >= 3;
        target = has_middle ? choose_element(random, kServerTargets) : choose_element(random, kShortChainTargets);
      }
      return faults.emplace_back(Fault{.at_s = at_s + delay_s,
                                       .action = choose_element(random, kActions),
                                       .target = target,
                                       .duration_s = generate_interval_s() / 4,
                                       .target_index = target_index});
    };
    add_fault(0, tolerated_count > 0 && random.generate_fraction() < kServerFaultProbability).waits_for_repair = true;
    if (server_fault_count < tolerated_count && random.generate_fraction() < kSecondFaultProbability) {
      const bool is_simultaneous = random.generate_below(2) == 0;
      add_fault(is_simultaneous ? 0 : random.generate_fraction() * kMaxSecondFaultDelaySeconds, true);
    }
    at_s = faults.back().at_s + generate_interval_s();
  }
  return faults;
}

}  // namespace chainps::bench
