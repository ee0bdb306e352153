#include "etcd/tcp_connect.h"

#include <gtest/gtest.h>

#include "net/socket.h"

namespace chainps {
namespace {

TEST(ConnectToAny, EnablesKeepalive) {
  const Socket listener = Socket::listen_on({"127.0.0.1", 0});
  CachedName name(listener.get_local_address());
  boost::asio::io_context io_context;
  boost::asio::socket_base::keep_alive option;
  connect_to_any(io_context, get_known_addresses(name), 60s).get_option(option);
  EXPECT_TRUE(option.value());
}

}  // namespace
}  // namespace chainps
