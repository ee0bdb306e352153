#include "net/socket.h"

#include <fcntl.h>
#include <linux/sockios.h>
#include <linux/tcp.h>  // The tcp_info of <netinet/tcp.h> lacks the segment counts.
#include <sys/ioctl.h>
#include <sys/uio.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <climits>

#include "net/close_on_fork.h"
#include "os/file.h"
#include "os/resources.h"

namespace chainps {
namespace {

// These only reclaim the idle connections of dead machines. Failure detection has its own, much shorter timeouts.
constexpr int kKeepaliveIdleSeconds = 30;
constexpr int kKeepaliveIntervalSeconds = 10;
constexpr int kUserTimeoutMilliseconds = 60'000;

constexpr int kTcpRtoMinUsOption = 45;                  // TCP_RTO_MIN_US. Kernels before 6.15 refuse it.
constexpr Duration kShortRetransmissionTimeout = 40ms;  // A peer may delay its ACK for this long.
constexpr Duration kLongRetransmissionTimeout = 200ms;  // The default of Linux, which refuses more.

thread_local uint64_t thread_transferred_bytes = 0;
std::atomic<uint64_t> process_sent_bytes = 0;
std::atomic<bool> has_long_initial_timeouts = false;

void set_min_retransmission_timeout(int descriptor, Duration timeout) {
  const auto microseconds = static_cast<int>(timeout / 1us);
  setsockopt(descriptor, IPPROTO_TCP, kTcpRtoMinUsOption, &microseconds, sizeof(microseconds));
}

void set_initial_retransmission_timeout(int descriptor) {
  set_min_retransmission_timeout(descriptor,
                                 has_long_initial_timeouts ? kLongRetransmissionTimeout : kShortRetransmissionTimeout);
}

tcp_info read_tcp_info(int descriptor) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace

void enable_keepalive(int descriptor) {
  const auto set_option = [&](int level, int name, int value) {
    setsockopt(descriptor, level, name, &value, sizeof(value));
  };
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, kKeepaliveIdleSeconds);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, kKeepaliveIntervalSeconds);
  set_option(IPPROTO_TCP, TCP_USER_TIMEOUT, kUserTimeoutMilliseconds);
}

template <class Value>
bool Socket::set_option(int level, int name, const Value& value) {
  return setsockopt(descriptor_, level, name, &value, sizeof(value)) == 0;
}

Socket Socket::create_for(const SocketAddress& address) {
  Socket result(open_close_on_fork_descriptor(
      [&] { return socket(address.get()->sa_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0); }));
  if (!result.is_open()) return result;
  // Accepted sockets inherit these options from the listening socket.
  result.set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  enable_keepalive(result.descriptor_);
  // With few packets in flight only a timeout recovers a loss. By default, that starts at 200 ms and doubles.
  set_initial_retransmission_timeout(result.descriptor_);
  result.set_option(IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 1);
  // The pacing timers of BBR cost CPU time. Linux permits Reno to every user.
  if (!result.set_option(IPPROTO_TCP, TCP_CONGESTION, "cubic")) result.set_option(IPPROTO_TCP, TCP_CONGESTION, "reno");
  return result;
}

Socket Socket::listen_on(const HostPort& address) {
  int error = 0;
  for (const SocketAddress& candidate : resolve_listen_address(address)) {
    Socket result = create_for(candidate);
    result.set_option(IPPROTO_IPV6, IPV6_V6ONLY, 0);  // Overrides net.ipv6.bindv6only.
    if (result.is_open() && result.set_option(SOL_SOCKET, SO_REUSEADDR, 1) &&
        bind(result.descriptor_, candidate.get(), candidate.size) == 0 && listen(result.descriptor_, INT_MAX) == 0) {
      return result;
    }
    error = errno;
    if (error == EADDRINUSE) break;  // Connectors would reach the other process before the next candidate.
  }
  errno = error;
  throw_errno("cannot listen on {}", address.to_string());
}

Socket Socket::connect_to(const SocketAddress& address) {
  Socket result = create_for(address);
  if (!result.is_open() || (connect(result.descriptor_, address.get(), address.size) != 0 && errno != EINPROGRESS)) {
    if (errno == ECONNREFUSED) throw ConnectionFailure(CloseReason::kRefused);
    throw ConnectionFailure(CloseReason::kBroken, std::generic_category().message(errno));
  }
  // A socket connects to itself if the kernel selects the unused destination port as its source port.
  if (result.get_local_address() == address.to_host_port()) throw ConnectionFailure(CloseReason::kRefused);
  return result;
}

Socket::~Socket() {
  if (!is_open()) return;
  set_option(SOL_SOCKET, SO_LINGER, linger{.l_onoff = 1, .l_linger = 0});
  release_close_on_fork_descriptor(descriptor_);
}

Socket Socket::accept_connection() const {
  set_initial_retransmission_timeout(descriptor_);  // For the connections that arrive later.
  return Socket(open_close_on_fork_descriptor(
      [this] { return accept4(descriptor_, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC); }));
}

void Socket::close_orderly(Duration delivery_timeout) {
  set_option(IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(delivery_timeout / 1ms));
  release_close_on_fork_descriptor(std::exchange(descriptor_, -1));
}

void Socket::close_early_on_exit(int rank) {
  const int lowest_descriptor = get_descriptor_table_size() - rank;
  const int copy =
      open_close_on_fork_descriptor([&] { return fcntl(descriptor_, F_DUPFD_CLOEXEC, lowest_descriptor); });
  if (copy >= 0) release_close_on_fork_descriptor(std::exchange(descriptor_, copy));
}

