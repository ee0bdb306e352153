#include "membership/recovery_scheduler.h"

namespace chainps {
namespace {

constexpr Duration kTurnDuration = 1s;
/// Each recovery sends two requests to every range, so thousands at once would delay failure detection.
constexpr size_t kMaxActiveRecoveries = 64;

}  // namespace

void RecoveryScheduler::record_reports(const std::vector<WorkerId>& workers, RecoveryGoal goal, const ClusterMap& map) {
  if (map.ranges.empty()) return;
  const TimePoint now = transport_.get_time();
  for (const WorkerId id : workers) {
    const auto turn = static_cast<int64_t>((to_underlying(id) + manager_index_) % manager_count_);
    AbandonedWorker& worker = workers_.try_emplace(id, AbandonedWorker{now + turn * kTurnDuration}).first->second;
    worker.report_time = now;
    if (now < worker.attempt_time) continue;
    if (!recoverer_) recoverer_.emplace(transport_).update_map(map);
    if (recoverer_->get_active_count() >= kMaxActiveRecoveries) continue;
    worker.attempt_time = now + manager_count_ * kTurnDuration;
    recoverer_->recover_worker(id, goal);
  }
}

void RecoveryScheduler::create_records(OwnerNumber owner, const ClusterMap& map) {
  if (map.ranges.empty()) return;
  if (!recoverer_) recoverer_.emplace(transport_).update_map(map);
  recoverer_->create_records(owner);
}

void RecoveryScheduler::update_map(const ClusterMap& map) {
  if (recoverer_) recoverer_->update_map(map);
}

void RecoveryScheduler::handle_tick() {
  const TimePoint now = transport_.get_time();
  std::erase_if(workers_, [&](const auto& entry) { return now - entry.second.report_time > kTurnDuration; });
  if (workers_.empty() && recoverer_ && recoverer_->is_idle()) recoverer_.reset();
}

}  // namespace chainps
