#include "net/address.h"

#include <arpa/inet.h>
#include <netdb.h>

#include <algorithm>
#include <array>
#include <cctype>
#include <charconv>
#include <cstring>
#include <memory>

#include "base/containers.h"
#include "base/error.h"
#include "os/file.h"

namespace chainps {
namespace {

/// Appends to `results` and returns the error code of getaddrinfo().
int query_addresses(const HostPort& address, int flags, std::vector<SocketAddress>& results) {
  const addrinfo hints{.ai_flags = flags | AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  const int error = getaddrinfo(address.host.c_str(), std::to_string(address.port).c_str(), &hints, &list);
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(list, freeaddrinfo);
  for (const addrinfo* entry = list; entry != nullptr; entry = entry->ai_next) {
    results.push_back({.size = entry->ai_addrlen});
    std::memcpy(&results.back().storage, entry->ai_addr, entry->ai_addrlen);
  }
  return error;
}

bool is_host_character(unsigned char character) {
  return std::isalnum(character) != 0 || contains_value(std::string_view(".-_:%"), character);
}

bool is_loopback_address(const SocketAddress& address) {
  const std::string host = address.to_host_port().host;
  return host.starts_with("127.") || host == "::1";
}

}  // namespace

HostPort HostPort::parse(std::string_view address) {
  const size_t colon = address.rfind(':');
  std::string_view host = address.substr(0, colon);
  const std::string_view port_digits = colon == std::string_view::npos ? "" : address.substr(colon + 1);
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  if (has_brackets) host = host.substr(1, host.size() - 2);

  uint16_t port = 0;
  const auto [end, error] = std::from_chars(port_digits.begin(), port_digits.end(), port);
  const bool is_valid_host = !host.empty() && std::ranges::all_of(host, is_host_character) &&
                             (has_brackets || host.find(':') == std::string_view::npos);
  if (!is_valid_host || error != std::errc() || end != port_digits.end()) {
    throw_error(StatusCode::kInvalidArgument,
                "address '{}' must be host:port or [IPv6 address]:port, with a port from 0 to 65535", address);
  }
  return {std::string(host), port};
}

HostPort HostPort::parse(std::string_view address, uint16_t default_port) {
  const bool has_port = contains_value(address, ':') && !address.ends_with(']');
  return has_port ? parse(address) : parse(fmt::format("{}:{}", address, default_port));
}

HostPort HostPort::add_port_offset(uint16_t offset) const {
  if (port + offset > UINT16_MAX) {
    throw_error(StatusCode::kInvalidArgument, "the port of '{}' must be at most {}", to_string(), UINT16_MAX - offset);
  }
  return {host, static_cast<uint16_t>(port + offset)};
}

std::string HostPort::to_string() const {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port) : fmt::format("[{}]:{}", host, port);
}

HostPort SocketAddress::to_host_port() const {
  std::array<char, INET6_ADDRSTRLEN> host{};
  if (storage.sin6_family == AF_INET) {
    inet_ntop(AF_INET, &reinterpret_cast<const sockaddr_in&>(storage).sin_addr, host.data(), host.size());
  } else if (IN6_IS_ADDR_V4MAPPED(&storage.sin6_addr)) {
    inet_ntop(AF_INET, &storage.sin6_addr.s6_addr32[3], host.data(), host.size());
  } else {
    inet_ntop(AF_INET6, &storage.sin6_addr, host.data(), host.size());
  }
  return {host.data(), ntohs(storage.sin6_port)};  // The port has the same offset in both families.
}

bool SocketAddress::operator==(const SocketAddress& other) const {
  return size == other.size && std::memcmp(get(), other.get(), size) == 0;
}

std::vector<SocketAddress> resolve_address(const HostPort& address) {
  std::vector<SocketAddress> results;
  if (const int error = query_addresses(address, 0, results)) {
    throw_error(StatusCode::kUnavailable, "cannot resolve host '{}': {}", address.host, gai_strerror(error));
  }
  return results;
}

std::optional<SocketAddress> resolve_numeric_address(const HostPort& address) {
  std::vector<SocketAddress> results;
  if (query_addresses(address, AI_NUMERICHOST, results) != 0) return std::nullopt;
  return results.front();
}

HostPort choose_listen_address(std::string_view advertised_address) {
  HostPort address = HostPort::parse(advertised_address);
  if (address.host == "localhost" || resolve_numeric_address(address)) return address;
  const bool has_ipv6 = static_cast<bool>(FileDescriptor(socket(AF_INET6, SOCK_STREAM | SOCK_CLOEXEC, 0)));
  return {has_ipv6 ? "::" : "0.0.0.0", address.port};  // The IPv6 wildcard accepts IPv4 too.
}

std::vector<SocketAddress> resolve_listen_address(const HostPort& address) {
  std::vector<SocketAddress> results = resolve_address(address);
  const bool is_loopback_name = address.host.find("localhost") != std::string::npos || address.host == "ip6-loopback";
  if (is_loopback_name || !std::ranges::all_of(results, is_loopback_address)) return results;
  return resolve_address(choose_listen_address(address.to_string()));
}

std::string make_certificate_name(std::string host) {
  if (host.ends_with('.')) host.pop_back();
  return host;
}

bool is_local_host(const std::string& host) {
  std::vector<SocketAddress> addresses;
  query_addresses({host, 0}, 0, addresses);
  return std::ranges::any_of(addresses, [](const SocketAddress& address) {
    const FileDescriptor probe(socket(address.get()->sa_family, SOCK_STREAM | SOCK_CLOEXEC, 0));
    return probe && bind(probe.get(), address.get(), address.size) == 0;
  });
}

}  // namespace chainps
