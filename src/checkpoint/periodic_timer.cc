#include "checkpoint/periodic_timer.h"

namespace chainps {
namespace {

constexpr Duration kMaxDelayAfterFailure = 1min;
// While the managers need a checkpoint: the delay after one was saved, in which they notice it, and after any other.
constexpr Duration kUrgentDelayAfterSuccess = 1s;
constexpr Duration kUrgentRetryDelay = 5s;

}  // namespace

PeriodicTimer::State PeriodicTimer::read_state(const CheckpointCatalog& catalog) {
  const CatalogEntry* entry = catalog.find_last_periodic();
  return entry != nullptr ? State{entry->directory, entry->state, catalog.heartbeat_count} : State{};
}

void PeriodicTimer::observe_catalog(const CheckpointCatalog& catalog, TimePoint now) {
  if (is_current(catalog)) return;
  state_ = read_state(catalog);
  change_time_ = now;
}

bool PeriodicTimer::is_due(TimePoint now, bool is_urgent) const {
  const Duration elapsed = now - change_time_;
  if (!state_ || (state_->heartbeat_count && elapsed < kHeartbeatTimeout)) return false;
  const bool is_saved = state_->entry_state == CatalogEntry::State::kSaved;
  if (is_urgent && elapsed >= (is_saved ? kUrgentDelayAfterSuccess : kUrgentRetryDelay)) return true;
  return interval_ > 0s && elapsed >= (is_saved ? interval_ : std::min(interval_, kMaxDelayAfterFailure));
}

}  // namespace chainps
