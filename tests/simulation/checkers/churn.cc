#include "workload/churn.h"

#include <set>

#include "base/containers.h"
#include "base/test_hooks.h"
#include "checkers/checkers.h"
#include "session/listing_calls.h"
#include "simulation.h"

namespace chainps::simulation {
namespace {

using StoredValues = std::map<uint64_t, float>;  // By id.

/// Returns the writes of `row` that were applied since its last deletion, up to `last_step`, or nullopt if a push may
/// have been applied in part.
std::optional<std::vector<ChurnWrite>> list_effective_writes(const ChurnRow& row, uint64_t last_step) {
  std::vector<ChurnWrite> writes;
  for (const ChurnWrite& write : row.writes) {
    if (write.push->worker->atomicity == Atomicity::kRange && !write.push->is_successful()) return std::nullopt;
    if (write.push->step > last_step || !was_push_applied(*write.push)) continue;
    if (write.kind != SectionKind::kGradients) writes.clear();
    if (write.kind != SectionKind::kDelete) writes.push_back(write);
  }
  return writes;
}

class ChurnChecker {
 public:
  ChurnChecker(const History& history, TableRecord table) : history_(history), table_(std::move(table)) {}

  void check_row(std::string_view source, const ChurnRow& row, uint64_t last_step, const StoredValues& values) {
    const std::optional<std::vector<ChurnWrite>> writes = list_effective_writes(row, last_step);
    if (!writes) return;
    const auto stored = values.find(row.id);
    if (writes->empty()) {
      if (stored == values.end()) return;
      throw Violation("deletion: {} has row {} with value {}, but it was deleted or never written", source, row.id,
                      stored->second);
    }
    const ChurnWrite& write = writes->back();
    if (stored == values.end())
      throw Violation("deletion: {} lacks row {}, which {} has written", source, row.id, describe_call(*write.push));
    if (writes->size() > 1) return;
    if (write.kind == SectionKind::kGradients) return check_definition(*write.push, stored->second);
    if (stored->second != write.value)
      throw Violation("deletion: {} has row {} with value {}, expected {}", source, row.id, stored->second,
                      write.value);
  }

 private:
  void check_definition(const Call& push, float value) {
    const auto [entry, is_new] = first_steps_.emplace(&push, value);
    if (entry->second != value && push.worker->atomicity == Atomicity::kPush)
      throw Violation("one definition: {} has taken steps of both {} and {}", describe_call(push), entry->second,
                      value);
    DefinitionVersion min_version = 0;
    for (const auto& [call, version] : history_.alterations) {
      if (call->succeeded_before(push)) min_version = std::max(min_version, version);
    }
    for (DefinitionVersion version = min_version; version <= table_.get_version(); ++version) {
      if (compute_first_step(table_.get_optimizer(version)) == value) return;
    }
    throw Violation("one definition: {} has taken a step of {}, which no version from {} yields", describe_call(push),
                    value, min_version);
  }

  const History& history_;
  TableRecord table_;
  std::map<const Call*, float> first_steps_;
};

/// Returns the listed rows. The others must read as their initial value.
StoredValues read_churn_values(Simulation& simulation, Worker& auditor, const TableRecord& table) {
  const auto run_call = [&](const std::function<void(Completion)>& start_call) {
    const auto result = std::make_shared<std::optional<Status>>();
    start_call([result](const Status& status) { *result = status; });
    simulation.wait_until("the reads of the churn table", [&] { return result->has_value(); });
    if (!(*result)->is_ok()) throw Violation("reading the churn table failed: {}", (*result)->message);
  };
  Session& session = auditor.get_session();
  std::vector<uint64_t> ids;
  for (const ChurnRow& row : simulation.workload.get_history().churn_rows) ids.push_back(row.id);
  std::vector<float> values(ids.size());
  std::vector<uint64_t> listed_ids;
  const PullPart part{&table, ids, values};
  run_call([&](Completion completion) {
    session.pull(plan_pull(*session.get_range_index(), {&part, 1}), std::move(completion));
  });
  run_call(
      [&](Completion completion) { session.run_range_call<ListIdsCall>(std::move(completion), table.id, listed_ids); });

  StoredValues stored_values;
  const std::set listed(listed_ids.begin(), listed_ids.end());
  for (size_t index = 0; index < ids.size(); ++index) {
    if (listed.contains(ids[index]) != (values[index] != 0)) {
      throw Violation("deletion: row {} reads {}, but is {}listed", ids[index], values[index],
                      values[index] != 0 ? "not " : "");
    }
    if (values[index] != 0) stored_values[ids[index]] = values[index];
  }
  return stored_values;
}

void check_saved_churn_rows(Simulation& simulation, const std::string& directory, ChurnChecker& checker) {
  const History& history = simulation.workload.get_history();
  const Manifest manifest = read_manifest(simulation.cluster.checkpoint_disk, directory);
  StoredValues values;
  for (const auto& [key, row] : read_saved_rows(simulation.cluster.checkpoint_disk, directory)) {
    if (key.first == history.churn_table->id) values[key.second] = row.front();
  }
  for (const ChurnRow& row : history.churn_rows) {
    const WorkerRecord& owner = *row.writes.front().push->worker;
    if (owner.name.empty() || owner.atomicity != Atomicity::kPush || history.had_forgotten_worker) continue;
    const auto* session = find_element(manifest.cut, hash_worker_name(owner.name), &WorkerCommit::worker);
    checker.check_row(directory, row, session != nullptr ? session->commit.step : 0, values);
  }
}

}  // namespace

void check_churn_rows(Simulation& simulation) {
  const History& history = simulation.workload.get_history();
  if (history.churn_rows.empty() || history.final_pull == nullptr) return;
  Worker& auditor = *simulation.workload.list_live_workers().back();
  record_probe("checked_churn_rows");
  TableRecord table;
  simulation.wait_for_success(auditor.request_tables(TableAction::kGet, make_churn_table_spec(),
                                                     [&](const TableRecord& record) { table = record; }));
  const StoredValues values = read_churn_values(simulation, auditor, table);
  ChurnChecker checker(history, table);
  for (const ChurnRow& row : history.churn_rows) checker.check_row("the cluster", row, UINT64_MAX, values);
  for (const Checkpointer* checkpointer : simulation.list_confirmed_checkpoints())
    check_saved_churn_rows(simulation, checkpointer->options.directory, checker);
}

}  // namespace chainps::simulation
