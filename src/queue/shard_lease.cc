#include "base/log.h"
#include "chainps/shard_queue.h"
#include "queue/shard_finder.h"

namespace chainps {

ShardLease::ShardLease(std::shared_ptr<ShardFinder> finder, std::unique_ptr<HeldLease> lease)
    : finder_(std::move(finder)),
      lease_(std::move(lease)),
      name_(lease_->get_name()),
      batch_index_(get_start_index()),
      rotation_time_(std::chrono::steady_clock::now() + lease_->get_store().get_options().lease_timeout) {}

ShardLease::ShardLease(ShardLease&&) noexcept = default;

ShardLease::~ShardLease() {
  try {
    if (lease_) release();
  } catch (const std::exception& error) {
    write_warning("releasing shard {:?} failed, so its lease will expire: {}", name_, error.what());
  }
}

uint64_t ShardLease::get_start_index() const { return lease_->get_shard().position.batch_index; }

bool ShardLease::begin_batch(uint64_t batch_index) {
  if (std::exchange(batch_index_, batch_index) != batch_index) push_count_ = timed_out_step_ = 0;
  lease_->renew(batch_index);
  const auto now = std::chrono::steady_clock::now();
  if (lease_->get_shard().lease.is_endless != 0 && now >= rotation_time_ && !lease_->has_ended()) {
    rotation_time_ = now + lease_->get_store().get_options().lease_timeout;
    // A holder that calls this is alive, even if its shard has no data.
    if (finder_->has_waiting_shard()) lease_->release(HeldLease::Attempt::kFirst);
  }
  return !lease_->has_ended();
}

// Invariant: each applied push has its own offset, and only a retry takes that of its predecessor. A successor, which
// meets no timeout, then numbers the pushes in the same way.
void ShardLease::push(std::vector<TablePush> pushes, const PushOptions& options) {
  Client& client = lease_->get_store().get_client();
  uint64_t push_count = push_count_;
  if (timed_out_step_ != 0 && options.step != timed_out_step_) {
    client.flush(options.timeout);
    if (client.get_last_step() >= timed_out_step_) ++push_count;
  }
  const uint64_t offset = (push_count + 1) * kOffsetsPerPush;
  if (offset > get_applied_offset(batch_index_)) {
    pushes.push_back(make_position_part(batch_index_, offset));
    try {
      client.push(pushes, options);
    } catch (const PushTimeoutError& error) {
      push_count_ = push_count;
      timed_out_step_ = error.get_step();
      throw;
    }
  }
  push_count_ = push_count + 1;
  timed_out_step_ = 0;
}

bool ShardLease::complete() { return lease_->finish(ShardOutcome::kCompleted); }

// A release only saves the wait for the expiry, so it must not delay an exit for long.
constexpr std::chrono::seconds kReleaseTimeout{5};

void ShardLease::abandon() { lease_->release(HeldLease::Attempt::kUncounted, {}, kReleaseTimeout); }

void ShardLease::release(std::string_view error) {
  if (error.empty()) {
    lease_->release(HeldLease::Attempt::kFailedWithoutProgress, "its worker has left the first batch unfinished",
                    kReleaseTimeout);
  } else {
    lease_->release(HeldLease::Attempt::kFailed, error, kReleaseTimeout);
  }
}

uint64_t ShardLease::get_applied_offset(uint64_t batch_index) const {
  const Position& position = lease_->get_shard().position;
  if (batch_index == position.batch_index) return position.offset;
  return batch_index < position.batch_index ? UINT64_MAX : 0;
}

TablePush ShardLease::make_position_part(uint64_t batch_index, uint64_t offset) {
  return lease_->make_position_part(batch_index, offset);
}

}  // namespace chainps
