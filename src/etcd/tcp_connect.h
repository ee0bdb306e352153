#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/ip/tcp.hpp>

#include "base/time.h"
#include "net/cached_name.h"

namespace chainps {

/// Blocks only if `name` has never been queried. Throws kUnavailable if it has no address.
std::vector<SocketAddress> get_known_addresses(CachedName& name);

/// Tries all `addresses` at once, because any of them may drop packets. Throws boost::system::system_error.
boost::asio::ip::tcp::socket connect_to_any(boost::asio::io_context& io_context,
                                            const std::vector<SocketAddress>& addresses, Duration timeout);

}  // namespace chainps
