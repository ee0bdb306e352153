#pragma once

#include <deque>
#include <string>
#include <string_view>
#include <vector>

#include "net/acceptor.h"
#include "net/event_loop.h"

namespace chainps {

/// Accepts and authenticates connections on its own threads, one per target, then hands each to the loop that its
/// connector named. Destroy it before the loops and handlers of its targets.
class Listener {
 public:
  struct Target {
    EventLoop* loop = nullptr;
    ConnectionHandler* handler = nullptr;
  };

  /// Binds "host:port"; port 0 selects a free port. Throws an Error that names the address.
  Listener(std::string_view address, const Credentials& credentials);

  /// The host as given, with the bound port.
  [[nodiscard]] std::string get_address() const { return address_.to_string(); }
  /// `targets` is indexed by Endpoint::thread_index. `server` is 0 unless this process is a server. Call it once.
  void start(std::vector<Target> targets, ServerId server = {});

 private:
  void dispatch_connection(Handshake& handshake) const;

  Credentials credentials_;
  HostPort address_;
  Socket socket_;
  std::vector<Target> targets_;
  std::deque<Acceptor> acceptors_;
};

}  // namespace chainps
