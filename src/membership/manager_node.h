#pragma once

#include <string>
#include <vector>

#include "membership/config_store.h"
#include "membership/manager_settings.h"
#include "ring/cluster_map.h"
#include "wire/transport.h"

namespace chainps {

struct ManagerNodeOptions {
  ManagerSettings settings;
  std::vector<std::string> manager_addresses;  // Of all managers, in the same order on each.
  uint32_t manager_index = 0;
};

/// The protocol logic of one manager, and the handler of the connections that it accepts.
class ManagerNode : public ConnectionHandler {
 public:
  ManagerNode(Transport& transport, ConfigStore& store, const ManagerNodeOptions& options);

  void handle_frame(ConnectionId connection, Buffer frame) override;
  void handle_close(ConnectionId connection, CloseReason reason) override;

  [[nodiscard]] const ClusterMap& get_map() const;
};

}  // namespace chainps
