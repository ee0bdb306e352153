#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/buffer.h"
#include "base/time.h"

namespace chainps::simulation {

class VirtualProcess;

/// A machine with one address. It outlives the processes that run on it.
struct Host {
  std::string address;
  VirtualProcess* process = nullptr;  // Null: connection attempts are refused.
  bool is_powered = true;             // False: packets to it are dropped.
  /// Limits what the host receives, and its connections share that equally, as under TCP. 0 is no limit.
  double ingress_bytes_per_s = 0;
};

using Hosts = std::vector<const Host*>;
using FrameFilter = std::function<bool(const Buffer& frame)>;

enum class RuleEffect : uint8_t {
  kHold,       // Total packet loss under TCP: the connection stalls, and resumes in order when the rule is removed.
  kRefuse,     // A firewall that answers with resets.
  kStopProxy,  // The connections that the sources have opened end with a FIN, and new ones are refused.
  kDelay,
  kLose,  // Occasional packet loss: a few packets, and those behind them, arrive up to `delay` late.
};

/// Affects the packets from `sources` to `destinations`. An empty list matches every host.
struct NetworkRule {
  Hosts sources;
  Hosts destinations;
  bool is_bidirectional = false;
  RuleEffect effect = RuleEffect::kHold;
  Duration delay{};
  FrameFilter frame_filter;  // If set, only matching frames are affected, and the packets queued behind them.

  [[nodiscard]] bool matches_route(const Host& source, const Host& destination) const;
};

std::string describe_rule(const NetworkRule& rule);

}  // namespace chainps::simulation
