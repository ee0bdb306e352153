#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "net/address.h"

namespace chainps {

/// The last known addresses of a host. Queries run on their own thread, and one that fails leaves the addresses as they
/// are, so no failover depends on DNS. A stale address is harmless, because every connection authenticates its peer.
class CachedName {
 public:
  struct Snapshot {
    std::vector<SocketAddress> addresses;  // The preferred one first.
    std::string error;                     // Of the last query.
    bool is_querying = false;
  };

  /// Starts no query. `handle_completion` is called on the thread of each query, which may outlive this object.
  explicit CachedName(const HostPort& name, std::function<void()> handle_completion = [] {});

  /// Starts a query, unless one is running, the addresses are recent, or the host is numeric.
  void refresh_addresses();
  /// Blocks only while the very first query is running.
  void wait_for_first_query() const;
  /// Moves an address that has worked to the front.
  void prefer_address(const SocketAddress& address);
  [[nodiscard]] Snapshot get_snapshot() const;

 private:
  struct State;

  std::shared_ptr<State> state_;
};

}  // namespace chainps
