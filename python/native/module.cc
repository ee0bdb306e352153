// chainps._native: the C++ client, one function per method. The Python package converts and checks the arguments.

#include <pybind11/chrono.h>
#include <pybind11/numpy.h>
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>
#include <unistd.h>

#include <boost/unordered/unordered_flat_map.hpp>

#include <cstdio>
#include <cstdlib>
#include <variant>

#include "batch_pushes.h"
#include "chainps/client.h"
#include "client/arguments.h"
#include "client/client_core.h"
#include "gil.h"
#include "logging.h"
#include "net/openssl_setup.h"
#include "os/resources.h"
#include "rows/row_initializer.h"
#include "shard_queue.h"
#include "snapshot.h"

namespace chainps {
namespace {

namespace py = pybind11;

template <class Element>
using Array = py::array_t<Element, py::array::c_style>;
/// Float32 values, or the bits of bfloat16 values. It is never converted, because a copy would lose what a pull writes.
using Values = py::array;
using Pulls = std::vector<std::tuple<Table, Array<uint64_t>, Values>>;
/// A learning rate, and the fields of its LearningRateScale.
using ScaledRate = std::tuple<float, float, float>;
/// The learning rate of a part of a push, or its kind.
using PushSetting = std::variant<std::monostate, WriteKind, float, ScaledRate, GuardedAssignment>;
using Pushes = std::vector<std::tuple<Table, Array<uint64_t>, Values, PushSetting>>;
using WithoutGil = py::call_guard<GilRelease>;

/// A future that owns the outputs of its call, and cancels the call before it releases them.
class OwningFuture : public Future {
 public:
  explicit OwningFuture(Future future, Pulls pulls = {}) : Future(std::move(future)), pulls_(std::move(pulls)) {}
  OwningFuture(const OwningFuture&) = delete;
  OwningFuture& operator=(const OwningFuture&) = delete;
  ~OwningFuture() { cancel(); }

