#include "base/containers.h"
#include "base/test_hooks.h"
#include "checkers/checkers.h"
#include "cluster/checkpoint_files.h"
#include "cluster/checkpointer.h"
#include "runtime/trace.h"
#include "workload/row_encoding.h"

namespace chainps::simulation {
namespace {

std::map<const Call*, size_t> count_saved_rows_per_push(const History& history, const SavedRows& saved_rows) {
  std::map<const Call*, size_t> row_counts;
  for (const TrackedRow& row : history.rows) {
    const auto saved = saved_rows.find({row.table->id, row.id});
    if (saved == saved_rows.end()) continue;
    const PushOrder pushes = decode_row(row, std::span(saved->second).first(kTrackedDim));
    if (saved->second.size() > kTrackedDim && saved->second.back() != static_cast<float>(pushes.size())) {
      throw Violation("checkpoint: {} has {} pushes but accumulator {}", describe_row(row), pushes.size(),
                      saved->second.back());
    }
    for (const Call* push : pushes) ++row_counts[push];
  }
  return row_counts;
}

/// Returns the reason why the checkpoint must not hold `push`, or null.
const char* explain_exclusion(const History& history, const Call& push, std::optional<uint64_t> recorded_step) {
  if (recorded_step && push.step > *recorded_step) return "follows the recorded step";
  if (history.final_pull == nullptr || push.worker->atomicity != Atomicity::kPush) return nullptr;
  return contains_value(push.rows.front()->reads.back().pushes, &push) ? nullptr : "was aborted";
}

}  // namespace

void check_checkpoint(const History& history, const Checkpointer& checkpointer, const VirtualDisk& disk) {
  record_probe("checked_checkpoint");
  const std::string& directory = checkpointer.options.directory;
  const Manifest manifest = read_manifest(disk, directory);
  auto row_counts = count_saved_rows_per_push(history, read_saved_rows(disk, directory));

  for (const Call& push : history.calls) {
    if (push.kind != CallKind::kPush || push.rows.empty()) continue;
    std::optional<uint64_t> recorded_step;
    if (!push.worker->name.empty()) {
      const auto* session = find_element(manifest.cut, hash_worker_name(push.worker->name), &WorkerCommit::worker);
      recorded_step = session != nullptr ? session->commit.step : 0;
    }
    const size_t row_count = row_counts[&push];
    if (const char* reason = explain_exclusion(history, push, recorded_step); reason != nullptr && row_count > 0) {
      throw Violation("{} holds {}, which {}", directory, describe_call(push), reason);
    }
    const bool is_atomic = push.worker->atomicity == Atomicity::kPush;
    const bool is_applied =
        push.is_successful() || (history.final_pull != nullptr && explain_exclusion(history, push, {}) == nullptr);
    const bool is_required =
        (push.is_successful() && push.end_event <= checkpointer.start_event) ||
        (is_atomic && (row_count > 0 || (is_applied && recorded_step && push.step <= *recorded_step)));
    if (is_required && row_count != push.rows.size()) {
      throw Violation("{} holds {} of the {} rows of {}", directory, row_count, push.rows.size(), describe_call(push));
    }
  }
}

}  // namespace chainps::simulation
