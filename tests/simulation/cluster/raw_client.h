#pragma once

#include <optional>

#include "ring/cluster_map.h"
#include "runtime/virtual_process.h"
#include "wire/request.h"

namespace chainps::simulation {

/// Sends single requests, without the routing and retries of a Session.
class RawClient final : public VirtualProcess, private ConnectionHandler {
 public:
  static constexpr Duration kReplyTimeout = 2s;

  explicit RawClient(VirtualNetwork& network)
      : VirtualProcess(network, network.get_host("raw")), scheduler_(network.get_scheduler()) {}

  /// Sends `request` to the head of `range` in `map`, and runs the simulation until the reply or kReplyTimeout.
  std::optional<ReplyCode> call_head(const ClusterMap& map, const RangeConfig& range, const Buffer& request);
  /// Ignores the response.
  void send_to_manager(const std::string& manager_address, const Buffer& frame);

 private:
  void handle_frame(ConnectionId connection, Buffer frame) override;
  void handle_close(ConnectionId /*connection*/, CloseReason /*reason*/) override {}

  Scheduler& scheduler_;
  std::optional<ReplyCode> reply_code_;
};

}  // namespace chainps::simulation
