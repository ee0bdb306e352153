#pragma once

#include "node/server_node.h"

namespace chainps {

/// The replicas that a server still holds as a former member, although it is available again.
///
/// With disk durability, a range keeps its former members until it has three members, so their memory cannot be
/// released for the copy that would end the repair. A new process has those replicas on its disk only.
struct FormerReplicas {
  uint64_t awaited_bytes = 0;  // Of the ranges that should have the server as a member, but that it is not copying.
  bool is_needed = false;      // Some range of the server lacks two other members that are available.

  /// Adds the replicas of the thread of `node`, on which it must be called.
  void add_thread(const ServerNode& node, ServerId server);
  /// Whether only a restart lets the server rejoin its ranges, and every range serves without it meanwhile.
  [[nodiscard]] bool needs_restart(const MemoryUsage& usage) const {
    return !is_needed && awaited_bytes > usage.get_free_bytes();
  }
};

}  // namespace chainps
