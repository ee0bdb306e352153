#pragma once

#include <array>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "chainps/client.h"

// Numbers the pushes of a batch, for C++ leases and for the queues and jobs of Python. See journal/push-offsets.md.
namespace chainps {

/// The nth push of a batch has the offset `n * kOffsetsPerPush`, and the writes to parameters after it have the
/// following ones. Whether a write changes anything can depend on the rows, so writes must not shift the pushes.
inline constexpr uint64_t kOffsetsPerPush = 1'000'000;
inline constexpr uint64_t kOffsetsPerBatch = 1'000'000 * kOffsetsPerPush;
inline constexpr size_t kMaxFailedPushesCount = 64;

/// Consecutive pushes of a batch that have failed in the same way.
struct FailedPushes {
  uint64_t first_offset = 0;
  uint64_t last_offset = 0;
  StatusCode code = StatusCode::kOk;
  uint32_t is_submitted = 0;  // If so, an asynchronous call has returned a future, and not thrown.

  bool operator==(const FailedPushes&) const = default;
};

/// What has become of one call that pushes.
class PushAttempt {
 public:
  /// Calls `push` with options through which this object learns the outcome.
  template <class Push>
  auto run_push(PushOptions options, const Push& push) {
    options.handle_submission = [this, handler = std::move(options.handle_submission)](const Future& future) {
      future_ = future;
      if (handler) handler(future);
    };
    return record_error([&] { return push(options); });
  }
  /// Calls `write`, which takes no step and so has no future. After a timeout it may still be applied.
  void run_write_without_step(const std::function<void()>& write);

  [[nodiscard]] const std::optional<Future>& get_future() const { return future_; }

 private:
  friend class BatchPushes;

  template <class Call>
  auto record_error(const Call& call) {
    try {
      return call();
    } catch (const Error& error) {
      error_code_ = error.get_code();
      throw;
    }
  }
  /// Returns kOk unless the push is known to have had no effect.
  [[nodiscard]] StatusCode get_failure_code() const;

  std::optional<Future> future_;
  StatusCode error_code_ = StatusCode::kOk;  // That the call has thrown.
  bool is_write_without_step_ = false;
};

/// The last push that a worker has sent for any batch, and the last acknowledged one before it. A caller may repeat the
/// step of either.
struct PushHistory {
  static constexpr size_t kSlotCount = 2;

  std::array<std::shared_ptr<const PushAttempt>, kSlotCount> slots;
  size_t last_slot = 0;
};

struct PushRequest {
  std::optional<uint64_t> step;
  bool is_write = false;
  uint64_t applied_offset = 0;  // Up to which earlier runs of the batch have applied all parts of this push.
  std::function<uint64_t()> get_last_step;
  std::function<void()> flush;
};

enum class PushAction : uint8_t {
  kSend,    // With the batch's offset and failures. Keep that part in the slot.
  kRepeat,  // With the part in the slot, so that the client alone decides, by the data, whether it is the same push.
  kSkip,
  kFail,  // As in the earlier run.
};

struct PushAdmission {
  PushAction action{};
  size_t slot = 0;
  Status failure = {};
  bool is_submitted = false;  // See FailedPushes.
};

/// Invariants, by which a repeated batch makes the calls of its earlier run, and gives them the same offsets:
/// - Every push takes an offset, also one that fails. A call with an invalid or repeated step is no push.
/// - A stored offset comes with all earlier failures of its batch, so a push is sent only after its predecessor has
///   completed. A repeated batch receives those failures again, and no push is taken for the replacement of another.
class BatchPushes {
 public:
  /// `name` is that of the queue or job. `earlier_failures` were stored with the batch's applied offset.
  BatchPushes(std::string name, std::shared_ptr<PushHistory> history, std::vector<FailedPushes> earlier_failures);

  /// Call it before each push, and send that through `attempt`.
  PushAdmission admit_push(const PushRequest& request, const std::shared_ptr<PushAttempt>& attempt);
  /// Takes the offsets of writes that another rank sends.
  void follow_writes(size_t write_count);

  /// Of the last push or write.
  [[nodiscard]] uint64_t get_offset() const { return offset_; }
  [[nodiscard]] const std::vector<FailedPushes>& get_failures() const { return failures_; }

 private:
  struct AdmittedPush {
    std::shared_ptr<const PushAttempt> attempt;
    PushAction action{};
    uint64_t previous_offset = 0;
    uint64_t offset = 0;
    bool is_batch_applied = false;
    bool is_submitted = false;  // For kFail.
  };

  [[nodiscard]] std::optional<size_t> find_repeated_slot(const PushRequest& request) const;
  static bool is_acknowledged(const std::shared_ptr<const PushAttempt>& attempt, const PushRequest& request);
  [[nodiscard]] bool is_last_push_unsent() const;
  void settle_last_push();
  void add_failure(const AdmittedPush& push, StatusCode code, bool is_submitted);

  std::string name_;
  std::shared_ptr<PushHistory> history_;
  std::vector<FailedPushes> earlier_failures_;
  std::vector<FailedPushes> failures_;
  std::optional<AdmittedPush> last_push_;  // Until its outcome is in `failures_`.
  uint64_t offset_ = 0;
};

}  // namespace chainps
