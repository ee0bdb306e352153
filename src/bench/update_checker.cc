#include "bench/update_checker.h"

#include <atomic>
#include <cstdlib>
#include <utility>

#include "base/error.h"
#include "bench/waiting.h"
#include "os/parallel.h"

namespace chainps::bench {
namespace {

/// The deficit of a row that no updates explain: a wrong checksum.
constexpr Fingerprint kCorruptRowDeficit = Fingerprint{1} << 32;

/// Sums the fingerprints of hot rows within one thread, which spares the threads from contending for them.
class FingerprintCombiner {
 public:
  explicit FingerprintCombiner(Fingerprint* totals) : totals_(totals) {}
  ~FingerprintCombiner() {
    for (const Entry& entry : entries_) flush_entry(entry);
  }

  void prefetch_row(uint32_t row) const { __builtin_prefetch(&totals_[entries_[row % kEntryCount].row]); }

  void add_fingerprint(uint32_t row, Fingerprint fingerprint) {
    Entry& entry = entries_[row % kEntryCount];
    if (entry.row != row) flush_entry(std::exchange(entry, {row}));
    entry.fingerprint += fingerprint;
  }

 private:
  static constexpr size_t kEntryCount = 16384;

  struct Entry {
    uint32_t row = 0;
    Fingerprint fingerprint = 0;
  };

  void flush_entry(const Entry& entry) {
    if (entry.fingerprint != 0)
      std::atomic_ref(totals_[entry.row]).fetch_add(entry.fingerprint, std::memory_order_relaxed);
  }

  Fingerprint* totals_;
  std::vector<Entry> entries_ = std::vector<Entry>(kEntryCount);
};

}  // namespace

UpdateChecker::UpdateChecker(const TablePlan& plan, std::span<const WorkerStep> last_steps)
    : plan_(plan),
      expected_fingerprints_(static_cast<Fingerprint*>(std::calloc(plan.get_table().row_count, sizeof(Fingerprint))),
                             std::free) {
  const TableWorkload& table = plan.get_table();
  if (!expected_fingerprints_)
    throw_error(StatusCode::kResourceExhausted, "not enough memory to check rows = {}", table.row_count);
  for (uint32_t row = 0; table.prefill && row < table.row_count; ++row) {
    expected_fingerprints_[row] = plan.get_update_fingerprint(TablePlan::get_prefill_update(row));
  }
  run_in_parallel(SIZE_MAX, [&](size_t thread_index, size_t thread_count) {
    add_steps(last_steps, 1 + thread_index, thread_count);
  });
}

void UpdateChecker::add_steps(std::span<const WorkerStep> last_steps, size_t first_step, size_t stride) {
  FingerprintCombiner combiner(expected_fingerprints_.get());
  std::vector<RowUpdate> updates;
  for (const auto [worker, last_step] : last_steps) {
    check_interrupt();
    for (uint64_t step = first_step; step <= last_step; step += stride) {
      plan_.generate_updates(worker, step, updates);
      for (const RowUpdate& update : updates) combiner.prefetch_row(update.row);
      for (const RowUpdate& update : updates)
        combiner.add_fingerprint(update.row, plan_.get_update_fingerprint(update));
    }
  }
}

void UpdateChecker::watch_rows(WorkerStep push) {
  std::vector<RowUpdate> updates;
  plan_.generate_updates(push.worker, push.step, updates);
  for (const RowUpdate& update : updates) watched_rows_.insert(update.row);
}

void UpdateChecker::observe_row(uint32_t row, const float* words) {
  const std::optional<Fingerprint> observed = plan_.decode_fingerprint(row, words);
  if (observed == expected_fingerprints_[row]) return;
  const std::scoped_lock lock(mutex_);
  deficits_[row] = observed ? expected_fingerprints_[row] - *observed : kCorruptRowDeficit;
}

bool UpdateChecker::reconcile_partial_push(WorkerStep push, bool is_expected) {
  std::vector<RowUpdate> updates;
  plan_.generate_updates(push.worker, push.step, updates);
  const size_t mismatch_count = deficits_.size();
  for (const RowUpdate& update : updates) {
    const Fingerprint fingerprint = plan_.get_update_fingerprint(update);
    const auto deficit = deficits_.find(update.row);
    if (deficit != deficits_.end() && deficit->second == (is_expected ? fingerprint : -fingerprint))
      deficits_.erase(deficit);
  }
  return deficits_.size() < mismatch_count;
}

void UpdateChecker::reconcile_expiry(const std::vector<bool>& is_retained) {
  std::erase_if(deficits_, [&](const auto& entry) {
    const auto [row, deficit] = entry;
    if (!is_retained[row]) return static_cast<int32_t>(deficit) > 0;
    return plan_.get_table().prefill && deficit == plan_.get_update_fingerprint(TablePlan::get_prefill_update(row));
  });
}

RowViolations UpdateChecker::count_violations() const {
  RowViolations violations;
  for (const auto& [row, deficit] : deficits_) {
    const auto missing_total = static_cast<int32_t>(deficit);
    if (missing_total >= 0) ++violations.lost_count;
    if (missing_total <= 0) ++violations.duplicated_count;
  }
  return violations;
}

}  // namespace chainps::bench
