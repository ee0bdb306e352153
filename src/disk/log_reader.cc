#include "disk/log_reader.h"

#include <cstring>

#include "base/error.h"
#include "base/log.h"
#include "base/test_hooks.h"
#include "disk/log_writer.h"

namespace chainps {
namespace {
constexpr Duration kReadRetryInterval = 250ms;
}  // namespace

LogReader::LogReader(Transport& transport, FileSystem& file_system, std::string path, uint64_t synced_bytes)
    : transport_(transport),
      path_(std::move(path)),
      file_(file_system.open_file(path_)),
      synced_bytes_(synced_bytes),
      retry_timer_(transport, [this] { read_bytes(); }) {}

void LogReader::read_frames(Callback callback) {
  callback_ = std::move(callback);
  read_bytes();
}

void LogReader::read_bytes() { file_->read_bytes(std::bind_front(&LogReader::handle_bytes, this)); }

bool LogReader::try_schedule_retry(const Status& status) {
  if (status.code != StatusCode::kIoError) {
    retry_deadline_.reset();
    return false;
  }
  if (!retry_deadline_) {
    write_warning("{}; retrying for {} s", status.message, kReadRetryTimeout / 1s);
    retry_deadline_ = transport_.get_time() + kReadRetryTimeout;
  }
  if (transport_.get_time() >= *retry_deadline_) return false;
  record_probe("read_retried");
  retry_timer_.fire_within(kReadRetryInterval);
  return true;
}

void LogReader::handle_bytes(const Status& status, Buffer bytes) {
  if (try_schedule_retry(status)) return;
  if (!status.is_ok() || bytes.empty()) {
    std::exchange(callback_, {})(status.is_ok() ? check_end() : status, {});
    return;
  }
  search_markers(bytes);
  records_.supply_bytes(std::move(bytes));
  std::vector<Buffer> frames;
  while (std::optional<Buffer> frame = records_.read_frame()) {
    if (get_frame_type(*frame) != FrameType::kSyncMarker) frames.push_back(*std::move(frame));
  }
  if (frames.empty()) {
    read_bytes();
  } else {
    std::exchange(callback_, {})({}, std::move(frames));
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
