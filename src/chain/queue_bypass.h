#pragma once

#include <array>
#include <map>
#include <optional>
#include <tuple>
#include <vector>

#include "chain/server_context.h"

namespace chainps {

/// The pushes that a head has admitted out of the order of its PushQueues, and the workers whose pushes may follow.
///
/// Invariant: the queues do not count these bytes against their own limits. Heads may disagree on which pushes bypass
/// them, so a full bypass may hold only incomplete ones. The queues still complete every push, oldest first.
class QueueBypass {
 public:
  /// A payload is late if it arrives this long after its request or, without one, after the start of its push.
  static constexpr Duration kLatePayloadDelay = 250ms;

  struct Sender {
    TimePoint slow_deadline = TimePoint::min();  // Until then it counts as slow.
    bool is_proven = false;       // Its last push in the bypass finished within that delay of its arrival.
    Duration payload_delay{};     // Of its last payload.
    double row_bytes = 0;         // The same.
    uint64_t sequence = 0;        // Of its last push.
    TimePoint push_arrival_time;  // When this head first heard of that.
    TimePoint update_time;
  };

  QueueBypass(const Transport& transport, const RangeLog& log) : transport_(transport), log_(log) {}

  /// Call it just before the head admits `fragment`. At least `push_bytes` are then reserved for its push.
  void add_fragment(const Buffer& fragment, size_t push_bytes);
  void forget_finished_pushes();
  [[nodiscard]] size_t get_bytes(RequestClass request_class) const {
    return byte_counts_[to_underlying(request_class)];
  }
  /// Includes the fragments that its pushes will probably add.
  [[nodiscard]] size_t get_reserved_bytes(RequestClass request_class) const {
    return reserved_byte_counts_[to_underlying(request_class)];
  }
  /// The latest start time among the unfinished pushes.
  [[nodiscard]] Duration get_latest_start_time() const { return latest_start_time_; }

  [[nodiscard]] bool contains_push(const RequestHeader& fragment, RequestClass request_class) const {
    return pushes_.contains({fragment.worker, fragment.sequence, request_class});
  }

  /// Returns the lower of the ages by this server's clock and by the earliest arrival so far, because either may be
  /// skewed.
  Duration measure_push_age(Duration start_time);
  /// A late worker counts as slow for a multiple of `delay`, so a short pause costs it little.
  Sender& record_delay(WorkerId worker, Duration delay);
  /// A staged push has waited this long for other ranges. Its worker may be slow, paused or cut off.
  void record_stall(Duration duration);
  /// Returns null for a worker that has not waited lately.
  [[nodiscard]] const Sender* find_sender(WorkerId worker) const;
  [[nodiscard]] bool has_slow_senders() const { return transport_.get_time() < slow_deadline_; }
  void handle_tick();

 private:
  struct Push {
    Duration start_time{};
    LogIndex last_index{};  // Of its latest fragment.
    size_t byte_count = 0;
    std::vector<std::pair<uint32_t, Arc>> fragments;  // Their indexes and arcs, so that a repeat does not count.
    size_t reserved_bytes = 0;
  };

  const Transport& transport_;
  const RangeLog& log_;
  std::map<std::tuple<WorkerId, uint64_t, RequestClass>, Push> pushes_;  // The number is the sequence.
  std::array<size_t, 2> byte_counts_{};                                  // By class.
  std::array<size_t, 2> reserved_byte_counts_{};
  Duration latest_start_time_{};
  boost::unordered_flat_map<WorkerId, Sender> senders_;
  TimePoint slow_deadline_ = TimePoint::min();     // The latest of all senders and stalls.
  Duration min_arrival_offset_ = Duration::max();  // From a start time to the local time of its arrival.
  TimePoint sender_sweep_time_;
};

}  // namespace chainps
