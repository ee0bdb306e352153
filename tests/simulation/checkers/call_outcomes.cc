#include <algorithm>

#include "checkers/checkers.h"
#include "runtime/trace.h"

namespace chainps::simulation {
namespace {

bool may_be_superseded(const History& history, const Call& call) {
  return std::ranges::any_of(history.workers, [&](const WorkerRecord& other) {
    return other.shares_name_with(*call.worker) && other.get_open_call().start_event < call.end_event &&
           !other.get_open_call().succeeded_before(call.worker->get_open_call());
  });
}

bool was_reported_expired(const History& history, const Call& call) {
  const auto report = history.expiry_events.find(call.worker->id);
  return report != history.expiry_events.end() && report->second < call.end_event;
}

bool was_notified_of_loss(const History& history, const Call& call) {
  if (call.kind == CallKind::kTableRequest) return true;  // A manager answers it from its own map.
  const auto notice = history.loss_notice_events.find(call.worker->address);
  return notice != history.loss_notice_events.end() && notice->second < call.end_event;
}

bool is_status_justified(const History& history, const Call& call, bool was_loss_reported) {
  if (call.fused_push != nullptr && call.fused_push->has_status(call.status->code)) return true;
  switch (call.status->code) {
    case StatusCode::kOk:
      return call.fused_push == nullptr;
    case StatusCode::kSuperseded:
      return may_be_superseded(history, call) ||
             (call.worker->name.empty() ? was_reported_expired(history, call) : history.had_forgotten_worker);
    case StatusCode::kResourceExhausted:
      return call.kind == CallKind::kPush && history.had_full_server;
    case StatusCode::kDataLoss:
      return was_loss_reported && was_notified_of_loss(history, call);
    case StatusCode::kNotFound:
      return call.uses_scratch_table;
    case StatusCode::kConflict:
      return call.kind == CallKind::kPush ? call.worker->atomicity == Atomicity::kRange : call.uses_scratch_table;
    case StatusCode::kClosed:
      return call.kind != CallKind::kPush && call.worker->calls.back()->kind == CallKind::kClose;
    default:
      return false;
  }
}

}  // namespace

void check_latency(const History& history) {
  for (const Call& call : history.calls) {
    if (call.end_time - call.start_time > kMaxCallDuration) throw Violation("latency: {}", describe_call(call));
  }
}

void check_errors(const History& history, bool was_loss_reported) {
  for (const Call& call : history.calls) {
    if (call.status && !is_status_justified(history, call, was_loss_reported)) {
      throw Violation("unexpected error: {}: {}", describe_call(call), call.status->message);
    }
  }
}

}  // namespace chainps::simulation
