#include "workload/churn.h"

#include <cmath>
#include <ranges>

namespace chainps::simulation {
namespace {

Optimizer make_churn_optimizer(int exponent) {
  return Optimizer::make_adagrad(std::ldexp(1.0F, 2 * exponent), std::ldexp(1.0F, exponent) - 1);
}

bool try_use_churn_table(History& history, Worker& worker) {
  if (history.churn_table) return true;
  worker.request_tables(TableAction::kCreate, make_churn_table_spec(), [&history](const TableRecord& table) {
    if (!history.churn_table) history.churn_table = table;
  });
  return false;
}

/// Returns some of the recent rows of `worker`.
std::vector<ChurnRow*> draw_own_rows(Workload& workload, const Worker& worker, uint32_t percent) {
  std::vector<ChurnRow*> rows;
  for (ChurnRow& row : workload.get_history().churn_rows | std::views::reverse | std::views::take(60)) {
    if (row.writes.front().push->worker == &worker.get_record() && workload.get_random().draw_boolean(percent))
      rows.push_back(&row);
  }
  return rows;
}

void write_churn_rows(Workload& workload, Worker& worker, const std::vector<ChurnRow*>& rows, ChurnWrite write) {
  ScratchRows part{.table = &*workload.get_history().churn_table, .kind = write.kind, .value = write.value};
  for (const ChurnRow* row : rows) part.ids.push_back(row->id);
  write.push = &worker.push(workload.draw_rows_to_push(), part);
  for (ChurnRow* row : rows) row->writes.push_back(write);
}

}  // namespace

TableSpec make_churn_table_spec() { return {"churn", 1, make_churn_optimizer(0)}; }

float compute_first_step(const Optimizer& optimizer) { return -optimizer.learning_rate / (1 + optimizer.epsilon); }

void push_churn_rows(Workload& workload, Worker& worker) {
  History& history = workload.get_history();
  Random& random = workload.get_random();
  if (!try_use_churn_table(history, worker)) return;
  std::vector<ChurnRow*> rows = draw_own_rows(workload, worker, 20);
  const bool is_assignment = random.draw_boolean(25);
  if (!is_assignment)
    std::erase_if(rows, [](const ChurnRow* row) { return row->writes.back().kind != SectionKind::kDelete; });
  for (uint64_t count = random.draw_integer(1, 8); count > 0; --count)
    rows.push_back(&history.churn_rows.emplace_back(ChurnRow{random.draw_bits()}));
  const ChurnWrite assignment{.kind = SectionKind::kAssign, .value = static_cast<float>(history.last_event)};
  write_churn_rows(workload, worker, rows,
                   is_assignment ? assignment : ChurnWrite{.kind = SectionKind::kGradients, .value = 1});
}

void delete_churn_rows(Workload& workload, Worker& worker) {
  if (!try_use_churn_table(workload.get_history(), worker)) return;
  const uint32_t percent = workload.get_random().draw_choice({10U, 30U, 90U});
  write_churn_rows(workload, worker, draw_own_rows(workload, worker, percent), {.kind = SectionKind::kDelete});
}

void alter_churn_table(Workload& workload, Worker& worker) {
  History& history = workload.get_history();
  if (!try_use_churn_table(history, worker)) return;
  Alteration& alteration = history.alterations.emplace_back();
  alteration.call = &worker.request_tables(
      TableAction::kAlter, make_churn_table_spec(),
      [&alteration](const TableRecord& table) { alteration.version = table.get_version(); },
      {.optimizer = make_churn_optimizer(static_cast<int>(workload.get_random().draw_integer(1, 20)))});
}

}  // namespace chainps::simulation
