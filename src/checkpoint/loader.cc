#include "checkpoint/loader.h"

#include "base/error.h"
#include "session/session_compaction.h"
#include "wire/row_records.h"

namespace chainps {

CheckpointLoader::CheckpointLoader(Transport& transport, const std::vector<std::string>& manager_addresses,
                                   const ClusterMap& map, LoopRunner run_loop)
    : map_(map),
      run_loop_(std::move(run_loop)),
      managers_(transport, manager_addresses, [this](const ClusterMap& new_map) { router_.update_map(new_map); }),
      router_(transport, map,
              {.managers = &managers_, .handle_failure = [this](const Status& status) { window_.status = status; }}),
      batches_(map.ranges.size()) {}

void CheckpointLoader::load_sessions(const Manifest& manifest) {
  std::vector<WorkerCommit> sessions = manifest.cut;
  const auto get_arc = [&](WorkerId worker) {
    return std::ranges::binary_search(manifest.active_workers, worker) ? RequestHeader{}.arc : get_home_arc(worker);
  };
  std::erase_if(sessions, [](const WorkerCommit& session) { return is_anonymous(session.worker); });
  const Ballot ballot{.round = 1};
  for (const auto& [worker, commit] : sessions) {
    const RequestHeader header{
        .operation = Operation::kFence, .arc = get_arc(worker), .worker = worker, .ballot = ballot};
    send_request(encode_frame(header, FenceRequest{kRestoreOwner}), kSessionWindowCount);
  }
  flush_requests();
  for (const auto& [worker, commit] : sessions) {
    const RequestHeader header{
        .operation = Operation::kResolve, .arc = get_arc(worker), .worker = worker, .ballot = ballot, .commit = commit};
    send_request(make_request(header), kSessionWindowCount);
  }
  flush_requests();
}

void CheckpointLoader::load_records(const TableRecord& table, ImportLayout layout, std::span<const std::byte> records) {
  router_.add_table(table);
  for_each_record(get_record_bytes(table.spec, layout), records, [&](uint64_t id, std::span<const std::byte> record) {
    const size_t range_index = map_.find_range_index(get_ring_position(table.id, id));
    Batch& batch = batches_[range_index];
    if (batch.table != table.id || batch.layout != layout || batch.used_bytes + record.size() > batch.storage.size()) {
      send_batch(range_index);
      batch = {table.id, layout, record.size(), Buffer::allocate(std::max(kBatchBytes, record.size()))};
    }
    std::ranges::copy(record, batch.storage.data() + batch.used_bytes);
    batch.used_bytes += record.size();
  });
}

void CheckpointLoader::flush_requests() {
  for (size_t range_index = 0; range_index < batches_.size(); ++range_index) send_batch(range_index);
  wait_until([this] { return !window_.has_pending_requests(); });
}

void CheckpointLoader::send_batch(size_t range_index) {
  const Batch batch = std::exchange(batches_[range_index], {});
  if (batch.used_bytes == 0) return;
  send_request(build_import_request({.arc = map_.ranges[range_index].arc}, batch.table, batch.record_bytes,
                                    batch.storage.get_bytes().first(batch.used_bytes), batch.layout),
               kBatchWindowCount);
}

void CheckpointLoader::send_request(Buffer request, size_t max_pending_count) {
  window_.send_request(std::move(request));
  wait_until([&] { return window_.get_pending_count() < max_pending_count; });
}

void CheckpointLoader::wait_until(const std::function<bool()>& condition) {
  run_loop_(managers_, [&] { return !window_.status.is_ok() || condition(); });
  throw_if_error(window_.status);
}

}  // namespace chainps
