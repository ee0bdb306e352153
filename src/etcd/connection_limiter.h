#pragma once

#include <sys/types.h>

#include <array>
#include <atomic>
#include <set>
#include <thread>

#include "net/cluster_file.h"
#include "os/process.h"

namespace chainps {

/// Closes the surplus connections to the ports of an etcd member, which is a child of this process. Older releases of
/// etcd keep a connection that stalls in its TLS handshake, so peers without credentials could use up its descriptors
/// and memory. The limiter is not on the path of etcd's traffic. It needs pidfd_getfd(2), and logs a warning if that is
/// refused. See journal/bugs/26-etcd-addresses-and-descriptors.md.
class EtcdConnectionLimiter {
 public:
  EtcdConnectionLimiter(const ClusterFile& cluster, size_t member_index);

  /// Call it after each start of the member. Thread-safe.
  void set_process(ProcessId process) { pid_ = process.pid; }

 private:
  void close_surplus_connections();

  std::array<uint16_t, 2> ports_;
  std::atomic<pid_t> pid_ = 0;
  std::set<ino_t> known_sockets_;  // Those of the previous scan.
  std::jthread thread_;
};

}  // namespace chainps
