#include "run/task_board.h"

#include <set>

#include "membership/store/stored_record.h"
#include "os/file.h"
#include "os/polling.h"

namespace chainps {

TaskBoard::TaskBoard(std::filesystem::path directory, uint32_t rank, uint32_t task_count, TaskRecord record)
    : directory_(std::move(directory)), rank_(rank), task_count_(task_count), record_(std::move(record)) {
  create_directories(directory_);
  if (!StagedFile(get_path(rank), encode_record(record_)).try_create_file()) {
    throw_error(StatusCode::kConflict, "{:?} exists; --attempt must differ for each start, and --rank for each task",
                get_path(rank).native());
  }
  heartbeat_thread_ = start_polling_thread(
      "write to the run directory",
      [this](const std::stop_token&) {
        update_record([](TaskRecord&) {});
        ++written_heartbeat_count_;
      },
      1s);
}

std::filesystem::path TaskBoard::get_path(uint32_t rank) const { return directory_ / std::to_string(rank); }

void TaskBoard::update_record(const std::function<void(TaskRecord&)>& edit) {
  const std::scoped_lock lock(mutex_);
  edit(record_);
  ++record_.heartbeat_count;
  write_file_atomically(get_path(rank_), encode_record(record_));
}

void TaskBoard::read_listed_records(const std::function<bool(uint32_t rank)>& is_selected) {
  const uint64_t heartbeat_count = written_heartbeat_count_;
  // NFS caches that a name is missing, but revalidates a directory that is listed.
  std::set<std::filesystem::path> paths(std::filesystem::directory_iterator(directory_), {});
  for (uint32_t rank = 0; rank < task_count_; ++rank) {
    if (!is_selected(rank) || !paths.contains(get_path(rank))) continue;
    std::string content;
    try {
      content = read_file(get_path(rank));
    } catch (const Error&) {
      continue;  // On NFS, a file that its writer has just replaced is stale.
    }
    TaskRecord record;
    throw_if_error(decode_record(get_path(rank).native(), {}, content, record));
    const auto [position, is_new] = observations_.try_emplace(rank);
    Observation& observation = position->second;
    observation.count_at_read = heartbeat_count;
    if (is_new || record.heartbeat_count != observation.record.heartbeat_count)
      observation.count_at_change = heartbeat_count;
    observation.record = std::move(record);
  }
}

void TaskBoard::read_records(TaskPhase final_phase) {
  read_listed_records([&](uint32_t rank) {
    const TaskRecord* record = find_record(rank);
    return record == nullptr || record->phase < final_phase;
  });
}

void TaskBoard::read_first_record() {
  read_listed_records([](uint32_t rank) { return rank == 0; });
}

const TaskRecord* TaskBoard::find_record(uint32_t rank) const {
  const auto position = observations_.find(rank);
  return position != observations_.end() ? &position->second.record : nullptr;
}

bool TaskBoard::is_dead(uint32_t rank) const {
  const auto position = observations_.find(rank);
  if (position == observations_.end() || position->second.record.phase == TaskPhase::kSaved) return false;
  return position->second.count_at_read - position->second.count_at_change >= kMaxMissedHeartbeatCount;
}

bool TaskBoard::have_all_reached(TaskPhase phase) const {
  return std::ranges::all_of(observations_, [&](const auto& entry) {
    return entry.first == rank_ || entry.second.record.phase >= phase || is_dead(entry.first);
  });
}

}  // namespace chainps
