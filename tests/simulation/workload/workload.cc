#include "workload/workload.h"

#include <ranges>

#include "base/containers.h"
#include "runtime/trace.h"
#include "workload/operations.h"
#include "workload/row_encoding.h"

namespace chainps::simulation {

Workload::Workload(VirtualNetwork& network, std::vector<std::string> manager_addresses, const WorkloadOptions& options)
    : network_(network),
      manager_addresses_(std::move(manager_addresses)),
      options_(options),
      active_rows_(options.active_row_count) {}

std::vector<Worker*> Workload::list_live_workers() {
  std::vector<Worker*> workers;
  for (Worker& worker : workers_ | std::views::drop(history_.replaced_worker_count)) {
    if (worker.is_alive()) workers.push_back(&worker);
  }
  return workers;
}

Worker& Workload::start_worker(const std::string& name) {
  return workers_.emplace_back(network_, history_,
                               SessionOptions{manager_addresses_, name, options_.coalesce, options_.atomicity,
                                              options_.bfloat16, options_.merge_pushes, options_.group_ranges},
                               options_.bfloat16);
}

void Workload::start_training(Worker& worker) {
  training_workers_.push_back(&worker);
  schedule_operation(worker);
}

void Workload::start_burst() {
  for (Worker* worker : training_workers_) start_operation(*worker);
}

void Workload::schedule_operation(Worker& worker) {
  const Duration interval = get_random().draw_duration(options_.max_call_interval / 256, options_.max_call_interval);
  network_.get_scheduler().schedule_task(interval, [this, &worker] {
    if (!worker.is_alive() || !contains_value(training_workers_, &worker)) return;
    start_operation(worker);
    schedule_operation(worker);
  });
}

void Workload::start_operation(Worker& worker) {
  if (!worker.is_running() || !worker.is_open() || worker.get_pending_call_count() >= options_.max_pending_call_count)
    return;
  get_random().draw_weighted_element(list_operations(), options_.operation_mask).start(*this, worker);
}

// The checkpoint appears as a worker that made one push per column, flushed, and read every row.
void Workload::restore_history(const Manifest& manifest, const SavedRows& saved_rows) {
  const History& old_history = replaced_histories_.emplace_back(std::exchange(history_, {}));
  replaced_tables_.push_back(std::exchange(tables_, {}));
  tracked_tables_.clear();
  scratch_table_ = nullptr;
  for (const TableRecord& table : manifest.tables) record_table(table);
  for (const auto& [worker, commit] : manifest.cut) history_.restored_steps[worker] = commit.step;
  history_.replaced_worker_count = workers_.size();

  WorkerRecord& record = history_.workers.emplace_back(WorkerRecord{"restore", "", Atomicity::kRange});
  const auto add_call = [&](CallKind kind) {
    const TimePoint now = network_.get_scheduler().get_time();
    Call& call = history_.calls.emplace_back(
        Call{&record, kind, ++history_.last_event, now, ++history_.last_event, now, Status{}});
    record.calls.push_back(&call);
    return &call;
  };
  add_call(CallKind::kOpen);
  std::array<Call*, kTrackedDim> pushes{};
  for (Call*& push : pushes) push = add_call(CallKind::kPush);
  add_call(CallKind::kFlush);
  const Call* pull = add_call(CallKind::kPull);

  std::map<const TrackedRow*, TrackedRow*> new_rows;
  for (const TrackedRow& old_row : old_history.rows) {
    const TableRecord* table = find_element(tables_, old_row.table->id, &TableRecord::id);
    if (table == nullptr) continue;
    TrackedRow& row = history_.rows.emplace_back(TrackedRow{table, old_row.id, PushOrder(old_row.pushes.size())});
    new_rows[&old_row] = &row;
    const auto saved = saved_rows.find({table->id, row.id});
    if (saved == saved_rows.end()) continue;
    for (size_t column = 0; column < row.pushes.size(); ++column) {
      if (saved->second[column] == 0) continue;
      row.pushes[column] = pushes[column];
      pushes[column]->rows.push_back(&row);
    }
    row.reads.push_back({pull, decode_row(row, std::span(saved->second).first(kTrackedDim))});
  }
  for (TrackedRow*& row : active_rows_) row = new_rows[row];
}

const Call& Workload::create_table(Worker& worker, const TableSpec& spec) {
  return worker.request_tables(TableAction::kCreate, spec, std::bind_front(&Workload::record_table, this));
}

void Workload::record_table(const TableRecord& table) {
  const bool is_tracked = table.spec == make_tracked_table_spec(table.spec.name);
  for (const TableRecord& known_table : tables_) {
    if (known_table.id == table.id && known_table.get_spec(0) == table.get_spec(0)) return;
    if (known_table.id == table.id || (is_tracked && known_table.spec == table.spec)) {
      throw Violation("table catalog: '{}' has id {}, but '{}' had id {}", table.spec.name, to_underlying(table.id),
                      known_table.spec.name, to_underlying(known_table.id));
    }
  }
  (is_tracked ? tracked_tables_.emplace_back() : scratch_table_) = &tables_.emplace_back(table);
}

TrackedRow* Workload::create_row(const Arc& arc) {
  TrackedRow& row = history_.rows.emplace_back(TrackedRow{get_random().draw_element(tracked_tables_)});
  do {
    row.id = get_random().draw_bits();
  } while (!arc.contains(get_ring_position(row.table->id, row.id)));
  return &row;
}

TrackedRows Workload::draw_rows_to_push() {
  TrackedRows rows;
  for (uint64_t count = get_random().draw_integer(1, options_.max_rows_per_call); count > 0; --count) {
    TrackedRow*& row = get_random().draw_element(active_rows_);
    if (row == nullptr || row->pushes.size() == kTrackedDim || get_random().draw_boolean(options_.new_row_percent)) {
      row = create_row();
    }
    if (!contains_value(rows, row)) rows.push_back(row);
  }
  return rows;
}

TrackedRows Workload::draw_rows_to_pull() {
  TrackedRows rows(get_random().draw_integer(1, 2 * options_.max_rows_per_call));
  for (TrackedRow*& row : rows) {
    row = get_random().draw_element(active_rows_);
    if (row == nullptr || get_random().draw_boolean(10)) row = &get_random().draw_element(history_.rows);
  }
  return rows;
}

}  // namespace chainps::simulation
