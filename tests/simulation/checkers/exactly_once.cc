#include <map>

#include "base/containers.h"
#include "checkers/checkers.h"
#include "cluster/cluster.h"
#include "runtime/trace.h"
#include "workload/row_encoding.h"

// decode_row() has already established that no read contains a push twice.
namespace chainps::simulation {
namespace {

void check_single_order(const TrackedRow& row, const RowRead& longest_read) {
  for (const RowRead& read : row.reads) {
    if (std::equal(read.pushes.begin(), read.pushes.end(), longest_read.pushes.begin())) continue;
    throw Violation("exactly once: {} and {} read different histories of {}", describe_call(*read.pull),
                    describe_call(*longest_read.pull), describe_row(row));
  }
}

void check_step_order(const TrackedRow& row, const PushOrder& pushes) {
  std::map<const WorkerRecord*, uint64_t> last_steps;
  for (const Call* push : pushes) {
    if (std::exchange(last_steps[push->worker], push->step) > push->step &&
        push->worker->atomicity == Atomicity::kPush) {
      throw Violation("exactly once: {} was applied to {} after a later step", describe_call(*push), describe_row(row));
    }
  }
}

void check_no_loss(const TrackedRow& row, const PushOrder& final_pushes) {
  for (const Call* push : row.pushes) {
    if (push != nullptr && push->is_successful() && !contains_value(final_pushes, push)) {
      throw Violation("exactly once: acknowledged {} is missing from {}", describe_call(*push), describe_row(row));
    }
  }
}

}  // namespace

void check_exactly_once(const History& history) {
  for (const TrackedRow& row : history.rows) {
    if (row.reads.empty()) continue;
    const RowRead& longest_read =
        *std::ranges::max_element(row.reads, {}, [](const RowRead& read) { return read.pushes.size(); });
    if (row.table->spec.optimizer.kind != OptimizerKind::kSgd) check_single_order(row, longest_read);
    check_step_order(row, longest_read.pushes);
    if (history.final_pull != nullptr) check_no_loss(row, row.reads.back().pushes);
  }
}

void check_stored_pushes(const History& history, Cluster& cluster, const RangeConfig& range) {
  RangeState& state = cluster.get_server(range.members.front()).find_role(range)->get_log()->get_state();
  for (const Buffer& fragment : state.sessions.list_fragments()) state.tables.apply_fragment(fragment);
  for (const TrackedRow& row : history.rows) {
    if (!range.arc.contains(get_ring_position(row.table->id, row.id))) continue;
    std::array<float, kTrackedDim> values{};
    if (const RowTable* table = state.tables.find_table(row.table->id)) table->read_rows({&row.id, 1}, values.data());
    check_no_loss(row, decode_row(row, values));
  }
}

}  // namespace chainps::simulation
