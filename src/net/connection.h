#pragma once

#include "net/acknowledgement_policy.h"
#include "net/channel.h"
#include "net/frame_reader.h"
#include "net/poller.h"
#include "net/stall_detector.h"

namespace chainps {

/// Moves frames between a channel and a handler. Its id is its token in the poller.
class Connection {
 public:
  Connection(ConnectionId id, ConnectionHandler& handler, Poller& poller, ReceiveArena& arena)
      : id_(id), handler_(&handler), poller_(&poller), reader_(arena) {}

  /// Returns false if the poller cannot watch the socket.
  [[nodiscard]] bool attach_channel(Channel channel);
  /// Stops all input and output, even from inside the handler. The result is closed if no channel was attached.
  Socket detach_socket();
  /// These two move an open connection to another loop, with its unsent bytes and its incomplete frame.
  void leave_loop() { poller_->remove_descriptor(channel_.socket.get_descriptor()); }
  [[nodiscard]] bool join_loop(ConnectionHandler& handler, Poller& poller, ReceiveArena& arena);

  /// Passes frames to the handler until the socket is drained or about `byte_budget` bytes are read. Returns the
  /// number of bytes read, and throws a ConnectionFailure.
  size_t receive_frames(size_t byte_budget);
  /// Returns true if the caller must schedule flush_frames(), or flush_due_frames() for a chain link.
  [[nodiscard]] bool send_frames(std::span<Buffer> frames, Duration write_interval);
  /// Writes what the socket accepts, and watches for EPOLLOUT while anything remains.
  void flush_frames();
  /// Flushes a chain link unless all its frames may wait. Returns when to call it again, or TimePoint::max().
  [[nodiscard]] TimePoint flush_due_frames(TimePoint now);

  void expect_input() { stall_detector_.expect_input(); }
  /// Call it every StallDetector::kCheckInterval while is_waiting_for_peer().
  [[nodiscard]] bool detect_stall() {
    return is_open() && (stall_detector_.detect_stall(channel_.socket, timeout_factor_) || detect_withheld_memory());
  }
  [[nodiscard]] bool is_waiting_for_peer() const {
    return stall_detector_.is_waiting() || get_queued_bytes() > 0 || reader_.has_partial_frame();
  }

  void set_send_mode(SendMode mode);
  void set_timeout_factor(uint32_t factor);
  [[nodiscard]] bool is_chain_link() const { return send_mode_ == SendMode::kChainLink; }
  [[nodiscard]] bool is_open() const { return channel_.socket.is_open(); }
  [[nodiscard]] size_t get_queued_bytes() const { return queue_.get_byte_count() + channel_.get_unsent_bytes(); }
  [[nodiscard]] PathStatistics get_path_statistics() const { return channel_.socket.get_path_statistics(); }
  [[nodiscard]] uint32_t get_protocol_version() const { return channel_.protocol_version; }
  [[nodiscard]] ConnectionHandler& get_handler() const { return *handler_; }
  [[nodiscard]] ConnectionId get_id() const { return id_; }

 private:
  /// Whether the peer has long neither finished a frame nor read its replies, while other peers need that memory.
  [[nodiscard]] bool detect_withheld_memory();
  /// These are both false for a chain link, whose steady traffic needs no control of its ACKs.
  [[nodiscard]] bool sends_requests() const { return !is_chain_link() && channel_.role == ConnectionRole::kConnector; }
  [[nodiscard]] bool sends_replies() const { return !is_chain_link() && channel_.role == ConnectionRole::kAcceptor; }

  ConnectionId id_;
  ConnectionHandler* handler_;
  Poller* poller_;
  Channel channel_;
  SendMode send_mode_ = SendMode::kBatched;
  uint32_t timeout_factor_ = 1;
  bool is_socket_full_ = false;
  TimePoint write_time_;                         // Of a chain link's last write.
  TimePoint write_deadline_ = TimePoint::max();  // The earliest of the queued frames.
  Duration congested_write_interval_{};
  // The stall checks since a partial frame, and since the queued output, last made progress.
  uint32_t input_check_count_ = 0;
  uint32_t output_check_count_ = 0;
  StallDetector stall_detector_;
  AcknowledgementPolicy acknowledgements_;
  NoticeAcknowledgementPolicy notice_acknowledgements_;
  FrameReader reader_;
  SendQueue queue_;
};

}  // namespace chainps
