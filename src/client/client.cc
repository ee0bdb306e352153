#include "chainps/client.h"

#include "base/hash.h"
#include "base/log.h"
#include "client/arguments.h"
#include "client/client_core.h"
#include "client/shared_backend.h"
#include "os/cluster_variable.h"
#include "wire/listing_messages.h"

namespace chainps {
namespace {

using Call = ClientCore::Call;

constexpr Duration kMaxDestructorTimeout = 5s;
/// An estimate of the memory that a call holds for each of its requests, beside ids and values.
constexpr size_t kRequestOverheadBytes = 1 * kKiB;

Call make_call(CallState state, Completion completion) {
  if (completion) state.completions.push_back(std::move(completion));
  return std::make_shared<CallState>(std::move(state));
}

/// Returns the tables that vectors of TablePull or TablePush name.
template <class... Parts>
std::vector<Table> collect_tables(const Parts&... part_lists) {
  std::vector<Table> tables;
  tables.reserve((part_lists.size() + ...));
  (std::ranges::transform(part_lists, std::back_inserter(tables), &Parts::value_type::table), ...);
  return tables;
}

/// The call is ready when this returns or throws, so `command` may point to the caller's local variables.
void run_command(ClientCore& core, std::string_view call_name, const Deadline& deadline, SessionCommand command,
                 std::vector<Table> tables = {}) {
  const Call call = core.submit_call({make_call({}, {}), std::move(command), std::move(tables)}, deadline);
  core.await_or_cancel_call(call, call_name, deadline);
}

std::vector<Table> request_tables(ClientCore& core, std::string_view call_name, TableAction action,
                                  const TableSpec& spec, Timeout timeout, const TableAlteration& alteration = {}) {
  std::vector<TableRecord> records;
  run_command(core, call_name, core.begin_blocking_call(timeout), TablesCommand{action, spec, &records, alteration});
  std::vector<Table> tables;
  tables.reserve(records.size());
  for (const TableRecord& record : records) tables.push_back(make_table(core.get_cluster_id(), record));
  return tables;
}

size_t estimate_bytes(const PullPlan& plan) {
  return plan.partition.get_allocated_bytes() + plan.partition.get_ranges().size() * kRequestOverheadBytes;
}

template <class Part>
ThreadPool* select_pool(const ClientCore& core, const std::vector<Part>& parts) {
  return is_large_call(parts) ? core.get_options().io_thread->get_pool() : nullptr;
}

PullPlan prepare_pull(const ClientCore& core, const std::vector<TablePull>& pulls, SectionKind kind, bool is_blocking) {
  const std::vector<PullPart> parts = make_pull_parts(core.get_cluster_id(), pulls, kind);
  PullPlan plan = plan_pull(*core.get_range_index(), parts, {core.get_options().bfloat16, select_pool(core, parts)});
  plan.is_blocking = is_blocking;
  core.get_recorder().record_pull(parts, TimePoint::clock::now());
  return plan;
}

Call start_pull(ClientCore& core, const std::vector<TablePull>& pulls, SectionKind kind, const Deadline& deadline,
                bool is_blocking = true, Completion completion = {}) {
  if (SegmentPool* segments = core.get_segments()) {
    SharedRowsCommand command = make_shared_pull(*segments, make_pull_parts(core.get_cluster_id(), pulls, kind));
    command.is_blocking = is_blocking;
    Call call = make_call({.byte_count = count_command_bytes(command)}, std::move(completion));
    return core.submit_call({std::move(call), std::move(command)}, deadline);
  }
  PullPlan plan = prepare_pull(core, pulls, kind, is_blocking);
  Call call = make_call({.byte_count = estimate_bytes(plan)}, std::move(completion));
  return core.submit_call({std::move(call), PullCommand{std::move(plan)}, collect_tables(pulls)}, deadline);
}

/// A queue or job that loses rows forgets its progress, and so repeats batches.
void refuse_system_table(const std::string& name, std::string_view call_name) {
  if (!is_system_table(name)) return;
  throw_error(StatusCode::kInvalidArgument, "{} cannot change table {:?}, which holds the state of a queue or job",
              call_name, name);
}

struct PreparedPush {
  Call call;
  std::vector<Buffer> fragments;
  std::optional<SharedRowsCommand> shared_rows = {};  // Replaces `fragments` in a shared session.
};

/// For a push that build_push() has refused, and so has not hashed.
uint64_t hash_refused_push(std::span<const PushPart> parts) {
  uint64_t hash = 0;
  for (const PushPart& part : parts) {
    hash = hash_bytes(std::as_bytes(part.ids), hash + to_underlying(part.table->id));
    hash = hash_bytes(std::as_bytes(part.bfloat16_values), hash_bytes(std::as_bytes(part.values), hash));
  }
  return hash;
}

/// `options` is null for a write that takes no step.
PreparedPush prepare_push(ClientCore& core, const std::vector<TablePush>& pushes, SectionKind kind,
                          const PushOptions* options, Completion completion) {
  const std::vector<PushPart> parts = make_push_parts(core.get_cluster_id(), pushes, kind);
  const Call call = make_call({.fingerprint = 0}, std::move(completion));
  for (const TablePush& push : pushes) {
    if (push.learning_rate_scale && (!push.learning_rate || core.get_options().atomicity != Atomicity::kPush))
      throw Error(StatusCode::kInvalidArgument, R"(learning_rate_scale requires learning_rate, and atomicity "push")");
    if (!push.guard) continue;
    if (call->guard || core.get_options().atomicity != Atomicity::kPush) {
      throw Error(StatusCode::kInvalidArgument,
                  R"(a push may belong to one shard, and then requires atomicity "push")");
    }
    call->guard = push.guard;
  }
  if (SegmentPool* segments = core.get_segments()) {
    if (call->guard) throw Error(StatusCode::kInvalidArgument, "the push of a shard requires ranks_per_session=1");
    SharedRowsCommand command = make_shared_push(*segments, parts, *call->fingerprint);
    call->byte_count = count_command_bytes(command);
    return {call, {}, std::move(command)};
  }
  std::vector<Buffer> fragments;
  try {
    fragments = build_push(*core.get_range_index(), parts,
                           {.rounds_gradients = core.get_options().bfloat16,
                            .pool = select_pool(core, parts),
                            .fingerprint = &*call->fingerprint});
  } catch (const Error&) {
    call->fingerprint = hash_refused_push(parts);
    if (options != nullptr) core.refuse_push(call, options->step);
    throw;
  }
  call->scaled_parts = list_scaled_parts(parts);
  core.get_recorder().record_push(parts, TimePoint::clock::now());
  for (const Buffer& fragment : fragments) call->byte_count += fragment.size() + kRequestOverheadBytes;
  return {call, std::move(fragments)};
}

Call start_push(ClientCore& core, const std::vector<TablePush>& pushes, SectionKind kind, const PushOptions& options,
                const Deadline& deadline, Completion completion = {}) {
  for (const TablePush& push : pushes) {
    if (push.kind == WriteKind::kDelete)
      refuse_system_table(get_table_record(core.get_cluster_id(), push.table).spec.name, "delete_rows");
  }
  PreparedPush push = prepare_push(core, pushes, kind, &options, std::move(completion));
  Submission submission{std::move(push.call), PushCommand{std::move(push.fragments)}, collect_tables(pushes)};
  if (push.shared_rows) submission.command = *std::move(push.shared_rows);
  return core.submit_push(submission, options, deadline);
}

/// Returns the command of the pull in the `command` of a push_pull that repeats `push`.
SessionCommand extract_repeated_pull(SessionCommand& command, const Call& push) {
  auto* shared_command = std::get_if<SharedPushPullCommand>(&command);
  if (shared_command == nullptr) return PullAfterPushCommand{push, std::move(std::get<PushPullCommand>(command).plan)};
  shared_command->pull_rows.operation = RankOperation::kPullAfterPushes;
  shared_command->pull_rows.repeated_push = push;
  return std::move(shared_command->pull_rows);
}

/// Returns the push and the pull.
std::pair<Call, Call> start_push_pull(ClientCore& core, const std::vector<TablePush>& pushes,
                                      const std::vector<TablePull>& pulls, const PushOptions& options,
                                      const Deadline& deadline, bool is_blocking = true, Completion completion = {}) {
  // `completion` receives the push's failure, so flush() must not report it again.
  const auto ignore_status = [](const Status&) {};
  PreparedPush push =
      prepare_push(core, pushes, SectionKind::kGradients, &options, completion ? ignore_status : Completion{});
  const Call pull = make_call({}, std::move(completion));
  Submission submission{push.call, FlushCommand{}, collect_tables(pushes, pulls)};
  if (push.shared_rows) {
    SharedRowsCommand pull_rows =
        make_shared_pull(*core.get_segments(), make_pull_parts(core.get_cluster_id(), pulls, SectionKind::kRead));
    pull_rows.is_blocking = is_blocking;
    push.call->byte_count += count_command_bytes(pull_rows);
    submission.command = SharedPushPullCommand{*std::move(push.shared_rows), pull, std::move(pull_rows)};
  } else {
    PullPlan plan = prepare_pull(core, pulls, SectionKind::kRead, is_blocking);
    push.call->byte_count += estimate_bytes(plan);
    submission.command = PushPullCommand{std::move(push.fragments), pull, std::move(plan)};
  }
  const Call original = core.submit_push(submission, options, deadline);
  if (original != push.call) {
    try {
      core.submit_call({pull, extract_repeated_pull(submission.command, original), collect_tables(pulls)}, deadline);
    } catch (...) {
      core.mark_interrupted(original);
      throw;
    }
  }
  return {original, pull};
}

Call start_flush(ClientCore& core, SessionCommand command, const Deadline& deadline, Completion completion = {}) {
  Call call = make_call({.byte_count = kRequestOverheadBytes, .is_flush = true}, std::move(completion));
  return core.submit_call({std::move(call), std::move(command)}, deadline);
}

/// Syncs first, so that the listing reflects every acknowledged push.
void run_listing(ClientCore& core, std::string_view call_name, Timeout timeout, SessionCommand command,
                 std::vector<Table> tables = {}) {
  const Deadline deadline = core.begin_blocking_call(timeout);
  core.await_or_cancel_call(start_flush(core, SyncCommand{}, deadline), call_name, deadline);
  run_command(core, call_name, deadline, std::move(command), std::move(tables));
}

std::vector<WorkerProgress> convert_steps(const std::map<WorkerId, uint64_t>& last_steps) {
  std::vector<WorkerProgress> workers;
  workers.reserve(last_steps.size());
  for (const auto& [worker, step] : last_steps) workers.push_back({to_underlying(worker), step});
  return workers;
}

enum class PushKind : uint8_t { kAnonymousGradients, kNamedGradients, kAssignment };

PushKind classify_push(TableId key, WorkerId worker) {
  if (key == make_assignment_key(key)) return PushKind::kAssignment;
  return is_anonymous(worker) ? PushKind::kAnonymousGradients : PushKind::kNamedGradients;
}

/// Returns the workers of whose pushes of `kind` to `table`, or to any table, the ranges have an AnonymousPush.
std::vector<WorkerProgress> list_recorded_workers(ClientCore& core, std::string_view call_name,
                                                  const std::optional<Table>& table, PushKind kind, Timeout timeout) {
  const TableRecord* record = table ? &get_table_record(core.get_cluster_id(), *table) : nullptr;
  std::map<std::pair<TableId, WorkerId>, uint64_t> steps;
  run_listing(core, call_name, timeout, ListAnonymousPushesCommand{&steps});
  std::map<WorkerId, uint64_t> last_steps;
  for (const auto& [key, step] : steps) {
    const auto& [table_key, worker] = key;
    const bool is_selected =
        record == nullptr || record->id == table_key || make_assignment_key(record->id) == table_key;
    if (is_selected && classify_push(table_key, worker) == kind)
      last_steps[worker] = std::max(last_steps[worker], step);
  }
  return convert_steps(last_steps);
}

}  // namespace

const TableSpec& Table::get_spec() const { return handle_->record.spec; }

Client Client::connect(const std::filesystem::path& cluster_file, const ClientOptions& options) {
  return Client(ClientCore::connect(ClusterFile::read(cluster_file), options));
}

Client Client::connect(const ClientOptions& options) {
  const char* cluster_file = std::getenv(kClusterVariable);
  if (cluster_file == nullptr)
    throw_error(StatusCode::kInvalidArgument, "cluster_file is required unless {} is set", kClusterVariable);
  return connect(cluster_file, options);
}

Client& Client::operator=(Client&& other) noexcept {
  const Client previous(std::exchange(core_, std::exchange(other.core_, nullptr)));
  return *this;
}

Client::~Client() {
  try {
    if (core_) core_->close(std::min(core_->get_options().timeout, kMaxDestructorTimeout));
  } catch (const std::exception& error) {
    write_warning("closing a client failed: {}", error.what());
  }
}

Table Client::create_table(const TableSpec& spec, Timeout timeout) {
  throw_if_error(validate_table_spec(spec));
  return request_tables(*core_, "create_table", TableAction::kCreate, spec, timeout).at(0);
}

Table Client::create_tensor(const std::string& name, const std::vector<uint64_t>& shape, const Optimizer& optimizer,
                            const Initializer& initializer, Timeout timeout) {
  const std::vector<uint64_t> tensor_shape = shape.empty() ? std::vector<uint64_t>{1} : shape;
  return create_table({name, select_block_size(tensor_shape), optimizer, initializer, tensor_shape}, timeout);
}

Table Client::get_table(const std::string& name, Timeout timeout) {
  return request_tables(*core_, "get_table", TableAction::kGet, {.name = name}, timeout).at(0);
}

std::vector<Table> Client::list_tables(Timeout timeout) {
  return request_tables(*core_, "list_tables", TableAction::kList, {}, timeout);
}

Table Client::alter_table(const std::string& name, const TableAlteration& alteration, Timeout timeout) {
  // It must stay possible to remove a policy that an earlier release has let such a table have.
  if (alteration.optimizer || alteration.row_policy.value_or(RowPolicy{}) != RowPolicy{})
    refuse_system_table(name, "alter_table");
  return request_tables(*core_, "alter_table", TableAction::kAlter, {.name = name}, timeout, alteration).at(0);
}

void Client::drop_table(const std::string& name, Timeout timeout) {
  request_tables(*core_, "drop_table", TableAction::kDrop, {.name = name}, timeout);
}

void Client::pull(const std::vector<TablePull>& pulls, Timeout timeout) {
  const Deadline deadline = core_->begin_blocking_call(timeout);
  core_->await_or_cancel_call(start_pull(*core_, pulls, SectionKind::kRead, deadline), "pull", deadline);
}

Future Client::pull_async(const std::vector<TablePull>& pulls, Completion completion) {
  return {core_, start_pull(*core_, pulls, SectionKind::kRead, core_->make_deadline({}), /*is_blocking=*/false,
                            std::move(completion))};
}

void Client::pull_optimizer_state(const std::vector<TablePull>& pulls, Timeout timeout) {
  const Deadline deadline = core_->begin_blocking_call(timeout);
  core_->await_or_cancel_call(start_pull(*core_, pulls, SectionKind::kReadState, deadline), "pull_optimizer_state",
                              deadline);
}

uint64_t Client::count_rows(const Table& table, Timeout timeout) {
  const TableRecord& record = get_table_record(core_->get_cluster_id(), table);
  uint64_t row_count = 0;
  run_listing(*core_, "count_rows", timeout, CountRowsCommand{record.id, &row_count}, {table});
  return row_count;
}

std::vector<uint64_t> Client::list_ids(const Table& table, Timeout timeout) {
  const TableRecord& record = get_table_record(core_->get_cluster_id(), table);
  std::vector<uint64_t> ids;
  run_listing(*core_, "list_ids", timeout, ListIdsCommand{record.id, &ids}, {table});
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  return ids;
}

std::vector<WorkerProgress> Client::list_workers(Timeout timeout) {
  std::map<WorkerId, uint64_t> last_steps;
  run_listing(*core_, "list_workers", timeout, ListWorkersCommand{&last_steps});
  return convert_steps(last_steps);
}

std::vector<WorkerProgress> Client::list_anonymous_trainers(const std::optional<Table>& table, Timeout timeout) {
  return list_recorded_workers(*core_, "list_anonymous_trainers", table, PushKind::kAnonymousGradients, timeout);
}

std::vector<WorkerProgress> Client::list_named_trainers(const std::optional<Table>& table, Timeout timeout) {
  return list_recorded_workers(*core_, "list_named_trainers", table, PushKind::kNamedGradients, timeout);
}

std::vector<WorkerProgress> Client::list_assigning_workers(const std::optional<Table>& table, Timeout timeout) {
  return list_recorded_workers(*core_, "list_assigning_workers", table, PushKind::kAssignment, timeout);
}

void Client::push(const std::vector<TablePush>& pushes, const PushOptions& options) {
  if (core_->get_options().max_pending_steps > 0) {
    start_push(*core_, pushes, SectionKind::kGradients, options, core_->begin_pending_step(options.timeout));
    return;
  }
  const Deadline deadline = core_->begin_blocking_call(options.timeout);
  core_->await_call(start_push(*core_, pushes, SectionKind::kGradients, options, deadline), deadline);
}

Future Client::push_async(const std::vector<TablePush>& pushes, const PushOptions& options, Completion completion) {
  const Deadline deadline = core_->make_deadline(options.timeout);
  return {core_, start_push(*core_, pushes, SectionKind::kGradients, options, deadline, std::move(completion))};
}

void Client::assign(const std::vector<TablePush>& pushes, const PushOptions& options) {
  const Deadline deadline = core_->begin_blocking_call(options.timeout);
  core_->await_call(start_push(*core_, pushes, SectionKind::kAssign, options, deadline), deadline);
}

Future Client::assign_async(const std::vector<TablePush>& pushes, const PushOptions& options, Completion completion) {
  const Deadline deadline = core_->make_deadline(options.timeout);
  return {core_, start_push(*core_, pushes, SectionKind::kAssign, options, deadline, std::move(completion))};
}

void Client::assign_optimizer_state(const std::vector<TablePush>& pushes, const PushOptions& options) {
  const Deadline deadline = core_->begin_blocking_call(options.timeout);
  core_->await_call(start_push(*core_, pushes, SectionKind::kAssignState, options, deadline), deadline);
}

void Client::delete_rows(const std::vector<TableDeletion>& deletions, const PushOptions& options) {
  std::vector<TablePush> pushes;
  pushes.reserve(deletions.size());
  for (const auto& [table, ids] : deletions) pushes.push_back({.table = table, .ids = ids, .kind = WriteKind::kDelete});
  assign(pushes, options);
}

void Client::assign_without_step(const std::vector<TablePush>& pushes, Timeout timeout) {
  const Deadline deadline = core_->begin_blocking_call(timeout);
  PreparedPush push = prepare_push(*core_, pushes, SectionKind::kAssign, nullptr, {});
  SessionCommand command = PushWithoutStepCommand{std::move(push.fragments), push.call->guard};
  if (push.shared_rows) {
    push.shared_rows->operation = RankOperation::kPushWithoutStep;
    command = *std::move(push.shared_rows);
  }
  run_command(*core_, "a write", deadline, std::move(command), collect_tables(pushes));
}

void Client::push_pull(const std::vector<TablePush>& pushes, const std::vector<TablePull>& pulls,
                       const PushOptions& options) {
  const Deadline deadline = core_->begin_blocking_call(options.timeout);
  const auto [push, pull] = start_push_pull(*core_, pushes, pulls, options, deadline);
  core_->await_push_pull(push, pull, deadline);
}

PushPullFutures Client::push_pull_async(const std::vector<TablePush>& pushes, const std::vector<TablePull>& pulls,
                                        const PushOptions& options, Completion completion) {
  const auto [push, pull] = start_push_pull(*core_, pushes, pulls, options, core_->make_deadline(options.timeout),
                                            /*is_blocking=*/false, std::move(completion));
  return {{core_, push}, {core_, pull}};
}

void Client::flush(Timeout timeout) {
  const Deadline deadline = core_->begin_blocking_call(timeout);
  core_->await_or_cancel_call(start_flush(*core_, FlushCommand{}, deadline), "flush", deadline);
}

Future Client::flush_async(Completion completion) {
  return {core_, start_flush(*core_, FlushCommand{}, core_->make_deadline({}), std::move(completion))};
}

void Client::sync(Timeout timeout) {
  const Deadline deadline = core_->begin_blocking_call(timeout);
  core_->await_or_cancel_call(start_flush(*core_, SyncCommand{}, deadline), "sync", deadline);
}

Future Client::sync_async(Completion completion) {
  return {core_, start_flush(*core_, SyncCommand{}, core_->make_deadline({}), std::move(completion))};
}

void Client::fence_worker(uint64_t worker_hash, Timeout timeout) {
  run_command(*core_, "fence_worker", core_->begin_blocking_call(timeout), FenceWorkerCommand{WorkerId{worker_hash}});
}

void Client::close(Timeout timeout) { core_->close(timeout); }

uint64_t Client::get_last_step() const { return core_->get_last_step(); }

void Client::set_min_default_step(uint64_t step) { core_->set_min_default_step(step); }

void Client::forget_timed_out_pushes() { core_->forget_timed_out_pushes(); }

void Client::report_metrics(const std::map<std::string, double>& values) { core_->report_metrics(values); }

bool Client::has_unreported_pushes() const { return core_->has_unreported_pushes(); }

uint64_t Client::get_worker_hash() const { return to_underlying(core_->get_worker()); }

ClientCounters Client::get_counters() const { return core_->get_counters(); }

std::shared_ptr<EventLoopThread> Client::get_io_thread() const { return core_->get_options().io_thread; }

}  // namespace chainps