 private:
  Pulls pulls_;
};

/// In C++, empty ids select a whole tensor. In Python that takes None, which comes with values.
bool selects_no_block(const Table& table, const Array<uint64_t>& ids, const Values& values) {
  return !table.get_spec().tensor_shape.empty() && ids.size() == 0 && values.size() == 0;
}

bool is_bfloat16(const Values& values) {
  if (py::isinstance<Array<float>>(values)) return false;
  if (py::isinstance<Array<uint16_t>>(values)) return true;
  throw py::type_error("values must be a C-contiguous array of float32 or uint16");
}

template <class Element>
std::span<Element> view_output(Values& values) {
  return {static_cast<Element*>(values.mutable_data()), static_cast<size_t>(values.size())};
}

template <class Element>
std::span<const Element> view_input(const Values& values) {
  return {static_cast<const Element*>(values.data()), static_cast<size_t>(values.size())};
}

std::vector<TablePull> convert_pulls(Pulls& pulls) {
  std::vector<TablePull> result;
  for (auto& [table, ids, output] : pulls) {
    if (selects_no_block(table, ids, output)) continue;
    TablePull& pull = result.emplace_back(TablePull{table, std::span(ids.data(), ids.size())});
    if (is_bfloat16(output)) {
      pull.bfloat16_output = view_output<uint16_t>(output);
    } else {
      pull.output = view_output<float>(output);
    }
  }
  return result;
}

template <auto kMethod>
void call_pull(Client& client, Pulls pulls, Timeout timeout) {
  const std::vector<TablePull> arguments = convert_pulls(pulls);
  const GilRelease release;
  (client.*kMethod)(arguments, timeout);
}

std::unique_ptr<OwningFuture> call_pull_async(Client& client, Pulls pulls) {
  const std::vector<TablePull> arguments = convert_pulls(pulls);
  const GilRelease release;
  return std::make_unique<OwningFuture>(client.pull_async(arguments), std::move(pulls));
}

std::vector<TablePush> convert_pushes(const Pushes& pushes) {
  std::vector<TablePush> result;
  for (const auto& [table, ids, values, setting] : pushes) {
    if (selects_no_block(table, ids, values)) continue;
    TablePush& push = result.emplace_back(TablePush{table, std::span(ids.data(), ids.size())});
    if (is_bfloat16(values)) {
      push.bfloat16_values = view_input<uint16_t>(values);
    } else {
      push.values = view_input<float>(values);
    }
    if (const auto* learning_rate = std::get_if<float>(&setting)) push.learning_rate = *learning_rate;
    if (const auto* rate = std::get_if<ScaledRate>(&setting)) {
      push.learning_rate = std::get<0>(*rate);
      push.learning_rate_scale = {std::get<1>(*rate), std::get<2>(*rate)};
    }
    if (const auto* kind = std::get_if<WriteKind>(&setting)) push.kind = *kind;
    if (const auto* assignment = std::get_if<GuardedAssignment>(&setting)) {
      push.kind = WriteKind::kAssign;
      push.guard = assignment->guard;
    }
  }
  return result;
}

template <auto kMethod>
void call_push(Client& client, const Pushes& pushes, std::optional<uint64_t> step, Timeout timeout,
               PushAttempt& receipt) {
  const std::vector<TablePush> arguments = convert_pushes(pushes);
  const GilRelease release;
  receipt.run_push({step, timeout}, [&](const PushOptions& options) { (client.*kMethod)(arguments, options); });
}

void call_assign_without_step(Client& client, const Pushes& pushes, Timeout timeout, PushAttempt* receipt) {
  const std::vector<TablePush> arguments = convert_pushes(pushes);
  const GilRelease release;
  const auto write = [&] { client.assign_without_step(arguments, timeout); };
  receipt != nullptr ? receipt->run_write_without_step(write) : write();
}

std::unique_ptr<OwningFuture> call_push_async(Client& client, const Pushes& pushes, std::optional<uint64_t> step,
                                              PushAttempt& receipt) {
  const std::vector<TablePush> arguments = convert_pushes(pushes);
  const GilRelease release;
  return std::make_unique<OwningFuture>(
      receipt.run_push({step}, [&](const PushOptions& options) { return client.push_async(arguments, options); }));
}

void call_push_pull(Client& client, const Pushes& pushes, Pulls pulls, std::optional<uint64_t> step, Timeout timeout,
                    PushAttempt& receipt) {
  const std::vector<TablePush> push_arguments = convert_pushes(pushes);
  const std::vector<TablePull> pull_arguments = convert_pulls(pulls);
  const GilRelease release;
  receipt.run_push({step, timeout},
                   [&](const PushOptions& options) { client.push_pull(push_arguments, pull_arguments, options); });
}

Array<uint64_t> call_list_ids(Client& client, const Table& table, Timeout timeout) {
  const std::vector<uint64_t> ids = [&] {
    const GilRelease release;
    return client.list_ids(table, timeout);
  }();
  return Array<uint64_t>(std::ssize(ids), ids.data());
}

Array<float> compute_initial_rows(const TableSpec& spec, const Array<uint64_t>& ids) {
  Array<float> rows({ids.size(), py::ssize_t{spec.dim}});
  const RowInitializer initializer(spec);
  for (py::ssize_t index = 0; index < ids.size(); ++index)
    initializer.fill_values(ids.data()[index], rows.mutable_data(index));
  return rows;
}

Array<float> compute_initial_state(const TableSpec& spec) {
  Array<float> state(get_state_dim(spec));
  RowInitializer(spec).fill_state(state.mutable_data());
  return state;
}

/// Returns the distinct ids in order of first occurrence, and the index in those of each of the flattened `ids`.
/// numpy.unique is slower, because it sorts.
std::pair<Array<int64_t>, Array<int64_t>> find_distinct_ids(const Array<int64_t>& ids) {
  boost::unordered_flat_map<int64_t, int64_t> indices_by_id;
  indices_by_id.reserve(ids.size());
  std::vector<int64_t> distinct_ids;
  Array<int64_t> indices(ids.size());
  std::transform(ids.data(), ids.data() + ids.size(), indices.mutable_data(), [&](int64_t id) {
    const auto [entry, is_new] = indices_by_id.try_emplace(id, std::ssize(distinct_ids));
    if (is_new) distinct_ids.push_back(id);
    return entry->second;
  });
  return {Array<int64_t>(std::ssize(distinct_ids), distinct_ids.data()), indices};
}

/// Returns `row_count` rows, each the sum of the rows of `terms` that have its index, added in order.
/// Tensor.index_add_ computes the same, but dispatches an operator for each row.
Array<float> sum_rows_by_index(const py::array_t<float, 0>& terms, const Array<int64_t>& indices,
                               py::ssize_t row_count) {
  const auto input = terms.unchecked<2>();  // The gradient of a concatenated tensor is a strided view.
  const py::ssize_t dim = input.shape(1);
  if (indices.size() != input.shape(0)) throw py::value_error("indices must have one element per row of terms");
  Array<float> sums({row_count, dim});
  float* const output = sums.mutable_data();
  std::fill_n(output, sums.size(), 0.0F);
  for (py::ssize_t term_index = 0; term_index < input.shape(0); ++term_index) {
    const int64_t row_index = indices.data()[term_index];
    if (row_index < 0 || row_index >= row_count) throw py::index_error("each of indices must be below row_count");
    for (py::ssize_t column = 0; column < dim; ++column) output[row_index * dim + column] += input(term_index, column);
  }
  return sums;
}

Client connect_client(const std::string& cluster_file, const std::string& worker_id, std::chrono::nanoseconds timeout,
                      size_t max_pending_bytes, bool bfloat16, size_t thread_count, uint32_t max_pending_steps,
                      std::pair<uint32_t, uint32_t> ranks) {
  const auto [ranks_per_session, local_rank] = ranks;
  return Client::connect(cluster_file, {.worker_id = worker_id,
                                        .timeout = timeout,
                                        .bfloat16 = bfloat16,
                                        .ranks_per_session = ranks_per_session,
                                        .local_rank = local_rank,
                                        .max_pending_steps = max_pending_steps,
                                        .max_pending_bytes = max_pending_bytes,
                                        .thread_count = thread_count,
                                        .check_interrupt = check_signals});
}

/// Python's own exit handlers cannot change the exit code. A forked child keeps its own.
void replace_zero_exit_code() {
  static pid_t process_id = 0;
  process_id = getpid();
  const auto handle_exit = [](int exit_code, void* /*argument*/) {
    if (exit_code != 0 || getpid() != process_id) return;
    std::fflush(nullptr);
    _exit(1);
  };
  on_exit(handle_exit, nullptr);
}

/// Returns false if the exception of a signal handler has replaced `error`.
bool set_python_error(const Error& error, std::unique_ptr<OwningFuture> future) {
  try {
    const py::object make_error = py::module_::import("chainps.errors").attr("make_error");
    const py::object exception = make_error(error.get_code(), py::bytes(error.what()), std::move(future));
    PyErr_SetObject(py::type::handle_of(exception).ptr(), exception.ptr());
    return true;
  } catch (py::error_already_set& interrupt) {
    interrupt.restore();  // The handler of a pending signal has raised it inside make_error.
    return false;
  }
}

void translate_exception(std::exception_ptr exception) {
  try {
    if (exception) std::rethrow_exception(std::move(exception));
  } catch (const PushTimeoutError& error) {
    set_python_error(error, std::make_unique<OwningFuture>(error.get_future()));
  } catch (const FlushError& error) {
    if (!set_python_error(error, nullptr)) error.get_future().mark_interrupted();
  } catch (const Error& error) {
    set_python_error(error, nullptr);
  }
}

void bind_errors(py::module_& module) {
  py::enum_<StatusCode>(module, "StatusCode")
      .value("INVALID_ARGUMENT", StatusCode::kInvalidArgument)
      .value("NOT_FOUND", StatusCode::kNotFound)
      .value("CONFLICT", StatusCode::kConflict)
      .value("RESOURCE_EXHAUSTED", StatusCode::kResourceExhausted)
      .value("TIMEOUT", StatusCode::kTimeout)
      .value("SUPERSEDED", StatusCode::kSuperseded)
      .value("WRONG_CLUSTER", StatusCode::kWrongCluster)
      .value("UNAUTHENTICATED", StatusCode::kUnauthenticated)
      .value("DATA_LOSS", StatusCode::kDataLoss)
      .value("CLOSED", StatusCode::kClosed);
  py::register_local_exception_translator(translate_exception);
}

void bind_tables(py::module_& module) {
  py::enum_<WeightDecayMode>(module, "WeightDecayMode")
      .value("L2", WeightDecayMode::kL2)
      .value("DECOUPLED", WeightDecayMode::kDecoupled);
  py::enum_<MemoryLimitAction>(module, "MemoryLimitAction")
      .value("FAIL", MemoryLimitAction::kFail)
      .value("SKIP", MemoryLimitAction::kSkip);
  py::class_<RowPolicy>(module, "RowPolicy")
      .def(py::init<std::optional<double>, std::optional<uint64_t>, uint32_t, MemoryLimitAction>())
      .def_readonly("ttl_s", &RowPolicy::ttl_s)
      .def_readonly("max_row_count", &RowPolicy::max_row_count)
      .def_readonly("min_push_count", &RowPolicy::min_push_count)
      .def_readonly("on_memory_limit", &RowPolicy::on_memory_limit);
  py::class_<Optimizer>(module, "Optimizer")
      .def_static("make_sgd", &Optimizer::make_sgd)
      .def_static("make_adagrad", &Optimizer::make_adagrad)
      .def_static("make_rowwise_adagrad", &Optimizer::make_rowwise_adagrad)
      .def_static("make_adam", &Optimizer::make_adam)
      .def_static("make_ftrl", &Optimizer::make_ftrl)
      .def("get_name", [](const Optimizer& optimizer) { return get_optimizer_name(optimizer.kind); })
      .def_readonly("learning_rate", &Optimizer::learning_rate)
      .def_readonly("epsilon", &Optimizer::epsilon)
      .def_readonly("initial_accumulator", &Optimizer::initial_accumulator)
      .def_readonly("beta1", &Optimizer::beta1)
      .def_readonly("beta2", &Optimizer::beta2)
      .def_readonly("l1", &Optimizer::l1)
      .def_readonly("l2", &Optimizer::l2)
      .def_readonly("beta", &Optimizer::beta)
      .def_readwrite("max_gradient_norm", &Optimizer::max_gradient_norm)
      .def_readwrite("weight_decay", &Optimizer::weight_decay)
      .def_readwrite("weight_decay_mode", &Optimizer::weight_decay_mode);
  py::class_<TableAlteration>(module, "TableAlteration")
      .def(py::init<std::optional<Optimizer>, std::optional<RowPolicy>>());
  py::class_<Initializer>(module, "Initializer")
      .def_static("make_constant", &Initializer::make_constant)
      .def_static("make_uniform", &Initializer::make_uniform)
      .def_static("make_normal", &Initializer::make_normal);
  py::class_<TableSpec>(module, "TableSpec")
      .def(py::init<std::string, uint32_t, Optimizer, Initializer>())
      .def_readonly("name", &TableSpec::name)
      .def_readonly("dim", &TableSpec::dim)
      .def_readwrite("optimizer", &TableSpec::optimizer)
      .def_readwrite("initializer", &TableSpec::initializer)
      .def_readwrite("row_policy", &TableSpec::row_policy)
      .def_readonly("tensor_shape", &TableSpec::tensor_shape)
      .def("compute_initial_rows", &compute_initial_rows)
      .def("compute_initial_state", &compute_initial_state)
      .def("get_state_dim", &get_state_dim);
  py::class_<Table>(module, "Table")
      .def("get_spec", &Table::get_spec)
      .def("get_first_learning_rate",
           [](const Table& table) { return table.get_handle()->record.get_optimizer(0).learning_rate; })
      .def("get_id", [](const Table& table) { return to_underlying(table.get_handle()->record.id); })
      .def("get_cluster_id", [](const Table& table) { return to_underlying(table.get_handle()->cluster_id); });
  py::enum_<WriteKind>(module, "WriteKind")
      .value("ASSIGN", WriteKind::kAssign)
      .value("ASSIGN_STATE", WriteKind::kAssignState)
      .value("CLAMP", WriteKind::kClamp)
      .value("DELETE", WriteKind::kDelete)
      .value("REPLACE", WriteKind::kReplace)
      .value("REPLACE_STATE", WriteKind::kReplaceState)
      .value("TRANSFORM", WriteKind::kTransform);
}

void bind_client(py::module_& module) {
  py::class_<OwningFuture>(module, "Future")
      .def("is_ready", &Future::is_ready)
      .def("get_step", &Future::get_step)
      .def("wait", &Future::wait, WithoutGil())
      .def("mark_interrupted", &Future::mark_interrupted);
  py::class_<WorkerProgress>(module, "WorkerProgress")
      .def_readonly("worker_hash", &WorkerProgress::worker_hash)
      .def_readonly("last_step", &WorkerProgress::last_step);
  py::class_<Client>(module, "Client")
      .def_static("connect", &connect_client, WithoutGil())
      .def("create_table", &Client::create_table, WithoutGil())
      .def("create_tensor", &Client::create_tensor, WithoutGil())
      .def("get_table", &Client::get_table, WithoutGil())
      .def("list_tables", &Client::list_tables, WithoutGil())
      .def("alter_table", &Client::alter_table, WithoutGil())
      .def("drop_table", &Client::drop_table, WithoutGil())
      .def("pull", &call_pull<&Client::pull>)
      .def("pull_optimizer_state", &call_pull<&Client::pull_optimizer_state>)
      .def("pull_async", &call_pull_async)
      .def("count_rows", &Client::count_rows, WithoutGil())
      .def("list_ids", &call_list_ids)
      .def("list_workers", &Client::list_workers, WithoutGil())
      .def("list_anonymous_trainers", &Client::list_anonymous_trainers, WithoutGil())
      .def("list_named_trainers", &Client::list_named_trainers, WithoutGil())
      .def("list_assigning_workers", &Client::list_assigning_workers, WithoutGil())
      .def("push", &call_push<&Client::push>)
      .def("assign", &call_push<&Client::assign>)
      .def("assign_optimizer_state", &call_push<&Client::assign_optimizer_state>)
      .def("assign_without_step", &call_assign_without_step, py::arg("pushes"), py::arg("timeout"),
           py::arg("receipt") = nullptr)
      .def("push_async", &call_push_async)
      .def("push_pull", &call_push_pull)
      .def("flush", &Client::flush, WithoutGil())
      .def("sync", &Client::sync, WithoutGil())
      .def("close", &Client::close, WithoutGil())
      .def("set_min_default_step", &Client::set_min_default_step)
      .def("forget_timed_out_pushes", &Client::forget_timed_out_pushes)
      .def("report_metrics", &Client::report_metrics)
      .def("has_unreported_pushes", &Client::has_unreported_pushes)
      .def("get_worker_hash", &Client::get_worker_hash)
      .def("get_last_step", &Client::get_last_step);
}

}  // namespace
}  // namespace chainps

PYBIND11_MODULE(_native, module) {
  chainps::disable_openssl_configuration();
  chainps::connect_python_logging();
  module.attr("VERSION") = CHAINPS_VERSION;
  module.attr("MAX_MIN_PUSH_COUNT") = chainps::kMaxMinPushCount;
  module.attr("MAX_DIM") = chainps::kMaxDim;
  module.attr("MAX_THREAD_COUNT") = chainps::ClientOptions::kMaxThreadCount;
  module.def("get_default_memory_limit", &chainps::get_default_memory_limit);
  module.def("replace_zero_exit_code", &chainps::replace_zero_exit_code);
  module.def("find_distinct_ids", &chainps::find_distinct_ids);
  module.def("sum_rows_by_index", &chainps::sum_rows_by_index);
  chainps::bind_errors(module);
  chainps::bind_tables(module);
  chainps::bind_batch_pushes(module);
  chainps::bind_client(module);
  chainps::bind_shard_queue(module);
  chainps::bind_snapshot(module);
}
