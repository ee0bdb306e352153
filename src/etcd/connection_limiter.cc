#include "etcd/connection_limiter.h"

#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <algorithm>
#include <vector>

#include "net/address.h"
#include "os/polling.h"
#include "os/process_descriptors.h"

namespace chainps {
namespace {

/// The managers, the other members and commands need a few dozen.
constexpr size_t kMaxConnectionCount = 512;
/// A connection has at least this long for its handshake.
constexpr Duration kScanInterval = 250ms;

struct AcceptedConnection {
  uint64_t sent_bytes = 0;
  int descriptor = 0;  // In etcd.
  ino_t inode = 0;
};

ino_t get_inode(const FileDescriptor& file) {
  struct stat status{};
  return fstat(file.get(), &status) == 0 ? status.st_ino : 0;
}

/// Returns the local port of a connected TCP socket, and 0 for any other file.
uint16_t get_connected_port(const FileDescriptor& file) {
  sockaddr_in6 address{};  // sockaddr_in has its port at the same offset.
  socklen_t size = sizeof(address);
  if (getpeername(file.get(), reinterpret_cast<sockaddr*>(&address), &size) != 0) return 0;
  if (getsockname(file.get(), reinterpret_cast<sockaddr*>(&address), &size) != 0) return 0;
  return address.sin6_family == AF_INET || address.sin6_family == AF_INET6 ? ntohs(address.sin6_port) : 0;
}

uint64_t get_sent_bytes(const FileDescriptor& socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  return getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size) == 0 ? info.tcpi_bytes_acked : 0;
}

uint16_t parse_url_port(std::string_view url) { return HostPort::parse(url.substr(url.rfind('/') + 1)).port; }

}  // namespace

EtcdConnectionLimiter::EtcdConnectionLimiter(const ClusterFile& cluster, size_t member_index)
    : ports_{parse_url_port(cluster.etcd_endpoints.at(member_index)),
             HostPort::parse(cluster.etcd_peers.at(member_index)).port},
      thread_(start_polling_thread(
          "limit the connections of etcd", [this](const std::stop_token&) { close_surplus_connections(); },
          kScanInterval)) {}

// Invariant: a connection that is in use stays open, because a manager takes its end for a restart of etcd. etcd sends
// a peer without a certificate only the start of a handshake, so the connections that have received most remain.
void EtcdConnectionLimiter::close_surplus_connections() {
  const pid_t pid = pid_;
  const std::set<ino_t> previous_sockets = std::exchange(known_sockets_, {});
  const std::vector<int> descriptors = list_process_entries(pid, "fd");
  if (descriptors.size() <= kMaxConnectionCount) return;
  const ProcessDescriptors process(pid);

  std::vector<AcceptedConnection> connections;
  for (const int descriptor : descriptors) {
    const FileDescriptor socket = process.duplicate_descriptor(descriptor);
    if (std::ranges::count(ports_, get_connected_port(socket)) == 0) continue;
    const ino_t inode = get_inode(socket);
    known_sockets_.insert(inode);
    if (previous_sockets.contains(inode)) connections.push_back({get_sent_bytes(socket), descriptor, inode});
  }
  std::ranges::sort(connections, std::greater{}, &AcceptedConnection::sent_bytes);
  for (size_t index = kMaxConnectionCount; index < connections.size(); ++index) {
    const FileDescriptor socket = process.duplicate_descriptor(connections[index].descriptor);
    // etcd then reads the end of the stream, and closes its descriptor.
    if (get_inode(socket) == connections[index].inode) shutdown(socket.get(), SHUT_RDWR);
  }
}

}  // namespace chainps
