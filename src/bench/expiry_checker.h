#pragma once

#include <cstdint>
#include <deque>
#include <span>
#include <vector>

#include "base/time.h"
#include "bench/table_plan.h"

namespace chainps::bench {

/// Counts of pulled rows.
struct ExpiryViolations {
  uint64_t early_count = 0;     // The row is gone, although its only push began less than ttl_s ago.
  uint64_t returned_count = 0;  // The row exists, although it was gone in an earlier pull and has had no push since.
};

/// How long after its push the row of a new id is still checked.
inline double get_watch_duration_s(const TableWorkload& table) { return 2 * table.ttl_s + 10; }

/// Makes one worker's pulls of a table also read some new ids of its earlier pushes, and checks when those expire.
class ExpiryChecker {
 public:
  /// The number of such ids in each pull.
  static size_t count_probes(const TableWorkload& table) {
    return table.ttl_s > 0 && table.new_ids_per_step > 0 ? kProbeCount : 0;
  }

  ExpiryChecker(const TablePlan& plan, uint32_t worker) : plan_(plan), worker_(worker), random_(worker) {}

  /// Call it once the push of `step`, which began at `start_time`, is acknowledged.
  void record_push(uint64_t step, TimePoint start_time);
  /// Fills in count_probes() ids.
  void select_probes(std::span<uint64_t> ids, TimePoint now);
  /// `values` holds the rows of the last select_probes(), whose pull has ended by `now`.
  ExpiryViolations check_probes(std::span<const float> values, TimePoint now);

 private:
  static constexpr size_t kProbeCount = 16;

  struct WatchedRow {
    uint64_t id = 0;
    TimePoint push_time;
    bool has_expired = false;
  };

  const TablePlan& plan_;
  uint32_t worker_;
  Random random_;
  std::deque<WatchedRow> rows_;  // One per push, oldest first.
  std::vector<size_t> probed_indexes_;
};

}  // namespace chainps::bench
