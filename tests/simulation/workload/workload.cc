#include "workload/workload.h"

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
  for (Worker& worker : workers_) {
    if (worker.is_alive()) workers.push_back(&worker);
  }
  return workers;
}

Worker& Workload::start_worker(const std::string& name) {
  return workers_.emplace_back(network_, history_,
                               SessionOptions{manager_addresses_, name, options_.coalesce, options_.atomicity,
                                              options_.bfloat16, options_.merge_pushes, options_.group_ranges});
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

const Call& Workload::create_table(Worker& worker, const TableSpec& spec) {
  return worker.request_tables(TableAction::kCreate, spec, std::bind_front(&Workload::record_table, this));
}

void Workload::record_table(const TableRecord& table) {
  const bool is_tracked = table.spec == make_tracked_table_spec(table.spec.name);
  for (const TableRecord& known_table : tables_) {
    if (known_table == table) return;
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
