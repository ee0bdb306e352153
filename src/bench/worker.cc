#include "bench/worker.h"

#include <algorithm>

#include "bench/waiting.h"

namespace chainps::bench {
namespace {

/// A step that was due within the run may still begin this long after its end.
constexpr double kLateStartSeconds = 0.05;

}  // namespace

Worker::Worker(uint32_t index, Client client, std::span<const BenchTable> tables,
               std::span<std::vector<float>> gradients, SharedRunState& run)
    : index_(index),
      run_(run),
      workload_(run.get_workload()),
      state_(run.get_worker(index)),
      slot_count_(workload_.count_due_steps(index, workload_.duration_s)),
      client_(std::move(client)) {
  rows_.reserve(tables.size());
  for (const BenchTable& table : tables) {
    const size_t pushed_count = table.plan.get_table().get_pushed_row_count();
    const size_t row_count = pushed_count + ExpiryChecker::count_probes(table.plan.get_table());
    TableRows& rows = rows_.emplace_back(TableRows{.table = table,
                                                   .gradients = gradients[rows_.size()],
                                                   .checker = ReadChecker(table.plan),
                                                   .expiry_checker = ExpiryChecker(table.plan, index),
                                                   .ids = std::vector<uint64_t>(row_count),
                                                   .values = std::vector<float>(table.get_value_count(row_count)),
                                                   .pushed_ids = std::vector<uint64_t>(pushed_count)});
    pulls_.push_back({table.table, table.get_call_ids(rows.ids), rows.values});
    pushes_.push_back({table.table, table.get_call_ids(rows.pushed_ids), rows.gradients});
  }

  const uint64_t last_step = client_.get_last_step();
  auto& counters = state_.counters;
  if (last_step < counters.acknowledged_step) counters.lost_step_count += counters.acknowledged_step - last_step;
  counters.submitted_step = counters.acknowledged_step = last_step;
  state_.scheduled_step = last_step;
  step_ = last_step + 1;

  generate_rows(step_);
  client_.pull(pulls_);
  check_rows();
  state_.phase = WorkerPhase::kReady;
}

void Worker::start(Transport& transport, TimePoint start_time, uint64_t first_slot) {
  timer_.emplace(transport, [this] { start_call(); });
  start_time_ = start_time;
  slot_ = first_slot;
  schedule_push();
}

void Worker::stop() {
  if (is_stopped()) return;
  if (is_call_pending_) {
    ++state_.counters.unanswered_count;
    record_sample(call_kind_, call_due_time_, get_current_time() - call_start_time_);
    if (call_kind_ == CallKind::kPush) ++slot_;
  }
  const uint64_t due_count = workload_.count_due_steps(index_, get_elapsed_s(start_time_));
  for (; slot_ < due_count; ++slot_) {
    for (const CallKind kind : {CallKind::kPush, CallKind::kPull}) record_sample(kind, get_due_time(slot_));
  }
  timer_.reset();
  state_.phase = WorkerPhase::kStopped;
}

void Worker::generate_rows(uint64_t step) {
  for (TableRows& rows : rows_) {
    const TablePlan& plan = rows.table.plan;
    plan.generate_updates(index_, step, rows.updates);
    std::ranges::transform(rows.updates, rows.ids.begin(),
                           [&](const RowUpdate& update) { return plan.get_id(update.row); });
    for (uint32_t new_index = 0; new_index < plan.get_table().new_ids_per_step; ++new_index) {
      rows.ids[rows.updates.size()] = plan.get_new_id(index_, step, new_index);
      rows.updates.push_back(TablePlan::get_new_id_update());
    }
    rows.expiry_checker.select_probes(std::span(rows.ids).subspan(rows.updates.size()), get_current_time());
  }
}

void Worker::check_rows() {
  const TimePoint now = get_current_time();
  for (TableRows& rows : rows_) {
    const TableWorkload& table = rows.table.plan.get_table();
    if (table.ttl_s > 0 && now >= rows.checker_start_time + to_duration(table.ttl_s)) {
      rows.checker.forget_rows();
      rows.checker_start_time = now;
    }
    if (ExpiryChecker::count_probes(table) > 0) {
      const ExpiryViolations expiry =
          rows.expiry_checker.check_probes(std::span(rows.values).subspan(rows.updates.size() * table.dim), now);
      state_.counters.early_expiry_count += expiry.early_count;
      state_.counters.returned_row_count += expiry.returned_count;
    }
    const auto fused_updates = workload_.push_pull ? std::span(rows.pushed_updates) : std::span<RowUpdate>();
    const ReadViolations violations =
        rows.checker.check_pull(std::span(rows.updates).first(table.rows_per_step), rows.values, fused_updates);
    // Rounding can hide an increase, but cannot cause a decrease.
    if (!workload_.bfloat16) state_.counters.stale_read_count += violations.stale_count;
    state_.counters.backward_read_count += violations.backward_count;
  }
}

TimePoint Worker::get_due_time(uint64_t slot) const {
  return start_time_ + to_duration(workload_.get_due_time_s(index_, slot));
}

void Worker::schedule_push() {
  // A step that one rank of a session has scheduled needs the others too.
  uint64_t& scheduled_step = run_.get_worker(index_ - index_ % workload_.ranks_per_session).scheduled_step;
  const bool is_in_time = get_elapsed_s(start_time_) < workload_.duration_s + kLateStartSeconds;
  if (slot_ < slot_count_ && (is_in_time || scheduled_step == step_)) {
    scheduled_step = step_;
    schedule_call(CallKind::kPush, get_due_time(slot_), get_due_time(slot_));
  } else {
    stop();
  }
}

// The pull of a step that began late is late by as much. Otherwise a stall would show only in the pushes.
void Worker::schedule_pull() {
  const TimePoint start_time = get_current_time() + to_duration(workload_.pull_delay_ms / 1000);
  const Duration step_lateness = call_start_time_ - call_due_time_;
  generate_rows(step_);
  schedule_call(CallKind::kPull, start_time - step_lateness, start_time);
}

void Worker::schedule_call(CallKind kind, TimePoint due_time, TimePoint start_time) {
  call_kind_ = kind;
  call_due_time_ = due_time;
  if (start_time <= get_current_time()) {
    start_call();
  } else {
    timer_->set_deadline(start_time);
  }
}

void Worker::start_call() {
  is_call_pending_ = true;
  call_start_time_ = get_current_time();
  const std::span pushed_rows = std::span(rows_).first(call_kind_ == CallKind::kPush ? rows_.size() : 0);
  for (TableRows& rows : pushed_rows) {
    std::copy_n(rows.ids.begin(), rows.pushed_ids.size(), rows.pushed_ids.begin());
    rows.pushed_updates = rows.updates;
    rows.table.write_gradients(rows.pushed_updates, rows.gradients);
  }
  if (workload_.push_pull) generate_rows(step_ + 1);
  const Status status = submit_call();
  for (const TableRows& rows : pushed_rows) rows.table.clear_gradients(rows.pushed_updates, rows.gradients);
  if (!status.is_ok()) finish_call(status);
}

Status Worker::submit_call() {
  const auto completion = [this](const Status& status) { finish_call(status); };
  try {
    if (call_kind_ == CallKind::kPush) state_.counters.submitted_step = step_;
    if (workload_.push_pull) {
      client_.push_pull_async(pushes_, pulls_, {.step = step_}, completion);
    } else if (call_kind_ == CallKind::kPush) {
      client_.push_async(pushes_, {.step = step_}, completion);
    } else {
      client_.pull_async(pulls_, completion);
    }
    return {};
  } catch (const Error& error) {
    return error.get_status();
  }
}

void Worker::finish_call(const Status& status) {
  if (is_stopped()) return;
  is_call_pending_ = false;
  if (!status.is_ok()) {
    status.message.copy(state_.error.data(), state_.error.size() - 1);
    stop();
    return;
  }
  record_sample(call_kind_, call_due_time_, get_current_time() - call_start_time_);
  if (workload_.push_pull) record_sample(CallKind::kPull, call_due_time_);
  if (call_kind_ == CallKind::kPush) count_push();
  if (call_kind_ == CallKind::kPush && !workload_.push_pull) {
    schedule_pull();
  } else {
    check_rows();
    schedule_push();
  }
}

void Worker::count_push() {
  const ClientCounters totals = client_.get_counters();
  auto& counters = state_.counters;
  for (TableRows& rows : rows_) rows.expiry_checker.record_push(step_, call_start_time_);
  counters.acknowledged_step = step_++;
  ++counters.completed_step_count;
  counters.update_message_count += totals.update_message_count - recorded_totals_.update_message_count;
  counters.retry_count += totals.retry_count - recorded_totals_.retry_count;
  recorded_totals_ = totals;
  ++slot_;
}

void Worker::record_sample(CallKind kind, TimePoint due_time, Duration duration) {
  run_.append_sample(index_, kind,
                     {.due_ms = static_cast<uint32_t>((due_time - start_time_) / 1ms),
                      .latency_ms = static_cast<float>(1000 * get_elapsed_s(due_time)),
                      .duration_ms = static_cast<float>(1000 * to_seconds(duration))});
}

}  // namespace chainps::bench
