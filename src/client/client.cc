#include "chainps/client.h"

#include "base/log.h"
#include "client/arguments.h"
#include "client/client_core.h"
#include "session/listing_calls.h"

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

/// Returns a starter that first registers the tables of `arguments`, which may come from another client.
template <class Argument, class Starter>
ClientCore::CallStarter add_tables_first(const std::vector<Argument>& arguments, Starter starter) {
  return [arguments, starter = std::move(starter)](Session& session, Completion&& completion) mutable {
    for (const Argument& argument : arguments) session.add_table(argument.table.get_handle()->record);
    return starter(session, std::move(completion));
  };
}

std::vector<Table> request_tables(ClientCore& core, std::string_view call_name, TableAction action,
                                  const TableSpec& spec, Timeout timeout) {
  const Deadline deadline = core.begin_blocking_call(timeout);
  std::vector<Table> tables;
  // The references stay valid, because the call has completed when await_or_cancel_call() returns or throws.
  const auto starter = [&](Session& session, const Completion& completion) {
    return session.request_tables(action, spec, [&, completion](const Status& status, const auto& records) {
      for (const TableRecord& record : records) tables.push_back(make_table(core.get_cluster_id(), record));
      completion(status);
    });
  };
  const Call call = make_call({}, {});
  core.submit_call(call, starter, deadline);
  core.await_or_cancel_call(call, call_name, deadline);
  return tables;
}

size_t estimate_bytes(const PullPlan& plan) {
  return plan.partition.get_allocated_bytes() + plan.partition.get_fragments().size() * kRequestOverheadBytes;
}

Call start_pull(ClientCore& core, const std::vector<TablePull>& pulls, SectionKind kind, const Deadline& deadline,
                Completion completion = {}) {
  PullPlan plan = plan_pull(*core.get_range_index(), make_pull_parts(core.get_cluster_id(), pulls, kind));
  Call call = make_call({.byte_count = estimate_bytes(plan)}, std::move(completion));
  auto starter = [plan = std::move(plan)](Session& session, Completion completion) mutable {
    return session.pull(std::move(plan), std::move(completion));
  };
  core.submit_call(call, add_tables_first(pulls, std::move(starter)), deadline);
  return call;
}

struct PreparedPush {
  Call call;
  std::vector<Buffer> fragments;
};

PreparedPush prepare_push(const ClientCore& core, const std::vector<TablePush>& pushes, SectionKind kind,
                          Completion completion) {
  const std::vector<PushPart> parts = make_push_parts(core.get_cluster_id(), pushes, kind);
  // Hashing first reads the values sequentially, so that the scattered reads of build_push() hit the cache.
  const Call call = make_call({.fingerprint = compute_fingerprint(parts)}, std::move(completion));
  std::vector<Buffer> fragments = build_push(*core.get_range_index(), parts);
  for (const Buffer& fragment : fragments) call->byte_count += fragment.size() + kRequestOverheadBytes;
  return {call, std::move(fragments)};
}

Call start_push(ClientCore& core, const std::vector<TablePush>& pushes, SectionKind kind, std::optional<uint64_t> step,
                const Deadline& deadline, Completion completion = {}) {
  PreparedPush push = prepare_push(core, pushes, kind, std::move(completion));
  auto starter = [call = push.call, fragments = std::move(push.fragments)](Session& session,
                                                                           Completion completion) mutable {
    session.push(std::move(fragments), call->step, std::move(completion));
    return CallId{};
  };
  return core.submit_push(push.call, step, add_tables_first(pushes, std::move(starter)), deadline);
}

