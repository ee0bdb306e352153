#include "workload/worker.h"

#include "runtime/trace.h"
#include "session/push_builder.h"
#include "workload/row_encoding.h"

namespace chainps::simulation {
namespace {

/// Calls `visitor(table, ids, values)` with each table's share of `ids` and `values`, which are parallel to `rows`.
template <class Visitor>
void for_each_table(const TrackedRows& rows, std::span<const uint64_t> ids, std::span<float> values,
                    const Visitor& visitor) {
  for (size_t first = 0, end = 0; first < rows.size(); first = end) {
    while (end < rows.size() && rows[end]->table == rows[first]->table) ++end;
    visitor(rows[first]->table, ids.subspan(first, end - first),
            values.subspan(first * kTrackedDim, (end - first) * kTrackedDim));
  }
}

std::vector<uint64_t> list_ids(const TrackedRows& rows) {
  std::vector<uint64_t> ids(rows.size());
  std::ranges::transform(rows, ids.begin(), &TrackedRow::id);
  return ids;
}

void record_read(TrackedRow& row, const Call& pull, std::span<const float> values) {
  RowRead& read = row.reads.emplace_back(RowRead{&pull, decode_row(row, values)});
  if (read.pushes.empty() || read.pushes.back() != pull.fused_push) return;
  read.previewed_push = pull.fused_push;
  read.pushes.pop_back();
}

}  // namespace

Worker::Worker(VirtualNetwork& network, History& history, const SessionOptions& options, bool uses_bfloat16)
    : VirtualProcess(network,
                     network.get_host(fmt::format("w{}", history.replaced_worker_count + history.workers.size()))),
      scheduler_(network.get_scheduler()),
      history_(history),
      record_(history.workers.emplace_back(WorkerRecord{get_host().address, options.worker_name, options.atomicity})),
      manager_addresses_(options.manager_addresses),
      uses_bfloat16_(uses_bfloat16),
      uses_all_threads_(options.group_ranges && history.workers.size() % 2 == 0),
      session_(get_loop(), options, make_completion(start_call(CallKind::kOpen))) {}

const Call& Worker::request_tables(TableAction action, const TableSpec& spec, const TableHandler& handle_table,
                                   const TableAlteration& alteration) {
  Call& call = start_call(CallKind::kTableRequest);
  call.uses_scratch_table = spec != make_tracked_table_spec(spec.name) && !history_.private_tables.contains(spec.name);
  const auto complete = [=, this, &call](const Status& status, const std::vector<TableRecord>& tables) {
    if (status.is_ok()) std::ranges::for_each(tables, handle_table);
    complete_call(call, status);
  };
  session_.request_tables(action, spec, complete, alteration);
  return call;
}

const Call& Worker::push(const TrackedRows& rows, const ScratchRows& scratch_rows) {
  Call& call = start_call(CallKind::kPush, rows);
  session_.push(prepare_push(call, scratch_rows), call.step, make_completion(call));
  return call;
}

const Call& Worker::pull(const TrackedRows& rows) {
  Call& call = start_call(CallKind::kPull, rows);
  auto [plan, completion] = prepare_pull(call);
  session_.pull(std::move(plan), std::move(completion));
  return call;
}

const Call& Worker::push_pull(const TrackedRows& pushed_rows, const TrackedRows& pulled_rows) {
  Call& push = start_call(CallKind::kPush, pushed_rows);
  Call& pull = start_call(CallKind::kPull, pulled_rows);
  pull.fused_push = &push;
  auto [plan, completion] = prepare_pull(pull);
  session_.push_pull(prepare_push(push, {}), push.step, make_completion(push), std::move(plan), std::move(completion));
  return pull;
}

std::vector<Buffer> Worker::prepare_push(Call& call, const ScratchRows& scratch_rows) {
  const std::vector<uint64_t> ids = list_ids(call.rows);
  std::vector<float> gradients;
  for (TrackedRow* row : call.rows) encode_push(*row, call, gradients);
  std::vector<PushPart> parts;
  for_each_table(call.rows, ids, gradients, [&](auto... fields) { parts.push_back({fields...}); });

  std::vector<float> scratch_values;
  if (scratch_rows.table != nullptr) {
    call.uses_scratch_table = true;
    session_.add_table(*scratch_rows.table);
    scratch_values.resize(scratch_rows.ids.size() * get_section_dim(scratch_rows.table->spec, scratch_rows.kind));
    const float minimum = scratch_rows.kind == SectionKind::kAssignState ? 0 : -1;
    for (float& value : scratch_values) value = scheduler_.get_random().draw_integer(0, 2000) / 1000.0F + minimum;
    if (is_conditional(scratch_rows.kind)) {
      // Mostly zeros, so that some rows have their expected values.
      for (float& value : scratch_values) value = value > 0.9F ? 1 : 0;
    }
    if (scratch_rows.value) std::ranges::fill(scratch_values, *scratch_rows.value);
    parts.push_back({scratch_rows.table, scratch_rows.ids, scratch_values, scratch_rows.kind});
  }
  // One row per fragment exercises the path of large pushes.
  const bool is_divided = record_.atomicity == Atomicity::kPush && call.step % 2 == 0;
  return build_push(*session_.get_range_index(), parts, {is_divided ? 1 : kRowRequestBytes, uses_bfloat16_});
}

std::pair<PullPlan, Completion> Worker::prepare_pull(Call& call) {
  const std::vector<uint64_t> ids = list_ids(call.rows);
  const auto values = std::make_shared<std::vector<float>>(call.rows.size() * kTrackedDim, NAN);
  std::vector<PullPart> parts;
  for_each_table(call.rows, ids, *values, [&](auto... fields) { parts.push_back({fields...}); });

  const auto record_reads = [this, &call, values](const Status& status) {
    complete_call(call, status);
    for (size_t index = 0; status.is_ok() && index < call.rows.size(); ++index) {
      TrackedRow& row = *call.rows[index];
      record_read(row, call, std::span(*values).subspan(index * kTrackedDim, kTrackedDim));
    }
  };
  return {plan_pull(*session_.get_range_index(), parts, {uses_bfloat16_}), record_reads};
}

const Call& Worker::flush() {
  Call& call = start_call(CallKind::kFlush);
  session_.flush(make_completion(call));
  return call;
}

const Call& Worker::sync() {
  Call& call = start_call(CallKind::kSync);
  session_.sync(make_completion(call));
  return call;
}

const Call& Worker::close() {
  Call& call = start_call(CallKind::kClose);
  is_open_ = false;
  session_.close(make_completion(call));
  return call;
}

const Call& Worker::verify_replicas() {
  Call& call = start_call(CallKind::kVerify);
  const auto handle_result = [this, &call](const Status& status, const std::vector<RangeVerification>& results) {
    complete_call(call, status);
    for (const RangeVerification& result : results) {
      if (!result.is_identical)
        throw Violation("identical replicas: the digests of range {} differ", to_underlying(result.range));
    }
  };
  verifiers_.emplace_back(get_loop(), manager_addresses_, handle_result);
  return call;
}

Call& Worker::start_call(CallKind kind, const TrackedRows& rows) {
  Call& call = history_.calls.emplace_back(Call{&record_, kind, ++history_.last_event, scheduler_.get_time()});
  if (kind == CallKind::kPush) call.step = ++last_step_;
  call.rows = rows;
  std::ranges::stable_sort(call.rows, {}, [](const TrackedRow* row) { return row->table->id; });
  for (const TrackedRow* row : rows) session_.add_table(*row->table);
  record_.calls.push_back(&call);
  ++pending_call_count_;
  if (Tracer::is_enabled()) write_trace("call {}", describe_call(call));
  return call;
}

Completion Worker::make_completion(Call& call) {
  return [this, &call](const Status& status) { complete_call(call, status); };
}

void Worker::complete_call(Call& call, const Status& status) {
  if (call.status) throw Violation("{} completed twice", describe_call(call));
  call.status = status;
  call.end_event = ++history_.last_event;
  call.end_time = scheduler_.get_time();
  --pending_call_count_;
  record_.id = session_.get_worker();
  if (status.code == StatusCode::kSuperseded) is_open_ = false;
  if (call.kind == CallKind::kOpen && status.is_ok()) {
    is_open_ = true;
    if (uses_all_threads_) session_.connect_to_all_threads();
    call.step = last_step_ = session_.get_commit().step;
  }
  if (Tracer::is_enabled()) write_trace("call {}: {}", describe_call(call), status.is_ok() ? "ok" : status.message);
}

}  // namespace chainps::simulation
