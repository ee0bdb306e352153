#include "chain/joiner_log.h"

#include <algorithm>

#include "base/containers.h"
#include "base/test_hooks.h"

namespace chainps {

std::vector<Buffer> JoinerLog::Segment::copy_frames() const {
  return split_frames(Buffer::copy_from({storage.get(), used_bytes}));
}

size_t JoinerLog::compute_savable_bytes(const RangeConfig& config) const {
  constexpr Duration kShortSaveDuration = 250ms;
  const auto is_saving = [&](ServerId server) {
    return server_.map.find_server(server)->state == ServerState::kStopping;
  };
  // A stop saves these logs too, so those of all threads may take a quarter of the disk limit.
  size_t byte_count = server_.memory.get_savable_bytes() / 2;
  // This server may be the next to stop, and its disk as slow. The logs precede its first copies, and may add a tenth.
  if (!segments_.empty() && server_.transport.get_time() - first_append_time_ > kShortSaveDuration &&
      std::ranges::any_of(config.former_members, is_saving, &FormerMember::server))
    byte_count = std::min(byte_count, server_.memory.get_allocated_bytes() / 32);
  return byte_count / server_.map.find_server(server_.id)->info.thread_count;
}

bool JoinerLog::try_append_to_memory(const RangeConfig& config, const Buffer& frame) {
  const size_t free_bytes =
      segments_.empty() ? 0 : Buffer::kBlockBytes - std::min(segments_.back().used_bytes, Buffer::kBlockBytes);
  // The unused end of a full segment takes memory too, and can be half of it.
  const size_t wasted_bytes = frame.size() > free_bytes ? free_bytes : 0;
  if (!files_.empty() || server_.is_durable() ||
      server_.joiner_log_bytes + wasted_bytes + frame.size() >
          std::min(server_.account.get_joiner_log_budget(), compute_savable_bytes(config))) {
    return false;
  }
  if (segments_.empty()) {
    first_map_version_ = server_.map.version;
    first_append_time_ = server_.transport.get_time();
  }
  if (frame.size() > free_bytes) {
    if (!segments_.empty()) segments_.back().wasted_bytes = wasted_bytes;
    segments_.push_back({server_.memory.allocate_log_segment(std::max(frame.size(), Buffer::kBlockBytes))});
  }
  Segment& segment = segments_.back();
  std::ranges::copy(frame.get_bytes(), segment.storage.get() + segment.used_bytes);
  segment.used_bytes += frame.size();
  segment.last_epoch = get_header<ChainHeader>(frame).epoch;
  server_.joiner_log_bytes += wasted_bytes + frame.size();
  return true;
}

DataFile JoinerLog::add_file(const RangeConfig& config) {
  files_.push_back({server_.directory.allocate_file(config.arc, DataFileKind::kJoinerLog), config.epoch});
  return files_.back().file;
}

void JoinerLog::mark_file_synced(Epoch epoch, uint64_t byte_count) {
  if (EpochFile* file = find_element(files_, epoch, &EpochFile::epoch)) file->synced_bytes = byte_count;
}

void JoinerLog::mark_member_file_synced(Epoch epoch, uint64_t byte_count) {
  if (EpochFile* file = find_element(files_, epoch, &EpochFile::epoch)) file->member_bytes = byte_count;
}

void JoinerLog::discard_before(Epoch epoch) {
  for (; !segments_.empty() && segments_.front().last_epoch < epoch; segments_.pop_front()) {
    server_.joiner_log_bytes -= segments_.front().used_bytes + segments_.front().wasted_bytes;
  }
  std::erase_if(files_, [epoch](const EpochFile& file) { return file.epoch < epoch; });
  if (first_complete_epoch_ <= epoch) first_complete_epoch_.reset();
}

JoinerLogReader::JoinerLogReader(const JoinerLog& log, const RangeConfig& range)
    : transport_(log.server_.transport),
      file_system_(log.server_.directory.get_file_system()),
      status_(log.server_.directory.check_stop_markers(range)),
      timer_(log.server_.transport, [this] { read_next_part(); }) {
  if (log.first_complete_epoch_) status_ = {StatusCode::kDataLoss, "a map that etcd has lost discarded the joiner log"};
  const DataDirectory& directory = log.server_.directory;
  for (const auto& [name, min_byte_count] : directory.list_inherited_files(range)) {
    if (name.kind == DataFileKind::kJoinerLog) parts_.push_back({directory.get_path(name), min_byte_count});
  }
  for (const auto& segment : log.segments_) parts_.push_back({.segment = segment});
  for (const auto& [file, epoch, synced_bytes, member_bytes] : log.files_) {
    if (synced_bytes > 0) parts_.push_back({*held_files_.emplace_back(file), synced_bytes});
  }
}

void JoinerLogReader::read_frames(LogReader::Callback callback) {
  callback_ = std::move(callback);
  timer_.fire_within(0s);
}

void JoinerLogReader::read_next_part() {
  if (!status_.is_ok()) {
    std::exchange(callback_, {})(Status(status_), {});  // A copy, because the callback may destroy this object.
    return;
  }
  if (!file_) {
    const Part part = parts_.empty() ? Part{} : parts_.front();
    if (!parts_.empty()) parts_.pop_front();
    if (part.path.empty()) {
      std::exchange(callback_, {})({}, part.segment.copy_frames());
      return;
    }
    record_probe("joiner_log_file_read");
    file_.emplace(transport_, file_system_, part.path, part.synced_bytes);
  }
  file_->read_frames([this](const Status& status, std::vector<Buffer> frames) {
    if (status.is_ok() && frames.empty()) {
      file_.reset();
      read_next_part();
    } else {
      std::exchange(callback_, {})(status, std::move(frames));
    }
  });
}

std::vector<Buffer> split_frames(Buffer bytes) {
  std::vector<Buffer> frames;
  for (; !bytes.empty(); bytes.remove_prefix(frames.back().size())) {
    frames.push_back(bytes.slice(0, get_header<FrameHeader>(bytes).size));
  }
  return frames;
}

}  // namespace chainps