void Socket::set_timeout_factor(uint32_t factor) {
  if (factor == 1) return set_min_retransmission_timeout(descriptor_, kShortRetransmissionTimeout);
  // Linux ignores variation below the minimum, so a minimum above the present margin would keep that from growing.
  const tcp_info info = read_tcp_info(descriptor_);
  const Duration margin = info.tcpi_rto * 1us - info.tcpi_rtt * 1us;
  const Duration max_timeout = std::min<Duration>(factor * kShortRetransmissionTimeout, kLongRetransmissionTimeout);
  set_min_retransmission_timeout(descriptor_, std::clamp(margin, kShortRetransmissionTimeout, max_timeout));
  set_option(IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, 0);
}

void Socket::set_long_initial_timeouts(bool is_enabled) { has_long_initial_timeouts = is_enabled; }

void Socket::delay_acknowledgement() { set_option(IPPROTO_TCP, TCP_QUICKACK, 0); }

void Socket::send_acknowledgement() { set_option(IPPROTO_TCP, TCP_QUICKACK, 1); }

size_t Socket::receive_bytes(const ReceiveRegions& regions) const {
  std::array<iovec, 2> vectors = {
      {{regions.first.data(), regions.first.size()}, {regions.second.data(), regions.second.size()}}};
  msghdr message{.msg_iov = vectors.data(), .msg_iovlen = vectors.size()};
  const ssize_t size = regions.first.empty() ? recv(descriptor_, regions.second.data(), regions.second.size(), 0)
                                             : recvmsg(descriptor_, &message, 0);
  if (size > 0) {
    thread_transferred_bytes += size;
    return size;
  }
  if (size < 0 && errno == EAGAIN) return 0;
  // A socket reports its error once: after a failed send, a reset reads like FIN. EPIPE means that FIN came first.
  const int error = size < 0 ? errno : send_error_;
  if (error == 0 || error == EPIPE) throw ConnectionFailure(CloseReason::kOrderly);
  throw ConnectionFailure(error == ECONNREFUSED ? CloseReason::kRefused : CloseReason::kBroken);
}

ssize_t Socket::send_buffers(std::span<const Buffer> buffers, int flags) const {
  if (buffers.size() == 1) return send(descriptor_, buffers[0].data(), buffers[0].size(), flags);
  std::array<iovec, IOV_MAX> vectors;
  std::ranges::transform(buffers, vectors.begin(),
                         [](const Buffer& buffer) { return iovec{buffer.data(), buffer.size()}; });
  const msghdr message{.msg_iov = vectors.data(), .msg_iovlen = buffers.size()};
  return sendmsg(descriptor_, &message, flags);
}

void Socket::send_queued(SendQueue& queue, bool has_more) {
  const int flags = MSG_NOSIGNAL | (has_more ? MSG_MORE : 0);
  while (!queue.empty() && send_error_ == 0) {
    const size_t buffer_count = queue.get_buffers().size();
    const size_t batch_count = std::min<size_t>(buffer_count, IOV_MAX);
    if (const ssize_t size = send_buffers(queue.get_buffers().first(batch_count), flags); size >= 0) {
      thread_transferred_bytes += size;
      process_sent_bytes.fetch_add(size, std::memory_order_relaxed);
      queue.consume_bytes(size);
      if (queue.get_buffers().size() > buffer_count - batch_count) return;  // The socket is full.
    } else if (errno == EAGAIN) {
      return;
    } else {
      send_error_ = errno;
      shutdown(descriptor_, SHUT_RD);  // Makes the socket readable, and sends nothing.
    }
  }
  queue.consume_bytes(queue.get_byte_count());
}

uint64_t Socket::get_thread_transferred_bytes() { return thread_transferred_bytes; }

uint64_t Socket::get_process_sent_bytes() { return process_sent_bytes.load(std::memory_order_relaxed); }

DeliveryState Socket::get_delivery_state() const {
  int output_bytes = 0;
  ioctl(descriptor_, SIOCOUTQ, &output_bytes);
  if (output_bytes == 0) return {};
  const tcp_info info = read_tcp_info(descriptor_);
  // A peer that merely does not read answers the probes of its full window, though at a limited rate.
  return {.unacknowledged_bytes = static_cast<size_t>(output_bytes),
          .is_retransmitting = info.tcpi_retransmits > 0 || info.tcpi_probes > 1,
          .acknowledgement_age = info.tcpi_last_ack_recv * 1ms,
          .round_trip = info.tcpi_rtt * 1us};
}

Duration Socket::get_queueing_delay() const {
  const tcp_info info = read_tcp_info(descriptor_);
  return info.tcpi_unacked < 2 ? Duration{} : (info.tcpi_rtt - std::min(info.tcpi_rtt, info.tcpi_min_rtt)) * 1us;
}

PathStatistics Socket::get_path_statistics() const {
  const tcp_info info = read_tcp_info(descriptor_);
  return {info.tcpi_data_segs_out, info.tcpi_total_retrans - info.tcpi_dsack_dups, info.tcpi_rtt * 1us,
          info.tcpi_notsent_bytes, info.tcpi_bytes_received};
}

HostPort Socket::get_local_address() const {
  SocketAddress address;
  getsockname(descriptor_, address.get(), &address.size);
  return address.to_host_port();
}

HostPort Socket::get_peer_address() const {
  SocketAddress address;
  getpeername(descriptor_, address.get(), &address.size);
  return address.to_host_port();
}

}  // namespace chainps
