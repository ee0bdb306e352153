#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "chainps/future.h"
#include "session/known_tables.h"

namespace chainps {

enum class CallId : uint64_t;
struct PushGuard;

/// What the threads of a client share about one call.
struct CallState {
  // Constant once the call is submitted.
  uint64_t step = 0;                    // Nonzero only for a push.
  std::optional<uint64_t> fingerprint;  // Of a push's arguments. Unknown for the push of an earlier process.
  size_t byte_count = 0;                // Counts against ClientOptions::max_pending_bytes.
  bool is_flush = false;
  bool has_default_step = false;
  std::shared_ptr<PushGuard> guard;
  ScaledParts scaled_parts;             // The I/O thread takes them.
  std::shared_ptr<CallState> original;  // For the repeat of a push that has a completion of its own.

  // Written by StepTracker, under the client's mutex.
  bool is_blocking = false;  // A call that submitted or repeated the push waits for it, or is about to.
  uint32_t waiter_count = 0;
  uint64_t report_count = 0;                                  // How often the caller has received the outcome.
  bool is_aborted = false;                                    // The push has completed without a commit.
  std::vector<std::shared_ptr<CallState>> reported_failures;  // For a flush, the pushes whose errors `status` has.

  // Written by the I/O thread, under the client's mutex.
  Status status;
  bool is_ready = false;

  // Written by the I/O thread before it completes the call.
  uint64_t common_step = 0;  // Of all ranks of a shared session. It may exceed a default `step`.

  // Used only by the I/O thread.
  CallId id{};
  std::vector<Completion> completions;

  [[nodiscard]] bool is_push() const { return step != 0; }
  /// For a push that has completed.
  [[nodiscard]] uint64_t get_final_step() const { return std::max(step, common_step); }
};

}  // namespace chainps
