#pragma once

#include <pybind11/numpy.h>
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include <future>
#include <thread>

#include "base/bfloat16.h"
#include "gil.h"
#include "serving/snapshot.h"

namespace chainps {

/// Returns `function(stop_token)`, which runs on another thread, so that Ctrl-C can stop it.
template <class Function>
auto run_interruptibly(Function function) {
  const GilRelease release;
  std::packaged_task<std::invoke_result_t<Function, std::stop_token>(std::stop_token)> task(std::move(function));
  auto result = task.get_future();
  const std::jthread thread(std::move(task));
  while (result.wait_for(std::chrono::milliseconds(50)) != std::future_status::ready) check_signals();
  return result.get();
}

template <auto kOpen>
std::unique_ptr<Snapshot> open_snapshot(const std::string& location, const std::vector<std::string>& table_names) {
  return run_interruptibly([&](const std::stop_token& stop_token) {
    return kOpen(location, {.table_names = table_names, .has_all_jobs = true}, stop_token);
  });
}

/// Each output has float32 values, or the bits of bfloat16 values.
inline void pull_snapshot_rows(
    const Snapshot& snapshot,
    std::vector<std::tuple<std::string, pybind11::array_t<uint64_t, pybind11::array::c_style>, pybind11::array>>
        pulls) {
  std::vector<Snapshot::Pull> arguments;
  std::vector<std::pair<std::vector<float>, Bfloat16*>> rounded_outputs;
  for (auto& [name, ids, output] : pulls) {
    const auto size = static_cast<size_t>(output.size());
    if (size == 0) continue;  // In C++, empty ids select a whole tensor.
    auto* values = static_cast<float*>(output.mutable_data());
    if (pybind11::isinstance<pybind11::array_t<uint16_t, pybind11::array::c_style>>(output)) {
      values = rounded_outputs.emplace_back(size, static_cast<Bfloat16*>(output.mutable_data())).first.data();
    } else if (!pybind11::isinstance<pybind11::array_t<float, pybind11::array::c_style>>(output)) {
      throw pybind11::type_error("values must be a C-contiguous array of float32 or uint16");
    }
    arguments.push_back({name, std::span(ids.data(), ids.size()), {values, size}});
  }
  const GilRelease release;
  snapshot.pull_rows(arguments);
  for (const auto& [values, output] : rounded_outputs) encode_bfloat16(values, output);
}

inline void bind_snapshot(pybind11::module_& module) {
  namespace py = pybind11;
  using WithoutGil = py::call_guard<GilRelease>;
  py::class_<Snapshot::Update>(module, "SnapshotUpdate")
      .def("list_table_names", [](const Snapshot::Update& update) { return update.model.list_table_names(); })
      .def("free_rows", [](Snapshot::Update& update) { update.model.tables.clear(); }, WithoutGil());
  py::class_<Snapshot>(module, "Snapshot")
      .def_static("open_checkpoint", &open_snapshot<&Snapshot::open_checkpoint>)
      .def_static("open_export", &open_snapshot<&Snapshot::open_export>)
      .def("load_update",
           [](const Snapshot& snapshot) {
             return run_interruptibly(
                 [&](const std::stop_token& stop_token) { return snapshot.load_update(stop_token); });
           })
      .def("preview_tables", &Snapshot::preview_tables, WithoutGil())
      .def("apply_update", &Snapshot::apply_update, WithoutGil())
      .def("get_version", &Snapshot::get_version, WithoutGil())
      .def("get_unix_time_s", &Snapshot::get_unix_time_s, WithoutGil())
      .def("list_table_names", &Snapshot::list_table_names, WithoutGil())
      .def(
          "get_table",
          [](const Snapshot& snapshot, const std::string& name) {
            TableRecord table = snapshot.get_table(name);
            return std::pair(to_underlying(table.id), std::move(table.spec));
          },
          WithoutGil())
      .def("check_definition", &Snapshot::check_definition, WithoutGil())
      .def("count_rows", &Snapshot::count_rows, WithoutGil())
      .def("list_ids",
           [](const Snapshot& snapshot, const std::string& name) {
             const std::vector<uint64_t> ids = [&] {
               const GilRelease release;
               return snapshot.list_ids(name);
             }();
             return py::array_t<uint64_t>(std::ssize(ids), ids.data());
           })
      .def("pull_rows", &pull_snapshot_rows);
}

}  // namespace chainps
