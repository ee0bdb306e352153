#include "etcd/tcp_connect.h"

#include <cstring>
#include <list>
#include <optional>

#include "base/error.h"
#include "net/socket.h"

namespace chainps {

std::vector<SocketAddress> get_known_addresses(CachedName& name) {
  if (name.get_snapshot().addresses.empty()) name.refresh_addresses();
  name.wait_for_first_query();
  const CachedName::Snapshot snapshot = name.get_snapshot();
  if (snapshot.addresses.empty()) throw_error(StatusCode::kUnavailable, "etcd: {}", snapshot.error);
  return snapshot.addresses;
}

boost::asio::ip::tcp::socket connect_to_any(boost::asio::io_context& io_context,
                                            const std::vector<SocketAddress>& addresses, Duration timeout) {
  std::list<boost::asio::ip::tcp::socket> sockets;
  std::optional<boost::asio::ip::tcp::socket> connected_socket;
  boost::system::error_code last_error;
  for (const SocketAddress& address : addresses) {
    boost::asio::ip::tcp::endpoint endpoint;
    std::memcpy(endpoint.data(), address.get(), address.size);
    boost::asio::ip::tcp::socket& socket = sockets.emplace_back(io_context);
    socket.async_connect(endpoint, [&, socket = &socket](boost::system::error_code error) {
      last_error = error == boost::asio::error::operation_aborted ? boost::asio::error::timed_out : error;
      if (!error && socket->is_open() && !connected_socket) connected_socket = std::move(*socket);
    });
  }
  const TimePoint deadline = TimePoint::clock::now() + timeout;
  io_context.restart();
  while (!connected_socket && io_context.run_one_until(deadline) > 0) continue;
  for (boost::asio::ip::tcp::socket& socket : sockets) socket.close();
  io_context.run();  // The handlers of the aborted attempts refer to these variables.
  if (!connected_socket) throw boost::system::system_error(last_error);
  connected_socket->set_option(boost::asio::ip::tcp::no_delay(true));
  enable_keepalive(connected_socket->native_handle());  // etcd's own keepalive probes end at the peer proxy.
  return *std::move(connected_socket);
}

}  // namespace chainps
