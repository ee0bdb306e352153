#include "shared_session/local_channel.h"

#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <array>

#include "base/check.h"
#include "net/close_on_fork.h"

namespace chainps {
namespace {

constexpr size_t kLocalReadBytes = 64 * kKiB;

struct AbstractAddress {
  explicit AbstractAddress(const std::string& name) : size(offsetof(sockaddr_un, sun_path) + 1 + name.size()) {
    CHAINPS_CHECK(name.size() < sizeof(address.sun_path));
    name.copy(&address.sun_path[1], name.size());
  }

  [[nodiscard]] const sockaddr* get_pointer() const { return reinterpret_cast<const sockaddr*>(&address); }

  sockaddr_un address{.sun_family = AF_UNIX};
  socklen_t size;
};

/// The ancillary data of one descriptor. The kernel ends a read after each write that has some.
struct alignas(cmsghdr) DescriptorControl {
  std::array<std::byte, CMSG_SPACE(sizeof(int))> bytes{};
};

/// `get_address` is getsockname or getpeername.
std::string read_socket_name(int descriptor, int (*get_address)(int, sockaddr*, socklen_t*)) {
  sockaddr_un address{};
  socklen_t size = sizeof(address);
  if (get_address(descriptor, reinterpret_cast<sockaddr*>(&address), &size) != 0)
    throw_errno("cannot read the name of a Unix socket");
  return {&address.sun_path[0], std::min<size_t>(size, sizeof(address)) - offsetof(sockaddr_un, sun_path)};
}

}  // namespace

LocalSocket LocalSocket::create_socket() {
  LocalSocket result(
      open_close_on_fork_descriptor([] { return socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0); }));
  if (!result.is_open()) throw_errno("cannot create a Unix socket");
  return result;
}

LocalSocket LocalSocket::listen_on(const std::string& name) {
  LocalSocket result = create_socket();
  const AbstractAddress address(name);
  if (bind(result.descriptor_, address.get_pointer(), address.size) == 0 && listen(result.descriptor_, SOMAXCONN) == 0)
    return result;
  if (errno != EADDRINUSE) throw_errno("cannot listen on the Unix socket @{}", name);
  return {};
}

LocalSocket LocalSocket::connect_to(const std::string& name) {
  LocalSocket result = create_socket();
  const AbstractAddress address(name);
  // An address without a name selects an unused one.
  if (bind(result.descriptor_, address.get_pointer(), sizeof(sa_family_t)) != 0)
    throw_errno("cannot bind a Unix socket");
  if (connect(result.descriptor_, address.get_pointer(), address.size) == 0) return result;
  if (errno != ECONNREFUSED && errno != EAGAIN) throw_errno("cannot connect to the Unix socket @{}", name);
  return {};
}

LocalSocket::~LocalSocket() {
  if (is_open()) release_close_on_fork_descriptor(descriptor_);
}

LocalSocket LocalSocket::accept_connection() const {
  LocalSocket result(open_close_on_fork_descriptor(
      [this] { return accept4(descriptor_, nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC); }));
  if (!result.is_open() && errno != EAGAIN && errno != ECONNABORTED) throw_errno("cannot accept on a Unix socket");
  return result;
}

