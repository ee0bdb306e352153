#pragma once

#include <pybind11/chrono.h>
#include <pybind11/numpy.h>
#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include "batch_pushes.h"
#include "chainps/shard_queue.h"
#include "client/blocking_calls.h"
#include "gil.h"

namespace chainps {

/// The setting of the part of a push that stores a shard's position.
struct GuardedAssignment {
  std::shared_ptr<PushGuard> guard;
};

/// Returns the ids of the clusters that restores have replaced, and whether one is in progress.
inline std::pair<std::vector<uint64_t>, bool> read_cluster_history(const std::string& cluster_file, Duration timeout) {
  const StatusResponse status = fetch_status(ClusterFile::read(cluster_file), timeout);
  std::vector<uint64_t> ids;
  std::ranges::transform(status.map.origin.replaced_clusters, std::back_inserter(ids), to_underlying<ClusterId>);
  return {ids, status.restore && !status.restore->has_failed};
}

/// Names and errors are returned as bytes, because a path need not be valid UTF-8.
inline void bind_shard_queue(pybind11::module_& module) {
  namespace py = pybind11;
  using WithoutGil = py::call_guard<GilRelease>;
  py::class_<GuardedAssignment>(module, "GuardedAssignment");  // NOLINT(bugprone-unused-raii)
  module.def("read_cluster_history", &read_cluster_history, WithoutGil());
  py::class_<ShardProgress>(module, "ShardProgress")
      .def_property_readonly("name", [](const ShardProgress& shard) { return py::bytes(shard.name); })
      .def_property_readonly("state", [](const ShardProgress& shard) { return static_cast<int>(shard.state); })
      .def_readonly("batch_index", &ShardProgress::batch_index)
      .def_readonly("failure_count", &ShardProgress::failure_count)
      .def_property_readonly("last_error", [](const ShardProgress& shard) { return py::bytes(shard.last_error); });
  py::class_<QueueProgress>(module, "QueueProgress")
      .def_readonly("shard_count", &QueueProgress::shard_count)
      .def_readonly("pending_count", &QueueProgress::pending_count)
      .def_readonly("leased_count", &QueueProgress::leased_count)
      .def_readonly("completed_count", &QueueProgress::completed_count)
      .def_readonly("skipped_count", &QueueProgress::skipped_count)
      .def_readonly("failed_count", &QueueProgress::failed_count)
      .def_readonly("is_sealed", &QueueProgress::is_sealed)
      .def_readonly("is_finished", &QueueProgress::is_finished)
      .def_readonly("shards", &QueueProgress::shards);
  py::class_<ShardLease>(module, "ShardLease")
      .def("get_name", [](const ShardLease& lease) { return py::bytes(lease.get_name()); })
      .def("get_start_index", &ShardLease::get_start_index)
      .def("get_applied_offset", &ShardLease::get_applied_offset)
      .def("has_applied_load", &ShardLease::has_applied_load)
      .def("begin_batch", &ShardLease::begin_batch, WithoutGil())
      .def("complete", &ShardLease::complete, WithoutGil())
      .def("abandon", &ShardLease::abandon, WithoutGil())
      .def("release", &ShardLease::release_in_finalizer, WithoutGil())
      .def("list_earlier_failures",
           [](const ShardLease& lease, uint64_t batch_index) {
             return make_failure_tuples(lease.list_earlier_failures(batch_index));
           })
      .def("make_position_part", [](ShardLease& lease, uint64_t batch_index, uint64_t offset,
                                    const FailureTuples& failures, bool is_load) {
        const TablePush part = lease.make_position_part(batch_index, offset, convert_failure_tuples(failures), is_load);
        return py::make_tuple(part.table, py::array_t<uint64_t>(std::ssize(part.ids), part.ids.data()),
                              py::array_t<float>(std::ssize(part.values), part.values.data()),
                              GuardedAssignment{part.guard});
      });
  py::class_<ShardAcquisition>(module, "ShardAcquisition")
      .def_property_readonly("lease", [](ShardAcquisition& result) { return result.lease ? &*result.lease : nullptr; })
      .def_readonly("is_finished", &ShardAcquisition::is_finished)
      .def_property_readonly("retry_delay_s", [](const ShardAcquisition& result) {
        return std::chrono::duration<double>(result.retry_delay).count();
      });
  py::class_<ShardQueue>(module, "ShardQueue")
      .def_static(
          "create",
          [](Client& client, const std::string& name, int64_t lease_timeout_ms, uint32_t max_attempt_count) {
            const GilRelease release;
            return ShardQueue::create(client, name, {std::chrono::milliseconds(lease_timeout_ms), max_attempt_count});
          },
          py::keep_alive<0, 1>())
      .def_static("open", &ShardQueue::open, py::keep_alive<0, 1>(), WithoutGil())
      .def_static("drop", &ShardQueue::drop, WithoutGil())
      .def("get_id", &ShardQueue::get_id)
      .def("add_shards", &ShardQueue::add_shards, WithoutGil())
      .def("seal", &ShardQueue::seal, WithoutGil())
      .def("skip_shards", &ShardQueue::skip_shards, WithoutGil())
      .def("retry_shards", &ShardQueue::retry_shards, WithoutGil())
      .def("get_progress", &ShardQueue::get_progress, WithoutGil())
      .def("take_shard", &ShardQueue::take_shard, py::keep_alive<0, 1>(), WithoutGil())
      .def("revoke_leases", &ShardQueue::revoke_leases, WithoutGil())
      .def("try_acquire_shard", &ShardQueue::try_acquire_shard, py::keep_alive<0, 1>(), WithoutGil());
}

}  // namespace chainps
