#pragma once

#include <string>
#include <vector>

#include "wire/manager_messages.h"
#include "wire/transport.h"

namespace chainps {

/// The outgoing connections to the other managers. Delivery is best effort.
class ManagerPeers : private ConnectionHandler {
 public:
  ManagerPeers(Transport& transport, const std::vector<std::string>& manager_addresses, uint32_t own_index);
  ~ManagerPeers() override;
  ManagerPeers(const ManagerPeers&) = delete;
  ManagerPeers& operator=(const ManagerPeers&) = delete;

  /// Call it every kHeartbeatInterval. The connections exist only while some argument is not empty.
  void send_suspects(std::vector<ServerId> suspects, std::vector<CrashVote> crash_votes,
                     std::vector<StoredRegistryReport> registries);

 private:
  struct Peer {
    Endpoint endpoint;
    ConnectionId connection{};
  };

  void handle_frame(ConnectionId /*connection*/, Buffer /*frame*/) override {}
  void handle_close(ConnectionId connection, CloseReason reason) override;
  void close_connections();

  Transport& transport_;
  uint32_t own_index_;
  std::vector<Peer> peers_;
  TimePoint reconnect_time_;
};

}  // namespace chainps