bool LocalSocket::is_peer_same_user() const {
  ucred peer{};
  socklen_t size = sizeof(peer);
  return getsockopt(descriptor_, SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 && peer.uid == geteuid();
}

std::string LocalSocket::get_local_name() const { return read_socket_name(descriptor_, getsockname); }

std::string LocalSocket::get_peer_name() const { return read_socket_name(descriptor_, getpeername); }

LocalChannel::LocalChannel(EventLoop& loop, LocalSocket socket,
                           std::function<void(std::span<const std::byte>)> handle_message,
                           std::function<void(const std::string&)> handle_close)
    : loop_(loop),
      socket_(std::move(socket)),
      handle_message_(std::move(handle_message)),
      handle_close_(std::move(handle_close)),
      watch_(loop.watch_descriptor(socket_.get_descriptor(), [this] { handle_events(); })) {}

void LocalChannel::close_socket() {
  if (!is_open()) return;
  loop_.remove_watch(watch_);
  socket_ = {};
  output_.clear();
  descriptors_.clear();
}

FileDescriptor LocalChannel::take_descriptor() {
  if (descriptors_.empty()) throw_error(StatusCode::kInvalidArgument, "a message lacks its descriptor");
  FileDescriptor descriptor = std::move(descriptors_.front());
  descriptors_.pop_front();
  return descriptor;
}

void LocalChannel::send_bytes(Buffer bytes, FileDescriptor descriptor) {
  if (!is_open()) return;
  output_.push_back({std::move(bytes), std::move(descriptor)});
  if (!is_awaiting_space_) flush_output();
}

void LocalChannel::flush_output() {
  while (!output_.empty()) {
    Output& output = output_.front();
    iovec data{output.bytes.data(), output.bytes.size()};
    msghdr message{.msg_iov = &data, .msg_iovlen = 1};
    DescriptorControl control;
    if (const int descriptor = output.descriptor.get(); descriptor >= 0) {
      message.msg_control = &control;
      message.msg_controllen = sizeof(control);
      cmsghdr* header = CMSG_FIRSTHDR(&message);
      header->cmsg_len = CMSG_LEN(sizeof(descriptor));
      header->cmsg_level = SOL_SOCKET;
      header->cmsg_type = SCM_RIGHTS;
      std::memcpy(CMSG_DATA(header), &descriptor, sizeof(descriptor));
    }
    const ssize_t byte_count = TEMP_FAILURE_RETRY(sendmsg(socket_.get_descriptor(), &message, MSG_NOSIGNAL));
    if (byte_count < 0 && errno == EAGAIN) break;
    if (byte_count < 0) {
      shutdown(socket_.get_descriptor(), SHUT_RDWR);  // Both ends then read to the end of the stream.
      output_.clear();
      break;
    }
    output.descriptor = {};
    output.bytes.remove_prefix(byte_count);
    if (output.bytes.empty()) output_.pop_front();
  }
  if (is_awaiting_space_ != output_.empty()) return;
  is_awaiting_space_ = !output_.empty();
  loop_.set_watch_output(watch_, is_awaiting_space_);
}

void LocalChannel::handle_events() {
  std::string cause;
  try {
    if (is_awaiting_space_) flush_output();
    if (receive_bytes()) return dispatch_messages();
  } catch (const Error& error) {
    cause = error.what();
  }
  close_socket();
  handle_close_(cause);
}

bool LocalChannel::receive_bytes() {
  std::array<std::byte, kLocalReadBytes> buffer;  // NOLINT(*-member-init): recvmsg() fills it.
  iovec data{buffer.data(), buffer.size()};
  DescriptorControl control;
  msghdr message{.msg_iov = &data, .msg_iovlen = 1, .msg_control = &control, .msg_controllen = sizeof(control)};
  const ssize_t byte_count = TEMP_FAILURE_RETRY(recvmsg(socket_.get_descriptor(), &message, MSG_CMSG_CLOEXEC));
  if (byte_count <= 0) return byte_count < 0 && errno == EAGAIN;
  if (const cmsghdr* header = CMSG_FIRSTHDR(&message); header != nullptr && header->cmsg_type == SCM_RIGHTS) {
    int descriptor = -1;
    std::memcpy(&descriptor, CMSG_DATA(header), sizeof(descriptor));
    descriptors_.emplace_back(descriptor);
  }
  if ((message.msg_flags & MSG_CTRUNC) != 0)
    throw_error(StatusCode::kIoError, "cannot receive shared memory: the process has too many open files");
  input_.insert(input_.end(), buffer.begin(), buffer.begin() + byte_count);
  return true;
}

void LocalChannel::dispatch_messages() {
  std::span<const std::byte> rest = input_;
  for (uint64_t size = 0; is_open() && rest.size() >= sizeof(size); rest = rest.subspan(sizeof(size) + size)) {
    std::memcpy(&size, rest.data(), sizeof(size));
    if (size > rest.size() - sizeof(size)) break;
    handle_message_(rest.subspan(sizeof(size), size));
  }
  input_.erase(input_.begin(), input_.end() - std::ssize(rest));
  if (input_.empty() && input_.capacity() > 2 * kLocalReadBytes) input_.shrink_to_fit();
}

}  // namespace chainps
