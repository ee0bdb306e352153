#include "workload/operations.h"

#include "runtime/trace.h"
#include "workload/churn.h"
#include "workload/row_encoding.h"
#include "workload/shared_rows.h"

namespace chainps::simulation {
namespace {

constexpr const char* kScratchTableName = "scratch";

void push_rows(Workload& workload, Worker& worker) { worker.push(workload.draw_rows_to_push()); }
void pull_rows(Workload& workload, Worker& worker) { worker.pull(workload.draw_rows_to_pull()); }
void push_no_rows(Workload& /*workload*/, Worker& worker) { worker.push({}); }
void flush_pushes(Workload& /*workload*/, Worker& worker) { worker.flush(); }
void sync_pushes(Workload& /*workload*/, Worker& worker) { worker.sync(); }
void verify_replicas(Workload& /*workload*/, Worker& worker) { worker.verify_replicas(); }

void push_and_pull_rows(Workload& workload, Worker& worker) {
  const TrackedRows pushed_rows = workload.draw_rows_to_push();
  worker.push_pull(pushed_rows, workload.draw_rows_to_pull());
}

void overfill_push_window(Workload& workload, Worker& worker) {
  for (uint64_t count = 0; count < kMaxPendingPushes + 2; ++count) push_rows(workload, worker);
}

void create_tracked_table(Workload& workload, Worker& worker) {
  workload.create_table(
      worker, make_tracked_table_spec(workload.get_options().get_table_name(workload.get_random().draw_integer(0, 4))));
}

void create_scratch_table(Workload& workload, Worker& worker) {
  Random& random = workload.get_random();
  workload.create_table(worker,
                        {.name = kScratchTableName,
                         .dim = static_cast<uint32_t>(random.draw_integer(1, workload.get_options().max_scratch_dim)),
                         .optimizer = random.draw_choice({Optimizer::make_sgd(0.1F), Optimizer::make_adagrad(0.1F),
                                                          Optimizer::make_adam(0.1F), Optimizer::make_ftrl(0.1F)}),
                         .initializer = Initializer::make_normal(0, 1)});
}

void drop_scratch_table(Workload& /*workload*/, Worker& worker) {
  worker.request_tables(TableAction::kDrop, {.name = kScratchTableName}, [](const TableRecord& /*table*/) {});
}

/// Each creation has another definition, so it fails if a late copy of an earlier one has taken the name.
void create_or_drop_private_table(Workload& workload, Worker& worker) {
  const std::string name = "private-" + worker.get_record().address;
  PrivateTable& table = workload.get_history().private_tables[name];
  if (table.last_change != nullptr && !table.last_change->is_successful()) return;
  const TableSpec spec{.name = name, .dim = static_cast<uint32_t>(worker.get_record().calls.size())};
  const TableAction action = table.record ? TableAction::kDrop : TableAction::kCreate;
  table.record.reset();
  table.last_change = &worker.request_tables(action, spec, [&table, action](const TableRecord& record) {
    if (action == TableAction::kCreate) table.record = record;
  });
}

void write_scratch_rows(Workload& workload, Worker& worker, SectionKind kind) {
  Random& random = workload.get_random();
  ScratchRows scratch_rows{workload.get_scratch_table(), kind};
  if (scratch_rows.table != nullptr && is_optimizer_state(kind) && get_state_dim(scratch_rows.table->spec) == 0) {
    scratch_rows.kind = SectionKind::kAssign;  // SGD has no state.
  }
  scratch_rows.ids.resize(random.draw_integer(1, 6));
  for (uint64_t& id : scratch_rows.ids) id = random.draw_integer(0, 30);
  worker.push(workload.draw_rows_to_push(), scratch_rows);
}

void push_scratch_rows(Workload& workload, Worker& worker) {
  write_scratch_rows(
      workload, worker,
      workload.get_random().draw_choice({SectionKind::kGradients, SectionKind::kAssign, SectionKind::kAssignState}));
}

void transform_scratch_rows(Workload& workload, Worker& worker) {
  write_scratch_rows(
      workload, worker,
      workload.get_random().draw_choice({SectionKind::kTransform, SectionKind::kReplace, SectionKind::kReplaceState}));
}

void delete_scratch_rows(Workload& workload, Worker& worker) {
  write_scratch_rows(workload, worker, SectionKind::kDelete);
}

void alter_scratch_policy(Workload& workload, Worker& worker) {
  Random& random = workload.get_random();
  RowPolicy policy{.min_push_count = random.draw_choice({1U, 1U, 2U, 3U}),
                   .on_memory_limit = random.draw_choice({MemoryLimitAction::kFail, MemoryLimitAction::kSkip})};
  if (random.draw_boolean()) policy.ttl_s = random.draw_integer(1, 2);
  if (random.draw_boolean()) policy.max_row_count = random.draw_integer(1, 20);
  worker.request_tables(TableAction::kAlter, {.name = kScratchTableName}, [](const TableRecord& /*table*/) {},
                        {.row_policy = policy});
}

}  // namespace

const std::vector<WorkerOperation>& list_operations() {
  static const std::vector<WorkerOperation> operations{
      {100, push_rows},
      {100, pull_rows},
      {3, push_no_rows},
      {8, flush_pushes},
      {3, sync_pushes},
      {1, verify_replicas},
      {2, overfill_push_window},
      {4, create_tracked_table},
      {6, create_scratch_table},
      {1, drop_scratch_table},
      {30, push_scratch_rows},
      {60, push_and_pull_rows},
      {12, create_or_drop_private_table},
      {15, transform_scratch_rows},
      {60, push_churn_rows},
      {40, delete_churn_rows},
      {8, alter_churn_table},
      {15, delete_scratch_rows},
      {6, alter_scratch_policy},
      {60, write_shared_row},
  };
  return operations;
}

}  // namespace chainps::simulation
