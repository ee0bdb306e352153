#include "workload/shared_rows.h"

namespace chainps::simulation {

void write_shared_row(Workload& workload, Worker& worker) {
  History& history = workload.get_history();
  Random& random = workload.get_random();
  if (!history.shared_table) {
    worker.request_tables(TableAction::kCreate, {"shared", 1, Optimizer::make_sgd(1)},
                          [&history](const TableRecord& table) { history.shared_table = table; });
    return;
  }
  std::vector<SharedRow>& rows = history.shared_rows;
  if (rows.empty() || rows.back().writes.size() == rows.back().max_write_count)
    rows.push_back({random.draw_bits(), random.draw_integer(2, 5)});
  const SectionKind kind = random.draw_choice(
      {SectionKind::kGradients, SectionKind::kGradients, SectionKind::kAssign, SectionKind::kDelete});
  const auto bit = static_cast<float>(1U << rows.back().writes.size());
  const ScratchRows part{&*history.shared_table, kind, {rows.back().id}, kind == SectionKind::kGradients ? -bit : bit};
  const Call& push = worker.push(workload.draw_rows_to_push(), part);
  rows.back().writes.push_back({&push, kind});
}

}  // namespace chainps::simulation
