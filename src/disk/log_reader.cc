#include "disk/log_reader.h"

#include <cstring>

#include "base/error.h"
#include "base/test_hooks.h"
#include "disk/log_writer.h"

namespace chainps {

void LogReader::read_frames(Callback callback) {
  file_->read_bytes(std::bind_front(&LogReader::handle_bytes, this, std::move(callback)));
}

void LogReader::handle_bytes(const Callback& callback, const Status& status, Buffer bytes) {
  if (!status.is_ok() || bytes.empty()) {
    callback(status.is_ok() ? check_end() : status, {});
    return;
  }
  search_markers(bytes);
  records_.supply_bytes(std::move(bytes));
  std::vector<Buffer> frames;
  while (std::optional<Buffer> frame = records_.read_frame()) {
    if (get_frame_type(*frame) != FrameType::kSyncMarker) frames.push_back(*std::move(frame));
  }
  if (frames.empty()) {
    read_frames(callback);
  } else {
    callback({}, std::move(frames));
  }
}

void LogReader::search_markers(const Buffer& bytes) {
  const uint64_t signature = SyncMarker::compute_signature(path_);
  const std::string_view pattern(reinterpret_cast<const char*>(&signature), sizeof(signature));
  std::string& text = unsearched_bytes_.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  const size_t end_offset = text.size() - std::min(text.size(), sizeof(SyncMarker) - 1);
  for (size_t offset = text.find(pattern); offset < end_offset; offset = text.find(pattern, offset + 1)) {
    uint64_t synced_bytes = 0;
    std::memcpy(&synced_bytes, text.data() + offset + offsetof(SyncMarker, synced_bytes), sizeof(synced_bytes));
    synced_bytes_ = std::max(synced_bytes_, synced_bytes);
  }
  text.erase(0, end_offset);
}

Status LogReader::check_end() const {
  if (records_.get_byte_count() >= synced_bytes_) {
    if (!records_.get_status().is_ok()) record_probe("torn_file_end");
    return {};
  }
  record_probe("corrupt_file");
  return make_status(StatusCode::kDataLoss, "{} is valid up to offset {}, but {} bytes were synced: {}", path_,
                     records_.get_byte_count(), synced_bytes_,
                     records_.get_status().is_ok() ? "a record exceeds the file" : records_.get_status().message);
}

}  // namespace chainps
