#pragma once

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

/// Polls the ranges in `arcs` until each fragment that was staged there before the call is applied or dropped.
class BarrierCall final : public RangeCall {
 public:
  BarrierCall(Router& router, Completion completion, std::vector<Arc> arcs = {Arc{}})
      : RangeCall(router, std::move(completion)), arcs_(std::move(arcs)) {}

 private:
  void send_requests() override;
  void handle_success(const Reply& reply) override;

  std::vector<Arc> arcs_;
};

}  // namespace chainps