/// Returns the push and the pull.
std::pair<Call, Call> start_push_pull(ClientCore& core, const std::vector<TablePush>& pushes,
                                      const std::vector<TablePull>& pulls, std::optional<uint64_t> step,
                                      const Deadline& deadline, Completion completion = {}) {
  const auto plan = std::make_shared<PullPlan>(
      plan_pull(*core.get_range_index(), make_pull_parts(core.get_cluster_id(), pulls, SectionKind::kRead)));
  // `completion` receives the push's failure, so flush() must not report it again.
  const auto ignore_status = [](const Status&) {};
  PreparedPush push = prepare_push(core, pushes, SectionKind::kGradients, completion ? ignore_status : Completion{});
  push.call->byte_count += estimate_bytes(*plan);
  const Call pull = make_call({}, std::move(completion));

  auto start_both = [&core, call = push.call, fragments = std::move(push.fragments), pull, plan](
                        Session& session, Completion complete_push) mutable {
    core.start_call(pull, [&](Session&, Completion complete_pull) {
      return session.push_pull(std::move(fragments), call->step, std::move(complete_push), std::move(*plan),
                               std::move(complete_pull));
    });
    return CallId{};
  };
  const Call original = core.submit_push(
      push.call, step, add_tables_first(pushes, add_tables_first(pulls, std::move(start_both))), deadline);
  if (original == push.call) return {original, pull};

  const auto pull_after_original = [=](Session& session, Completion complete_pull) {
    return session.push_pull({}, 0, ignore_status, std::move(*plan),
                             [original, complete_pull = std::move(complete_pull)](const Status& status) {
                               complete_pull(status.is_ok() ? original->status : status);
                             });
  };
  core.submit_call(pull, add_tables_first(pulls, pull_after_original), deadline);
  return {original, pull};
}

Call start_flush(ClientCore& core, ClientCore::CallStarter starter, const Deadline& deadline,
                 Completion completion = {}) {
  Call call = make_call({.byte_count = kRequestOverheadBytes, .is_flush = true}, std::move(completion));
  core.submit_call(call, std::move(starter), deadline);
  return call;
}

/// Syncs, then runs a call of session/listing_calls.h. The references to `arguments` stay valid, because the call has
/// completed when await_or_cancel_call() returns or throws.
template <class CallType, class... Arguments>
void run_listing_call(ClientCore& core, std::string_view call_name, Timeout timeout, const TableRecord* table,
                      Arguments&... arguments) {
  const Deadline deadline = core.begin_blocking_call(timeout);
  core.await_or_cancel_call(start_flush(core, &Session::sync, deadline), call_name, deadline);
  const auto starter = [&](Session& session, Completion completion) {
    if (table != nullptr) session.add_table(*table);
    return session.run_range_call<CallType>(std::move(completion), arguments...);
  };
  const Call call = make_call({}, {});
  core.submit_call(call, starter, deadline);
  core.await_or_cancel_call(call, call_name, deadline);
}

}  // namespace

const TableSpec& Table::get_spec() const { return handle_->record.spec; }

