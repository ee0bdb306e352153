#include "bench/expiry_checker.h"

#include "bench/waiting.h"

namespace chainps::bench {

void ExpiryChecker::record_push(uint64_t step, TimePoint start_time) {
  if (count_probes(plan_.get_table()) > 0) rows_.push_back({plan_.get_new_id(worker_, step, 0), start_time});
}

void ExpiryChecker::select_probes(std::span<uint64_t> ids, TimePoint now) {
  const TimePoint oldest_time = now - to_duration(get_watch_duration_s(plan_.get_table()));
  while (!rows_.empty() && rows_.front().push_time < oldest_time) rows_.pop_front();
  probed_indexes_.clear();
  if (rows_.empty()) return;
  for (uint64_t& id : ids) id = rows_[probed_indexes_.emplace_back(random_.generate_below(rows_.size()))].id;
}

ExpiryViolations ExpiryChecker::check_probes(std::span<const float> values, TimePoint now) {
  const TableWorkload& table = plan_.get_table();
  ExpiryViolations violations;
  for (size_t probe = 0; probe < probed_indexes_.size(); ++probe) {
    WatchedRow& row = rows_[probed_indexes_[probe]];
    const bool exists = values[probe * table.dim + TablePlan::get_new_id_update().column] != 0;
    if (exists && row.has_expired) ++violations.returned_count;
    if (!exists && !row.has_expired && now < row.push_time + to_duration(table.ttl_s)) ++violations.early_count;
    row.has_expired = !exists;
  }
  return violations;
}

}  // namespace chainps::bench
