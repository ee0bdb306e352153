#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <utility>

#include "chainps/status.h"

namespace chainps {

struct CallState;
class ClientCore;

/// The limit on the time for which one call blocks. nullopt selects ClientOptions::timeout.
using Timeout = std::optional<std::chrono::nanoseconds>;

/// Receives the final outcome of an asynchronous call, exactly once, on the I/O thread, before its future is ready.
/// It may start asynchronous calls, and must neither block nor throw.
using Completion = std::function<void(const Status&)>;

/// The outcome of an asynchronous call. Copies refer to the same call, are thread-safe and may outlive the client.
/// Destroying a future does not cancel its call.
class Future {
 public:
  Future(std::shared_ptr<ClientCore> core, std::shared_ptr<CallState> call)
      : core_(std::move(core)), call_(std::move(call)) {}

  [[nodiscard]] bool is_ready() const;
  /// Returns the step of a push, and 0 for any other call.
  [[nodiscard]] uint64_t get_step() const;
  /// For ShardLease: returns kOk unless this is a push that has completed without effect. A flush still reports that.
  [[nodiscard]] StatusCode get_failure_code() const;

  /// Returns when the call has succeeded, and throws Error if it has failed. After `timeout` it throws kTimeout (for a
  /// push, PushTimeoutError); the call continues, and may be awaited again.
  void wait(Timeout timeout = {}) const;
  /// Ends the call with kCancelled unless it has completed. Once this returns, a pull's output is never written.
  /// Does nothing to a push, whose outcome only the cluster decides.
  void cancel() const;
  /// For language bindings: the result of the latest call for this push did not reach the caller, because an
  /// asynchronous exception replaced it. The client then treats the push like one that timed out.
  void mark_interrupted() const;

 private:
  std::shared_ptr<ClientCore> core_;
  std::shared_ptr<CallState> call_;
};

/// A push was not acknowledged in time. It is still in flight, and is applied once or not at all. Until its future is
/// awaited or the push is retried with its step, the client refuses pushes without a step.
class PushTimeoutError : public Error {
 public:
  PushTimeoutError(const std::string& message, Future future)
      : Error(StatusCode::kTimeout, message), future_(std::move(future)) {}

  [[nodiscard]] uint64_t get_step() const { return future_.get_step(); }
  [[nodiscard]] const Future& get_future() const { return future_; }

 private:
  Future future_;
};

}  // namespace chainps
