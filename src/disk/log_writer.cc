#include "disk/log_writer.h"

#include "base/test_hooks.h"
#include "wire/codec.h"

namespace chainps {
namespace {

constexpr Duration kWriteRetryDelay = 1s;
/// How long the last SyncMarker of an idle file waits for its own sync.
constexpr Duration kMarkerSyncDelay = 100ms;

}  // namespace

LogWriter::LogWriter(Transport& transport, DataDirectory& directory, DataFile file,
                     std::function<void(LogWriter&)> on_sync)
    : directory_(directory),
      file_(std::move(file)),
      records_(directory.get_file_system().create_file(*file_)),
      on_sync_(std::move(on_sync)),
      timer_(transport, [this] { handle_timer(); }) {}

void LogWriter::append_frame(Buffer frame) {
  if (!has_failed_) records_.append_frame(std::move(frame));
}

void LogWriter::request_sync(LogIndex index) {
  if (has_failed_) return;
  if (is_bug_seeded("no_sync") && synced_index_) synced_index_ = index;
  requested_index_ = index;
  requested_bytes_ = get_byte_count();
  if (!is_syncing_) timer_.fire_within(0s);
}

void LogWriter::handle_timer() {
  if (has_failed_) {
    notify_observer();
    return;
  }
  is_syncing_ = true;
  records_.get_file().sync_bytes(std::bind_front(&LogWriter::handle_sync, this, requested_index_, get_byte_count()));
}

void LogWriter::handle_sync(LogIndex index, uint64_t byte_count, const Status& status) {
  is_syncing_ = false;
  if (!status.is_ok()) {
    record_probe("write_error");
    has_failed_ = true;
    directory_.record_write_error(status);
    timer_.fire_within(kWriteRetryDelay);
    return;
  }
  directory_.record_free_bytes(records_.get_file().get_free_bytes());
  const bool was_requested = requested_bytes_ > synced_bytes_;
  synced_index_ = index;
  synced_bytes_ = byte_count;
  if (!was_requested) return;
  append_frame(encode_message(SyncMarker{SyncMarker::compute_signature(*file_), byte_count}));
  timer_.fire_within(requested_bytes_ > synced_bytes_ ? 0s : kMarkerSyncDelay);
  notify_observer();
}

void LogWriter::notify_observer() {
  const auto callback = on_sync_;  // A copy, because the call may destroy this object.
  callback(*this);
}

}  // namespace chainps
