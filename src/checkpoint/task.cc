#include "checkpoint/task.h"

#include <numeric>
#include <ranges>
#include <set>

#include "base/check.h"
#include "base/containers.h"
#include "base/error.h"

namespace chainps {
namespace {
constexpr Duration kStepRetryDelay = 500us;
constexpr Duration kAssignmentRetryDelay = 5ms;
// No disk slows the scan of a volatile increment, which recurs every few seconds. At full speed it would set the p99 of
// the pushes, so it takes smaller steps, and pauses for the bytes that it has written (journal/serving.md).
constexpr size_t kPacedChunkDivisor = 4;
constexpr Duration kPacedDelayPerKiB = 8us;

/// No increment names it as its parent.
CheckpointId get_unconfirmed_mark(CheckpointId checkpoint) { return CheckpointId{~to_underlying(checkpoint)}; }
}  // namespace

CheckpointTask::CheckpointTask(const CheckpointContext& context, CheckpointStore& store, CheckpointRequest request)
    : context_(context),
      store_(store),
      request_(std::move(request)),
      writers_(request_.ranges.size()),
      step_timer_(context.transport, [this] { take_step(); }) {}

void CheckpointTask::start() {
  // A member that writes no file may be the head at the next checkpoint.
  for (RangeLog* log : list_logs()) add_checkpoint_mark(*log, get_unconfirmed_mark(request_.id));
  store_.list_files(request_.directory, [weak = weak_from_this()](const Status& status, const auto& names) {
    if (const auto self = weak.lock()) self->check_directory(status, names);
  });
}

// Invariant: a mark precedes the stop marks of its checkpoint. The first request may arrive after the checkpoint has
// been saved without this server, but the coordinator sends kStop only to the tasks that have answered before the cut.
void CheckpointTask::confirm_marks() {
  for (RangeLog* log : list_logs()) {
    log->get_state().tables.get_changes().rename_mark(to_underlying(get_unconfirmed_mark(request_.id)),
                                                      to_underlying(request_.id));
  }
}

std::vector<RangeLog*> CheckpointTask::list_logs() const {
  std::vector<RangeLog*> logs;
  for (const RangeConfig& range : context_.node.get_map().ranges) {
    if (RangeLog* log = find_log({range.id, range.arc})) logs.push_back(log);
  }
  return logs;
}

void CheckpointTask::check_directory(const Status& status, const std::vector<std::string>& names) {
  status_ = status;
  for (const std::string& name : names) {
    const std::optional<CheckpointId> checkpoint = parse_range_file_name(name);
    if (!checkpoint && !is_temporary_manifest_name(name)) {
      status_ =
          make_status(StatusCode::kConflict, "output directory {:?} already contains {:?}", request_.directory, name);
    } else if (checkpoint != request_.id) {
      stale_names_.push_back(name);
    }
  }
  is_waiting_for_disk_ = false;
  start_phase();
}

void CheckpointTask::start_phase() {
  unfinished_indexes_.resize(request_.ranges.size());
  std::iota(unfinished_indexes_.begin(), unfinished_indexes_.end(), 0);
  step_timer_.fire_within(0s);
}

void CheckpointTask::assign_ranges(std::vector<RangeAssignment> ranges) {
  // A file that began after a stop mark would not contribute to the cut, and could hold a part of a later push.
  CHAINPS_CHECK(request_.phase == CheckpointPhase::kScan);
  const auto is_broken = [this](size_t index) {
    return writers_[index] && !writers_[index]->can_continue(find_log(request_.ranges[index]));
  };
  if (ranges == request_.ranges && std::ranges::none_of(std::views::iota(size_t{0}, ranges.size()), is_broken)) return;
  std::vector<std::unique_ptr<RangeWriter>> writers(ranges.size());
  for (size_t index = 0; index < writers_.size(); ++index) {
    const auto found = std::ranges::find(ranges, request_.ranges[index]);
    if (found == ranges.end() || is_broken(index)) {
      remove_file(index);
    } else {
      writers[found - ranges.begin()] = std::move(writers_[index]);
    }
  }
  request_.ranges = std::move(ranges);
  writers_ = std::move(writers);
  if (!is_waiting_for_disk_) start_phase();
}

void CheckpointTask::remove_file(size_t index) {
  if (!std::exchange(writers_[index], nullptr)) return;
  store_.remove_file(locate_file(get_range_file_name(request_.id, describe_file(index))));
}

void CheckpointTask::take_step() {
  if (!status_.is_ok() || unfinished_indexes_.empty()) return;
  const bool is_scanning = request_.phase == CheckpointPhase::kScan;
  if (is_scanning && count_queued_bytes() >= context_.limits.window_bytes)
    return step_timer_.fire_within(kStepRetryDelay);
  // This server may be ahead of the coordinator's map or behind it. The next requests decide.
  const size_t index = unfinished_indexes_.front();
  const RangeLog* log = find_log(request_.ranges[index]);
  if (is_scanning && (log == nullptr || (writers_[index] && !writers_[index]->can_continue(log)))) {
    return step_timer_.fire_within(kAssignmentRetryDelay);
  }
  const auto count_file_bytes = [&] { return writers_[index] ? writers_[index]->get_records().get_byte_count() : 0; };
  const uint64_t old_byte_count = count_file_bytes();
  const bool is_finished = advance_range(index);
  const auto written_kib = static_cast<int64_t>((count_file_bytes() - old_byte_count) / kKiB);
  // Ranges are scanned one at a time, because each file receives all its range's pushes from its start to the cut.
  if (!is_finished && !is_scanning) unfinished_indexes_.push_back(unfinished_indexes_.front());
  if (is_finished || !is_scanning) unfinished_indexes_.pop_front();
  if (is_scanning && is_paced()) return step_timer_.fire_within(written_kib * kPacedDelayPerKiB);
  step_timer_.fire_within(is_finished || is_scanning ? 0s : kStepRetryDelay);
}

bool CheckpointTask::advance_range(size_t index) {
  const RangeAssignment& assignment = request_.ranges[index];
  RangeLog* log = find_log(assignment);
  if (!writers_[index] && log != nullptr) {
    auto file = store_.create_file(locate_file(get_range_file_name(request_.id, describe_file(index))));
    // The servers' logs and etcd may share the disk, and training stops if they cannot write.
    file->leave_free_space();
    if (request_.is_volatile) file->make_volatile();
    writers_[index] = std::make_unique<RangeWriter>(assignment.range, *log, std::move(file), cut_, request_.parent);
  }
  if (!writers_[index] || !writers_[index]->can_continue(log)) {
    status_ = make_status(StatusCode::kUnavailable, "range {} has moved, split, merged pushes or applied restored rows",
                          to_underlying(assignment.range));
    return false;
  }
  RangeWriter& writer = *writers_[index];
  status_ = writer.get_status();
  if (request_.phase == CheckpointPhase::kScan)
    return writer.try_scan(context_.limits.chunk_bytes / (is_paced() ? kPacedChunkDivisor : 1));
  if (request_.phase == CheckpointPhase::kStop) return writer.try_stop(assignment.barrier_index, request_.id);
  return writer.try_sync(assignment.barrier_index);
}

CheckpointResponse CheckpointTask::answer_request(CheckpointRequest request) {
  const auto is_done = [this] { return status_.is_ok() && !is_waiting_for_disk_ && unfinished_indexes_.empty(); };
  if (count_queued_bytes() > context_.limits.max_queued_bytes) {
    status_ = make_status(StatusCode::kIoError, "the disk of {:?} is slower than the pushes: {} bytes wait for it",
                          request_.directory, count_queued_bytes());
  }
  const std::vector<std::byte> manifest_part = std::exchange(request.manifest_part, {});
  if (request_.phase == CheckpointPhase::kScan && status_.is_ok()) {
    if (request.phase == CheckpointPhase::kScan) {
      assign_ranges(request.ranges);
    } else if (!is_done()) {
      status_ = {StatusCode::kUnavailable, "a range has moved or split since its scan"};
    }
  }
  if (request.phase > request_.phase && request.ranges.size() == request_.ranges.size() && is_done()) {
    request_ = std::move(request);
    if (request_.phase == CheckpointPhase::kStop) confirm_marks();
    if (request_.phase < CheckpointPhase::kSeal) {
      start_phase();
    } else {
      is_waiting_for_disk_ = request_.manifest_byte_count > 0;
    }
  }
  if (request_.phase == CheckpointPhase::kPublish) add_manifest_part(manifest_part);
  CheckpointResponse response{.status = status_, .is_done = is_done()};
  for (const auto& writer : writers_) response.written_bytes += writer ? writer->get_records().get_byte_count() : 0;
  response.written_bytes -= count_queued_bytes();
  if (response.is_done) add_results(response);
  return response;
}

void CheckpointTask::add_results(CheckpointResponse& response) const {
  if (request_.phase == CheckpointPhase::kScan) {
    std::set<TableId> dropped_ids;
    for (const RangeAssignment& assignment : request_.ranges) {
      if (const RangeLog* log = find_log(assignment))
        std::ranges::copy(log->get_state().tables.get_dropped_tables(), std::inserter(dropped_ids, dropped_ids.end()));
    }
    response.dropped_tables.assign(dropped_ids.begin(), dropped_ids.end());
  }
  if (request_.phase == CheckpointPhase::kStop) response.commits = cut_.list_commits();
  if (request_.phase != CheckpointPhase::kSync) return;
  std::set<TableId> table_ids;
  std::set<WorkerId> active_workers;
  for (const auto& writer : writers_) {
    // The manifest lists these files, and earlier checkpoints expire once it is written.
    CHAINPS_CHECK(writer != nullptr && writer->is_finished());
    const Arc& arc = request_.ranges[response.files.size()].arc;
    RangeFile& file = response.files.emplace_back(describe_file(response.files.size()));
    file.byte_count = writer->get_records().get_byte_count();
    file.checksum = writer->get_records().get_checksum();
    file.arc = arc;
    file.is_increment = writer->is_increment();
    const RangeSnapshot& snapshot = writer->get_final_snapshot();
    for (const TableRecord& table : snapshot.tables) {
      if (table_ids.insert(table.id).second) response.tables.push_back(table);
    }
    std::ranges::copy(snapshot.dropped_tables, std::back_inserter(response.dropped_tables));
    // A worker that has closed or expired has a record only on its home range.
    for (const SessionRecord& session : snapshot.sessions) {
      if (!is_anonymous(session.worker) && !arc.contains(get_home_position(session.worker)))
        active_workers.insert(session.worker);
    }
  }
  response.active_workers.assign(active_workers.begin(), active_workers.end());
}

void CheckpointTask::add_manifest_part(const std::vector<std::byte>& part) {
  if (manifest_file_.size() >= request_.manifest_byte_count) return;
  manifest_file_.insert(manifest_file_.end(), part.begin(), part.end());
  if (manifest_file_.size() != request_.manifest_byte_count) return;
  if (!request_.directory.starts_with("s3://")) return publish_manifest();
  store_.list_files(request_.directory, [weak = weak_from_this()](const Status& status, const auto& names) {
    const auto self = weak.lock();
    if (!self) return;
    self->status_ = status.is_ok() ? self->check_objects(names) : status;
    if (self->status_.is_ok()) self->publish_manifest();
  });
}

// Invariant: a manifest in an object store names only objects that its writer has seen there. The servers may have
// different endpoints. A shared file system may list from a cache, so there the coordinator has the servers open a
// file.
Status CheckpointTask::check_objects(const std::vector<std::string>& names) const try {
  const Manifest manifest = decode_manifest_file(Buffer::copy_from(manifest_file_), kManifestName);
  for (const RangeFile& file : manifest.ranges | std::views::join) {
    if (std::ranges::binary_search(names, get_range_file_name(manifest.id, file))) continue;
    return make_status(StatusCode::kIoError,
                       "it does not see the object that server {:?} wrote to {:?}; all servers must use the same store",
                       file.server_name, request_.directory);
  }
  return {};
} catch (const Error& error) {
  return error.get_status();
}

// Invariant: an attempt never replaces or removes a manifest, and removes another attempt's files only once its own
// manifest is in the directory. A server may run this arbitrarily late, when the directory holds a saved checkpoint.
void CheckpointTask::publish_manifest() {
  // Otherwise a lost connection would remove the files to which the manifest refers.
  CHAINPS_CHECK(may_be_published());
  // The stale files are removed after the manifest is written.
  CHAINPS_CHECK(!contains_value(stale_names_, kManifestName));
  const auto finish_phase = [weak = weak_from_this()](const Status& status) {
    const auto self = weak.lock();
    if (!self) return;
    self->status_ = status;
    self->is_waiting_for_disk_ = false;
    if (!status.is_ok()) return;
    for (const std::string& name : self->stale_names_) self->store_.remove_file(self->locate_file(name));
    for (const std::string& name : self->request_.abandoned_names) {
      if (parse_range_file_name(name) == self->request_.id) self->store_.remove_file(self->locate_file(name));
    }
    self->store_.remove_file(self->locate_file(""));  // The uploads of servers that have crashed.
  };
  store_.publish_file(locate_file(kManifestName), Buffer::copy_from(manifest_file_), finish_phase);
}

bool CheckpointTask::may_be_published() const { return request_.phase >= CheckpointPhase::kSeal; }

void CheckpointTask::remove_files() {
  for (size_t index = 0; index < writers_.size(); ++index) remove_file(index);
}

RangeLog* CheckpointTask::find_log(const RangeAssignment& assignment) const {
  const Replica* replica = context_.node.get_replicas().find_replica(assignment.range);
  if (replica == nullptr || replica->get_config().arc != assignment.arc ||
      !replica->get_config().has_member(context_.server.id)) {
    return nullptr;
  }
  return replica->get_role()->get_log();
}

RangeFile CheckpointTask::describe_file(size_t index) const {
  return {request_.ranges[index].range, context_.server.id, context_.server.name};
}

StoredFile CheckpointTask::locate_file(std::string_view name) const { return {request_.directory, std::string(name)}; }

size_t CheckpointTask::count_queued_bytes() const {
  size_t byte_count = 0;
  for (const auto& writer : writers_) byte_count += writer ? writer->get_records().get_file().get_queued_bytes() : 0;
  return byte_count;
}

}  // namespace chainps
