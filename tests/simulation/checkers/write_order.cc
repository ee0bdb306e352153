#include <algorithm>

#include "base/test_hooks.h"
#include "checkers/checkers.h"
#include "simulation.h"

namespace chainps::simulation {
namespace {

/// Whether `bits` can be the value of `row` if `overwrite` was the last assignment or deletion. Null: there was none.
bool explains_value(const SharedRow& row, const SharedWrite* overwrite, uint32_t bits) {
  if (overwrite != nullptr && (overwrite->kind == SectionKind::kGradients || !was_push_applied(*overwrite->push)))
    return false;
  for (const SharedWrite& write : row.writes) {
    const bool is_present = (bits & 1U) != 0;
    bits >>= 1;
    const Call& push = *write.push;
    if (&write == overwrite || !was_push_applied(push)) {
      if (is_present != (&write == overwrite && write.kind == SectionKind::kAssign)) return false;
    } else if (is_present) {
      if (write.kind != SectionKind::kGradients) return false;
      if (overwrite != nullptr && push.succeeded_before(*overwrite->push)) return false;
    } else if (overwrite == nullptr || overwrite->push->succeeded_before(push)) {
      return false;
    }
  }
  return bits == 0;
}

void check_shared_row(const SharedRow& row, float value) {
  const auto may_be_partial = [](const SharedWrite& write) {
    return write.push->worker->atomicity == Atomicity::kRange && !write.push->is_successful();
  };
  if (std::ranges::any_of(row.writes, may_be_partial)) return;
  const auto bits = static_cast<uint32_t>(value);
  const auto is_last_overwrite = [&](const SharedWrite& write) { return explains_value(row, &write, bits); };
  if (explains_value(row, nullptr, bits) || std::ranges::any_of(row.writes, is_last_overwrite)) return;
  std::string writes;
  for (const auto& [push, kind] : row.writes)
    writes += fmt::format("; kind {} by {}", to_underlying(kind), describe_call(*push));
  throw Violation("write order: row {} has the value {}, which no real-time order yields{}", row.id, value, writes);
}

}  // namespace

void check_write_order(Simulation& simulation) {
  const History& history = simulation.workload.get_history();
  if (history.shared_rows.empty() || history.final_pull == nullptr) return;
  record_probe("checked_write_order");
  std::vector<uint64_t> ids(history.shared_rows.size());
  std::ranges::transform(history.shared_rows, ids.begin(), &SharedRow::id);
  std::vector<float> values(ids.size());
  const PullPart part{&*history.shared_table, ids, values};
  Session& session = simulation.workload.list_live_workers().back()->get_session();
  session.add_table(*history.shared_table);
  const auto result = std::make_shared<std::optional<Status>>();
  session.pull(plan_pull(*session.get_range_index(), {&part, 1}), [result](const Status& status) { *result = status; });
  simulation.wait_until("the read of the shared table", [&] { return result->has_value(); });
  if (!(*result)->is_ok()) throw Violation("reading the shared table failed: {}", (*result)->message);
  for (size_t index = 0; index < ids.size(); ++index) check_shared_row(history.shared_rows[index], values[index]);
}

}  // namespace chainps::simulation
