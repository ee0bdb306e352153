#include "client/step_tracker.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

namespace chainps {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class StepTrackerTest : public testing::Test {
 protected:
  StepTracker::Push submit_push(std::optional<uint64_t> step = {}, uint64_t fingerprint = 1) {
    return tracker_.submit_push(std::make_shared<CallState>(CallState{.fingerprint = fingerprint}), step);
  }

  void fail_push(const StepTracker::Push& push) {
    push->status = {StatusCode::kResourceExhausted, "full"};
    tracker_.complete_push(push, false);
    push->is_ready = true;
  }

  void time_out_push(const StepTracker::Push& push) {
    StepTracker::begin_wait(push);
    tracker_.end_wait(push, /*has_outcome=*/false);
  }

  StepTracker tracker_{10};
};

TEST_F(StepTrackerTest, DefaultsToTheHighestSubmittedStepPlusOne) {
  EXPECT_EQ(submit_push()->step, 11U);
  submit_push(20);
  EXPECT_EQ(submit_push()->step, 21U);
  EXPECT_EQ(tracker_.get_last_step(), 10U);
}

TEST_F(StepTrackerTest, ReturnsTheOriginalOfAPendingOrTheLastStep) {
  EXPECT_TRUE(submit_push(10, 99)->is_ready);
  const auto original = submit_push();
  EXPECT_EQ(submit_push(11), original);
  tracker_.complete_push(original, true);
  EXPECT_EQ(submit_push(11), original);
  EXPECT_THAT([&] { submit_push(11, 2); }, ThrowsMessage<Error>(HasSubstr("different data")));
  EXPECT_THAT([&] { submit_push(10); }, ThrowsMessage<Error>(HasSubstr("step 10 is older than step 11")));
}

TEST_F(StepTrackerTest, RefusesStepZeroInsteadOfTreatingItAsARetry) {
  tracker_ = StepTracker(0);
  EXPECT_THAT([&] { submit_push(0); }, ThrowsMessage<Error>(HasSubstr("step must be from 1")));
}

TEST_F(StepTrackerTest, RequiresAStepUntilATimedOutPushIsAwaitedOrRetried) {
  const auto first = submit_push();
  time_out_push(first);
  tracker_.complete_push(first, true);
  tracker_.complete_push(submit_push(12), true);
  EXPECT_THAT([&] { submit_push(); }, ThrowsMessage<Error>(HasSubstr("step=11")));
  EXPECT_EQ(submit_push(11), first);

  const auto second = submit_push();
  time_out_push(second);
  EXPECT_THROW(submit_push(), Error);
  tracker_.mark_reported(second);
  EXPECT_EQ(submit_push()->step, 14U);
}

TEST_F(StepTrackerTest, AcceptsTheStepOfAFailedPushAgain) {
  const auto failed = submit_push();
  fail_push(failed);
  EXPECT_NE(submit_push(11, 2), failed);
}

TEST_F(StepTrackerTest, ReportsAFailureOnceUnlessTheCallerHasSeenIt) {
  const auto awaited = submit_push();
  const auto ignored = submit_push();
  fail_push(awaited);
  fail_push(ignored);
  tracker_.mark_reported(awaited);
  EXPECT_EQ(tracker_.take_unreported_failures().message, "the push with step 12 failed: full");
  EXPECT_TRUE(tracker_.take_unreported_failures().is_ok());
}

TEST_F(StepTrackerTest, DoesNotReuseTheStepOfAFailedPushByDefault) {
  fail_push(submit_push());
  EXPECT_EQ(submit_push()->step, 12U);
}

TEST_F(StepTrackerTest, GivesTheStepOfAnAwaitedFailureOnlyToItsRetry) {
  for (const auto& [fingerprint, expected_step] : {std::pair{1, 11U}, {1, 11U}, {2, 12U}}) {
    const auto push = submit_push({}, fingerprint);
    EXPECT_EQ(push->step, expected_step);
    StepTracker::begin_wait(push);
    fail_push(push);
    tracker_.end_wait(push, /*has_outcome=*/true);
  }
}

TEST_F(StepTrackerTest, GivesTheFailureOfATimedOutPushToItsFirstRetryOnly) {
  const auto original = submit_push();
  time_out_push(original);
  fail_push(original);
  ASSERT_EQ(submit_push(11, 2), original);
  tracker_.mark_reported(original);

  const auto retry = submit_push(11);
  EXPECT_NE(retry, original);
  tracker_.complete_push(retry, true);
  EXPECT_EQ(submit_push(11), retry);
  EXPECT_TRUE(tracker_.take_unreported_failures().is_ok());
  EXPECT_EQ(submit_push()->step, 12U);
}

TEST_F(StepTrackerTest, ForgetsAnUnreportedFailureOnlyIfThatPushIsSubmittedAgain) {
  const auto first = submit_push(11, 1);
  fail_push(first);
  fail_push(submit_push(11, 2));
  fail_push(submit_push(12, 3));
  fail_push(submit_push(13, 4));
  tracker_.mark_reported(first);
  submit_push(12, 3);
  EXPECT_EQ(tracker_.take_unreported_failures().message, "the pushes with steps 11, 13 failed: full");
}

}  // namespace
}  // namespace chainps