Client Client::connect(const std::filesystem::path& cluster_file, const ClientOptions& options) {
  return Client(ClientCore::connect(ClusterFile::read(cluster_file), options));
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

void Client::drop_table(const std::string& name, Timeout timeout) {
  request_tables(*core_, "drop_table", TableAction::kDrop, {.name = name}, timeout);
}

void Client::pull(const std::vector<TablePull>& pulls, Timeout timeout) {
  const Deadline deadline = core_->begin_blocking_call(timeout);
  core_->await_or_cancel_call(start_pull(*core_, pulls, SectionKind::kRead, deadline), "pull", deadline);
}

Future Client::pull_async(const std::vector<TablePull>& pulls, Completion completion) {
  return {core_, start_pull(*core_, pulls, SectionKind::kRead, core_->make_deadline({}), std::move(completion))};
}

void Client::pull_optimizer_state(const std::vector<TablePull>& pulls, Timeout timeout) {
  const Deadline deadline = core_->begin_blocking_call(timeout);
  core_->await_or_cancel_call(start_pull(*core_, pulls, SectionKind::kReadState, deadline), "pull_optimizer_state",
                              deadline);
}

uint64_t Client::count_rows(const Table& table, Timeout timeout) {
  const TableRecord& record = get_table_record(core_->get_cluster_id(), table);
  uint64_t row_count = 0;
  run_listing_call<CountRowsCall>(*core_, "count_rows", timeout, &record, record.id, row_count);
  return row_count;
}

std::vector<uint64_t> Client::list_ids(const Table& table, Timeout timeout) {
  const TableRecord& record = get_table_record(core_->get_cluster_id(), table);
  std::vector<uint64_t> ids;
  run_listing_call<ListIdsCall>(*core_, "list_ids", timeout, &record, record.id, ids);
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  return ids;
}

std::vector<WorkerProgress> Client::list_workers(Timeout timeout) {
  std::map<WorkerId, uint64_t> last_steps;
  run_listing_call<ListSessionsCall>(*core_, "list_workers", timeout, nullptr, last_steps);
  std::vector<WorkerProgress> workers;
  workers.reserve(last_steps.size());
  for (const auto& [worker, step] : last_steps) workers.push_back({to_underlying(worker), step});
  return workers;
}

void Client::push(const std::vector<TablePush>& pushes, const PushOptions& options) {
  const Deadline deadline = core_->begin_blocking_call(options.timeout);
  core_->await_call(start_push(*core_, pushes, SectionKind::kGradients, options.step, deadline), deadline);
}

Future Client::push_async(const std::vector<TablePush>& pushes, const PushOptions& options, Completion completion) {
  const Deadline deadline = core_->make_deadline(options.timeout);
  return {core_, start_push(*core_, pushes, SectionKind::kGradients, options.step, deadline, std::move(completion))};
}

void Client::assign(const std::vector<TablePush>& pushes, const PushOptions& options) {
  const Deadline deadline = core_->begin_blocking_call(options.timeout);
  core_->await_call(start_push(*core_, pushes, SectionKind::kAssign, options.step, deadline), deadline);
}

Future Client::assign_async(const std::vector<TablePush>& pushes, const PushOptions& options, Completion completion) {
  const Deadline deadline = core_->make_deadline(options.timeout);
  return {core_, start_push(*core_, pushes, SectionKind::kAssign, options.step, deadline, std::move(completion))};
}

void Client::assign_optimizer_state(const std::vector<TablePush>& pushes, const PushOptions& options) {
  const Deadline deadline = core_->begin_blocking_call(options.timeout);
  core_->await_call(start_push(*core_, pushes, SectionKind::kAssignState, options.step, deadline), deadline);
}

void Client::push_pull(const std::vector<TablePush>& pushes, const std::vector<TablePull>& pulls,
                       const PushOptions& options) {
  const Deadline deadline = core_->begin_blocking_call(options.timeout);
  const auto [push, pull] = start_push_pull(*core_, pushes, pulls, options.step, deadline);
  core_->await_push_pull(push, pull, deadline);
}

PushPullFutures Client::push_pull_async(const std::vector<TablePush>& pushes, const std::vector<TablePull>& pulls,
                                        const PushOptions& options, Completion completion) {
  const auto [push, pull] = start_push_pull(*core_, pushes, pulls, options.step, core_->make_deadline(options.timeout),
                                            std::move(completion));
  return {{core_, push}, {core_, pull}};
}

void Client::flush(Timeout timeout) {
  const Deadline deadline = core_->begin_blocking_call(timeout);
  core_->await_or_cancel_call(start_flush(*core_, &Session::flush, deadline), "flush", deadline);
}

Future Client::flush_async(Completion completion) {
  return {core_, start_flush(*core_, &Session::flush, core_->make_deadline({}), std::move(completion))};
}

void Client::sync(Timeout timeout) {
  const Deadline deadline = core_->begin_blocking_call(timeout);
  core_->await_or_cancel_call(start_flush(*core_, &Session::sync, deadline), "sync", deadline);
}

Future Client::sync_async(Completion completion) {
  return {core_, start_flush(*core_, &Session::sync, core_->make_deadline({}), std::move(completion))};
}

void Client::close(Timeout timeout) { core_->close(timeout); }

uint64_t Client::get_last_step() const { return core_->get_last_step(); }

void Client::set_min_default_step(uint64_t step) { core_->set_min_default_step(step); }

uint64_t Client::get_worker_hash() const { return to_underlying(core_->get_worker()); }

ClientCounters Client::get_counters() const { return core_->get_counters(); }

std::shared_ptr<EventLoopThread> Client::get_io_thread() const { return core_->get_options().io_thread; }

}  // namespace chainps
