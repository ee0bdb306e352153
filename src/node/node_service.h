#pragma once

#include "ring/cluster_map.h"
#include "wire/transport.h"

namespace chainps {

/// Answers calls that arrive at a server thread's port on connections without a hello, and so not from its clients or
/// chain neighbours. CheckpointService implements it.
class NodeService {
 public:
  virtual ~NodeService() = default;

  /// Returns false if `frame` is not a well-formed call of this service.
  virtual bool try_handle_frame(ConnectionId connection, const Buffer& frame) = 0;
  /// Called for every accepted connection, whether or not it has made a call.
  virtual void handle_close(ConnectionId connection) = 0;
  /// Whether the node excludes workers for good.
  [[nodiscard]] virtual bool has_final_checkpoint() const = 0;
  /// The node ignores a map for as long as this returns false.
  [[nodiscard]] virtual bool accepts_map(const ClusterMap& map) const = 0;
};

}  // namespace chainps
