#include "queue/held_lease.h"

#include "base/log.h"
#include "os/random_id.h"
#include "session/push_guard.h"

namespace chainps {
namespace {

/// A batch that outlasts the timeout would otherwise be taken over forever.
constexpr uint32_t kMaxTimeoutDoublingCount = 4;
constexpr int64_t kCatalogTimeoutMs = 5000;
constexpr int64_t kRenewalsPerTimeout = 4;

Lease make_successor(Lease lease, LeaseState state) {
  lease.token = generate_random_id();
  lease.unix_time_ms = get_unix_time_ms();
  lease.state = state;
  return lease;
}

/// A time in the future counts too, so a holder whose clock is wrong cannot block a shard.
bool is_older_than(int64_t unix_time_ms, int64_t age_ms) {
  const int64_t now = get_unix_time_ms();
  return unix_time_ms < now - age_ms || unix_time_ms > now + age_ms;
}

}  // namespace

bool is_lease_available(const QueueStore& store, const ShardRecord& shard) {
  const auto& [index, lease, position] = shard;
  if (lease.state == LeaseState::kAbsent) return index == kCatalogIndex;
  if (lease.state != LeaseState::kHeld) return lease.state != LeaseState::kFailed;
  if (lease.cluster_id != store.get_cluster_id()) return true;  // A restore has ended all sessions.
  const int64_t timeout_ms = index == kCatalogIndex ? kCatalogTimeoutMs
                                                    : store.get_options().lease_timeout.count()
                                                          << std::min(position.failure_count, kMaxTimeoutDoublingCount);
  return is_older_than(lease.unix_time_ms, timeout_ms) && is_older_than(position.unix_time_ms, timeout_ms);
}

std::unique_ptr<HeldLease> HeldLease::take(std::shared_ptr<QueueStore> store, const ShardRecord& shard,
                                           std::optional<QueueWrite> write) {
  Lease lease = shard.lease;
  if (lease.state == LeaseState::kHeld) {
    store->send_write(
        store->begin_write().replace_record(shard.index, lease, make_successor(lease, LeaseState::kRevoked)));
    lease = store->read_shard(shard.index).lease;
    if (lease.state != LeaseState::kRevoked) return nullptr;
  }
  const bool is_takeover = lease.state == LeaseState::kRevoked && lease.cluster_id == store->get_cluster_id();
  if (is_takeover) store->get_client().fence_worker(lease.holder);

  Lease own_lease = make_successor(lease, LeaseState::kHeld);
  own_lease.holder = store->get_client().get_worker_hash();
  own_lease.cluster_id = store->get_cluster_id();
  if (!write) write.emplace(store->begin_write());
  store->send_write(write->replace_record(shard.index, lease, own_lease));
  std::string name(std::min<size_t>(lease.name_size, kMaxShardNameBytes), '\0');
  const ShardRecord current = store->read_shard(shard.index, &name);
  if (current.lease != own_lease) return nullptr;
  return std::make_unique<HeldLease>(std::move(store), current, std::move(name), is_takeover);
}

std::unique_ptr<HeldLease> HeldLease::seize(const std::shared_ptr<QueueStore>& store, uint64_t index) {
  while (true) {
    const ShardRecord shard = store->read_shard(index);
    if (shard.lease.state == LeaseState::kAbsent) return nullptr;
    if (auto lease = take(store, shard)) return lease;
  }
}

HeldLease::HeldLease(std::shared_ptr<QueueStore> store, const ShardRecord& shard, std::string name, bool is_takeover)
    : store_(std::move(store)),
      shard_(shard),
      name_(std::move(name)),
      guard_(store_->make_guard(shard.index, shard.lease)),
      is_takeover_(is_takeover),
      last_position_(shard.position) {
  last_position_.unix_time_ms = shard.lease.unix_time_ms;
  if (shard.index == kCatalogIndex || shard.position.get_progress() == Position{}.get_progress()) return;
  const auto [load, failures] = store_->read_batch_records(shard.index);
  load_end_index_ = load.end_index;
  if (load_end_index_ > 0 || !failures.empty()) batch_record_count_ = 1 + failures.size();
  for (const auto& [batch_index, pushes] : failures) {
    if (batch_index == shard.position.batch_index) earlier_failures_.push_back(pushes);
  }
}

bool HeldLease::has_ended() const { return is_released_ || guard_->is_violated; }

bool HeldLease::record_takeover() {
  if (!std::exchange(is_takeover_, false)) return true;
  constexpr std::string_view kError = "its worker has stopped, or made no progress within the lease timeout";
  Position position = shard_.position;
  if (++position.failure_count >= store_->get_options().max_attempt_count) {
    release(Attempt::kFailed, kError);
  } else {
    store_position(position, kError, {});
  }
  return !has_ended();
}

QueueWrite HeldLease::make_position_write(uint64_t batch_index, uint64_t offset,
                                          const std::vector<FailedPushes>& failures, bool is_load) {
  last_position_ = {batch_index, offset, get_unix_time_ms(), 0, last_position_.error_size};
  if (is_load || !failures.empty()) batch_record_count_ = std::max(batch_record_count_, 1 + failures.size());
  QueueWrite write = store_->begin_write();
  write.assign_record(shard_.index, last_position_);
  if (is_load) write.assign_record(get_load_id(shard_.index), LoadRecord{batch_index + 1});
  for (size_t index = 0; index < failures.size(); ++index)
    write.assign_record(get_failure_id(shard_.index, index), FailureRecord{batch_index, failures[index]});
  return write;
}

TablePush HeldLease::make_part(const QueueWrite& position_write) const {
  return position_write.make_parts(guard_).front();
}

bool HeldLease::send_write(const QueueWrite& write) {
  store_->send_write(write, guard_);
  return !guard_->is_violated;
}

void HeldLease::renew(uint64_t batch_index) {
  finished_batch_count_ = batch_index;
  const int64_t interval_ms = store_->get_options().lease_timeout.count() / kRenewalsPerTimeout;
  if (has_ended() || !is_older_than(last_position_.unix_time_ms, interval_ms)) return;
  Position position = read_current_position({});
  store_position(position, {}, {});
}

bool HeldLease::finish(ShardOutcome outcome) {
  if (has_ended()) return false;
  store_->get_client().flush();  // A push that has failed unnoticed must keep the shard unfinished.
  QueueWrite write = store_->begin_write();
  write.finish_shard({shard_.index, shard_.lease, last_position_}, outcome, batch_record_count_);
  // After a timeout the write may still be applied, and no other may follow it.
  is_released_ = true;
  const bool is_applied = send_write(write);
  guard_->is_violated = true;
  return is_applied;
}

void HeldLease::release(Attempt attempt, std::string_view error, Timeout timeout) {
  if (has_ended()) return;
  is_released_ = true;
  Position position = read_current_position(timeout);
  const bool has_progress = position.get_progress() > shard_.position.get_progress();
  if (attempt == Attempt::kFailed || (attempt == Attempt::kFailedWithoutProgress && !has_progress)) {
    ++position.failure_count;
  } else {
    error = {};
  }
  if (attempt == Attempt::kFirst) position.failure_count = 0;
  store_position(position, error, timeout);
  if (guard_->is_violated.exchange(true)) return;
  store_->get_client().sync(timeout);
  const bool has_failed = position.failure_count >= store_->get_options().max_attempt_count;
  swap_lease(has_failed ? LeaseState::kFailed : LeaseState::kFree, timeout);
  if (has_failed) {
    write_warning("shard {:?} of queue {:?} has failed {} times, and waits to be retried or skipped: {:?}", name_,
                  store_->get_name(), position.failure_count, error);
  }
}

Position HeldLease::read_current_position(Timeout timeout) {
  store_->get_client().flush(timeout);
  Position position = store_->read_shard(shard_.index, nullptr, timeout).position;
  if (position.get_progress() == last_position_.get_progress() && finished_batch_count_ > position.batch_index) {
    position = {.batch_index = finished_batch_count_, .error_size = position.error_size};
  }
  return position;
}

void HeldLease::store_position(Position& position, std::string_view error, Timeout timeout) {
  QueueWrite write = store_->begin_write();
  if (!error.empty()) {
    error = error.substr(0, kMaxShardErrorBytes);
    position.error_size = error.size();
    write.assign_error(shard_.index, error);
  }
  position.unix_time_ms = get_unix_time_ms();
  // The progress of a push that has failed stays in last_position_, so that no later renewal passes it.
  const auto progress = std::max(position.get_progress(), last_position_.get_progress());
  last_position_ = position;
  std::tie(last_position_.batch_index, last_position_.offset) = progress;
  store_->send_write(write.assign_record(shard_.index, position), guard_, timeout);
}

void HeldLease::swap_lease(LeaseState state, Timeout timeout) {
  QueueWrite write = store_->begin_write();
  write.replace_record(shard_.index, shard_.lease, make_successor(shard_.lease, state));
  if (shard_.index != kCatalogIndex) write.assign_record(kSweepHintId, Hint{});
  store_->send_write(write, {}, timeout);
  store_->get_client().flush(timeout);
}

}  // namespace chainps
