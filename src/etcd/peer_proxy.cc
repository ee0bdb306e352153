#include "etcd/peer_proxy.h"

#include <fcntl.h>

#include <boost/asio/read_until.hpp>
#include <boost/asio/write.hpp>

#include <array>
#include <cstdlib>
#include <map>
#include <thread>

#include "base/error.h"
#include "base/log.h"
#include "base/units.h"
#include "etcd/tcp_connect.h"
#include "net/socket.h"

namespace chainps {
namespace {

using TcpSocket = boost::asio::ip::tcp::socket;

constexpr Duration kTunnelSetupTimeout = 1s;
constexpr Duration kAcceptRetryDelay = 100ms;
constexpr size_t kMaxConnectRequestBytes = 4 * kKiB;

/// One connection of etcd. Its methods throw boost::system::system_error or Error.
class PeerTunnel {
 public:
  TcpSocket& get_etcd_socket() { return etcd_socket_; }

  /// Returns when either side closes. `peers` is indexed by the start of the request for each.
  void serve_connection(const std::map<std::string, CachedName>& peers) {
    const std::string request = read_request();
    for (auto [request_prefix, name] : peers) {
      if (!request.starts_with(request_prefix)) continue;
      name.refresh_addresses();  // For the next connection, in case these addresses are stale.
      TcpSocket peer_socket = connect_to_any(io_context_, get_known_addresses(name), kTunnelSetupTimeout);
      etcd_socket_.set_option(boost::asio::ip::tcp::no_delay(true));
      write(etcd_socket_, boost::asio::buffer(std::string_view("HTTP/1.1 200 OK\r\n\r\n")));
      Direction outbound{etcd_socket_, peer_socket};
      Direction inbound{peer_socket, etcd_socket_};
      copy_bytes(outbound);
      copy_bytes(inbound);
      io_context_.restart();
      io_context_.run();
      return;
    }
  }

 private:
  struct Direction {
    TcpSocket& source;
    TcpSocket& destination;
    std::array<char, 16 * kKiB> buffer{};
  };

  std::string read_request() {
    std::string request;
    bool is_complete = false;
    async_read_until(etcd_socket_, boost::asio::dynamic_buffer(request, kMaxConnectRequestBytes), "\r\n\r\n",
                     [&](boost::system::error_code error, size_t /*byte_count*/) { is_complete = !error; });
    io_context_.run_for(kTunnelSetupTimeout);
    return is_complete ? request : "";
  }

  void copy_bytes(Direction& direction) {
    // A std::function, so that the asynchronous loop is no recursion of templates.
    const std::function handle_write = [this, &direction](boost::system::error_code error, size_t /*byte_count*/) {
      error ? io_context_.stop() : copy_bytes(direction);
    };
    const auto handle_read = [this, &direction, handle_write](boost::system::error_code error, size_t byte_count) {
      if (error) return io_context_.stop();
      async_write(direction.destination, boost::asio::buffer(direction.buffer, byte_count), handle_write);
    };
    direction.source.async_read_some(boost::asio::buffer(direction.buffer), handle_read);
  }

  boost::asio::io_context io_context_;
  TcpSocket etcd_socket_{io_context_};
};

[[noreturn]] void accept_tunnels(int listener, const std::map<std::string, CachedName>& peers) {
  boost::asio::io_context io_context;
  boost::asio::ip::tcp::acceptor acceptor(io_context, boost::asio::ip::tcp::v4(), listener);
  const auto run_tunnel = [&peers](const std::unique_ptr<PeerTunnel>& tunnel) {
    try {
      tunnel->serve_connection(peers);
    } catch (const std::exception&) {
      return;  // etcd sees the connection close, and tries again.
    }
  };
  while (true) {
    try {
      auto tunnel = std::make_unique<PeerTunnel>();
      acceptor.accept(tunnel->get_etcd_socket());
      std::thread(run_tunnel, std::move(tunnel)).detach();
    } catch (const std::exception& error) {
      write_error("cannot accept a connection of etcd to a peer: {}", error.what());
      std::this_thread::sleep_for(kAcceptRetryDelay);
    }
  }
}

}  // namespace

EtcdPeerProxy::EtcdPeerProxy(const ClusterFile& cluster) {
  for (const std::string& text : cluster.etcd_peers) {
    HostPort peer = HostPort::parse(text);
    // Go uses no proxy for "localhost".
    if (!resolve_numeric_address(peer) && peer.host != "localhost") peers_.push_back(std::move(peer));
  }
  if (!is_needed()) return;
  const Socket socket = Socket::listen_on({"127.0.0.1", 0});
  listener_ = FileDescriptor(fcntl(socket.get_descriptor(), F_DUPFD_CLOEXEC, 0));  // A Socket does not survive a fork.
  if (listener_.get() < 0) throw_errno("cannot duplicate the socket of etcd's proxy");
  setenv("HTTPS_PROXY", ("http://" + socket.get_local_address().to_string()).c_str(), 1);
  setenv("NO_PROXY", "0.0.0.0/0,::/0", 1);  // Numeric addresses, such as that of etcd's own gRPC port.
}

void EtcdPeerProxy::start_serving() {
  std::map<std::string, CachedName> names;
  for (const HostPort& peer : peers_)
    names.try_emplace("CONNECT " + peer.to_string() + " ", peer).first->second.refresh_addresses();
  std::thread(accept_tunnels, listener_.get(), std::move(names)).detach();
}

}  // namespace chainps
