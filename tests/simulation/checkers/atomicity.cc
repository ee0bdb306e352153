#include "base/containers.h"
#include "checkers/checkers.h"
#include "runtime/trace.h"

namespace chainps::simulation {
namespace {

size_t count_applied_rows(const Call& push) {
  return std::ranges::count_if(push.rows,
                               [&](const TrackedRow* row) { return contains_value(row->reads.back().pushes, &push); });
}

void check_push(const Call& push) {
  const bool is_refused = push.has_status(StatusCode::kResourceExhausted) || push.has_status(StatusCode::kNotFound);
  const size_t applied_row_count = count_applied_rows(push);
  if (applied_row_count == 0 || (applied_row_count == push.rows.size() && !is_refused)) return;
  throw Violation("atomicity: {}{} is applied on {} of {} rows", is_refused ? "refused " : "", describe_call(push),
                  applied_row_count, push.rows.size());
}

/// The reported step must be applied, and no later step of an earlier process may be.
void check_resumed_step(const History& history, const Call& open) {
  const auto restored = history.restored_steps.find(hash_worker_name(open.worker->name));
  const uint64_t restored_step = restored != history.restored_steps.end() ? restored->second : 0;
  if (open.step < restored_step) throw Violation("atomicity: {} would repeat a restored step", describe_call(open));
  bool is_step_applied = open.step <= std::max(history.initial_step, restored_step);
  for (const Call& push : history.calls) {
    if (push.kind != CallKind::kPush || push.step < open.step || !push.worker->shares_name_with(*open.worker)) continue;
    const size_t applied_row_count = count_applied_rows(push);
    if (push.step == open.step) {
      is_step_applied = is_step_applied || applied_row_count == push.rows.size();
    } else if ((applied_row_count > 0 || push.is_successful()) && push.worker->get_open_call().succeeded_before(open)) {
      throw Violation("atomicity: {} would repeat {}", describe_call(open), describe_call(push));
    }
  }
  if (!is_step_applied) throw Violation("atomicity: {} reported a step that is not applied", describe_call(open));
}

}  // namespace

void check_atomicity(const History& history) {
  if (history.final_pull == nullptr) return;
  for (const Call& call : history.calls) {
    if (call.worker->atomicity != Atomicity::kPush) continue;
    if (call.kind == CallKind::kPush) check_push(call);
    if (call.kind == CallKind::kOpen && call.is_successful()) check_resumed_step(history, call);
  }
}

}  // namespace chainps::simulation
