#pragma once

#include <functional>
#include <map>
#include <optional>

#include "chain/server_context.h"

namespace chainps {

/// Keeps the pushes of a range within the disk space of its members. See DiskBudget. Each member reports the lowest
/// LogPersistence::get_push_limit() of itself and its successors to its predecessor, and the head enforces it.
///
/// Beyond the limit, large pushes are admitted one at a time, and the others get RETRY. A push needs all its ranges, so
/// two that each held one range would wait for each other forever. Invariant: every head prefers the same push, that
/// with the lowest sequence and worker id, and admits it at the latest when the current push has stalled.
class DiskAdmission {
 public:
  static constexpr uint64_t kNoLimit = UINT64_MAX;

  DiskAdmission(const ServerContext& server, const RangeLog& log) : server_(server), log_(log) {}

  /// Head only. Returns false if `fragment` gets RETRY. `held_bytes` are admitted, but not in the log yet.
  bool try_admit_fragment(const Buffer& fragment, size_t held_bytes);

  void set_downstream_limit(uint64_t limit_bytes) { downstream_limit_bytes_ = limit_bytes; }
  /// Returns the limit if it differs from the previous report.
  std::optional<uint64_t> take_report();
  /// Both ends of a link start each connection without a limit.
  void reset_report() { reported_limit_bytes_ = kNoLimit; }

 private:
  using PushKey = std::pair<uint64_t, WorkerId>;  // The sequence, and the worker.

  [[nodiscard]] uint64_t get_limit_bytes() const;
  /// Whether the log retains or has staged a large fragment of a push that `is_match`.
  [[nodiscard]] bool has_pending_push(const std::function<bool(const PushKey&)>& is_match) const;
  /// Whether `push` may replace `current_push_`.
  [[nodiscard]] bool is_next_push(const PushKey& push) const;

  const ServerContext& server_;
  const RangeLog& log_;
  uint64_t downstream_limit_bytes_ = kNoLimit;
  uint64_t reported_limit_bytes_ = kNoLimit;
  std::map<PushKey, TimePoint> refusal_times_;
  PushKey current_push_;         // The last that was admitted beyond the limit.
  TimePoint current_push_time_;  // Of its last request.
};

}  // namespace chainps
