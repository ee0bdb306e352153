#pragma once

#include <map>
#include <vector>

#include "chain/push_queue.h"

namespace chainps {

/// Admits the small fragments of clients of protocol version 4, which the small PushQueue has no space for.
///
/// Such a client has no window: it sends all its pending pushes at once, and repeats each refused fragment within
/// 300 ms, which would fill the links. It also states no start time for a small fragment. Therefore:
///
///  1. A worker's oldest push bypasses the PushQueue, and its pipelined ones do so up to a lower limit.
///  2. Of any other pipelined fragment, only the header is kept. The payload is requested once there is space, or once
///     its push is the worker's oldest. ClientRegistry::report_queue_delay() prevents duplicates meanwhile.
///  3. Once the bypass is full, the oldest pushes enter the PushQueue with an estimated start time.
class UnorderedFragmentQueue {
 public:
  UnorderedFragmentQueue(const ServerContext& server, const RangeLog& log, const ReplyPath& replies,
                         QueueBypass& bypass, PushQueue& ordered_queue)
      : server_(server), log_(log), replies_(replies), bypass_(bypass), ordered_queue_(ordered_queue) {}

  [[nodiscard]] bool is_unordered(const RequestHeader& small_fragment) const;
  /// Head only, after SYNC.
  void submit_fragment(Buffer fragment);
  void refuse_waiting_fragments();
  [[nodiscard]] bool is_empty() const { return workers_.empty(); }

 private:
  struct DiscardedFragment {
    RequestHeader header;
    size_t byte_count = 0;
    TimePoint arrival_time;  // Of its first transmission.
    std::optional<TimePoint> request_time;
  };

  struct Worker {
    std::vector<DiscardedFragment> fragments;  // In sequence order.
    TimePoint progress_time;                   // When it last had a fragment on its way or staged.
    uint64_t ordered_sequence = 0;             // Of its last push that has entered the PushQueue.
    Duration estimated_start_time{};           // Of that push.
  };

  /// Removes the header of any earlier transmission, and returns it.
  std::optional<DiscardedFragment> take_earlier_transmission(Worker& worker, const RequestHeader& header);
  DiscardedFragment take_fragment(Worker& worker, size_t index);
  void refuse_fragments(Worker& worker);
  void request_fragment(DiscardedFragment& fragment);
  /// Returns the start time with which the push of `header` enters the PushQueue.
  Duration assign_start_time(Worker& worker, const RequestHeader& header) const;
  /// The bytes in the bypass, and those of the requested fragments.
  [[nodiscard]] uint64_t count_reserved_bytes() const;
  /// Whether an uncommitted push before that of `fragment` has a fragment on this range.
  [[nodiscard]] bool has_predecessor(const Worker& worker, const RequestHeader& fragment) const;
  /// Requests the first fragment of `worker` if no commit is needed, or none will arrive, before it.
  void advance_worker(Worker& worker, uint64_t limit_bytes);
  void request_fragments();

  const ServerContext& server_;
  const RangeLog& log_;
  const ReplyPath& replies_;
  QueueBypass& bypass_;
  PushQueue& ordered_queue_;
  std::map<std::pair<WorkerId, Ballot>, Worker> workers_;
  size_t fragment_count_ = 0;
  uint64_t requested_bytes_ = 0;
  Timer poll_timer_{server_.transport, [this] { request_fragments(); }};
};

}  // namespace chainps
