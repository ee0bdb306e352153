#pragma once

#include <thread>

#include "os/process.h"

namespace chainps::bench {

/// While it exists, the kernel silently drops every TCP segment to or from one process. Connections stay open, and
/// resume by retransmission afterwards.
///
/// It gives each socket of the process a TCP MD5 key (RFC 2385) that no peer has, so each side discards what the other
/// sends. It traces the process to do the same to a new socket before that connects. Nothing outside the process
/// changes, and it needs only the permission to trace it, which a user has for child processes.
class NetworkIsolation {
 public:
  /// Returns when the isolation is in effect, and throws if it cannot be.
  explicit NetworkIsolation(ProcessId process);

 private:
  std::jthread tracer_;
};

}  // namespace chainps::bench
