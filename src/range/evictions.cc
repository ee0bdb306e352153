#include "range/evictions.h"

#include <cmath>

#include "base/test_hooks.h"
#include "rows/rank_sample.h"

namespace chainps {
namespace {

/// Each eviction needs a sweep of the table, so it makes room for this fraction of the limit, and never for
/// twice as much.
constexpr uint64_t kEvictionMarginDivisor = 32;
/// Most ids of a table with min_push_count never get a row, and a counter takes a fraction of a row's memory.
constexpr double kMaxPushCountersPerRow = 4;

}  // namespace

void add_evictions(const TableSet& tables, const Arc& arc, TimeEntry& entry) {
  for (const TableId table : tables.get_expiring_tables()) {
    const std::optional<uint64_t> max_row_count = tables.get_row_policy(table).max_row_count;
    if (!max_row_count) continue;
    const RowTable& rows = *tables.find_table(table);
    const double share = std::ceil(static_cast<double>(*max_row_count) * arc.get_share());
    const auto sample_excess = [&](RecordKind kind, double limit) -> std::optional<RankSample> {
      const RowStore* store = rows.find_store(kind);
      if (store == nullptr || static_cast<double>(store->get_row_count()) <= limit) return std::nullopt;
      RankSample sample(rows, kind, tables.get_clock_time());
      return sample.estimate_min_live_count() > limit ? std::optional(std::move(sample)) : std::nullopt;
    };
    if (sample_excess(RecordKind::kPushCounter, kMaxPushCountersPerRow * share)) {
      record_probe("push_counters_reset");
      entry.counter_resets.push_back(table);
    }
    std::optional<RankSample> sample = sample_excess(RecordKind::kRow, share);
    if (!sample) continue;
    record_probe("rows_evicted");
    const auto row_limit = static_cast<uint64_t>(share);
    const uint64_t margin = row_limit / kEvictionMarginDivisor;
    entry.evictions.push_back(
        {table, tables.get_version(table), sample->select_cutoff(row_limit - margin, row_limit - 2 * margin)});
  }
}

}  // namespace chainps
