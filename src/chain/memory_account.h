#pragma once

#include <algorithm>
#include <cstdint>

#include "chain/server_limits.h"
#include "ring/cluster_map.h"
#include "rows/memory_source.h"

namespace chainps {

/// The part of a server's MemoryAccount that one range may take. A range has the lowest share of its participants.
struct MemoryShare {
  static constexpr uint64_t kNoLimit = UINT64_MAX;

  /// For each kind of pending request: small fragments, large fragments, those that wait, and all other requests.
  uint64_t pending_bytes = kNoLimit;
  /// For the one push that is staged beyond `pending_bytes`. A larger one is refused.
  uint64_t push_bytes = kNoLimit;

  [[nodiscard]] MemoryShare intersect(const MemoryShare& other) const {
    return {std::min(pending_bytes, other.pending_bytes), std::min(push_bytes, other.push_bytes)};
  }
  bool operator==(const MemoryShare&) const = default;
};

/// Divides the memory that a server's rows leave among everything that traffic or a repair can grow.
///
/// Invariant: the server stays below its **ceiling**, which is --memory-limit plus a quarter, the **headroom**. Servers
/// fill at the same rate, so they would be killed together, and replication would not help. No queue or log therefore
/// has a limit of its own: each gets a fraction of the **spare** memory, which is the ceiling less the rows, the pages
/// that are prefaulted or reserved for them, and the gaps between them. As the spare memory shrinks, replay logs are
/// dropped first, then joiner logs spill to disk, and the heads slow the workers down. No share falls to 0, and a
/// spilled log needs none, so a repair and the oldest push always proceed.
///
/// The limits count the bytes of frames, but a frame keeps its whole block allocated. The fractions leave a margin for
/// that, and fall further once the measured blocks exceed half of the spare memory.
///
/// Each thread has its own object, which reads the counters of the whole server and takes an equal part of the result.
class MemoryAccount {
 public:
  MemoryAccount(const MemorySource& memory, const ServerLimits& limits, uint32_t thread_count)
      : memory_(memory), limits_(limits), thread_count_(std::max(thread_count, 1U)) {
    update_budgets();
  }

  void adopt_map(const ClusterMap& map, ServerId server);
  /// Call it on each tick.
  void update_budgets();

  /// The fraction of this server's rows, and so of its traffic, that belongs to its replica of `arc`.
  [[nodiscard]] double get_weight(const Arc& arc) const {
    return arc.get_share() / std::max(arc.get_share(), ring_share_);
  }
  [[nodiscard]] MemoryShare get_range_share(const Arc& arc) const;
  /// Per thread: beyond it, joiner logs spill to the data directory.
  [[nodiscard]] size_t get_joiner_log_budget() const { return std::min(log_bytes_, limits_.joiner_log_bytes); }
  /// Per thread: beyond it, replay logs are dropped. They yield to `joiner_log_bytes` well before those spill.
  [[nodiscard]] size_t get_replay_log_budget(size_t joiner_log_bytes) const {
    return std::min(log_bytes_ / 2 - std::min(log_bytes_ / 2, joiner_log_bytes), limits_.replay_log_bytes);
  }
  /// Per thread: the replies that wait for all its clients.
  [[nodiscard]] size_t get_reply_budget() const { return std::min(thread_bytes_, 8 * limits_.client_queue_bytes); }
  /// The requests and replies that wait on one chain link, beside its entries.
  [[nodiscard]] size_t get_relay_budget() const { return std::min(thread_bytes_ / 4, limits_.client_queue_bytes); }
  /// The frames that wait for one other thread.
  [[nodiscard]] size_t get_sibling_budget() const {
    return std::min(thread_bytes_ / thread_count_, limits_.retained_bytes);
  }
  /// Per server: the requests that its clients' connections have only partly received.
  [[nodiscard]] size_t get_partial_request_budget() const { return partial_request_bytes_; }
  /// Whether the measured blocks take nearly all of the spare memory.
  [[nodiscard]] bool is_exhausted() const { return is_exhausted_; }

 private:
  const MemorySource& memory_;
  const ServerLimits& limits_;
  uint32_t thread_count_;
  double ring_share_ = 0;  // Of the ranges in which the server is a participant.
  MemoryShare server_share_;
  size_t log_bytes_ = 0;
  size_t thread_bytes_ = 0;
  size_t partial_request_bytes_ = 0;
  bool is_exhausted_ = false;
};

}  // namespace chainps
