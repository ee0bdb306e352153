#include "base/containers.h"
#include "checkers/checkers.h"
#include "runtime/trace.h"

namespace chainps::simulation {
namespace {

bool is_own_push(const Call& push, const Call& pull) {
  if (push.worker == pull.worker) return push.succeeded_before(pull);
  return push.worker->shares_name_with(*pull.worker) && push.succeeded_before(pull.worker->get_open_call());
}

bool precedes_fused_pull(const Call& push, const Call& pull) {
  return pull.fused_push != nullptr && push.worker == pull.worker && push.start_event < pull.start_event &&
         push.is_successful();
}

bool was_flushed(const Call& push, const Call& pull) {
  return std::ranges::any_of(push.worker->calls, [&](const Call* call) {
    const bool flushes =
        call->kind == CallKind::kFlush || call->kind == CallKind::kSync || call->kind == CallKind::kClose;
    return flushes && call->start_event > push.start_event && call->succeeded_before(pull);
  });
}

bool was_synced(const Call& push, const Call& pull) {
  return std::ranges::any_of(pull.worker->calls, [&](const Call* call) {
    return call->kind == CallKind::kSync && push.succeeded_before(*call) && call->succeeded_before(pull);
  });
}

bool is_push_required(const Call& push, const Call& pull) {
  if (!push.succeeded_before(pull)) return precedes_fused_pull(push, pull);
  return is_own_push(push, pull) || was_flushed(push, pull) || was_synced(push, pull);
}

void check_required_pushes(const TrackedRow& row, const RowRead& read) {
  const Call& pull = *read.pull;
  for (const Call* push : row.pushes) {
    if (push != nullptr && push != read.previewed_push && !contains_value(read.pushes, push) &&
        is_push_required(*push, pull)) {
      throw Violation("freshness: {} read {} without {}", describe_call(pull), describe_row(row), describe_call(*push));
    }
  }
}

void check_monotonicity(const TrackedRow& row, const RowRead& read) {
  for (const RowRead& other_read : row.reads) {
    const Call& other_pull = *other_read.pull;
    const bool is_earlier = other_pull.worker == read.pull->worker ? other_pull.start_event < read.pull->start_event
                                                                   : other_pull.succeeded_before(*read.pull);
    // An overlapping pull may have read the push that `read` lists only as its preview.
    const size_t push_count = read.pushes.size() + (contains_value(other_read.pushes, read.previewed_push) ? 1 : 0);
    if (is_earlier && other_read.pushes.size() > push_count) {
      throw Violation("freshness: {} went backward between {} and {}", describe_row(row),
                      describe_call(*other_read.pull), describe_call(*read.pull));
    }
  }
}

}  // namespace

void check_freshness(const History& history) {
  for (const TrackedRow& row : history.rows) {
    for (const RowRead& read : row.reads) {
      check_required_pushes(row, read);
      check_monotonicity(row, read);
    }
  }
}

}  // namespace chainps::simulation
