#include "disk/replica_loader.h"

#include <algorithm>

#include "base/check.h"
#include "base/error.h"
#include "base/test_hooks.h"
#include "range/merge.h"
#include "range/stream_messages.h"

namespace chainps {
namespace {

DataFileName get_file_name(const DataFile& file) {
  const auto name = DataFileName::parse_text(std::string_view(*file).substr(file->rfind('/') + 1));
  CHAINPS_CHECK(name.has_value());
  return name.value_or(DataFileName{});
}

}  // namespace

ReplicaLoader::ReplicaLoader(const DiskContext& disk, const RangeConfig& config, ServerId writer, Mode mode,
                             Callback callback, std::vector<DataFile> own_files)
    : disk_(disk),
      config_(config),
      writer_(writer),
      mode_(mode),
      callback_(std::move(callback)),
      own_files_(std::move(own_files)) {
  std::ranges::sort(own_files_, {}, get_file_name);
  select_files(std::nullopt);
  open_previous_snapshot();
}

void ReplicaLoader::select_files(std::optional<size_t> part_index) {
  RangeConfig range = config_;
  if (part_index) {
    range.arc = config_.merged_parts[*part_index].arc;
    range.merge_version = config_.merged_parts[*part_index].merge_version;
  }
  part_index_ = part_index;
  arc_ = range.arc;
  files_ = disk_.directory.list_replica_files(range, writer_);
  for (const DataFile& file : own_files_) {
    if (const DataFileName name = get_file_name(file); name.arc.contains(arc_)) files_.push_back({name});
  }
  // The file of a range that was split and merged again has the same arc, but lacks all entries of the parts.
  std::erase_if(files_, [&](const InheritedFile& file) {
    return file.name.map_version < range.merge_version ||
           (part_index && file.name.map_version >= config_.merge_version);
  });
  file_index_ = files_.size();
}

void ReplicaLoader::open_previous_snapshot() {
  log_.reset();
  position_ = {};
  is_snapshot_complete_ = false;
  while (file_index_ > 0) {
    if (files_[--file_index_].name.kind != DataFileKind::kSnapshot) continue;
    log_arc_ = files_[file_index_].name.arc;
    open_file();
    return;
  }
  if (!part_index_ && !config_.merged_parts.empty() && !is_bug_seeded("merged_parts_are_not_read")) {
    select_files(0);
    return open_previous_snapshot();
  }
  part_logs_.clear();
  callback_(
      {.status = {StatusCode::kDataLoss, "the data directory has no complete snapshot of it"}, .lacks_snapshot = true});
}

void ReplicaLoader::open_continuation(size_t first_file_index) {
  // Every successful load ends here. An incomplete snapshot lacks rows, which no later entry restores.
  CHAINPS_CHECK(is_snapshot_complete_);
  for (file_index_ = first_file_index; file_index_ < files_.size(); ++file_index_) {
    if (files_[file_index_].name.kind != DataFileKind::kContinuation) continue;
    record_probe("continuation_loaded");
    restrict_log(files_[file_index_].name.arc);
    open_file();
    return;
  }
  if (Status status = disk_.directory.record_replica_position(arc_, writer_, position_); !status.is_ok()) {
    log_.reset();
    return callback_({std::move(status)});
  }
  restrict_log(arc_);
  if (part_index_) return finish_part();
  callback_({.position = position_, .log = std::move(log_)});
}

void ReplicaLoader::finish_part() {
  // The logs are matched to the merged parts by index, so a skipped part would give rows to the wrong arc.
  CHAINPS_CHECK(part_index_ == part_logs_.size());
  const LogIndex last_index = config_.merged_parts[part_logs_.size()].last_index;
  if (position_.last_index != last_index) {
    log_.reset();
    part_logs_.clear();
    return callback_(
        {.status = make_status(StatusCode::kDataLoss, "a part of it ends at index {}, but was merged at {}",
                               position_.last_index, last_index),
         .lacks_snapshot = true});
  }
  if (log_) log_->apply_entries(last_index);
  part_logs_.push_back(std::move(log_));
  parts_position_ = {std::min(parts_position_.epoch, position_.epoch),
                     std::max(parts_position_.last_index, last_index)};
  if (part_logs_.size() < config_.merged_parts.size()) {
    select_files(part_logs_.size());
    return open_previous_snapshot();
  }
  if (mode_ == Mode::kLoad) {
    record_probe("merged_parts_loaded");
    std::vector<LogPart> parts;
    parts.reserve(config_.merged_parts.size());
    for (const MergedPart& part : config_.merged_parts) parts.push_back({part_logs_[parts.size()].get(), part.arc});
    log_ = merge_logs(disk_.memory, parts);
  }
  part_logs_.clear();
  select_files(std::nullopt);
  log_arc_ = arc_;
  position_ = parts_position_;
  open_continuation(0);
}

void ReplicaLoader::open_file() {
  const auto& [name, min_byte_count] = files_[file_index_];
  reader_.emplace(disk_.transport, disk_.directory.get_file_system(), disk_.directory.get_path(name), min_byte_count);
  read_frames();
}

void ReplicaLoader::read_frames() { reader_->read_frames(std::bind_front(&ReplicaLoader::handle_frames, this)); }

void ReplicaLoader::handle_frames(const Status& status, const std::vector<Buffer>& frames) {
  const bool is_contiguous = std::ranges::all_of(frames, std::bind_front(&ReplicaLoader::handle_frame, this));
  if (!status.is_ok() || !is_contiguous) {
    log_.reset();
    const std::string path = disk_.directory.get_path(files_[file_index_].name);
    callback_({is_contiguous ? status : make_status(StatusCode::kDataLoss, "{} skips log entries", path)});
  } else if (!frames.empty()) {
    read_frames();
  } else if (is_snapshot_complete_) {
    open_continuation(file_index_ + 1);
  } else {
    record_probe("incomplete_snapshot");
    open_previous_snapshot();
  }
}

bool ReplicaLoader::handle_frame(const Buffer& frame) {
  const auto& header = get_header<ChainHeader>(frame);
  const FrameType type = header.frame.type;
  if (type == FrameType::kStreamEnd) is_snapshot_complete_ = true;
  if (type == FrameType::kStreamApply) position_.epoch = std::max(position_.epoch, header.epoch);
  if (type == FrameType::kStreamBegin || type == FrameType::kRequest) {
    position_.last_index = std::max(position_.last_index, header.index);
  }
  return mode_ == Mode::kFindPosition || replay_stream_message(frame, disk_.memory, log_);
}

void ReplicaLoader::restrict_log(const Arc& arc) {
  if (std::exchange(log_arc_, arc) != arc && log_) log_ = std::make_unique<RangeLog>(*log_, config_.id, arc);
}

}  // namespace chainps
