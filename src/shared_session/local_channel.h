#pragma once

#include <deque>
#include <functional>
#include <string>
#include <vector>

#include "net/event_loop.h"
#include "wire/codec.h"

namespace chainps {

/// A non-blocking Unix stream socket that no child process inherits, so its peer sees it close when this process ends.
/// Names are in Linux's abstract namespace, which leaves no file behind. The methods throw an Error.
class LocalSocket {
 public:
  /// Returns a closed socket if another process listens under `name`.
  static LocalSocket listen_on(const std::string& name);
  /// Returns a closed socket unless a process accepts connections under `name`.
  static LocalSocket connect_to(const std::string& name);

  LocalSocket() = default;
  LocalSocket(LocalSocket&& other) noexcept : descriptor_(std::exchange(other.descriptor_, -1)) {}
  LocalSocket& operator=(LocalSocket other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~LocalSocket();

  /// Returns a closed socket if no connection is waiting.
  [[nodiscard]] LocalSocket accept_connection() const;
  /// The abstract namespace has no permissions, so each end must check this before it sends anything.
  [[nodiscard]] bool is_peer_same_user() const;
  /// The name of the connecting end, which the kernel has selected, as seen by that end and by the accepting one.
  [[nodiscard]] std::string get_local_name() const;
  [[nodiscard]] std::string get_peer_name() const;
  [[nodiscard]] bool is_open() const { return descriptor_ >= 0; }
  [[nodiscard]] int get_descriptor() const { return descriptor_; }

 private:
  explicit LocalSocket(int descriptor) : descriptor_(descriptor) {}
  static LocalSocket create_socket();

  int descriptor_ = -1;
};

/// Exchanges messages of any size, each with an optional descriptor, on an event loop.
class LocalChannel {
 public:
  /// `handle_message` may throw an Error, which closes the channel. `handle_close` then receives its message, and an
  /// empty one if the peer has closed. Neither may destroy the channel.
  LocalChannel(EventLoop& loop, LocalSocket socket, std::function<void(std::span<const std::byte>)> handle_message,
               std::function<void(const std::string& cause)> handle_close);
  ~LocalChannel() { close_socket(); }
  LocalChannel(const LocalChannel&) = delete;
  LocalChannel& operator=(const LocalChannel&) = delete;

  /// Does nothing once the channel is closed. A failure shows as a close, after the messages that the peer has sent.
  template <class Message>
  void send_message(const Message& message, FileDescriptor descriptor = {}) {
    const uint64_t size = get_encoded_size(message);
    Buffer bytes = Buffer::allocate(sizeof(size) + size);
    encode_value(size, bytes.data());
    encode_value(message, bytes.data() + sizeof(size));
    send_bytes(std::move(bytes), std::move(descriptor));
  }
  /// Returns the oldest received descriptor, which arrives no later than its message. Throws an Error without one.
  FileDescriptor take_descriptor();
  /// Calls no handler.
  void close_socket();
  [[nodiscard]] bool is_open() const { return socket_.is_open(); }

 private:
  struct Output {
    Buffer bytes;  // Those that are not sent yet.
    FileDescriptor descriptor;
  };

  void send_bytes(Buffer bytes, FileDescriptor descriptor);
  void flush_output();
  void handle_events();
  /// Returns false at the end of the stream.
  bool receive_bytes();
  void dispatch_messages();

  EventLoop& loop_;
  LocalSocket socket_;
  std::function<void(std::span<const std::byte>)> handle_message_;
  std::function<void(const std::string&)> handle_close_;
  EventLoop::WatchId watch_;
  std::deque<Output> output_;
  bool is_awaiting_space_ = false;
  std::vector<std::byte> input_;
  std::deque<FileDescriptor> descriptors_;
};

/// Throws an Error if `bytes` is malformed.
template <class Message>
Message decode_local_message(std::span<const std::byte> bytes) {
  std::optional<Message> message = decode_value<Message>(bytes);
  if (!message) throw_error(StatusCode::kInvalidArgument, "a message of {} bytes is malformed", bytes.size());
  return *std::move(message);
}

}  // namespace chainps
