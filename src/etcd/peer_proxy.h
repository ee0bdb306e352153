#pragma once

#include <vector>

#include "net/address.h"
#include "net/cluster_file.h"
#include "os/file.h"

namespace chainps {

/// An HTTP CONNECT proxy on the loopback interface, through which an etcd member reaches the peers that have host
/// names.
///
/// etcd's dial timeout is too short for a second address or for slow DNS. The proxy instead caches each name, and tries
/// all its addresses at once. It leads only to the cluster's etcd peers, and TLS passes through it.
class EtcdPeerProxy {
 public:
  /// Starts no thread. Sets the environment variables that make an etcd in this process use the proxy.
  explicit EtcdPeerProxy(const ClusterFile& cluster);

  /// False if every peer address is numeric or "localhost".
  [[nodiscard]] bool is_needed() const { return !peers_.empty(); }
  /// Serves on background threads until the process exits.
  void start_serving();

 private:
  std::vector<HostPort> peers_;
  FileDescriptor listener_;
};

}  // namespace chainps
