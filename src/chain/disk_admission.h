#pragma once

#include <array>
#include <optional>

#include "chain/push_limit.h"
#include "chain/push_queue.h"
#include "chain/unordered_fragment_queue.h"

namespace chainps {

/// Keeps the pushes of a range within the disk space and the memory of its participants: see DiskBudget and
/// MemoryAccount. Each member reports the lowest PushLimit of itself and its successors to its predecessor, and the
/// head enforces it. Small and large fragments each have a PushQueue, so that a large push delays no small one.
class DiskAdmission {
 public:
  static constexpr uint64_t kNoLimit = MemoryShare::kNoLimit;

  DiskAdmission(const ServerContext& server, const RangeLog& log, const ReplyPath& replies, MemoryAdmission& next_stage)
      : server_(server),
        log_(log),
        replies_(replies),
        next_stage_(next_stage),
        small_queue_(server, log, replies, next_stage, bypass_, RequestClass::kSmallFragment,
                     [this] { return compute_queue_limits(get_memory_share().pending_bytes, kNoLimit); }),
        large_queue_(server, log, replies, next_stage, bypass_, RequestClass::kLargeFragment,
                     [this] { return compute_queue_limits(get_large_push_share(), get_disk_limit()); }) {}

  /// Head only, after SYNC. Passes the valid `request` to the next stage or answers RETRY, now or later.
  void submit_request(Buffer request);
  void refuse_waiting_fragments();
  void handle_tick();
  [[nodiscard]] bool has_waiting_fragments() const {
    return small_queue_.has_waiting_fragments() || large_queue_.has_waiting_fragments();
  }
  [[nodiscard]] std::array<const PushQueue*, 2> get_queues() const { return {&small_queue_, &large_queue_}; }

  /// The lowest of this member and those after it.
  [[nodiscard]] MemoryShare get_memory_share() const { return own_share_.intersect(downstream_limit_.memory); }
  [[nodiscard]] PushLimit get_limit() const { return {get_disk_limit(), get_memory_share()}; }
  void set_downstream_limit(const PushLimit& limit) { downstream_limit_ = limit; }

 private:
  [[nodiscard]] uint64_t get_disk_limit() const;
  [[nodiscard]] uint64_t get_large_push_share() const;
  [[nodiscard]] PushQueue::Limits compute_queue_limits(uint64_t memory_bytes, uint64_t disk_bytes) const;
  /// Whether the disks have space for `fragment`, which is small or is applied on arrival.
  [[nodiscard]] bool has_disk_space(const RequestHeader& fragment) const;

  const ServerContext& server_;
  const RangeLog& log_;
  const ReplyPath& replies_;
  MemoryAdmission& next_stage_;
  // These two are updated on each tick.
  double weight_ = server_.account.get_weight(replies_.get_arc());
  MemoryShare own_share_ = server_.account.get_range_share(replies_.get_arc());
  PushLimit downstream_limit_;
  QueueBypass bypass_{server_.transport, log_};
  PushQueue small_queue_;
  PushQueue large_queue_;
  UnorderedFragmentQueue unordered_queue_{server_, log_, replies_, bypass_, small_queue_};
};

}  // namespace chainps
