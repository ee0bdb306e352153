#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace chainps {

struct HostPort {
  std::string host;  // A name, or an IP address without brackets.
  uint16_t port = 0;

  /// Parses "host:port" or "[IPv6 address]:port". Throws kInvalidArgument.
  static HostPort parse(std::string_view address);
  /// Also accepts "host" and "[IPv6 address]".
  static HostPort parse(std::string_view address, uint16_t default_port);
  [[nodiscard]] std::string to_string() const;
  /// Throws kInvalidArgument if the result is not a port.
  [[nodiscard]] HostPort add_port_offset(uint16_t offset) const;

  bool operator==(const HostPort&) const = default;
};

/// An IPv4 or IPv6 address with a port.
struct SocketAddress {
  sockaddr_in6 storage{};
  socklen_t size = sizeof(storage);

  [[nodiscard]] sockaddr* get() { return reinterpret_cast<sockaddr*>(&storage); }
  [[nodiscard]] const sockaddr* get() const { return reinterpret_cast<const sockaddr*>(&storage); }
  /// The host is numeric. An IPv4-mapped address is written as IPv4.
  [[nodiscard]] HostPort to_host_port() const;

  bool operator==(const SocketAddress& other) const;
};

/// Returns at least one address, or throws kUnavailable. Blocks on DNS.
std::vector<SocketAddress> resolve_address(const HostPort& address);
/// Never blocks. Returns nothing if the host is a name.
std::optional<SocketAddress> resolve_numeric_address(const HostPort& address);

/// Returns the address to bind in order to be reachable at `advertised_address`. For a host name other than localhost
/// that is the wildcard, because many machines resolve their own name to a loopback address.
HostPort choose_listen_address(std::string_view advertised_address);
/// Like resolve_address(), but returns the wildcard for a machine's name that resolves only to loopback addresses.
std::vector<SocketAddress> resolve_listen_address(const HostPort& address);
/// Removes the final dot of an absolute DNS name, which certificates and TLS do not permit.
std::string make_certificate_name(std::string host);
/// True if `host` resolves to an address of this machine.
bool is_local_host(const std::string& host);

}  // namespace chainps
