#include "runtime/network_rule.h"

#include <fmt/format.h>

#include "base/containers.h"

namespace chainps::simulation {
namespace {

bool matches_host(const Hosts& hosts, const Host& host) { return hosts.empty() || contains_value(hosts, &host); }

std::string describe_hosts(const Hosts& hosts) {
  std::string text = hosts.empty() ? " all" : "";
  for (const Host* host : hosts) text += " " + host->address;
  return text;
}

}  // namespace

bool NetworkRule::matches_route(const Host& source, const Host& destination) const {
  return (matches_host(sources, source) && matches_host(destinations, destination)) ||
         (is_bidirectional && matches_host(sources, destination) && matches_host(destinations, source));
}

std::string describe_rule(const NetworkRule& rule) {
  std::string effect = rule.effect == RuleEffect::kHold ? "hold" : "refuse";
  if (rule.effect == RuleEffect::kDelay) effect = fmt::format("delay by {} ms", rule.delay / 1ms);
  if (rule.effect == RuleEffect::kStopProxy) effect = "stop the proxy for";
  if (rule.effect == RuleEffect::kLose) effect = "lose a few";
  return fmt::format("{} {} from{} to{}{}", effect, rule.frame_filter ? "some frames" : "packets",
                     describe_hosts(rule.sources), describe_hosts(rule.destinations),
                     rule.is_bidirectional ? " and back" : "");
}

}  // namespace chainps::simulation
