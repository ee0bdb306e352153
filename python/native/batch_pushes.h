#pragma once

#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include <algorithm>

#include "queue/batch_pushes.h"

namespace chainps {

/// The fields of each FailedPushes, which a job stores.
using FailureTuples = std::vector<std::tuple<uint64_t, uint64_t, uint32_t, uint32_t>>;

inline FailureTuples make_failure_tuples(const std::vector<FailedPushes>& failures) {
  FailureTuples tuples;
  for (const auto& [first_offset, last_offset, code, is_submitted] : failures)
    tuples.emplace_back(first_offset, last_offset, static_cast<uint32_t>(code), is_submitted);
  return tuples;
}

inline std::vector<FailedPushes> convert_failure_tuples(const FailureTuples& tuples) {
  std::vector<FailedPushes> failures;
  for (const auto& [first_offset, last_offset, code, is_submitted] : tuples)
    failures.push_back({first_offset, last_offset, static_cast<StatusCode>(code), is_submitted});
  return failures;
}

inline void bind_batch_pushes(pybind11::module_& module) {
  namespace py = pybind11;
  module.attr("OFFSETS_PER_PUSH") = kOffsetsPerPush;
  module.attr("OFFSETS_PER_BATCH") = kOffsetsPerBatch;
  py::class_<PushAttempt, std::shared_ptr<PushAttempt>>(module, "PushReceipt")
      .def(py::init())
      .def("mark_interrupted", [](const PushAttempt& attempt) -> std::optional<uint64_t> {
        const std::optional<Future>& future = attempt.get_future();
        if (!future) return std::nullopt;
        future->mark_interrupted();
        return future->get_step();
      });
  py::class_<PushHistory, std::shared_ptr<PushHistory>>(module, "PushHistory")
      .def(py::init())
      .def("has_pushes", [](const PushHistory& history) { return history.slots.front() != nullptr; });
  py::enum_<PushAction>(module, "PushAction")
      .value("SEND", PushAction::kSend)
      .value("REPEAT", PushAction::kRepeat)
      .value("SKIP", PushAction::kSkip)
      .value("FAIL", PushAction::kFail);
  py::class_<PushAdmission>(module, "PushAdmission")
      .def_readonly("action", &PushAdmission::action)
      .def_readonly("slot", &PushAdmission::slot)
      .def_readonly("is_submitted", &PushAdmission::is_submitted)
      .def("raise_failure", [](const PushAdmission& admission) { throw_if_error(admission.failure); });
  py::class_<BatchPushes>(module, "BatchPushes")
      .def(py::init([](std::string name, std::shared_ptr<PushHistory> history, const FailureTuples& failures) {
        return BatchPushes(std::move(name), std::move(history), convert_failure_tuples(failures));
      }))
      // `client` may be a wrapper that follows rollbacks.
      .def("admit_push",
           [](BatchPushes& batch, const py::object& client, std::optional<uint64_t> step, const py::object& timeout,
              bool is_write, uint64_t applied_offset, const std::shared_ptr<PushAttempt>& attempt) {
             const auto get_last_step = [&] { return client.attr("get_last_step")().cast<uint64_t>(); };
             const auto flush = [&] { client.attr("flush")(timeout); };
             return batch.admit_push({step, is_write, applied_offset, get_last_step, flush}, attempt);
           })
      .def("follow_writes", &BatchPushes::follow_writes)
      .def("get_offset", &BatchPushes::get_offset)
      .def("list_failures", [](const BatchPushes& batch) { return make_failure_tuples(batch.get_failures()); });
}

}  // namespace chainps
