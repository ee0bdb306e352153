#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <vector>

#include "session/request_group.h"

namespace chainps {

/// Makes pushes conditional on the values of one row, such as a lease.
///
/// Invariant: a guarded push is sent only under a ballot under which the row was read with its expected values. Whoever
/// changes the row and then recovers the worker's session has therefore decided all pushes with that guard, and no
/// others: the worker resends the rest after its own recovery. A push whose guard is violated becomes an empty push.
struct PushGuard {
  TableId table{};
  uint64_t id = 0;
  std::vector<float> expected_values;  // Each must be exact in bfloat16.
  std::atomic<bool> is_violated = false;
};

/// Reads the rows of a session's guards, once per ballot while its pushes have the same guard.
class GuardVerifier final : private RequestGroup {
 public:
  /// `handler` is called when a read has ended.
  GuardVerifier(Router& router, std::function<void(const Status&)> handler)
      : RequestGroup(router), handler_(std::move(handler)) {}

  /// Whether `guard` is violated, or has been verified since the last reset().
  [[nodiscard]] bool is_decided(const std::shared_ptr<PushGuard>& guard) const;
  /// Does nothing during another read.
  void start_verification(const std::shared_ptr<PushGuard>& guard);
  void reset();

 private:
  void handle_reply(const Reply& reply) override;

  std::function<void(const Status&)> handler_;
  std::shared_ptr<PushGuard> guard_;  // Is being read, or has been verified.
};

}  // namespace chainps
