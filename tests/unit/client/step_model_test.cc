// Random sequences of pushes, failures, timeouts, interrupts and retries. The caller only does what errors and the
// manual say, and each of its batches must be applied exactly once.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>
#include <random>
#include <regex>

#include "client/step_tracker.h"

namespace chainps {
namespace {

class StepModel {
 public:
  explicit StepModel(uint64_t seed) : random_(seed) {}

  /// Returns how often each batch was applied.
  std::vector<int> run_batches(size_t batch_count) {
    batches_.resize(batch_count);
    apply_counts_.resize(batch_count);
    for (size_t event_index = 0; event_index < 30 * batch_count; ++event_index) {
      if (draw_event(30)) complete_oldest_push();
      if (draw_event(5)) flush_pushes();
      advance_batch(random_() % batch_count);
    }
    has_faults_ = false;
    for (int round = 0; round < 10; ++round) {
      for (size_t index = 0; index < batch_count; ++index) advance_batch(index);
      flush_pushes();
    }
    return apply_counts_;
  }

 private:
  using Push = StepTracker::Push;
  /// What the caller knows. Each batch stands for a thread of its own.
  enum class Phase : uint8_t { kUnsent, kSubmitted, kWaiting, kUnawaited, kTimedOut, kApplied };

  struct Batch {
    Phase phase = Phase::kUnsent;
    Push push;
  };

  bool draw_event(uint64_t percent) { return random_() % 100 < percent; }
  bool draw_fault(uint64_t percent) { return has_faults_ && draw_event(percent); }

  void advance_batch(size_t index) {
    Batch& batch = batches_[index];
    switch (batch.phase) {
      case Phase::kUnsent:
        return send_batch(index);
      case Phase::kTimedOut:
        if (draw_event(50)) return submit_batch(index, batch.push->step);
        EXPECT_THROW(submit_batch(index, {}), Error);
        return begin_wait(batch);
      case Phase::kUnawaited:
        if (draw_fault(20)) begin_wait(batch);
        return;
      case Phase::kSubmitted:
        return begin_wait(batch);
      case Phase::kWaiting:
        if (batch.push->is_ready || draw_fault(50)) end_wait(batch);
        return;
      case Phase::kApplied:
        if (batch.push->step == tracker_.get_last_step()) submit_batch(index, batch.push->step);
        return;
    }
  }

  void send_batch(size_t index) {
    const Push& failed_push = batches_[index].push;
    if (failed_push && draw_event(50)) return submit_batch(index, failed_push->step);
    if (draw_event(50)) return submit_batch(index, highest_step_ + 1 + random_() % 2);
    const uint64_t next_step = highest_step_ + 1;
    const uint64_t retry_step = failed_push && failed_push->step == highest_step_ ? highest_step_ : next_step;
    try {
      submit_batch(index, {});
      EXPECT_THAT(batches_[index].push->step, testing::AnyOf(next_step, retry_step));
    } catch (const Error& error) {
      EXPECT_THAT(error.what(), testing::HasSubstr("timed out"));
      const auto may_be_unknown = [](const Batch& batch) {
        return batch.phase == Phase::kTimedOut || batch.phase == Phase::kSubmitted || batch.phase == Phase::kWaiting;
      };
      EXPECT_TRUE(std::ranges::any_of(batches_, may_be_unknown));
    }
  }

  void submit_batch(size_t index, std::optional<uint64_t> step) {
    Batch& batch = batches_[index];
    const bool is_blocking = draw_event(50);
    const Push push = std::make_shared<CallState>(CallState{.fingerprint = index, .is_blocking = is_blocking});
    try {
      batch.push = tracker_.submit_push(push, step);
    } catch (const Error& error) {
      if (!step) throw;
      // Later pushes have overtaken the step, and this one has changed no row.
      EXPECT_THAT(error.what(), testing::HasSubstr("is older than"));
      batch = {};
      return;
    }
    if (batch.push == push) pending_pushes_.push_back(push);
    highest_step_ = std::max(highest_step_, push->step);
    if (batch.phase == Phase::kApplied) {
      EXPECT_TRUE(batch.push->is_ready && batch.push->status.is_ok());
      return;
    }
    batch.phase = is_blocking ? Phase::kSubmitted : Phase::kUnawaited;
    if (!is_blocking && draw_fault(10)) interrupt_call(batch);
  }

  static void begin_wait(Batch& batch) {
    StepTracker::begin_wait(batch.push);
    batch.phase = Phase::kWaiting;
  }

  void end_wait(Batch& batch) {
    tracker_.end_wait(batch.push, batch.push->is_ready);
    if (draw_fault(20)) return interrupt_call(batch);
    if (!batch.push->is_ready) {
      batch.phase = Phase::kTimedOut;
    } else {
      batch.phase = batch.push->status.is_ok() ? Phase::kApplied : Phase::kUnsent;
    }
  }

  void interrupt_call(Batch& batch) {
    tracker_.mark_interrupted(batch.push);
    batch.phase = Phase::kTimedOut;
  }

  void complete_oldest_push() {
    if (pending_pushes_.empty()) return;
    const Push push = pending_pushes_.front();
    pending_pushes_.pop_front();
    if (draw_fault(40)) {
      push->status = {StatusCode::kResourceExhausted, "full"};
    } else {
      ++apply_counts_[*push->fingerprint];
    }
    tracker_.complete_push(push, push->status.is_ok());
    push->is_ready = true;
  }

  void flush_pushes() {
    while (!pending_pushes_.empty()) complete_oldest_push();
    const std::string message = tracker_.take_unreported_failures().message;
    static const std::regex kNumber("[0-9]+");
    for (std::sregex_iterator match(message.begin(), message.end(), kNumber); match != std::sregex_iterator();
         ++match) {
      const auto has_step = [&](const Batch& batch) {
        return batch.push && batch.push->step == std::stoull(match->str());
      };
      const auto batch = std::ranges::find_if(batches_, has_step);
      ASSERT_NE(batch, batches_.end());
      EXPECT_THAT(batch->phase, testing::AnyOf(Phase::kUnawaited, Phase::kTimedOut)) << "it is reported twice";
      batch->phase = Phase::kUnsent;
    }
  }

  std::mt19937_64 random_;
  StepTracker tracker_;
  std::vector<Batch> batches_;
  std::vector<int> apply_counts_;
  std::deque<Push> pending_pushes_;
  uint64_t highest_step_ = 0;
  bool has_faults_ = true;
};

TEST(StepModelTest, ACallerWhoFollowsTheErrorsAppliesEachBatchOnce) {
  for (uint64_t seed = 0; seed < 3000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    EXPECT_THAT(StepModel(seed).run_batches(1 + seed % 8), testing::Each(1));
  }
}

}  // namespace
}  // namespace chainps
