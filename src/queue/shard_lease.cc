#include "base/log.h"
#include "chainps/shard_queue.h"
#include "client/client_core.h"
#include "queue/shard_finder.h"

namespace chainps {
namespace {

void keep_push_failures(const std::function<void()>& action) try { action(); } catch (const FlushError& error) {
  error.get_future().mark_interrupted();
  throw;
}

}  // namespace

struct ShardLease::Pushes {
  std::shared_ptr<PushHistory> history = std::make_shared<PushHistory>();
  std::array<std::optional<QueueWrite>, PushHistory::kSlotCount> position_writes;
  std::optional<BatchPushes> batch;  // From the first push of the current batch on.
};

ShardLease::ShardLease(std::shared_ptr<ShardFinder> finder, std::unique_ptr<HeldLease> lease)
    : finder_(std::move(finder)),
      lease_(std::move(lease)),
      name_(lease_->get_name()),
      batch_index_(get_start_index()),
      pushes_(std::make_unique<Pushes>()),
      rotation_time_(std::chrono::steady_clock::now() + lease_->get_store().get_options().lease_timeout) {}

ShardLease::ShardLease(ShardLease&&) noexcept = default;

ShardLease::~ShardLease() {
  try {
    if (lease_) release_in_finalizer();
  } catch (const std::exception& error) {
    write_warning("releasing shard {:?} failed, so its lease will expire: {}", name_, error.what());
  }
}

uint64_t ShardLease::get_start_index() const { return lease_->get_shard().position.batch_index; }

bool ShardLease::begin_batch(uint64_t batch_index) {
  if (std::exchange(batch_index_, batch_index) != batch_index) pushes_->batch.reset();
  lease_->renew(batch_index);
  const auto now = std::chrono::steady_clock::now();
  if (lease_->get_shard().lease.is_endless != 0 && now >= rotation_time_ && !lease_->has_ended()) {
    rotation_time_ = now + lease_->get_store().get_options().lease_timeout;
    // A holder that calls this is alive, even if its shard has no data.
    if (finder_->has_waiting_shard()) lease_->release(HeldLease::Attempt::kFirst);
  }
  return !lease_->has_ended();
}

void ShardLease::push(std::vector<TablePush> pushes, const PushOptions& options) {
  Client& client = lease_->get_store().get_client();
  auto& [history, position_writes, batch] = *pushes_;
  if (!batch) batch.emplace(lease_->get_store().get_name(), history, list_earlier_failures(batch_index_));
  const auto attempt = std::make_shared<PushAttempt>();
  const PushAdmission admission = batch->admit_push({.step = options.step,
                                                     .applied_offset = get_applied_offset(batch_index_),
                                                     .get_last_step = [&] { return client.get_last_step(); },
                                                     .flush = [&] { client.flush(options.timeout); }},
                                                    attempt);
  throw_if_error(admission.failure);
  if (admission.action == PushAction::kSkip) return;
  std::optional<QueueWrite>& write = position_writes.at(admission.slot);
  if (admission.action == PushAction::kSend)
    write.emplace(lease_->make_position_write(batch_index_, batch->get_offset(), batch->get_failures()));
  pushes.push_back(lease_->make_part(write.value()));
  attempt->run_push(options, [&](const PushOptions& push_options) { client.push(pushes, push_options); });
}

bool ShardLease::complete() { return lease_->finish(ShardOutcome::kCompleted); }

// A release only saves the wait for the expiry, so it must not delay an exit for long.
constexpr std::chrono::seconds kReleaseTimeout{5};

void ShardLease::abandon() {
  keep_push_failures([this] { lease_->release(HeldLease::Attempt::kUncounted, {}, kReleaseTimeout); });
}

void ShardLease::release_in_finalizer(std::string_view error) {
  keep_push_failures([&] { release(error); });
}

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

std::vector<FailedPushes> ShardLease::list_earlier_failures(uint64_t batch_index) const {
  return batch_index == get_start_index() ? lease_->get_earlier_failures() : std::vector<FailedPushes>();
}

bool ShardLease::has_applied_load(uint64_t batch_index) const { return batch_index < lease_->get_load_end_index(); }

TablePush ShardLease::make_position_part(uint64_t batch_index, uint64_t offset,
                                         const std::vector<FailedPushes>& failures, bool is_load) {
  std::optional<QueueWrite>& write = pushes_->position_writes.front();
  return lease_->make_part(write.emplace(lease_->make_position_write(batch_index, offset, failures, is_load)));
}

}  // namespace chainps
