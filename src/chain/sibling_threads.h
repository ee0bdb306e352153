#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "base/ids.h"
#include "wire/transport.h"

namespace chainps {

/// Tells the other threads of a server that a client is connected to the sender and alive, or no longer connected.
struct ClientEvent {
  ClientId client{};
  uint32_t thread_index = 0;
  bool is_connected = false;
  uint32_t protocol_version = 0;
  /// If it is set, the event says only this: see ClientRegistry::report_queue_delay().
  std::optional<Duration> queue_delay;
};

/// A frame between a manager and a thread other than 0. See node/manager_channels.h.
struct RelayedManagerFrame {
  ConnectionId channel{};  // Without a connection, `frame` is the thread's report for all managers.
  Buffer frame;
  TimePoint post_time;
};

/// The requests, commit notices and replies that one loop iteration passes to another thread of the server.
struct FrameBatch {
  std::vector<ClientEvent> client_events;  // They take effect before `frames`, whose replies need them.
  std::vector<Buffer> frames;
  std::shared_ptr<void> receipt;  // Its destruction tells the sender that the frames have been handled.
  std::optional<RelayedManagerFrame> manager_frame;
};

/// Makes the thread `thread_index` call ServerNode::handle_sibling_frames(), in the order of posting.
using BatchPoster = std::function<void(uint32_t thread_index, FrameBatch batch)>;

/// One thread's bounded queues to the other threads of its server.
class SiblingThreads {
 public:
  SiblingThreads(Transport& transport, uint32_t thread_count, size_t queue_limit_bytes, BatchPoster post_batch);

  /// Returns false if the thread does not exist, or has more than `queue_limit_bytes` from this one to handle.
  bool try_send_frame(uint32_t thread_index, const Buffer& frame);
  /// Invariant: no reply is dropped, because its client would wait for a timeout. One with rows becomes a RETRY if the
  /// queue is full.
  void send_reply(uint32_t thread_index, const Buffer& reply);
  [[nodiscard]] bool is_congested(uint32_t thread_index) const;
  void set_queue_limit(size_t byte_count) { queue_limit_bytes_ = byte_count; }
  /// Sends `event` to every thread but its own. No limit applies, because a lost event would never be repeated.
  void broadcast_event(const ClientEvent& event);

 private:
  struct Queue {
    std::vector<ClientEvent> unposted_events;
    std::vector<Buffer> unposted_frames;
    size_t unposted_bytes = 0;
    std::shared_ptr<std::atomic<size_t>> posted_bytes = std::make_shared<std::atomic<size_t>>();
  };

  void queue_frame(Queue& queue, const Buffer& frame);
  void post_batches();

  std::vector<Queue> queues_;
  size_t queue_limit_bytes_;
  BatchPoster post_batch_;
  Timer timer_;
};

}  // namespace chainps
