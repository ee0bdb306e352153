#pragma once

#include <set>
#include <utility>
#include <vector>

#include "chainps/future.h"
#include "session/request_group.h"

namespace chainps {

/// A call that succeeds when all its requests have, and fails with the first that fails.
class RangeCall : public RequestGroup {
 public:
  /// `completion` may destroy the call.
  RangeCall(Router& router, Completion completion) : RequestGroup(router), completion_(std::move(completion)) {}

  /// Completes at once if there is nothing to send.
  void start();

 private:
  virtual void send_requests() = 0;
  /// May send further requests.
  virtual void handle_success(const Reply& /*reply*/) {}
  /// Called when no request is pending. After false, the call has sent further requests, or calls start() again.
  virtual bool try_complete() { return true; }

  void handle_reply(const Reply& reply) final;
  void finish_if_idle(const Status& status);

  Completion completion_;
};

/// Sends a fixed list of requests.
class BatchCall final : public RangeCall {
 public:
  BatchCall(Router& router, Completion completion, std::vector<Buffer> requests)
      : RangeCall(router, std::move(completion)), requests_(std::move(requests)) {}

 private:
  void send_requests() override;

  std::vector<Buffer> requests_;
};

/// The fragments that some overwrites must follow: those in their ranges, for their tables.
struct BarrierScope {
  std::set<Arc> arcs;
  std::set<TableId> tables;  // Empty: all.

  void add_fragment(const Buffer& fragment);
};

/// Polls ranges until each fragment in `scope` that was staged before the call is applied or dropped. With tables, it
/// may ignore the fragments that BarrierRequest does not cover.
class BarrierCall final : public RangeCall {
 public:
  BarrierCall(Router& router, Completion completion, BarrierScope scope = {.arcs = std::set{Arc{}}})
      : RangeCall(router, std::move(completion)), scope_(std::move(scope)) {}

 private:
  void send_requests() override;
  void handle_success(const Reply& reply) override;
  [[nodiscard]] Buffer build_barrier(const RequestHeader& header) const;

  BarrierScope scope_;
};

}  // namespace chainps
