#pragma once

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
};

}  // namespace chainps
