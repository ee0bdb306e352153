#include "disk/replica_loader.h"

#include "base/error.h"
#include "base/test_hooks.h"
#include "range/stream_messages.h"

namespace chainps {

ReplicaLoader::ReplicaLoader(const DiskContext& disk, const RangeConfig& config, ServerId writer, Mode mode,
                             Callback callback)
    : disk_(disk),
      range_(config.id),
      arc_(config.arc),
      writer_(writer),
      mode_(mode),
      callback_(std::move(callback)),
      files_(disk.directory.list_replica_files(config, writer)),
      file_index_(files_.size()) {
  open_previous_snapshot();
}

void ReplicaLoader::open_previous_snapshot() {
  log_.reset();
  position_ = {};
  while (file_index_ > 0) {
    if (files_[--file_index_].name.kind != DataFileKind::kSnapshot) continue;
    log_arc_ = files_[file_index_].name.arc;
    open_file();
    return;
  }
  callback_(
      {.status = {StatusCode::kDataLoss, "the data directory has no complete snapshot of it"}, .lacks_snapshot = true});
}

void ReplicaLoader::open_next_continuation() {
  while (++file_index_ < files_.size()) {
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
  callback_({.position = position_, .log = std::move(log_)});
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
    open_next_continuation();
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
  return mode_ == Mode::kFindPosition || load_stream_message(frame, disk_.memory, log_);
}

void ReplicaLoader::restrict_log(const Arc& arc) {
  if (std::exchange(log_arc_, arc) != arc && log_) log_ = std::make_unique<RangeLog>(*log_, range_, arc);
}

}  // namespace chainps
