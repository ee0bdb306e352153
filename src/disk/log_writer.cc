#include "disk/log_writer.h"

#include <algorithm>
#include <bit>

#include "base/check.h"
#include "base/test_hooks.h"
#include "wire/codec.h"
#include "wire/request.h"

namespace chainps {
namespace {

constexpr Duration kWriteRetryDelay = 1s;
/// How long the last SyncMarker of an idle file waits for its own sync.
constexpr Duration kMarkerSyncDelay = 100ms;
/// The interval between rounds grows with the number of files, which bounds the syncs per second of a thread.
constexpr Duration kRoundIntervalPerFile = 500us;
constexpr Duration kMaxRoundInterval = 16ms;
/// Writing this much costs more than its sync.
constexpr uint64_t kMinBulkWriteBytes = 256 * kKiB;

}  // namespace

LogWriter::LogWriter(Transport& transport, DataDirectory& directory, DataFile file,
                     std::function<void(LogWriter&)> on_sync)
    : transport_(transport),
      directory_(directory),
      file_(std::move(file)),
      records_(directory.get_file_system().create_file(*file_)),
      on_sync_(std::move(on_sync)),
      timer_(transport, [this] { handle_timer(); }) {}

void LogWriter::append_frame(Buffer frame) {
  if (has_failed_) return;
  record_client(frame);
  records_.append_frame(std::move(frame));
}

void LogWriter::record_client(const Buffer& frame) {
  if (get_frame_type(frame) != FrameType::kRequest) return;
  const ClientId client = get_header<RequestHeader>(frame).client;
  if (client == ClientId{}) return;  // A commit notice or a time entry.
  has_several_clients_ |= last_client_ != ClientId{} && last_client_ != client;
  last_client_ = client;
}

void LogWriter::request_sync(LogIndex index) {
  if (has_failed_) return;
  if (is_bug_seeded("no_sync") && synced_index_) synced_index_ = index;
  requested_index_ = index;
  requested_bytes_ = get_byte_count();
  if (!is_syncing_) schedule_sync();
}

void LogWriter::schedule_sync() {
  if (!uses_rounds_ || requested_bytes_ - synced_bytes_ >= kMinBulkWriteBytes) return timer_.fire_within(0s);
  record_probe("sync_awaits_round");
  // A power of two, so that the rounds stay aligned when files are added.
  const auto file_count = static_cast<int64_t>(std::bit_floor<uint64_t>(writer_token_.use_count()));
  const Duration interval = std::min(file_count * kRoundIntervalPerFile, kMaxRoundInterval);
  timer_.fire_within(interval - transport_.get_time().time_since_epoch() % interval);
}

void LogWriter::handle_timer() {
  if (has_failed_) {
    notify_observer();
    return;
  }
  // Two syncs in flight could complete out of order, and the later result would lower the durable index.
  CHAINPS_CHECK(!is_syncing_);
  is_syncing_ = true;
  uses_rounds_ = std::exchange(has_several_clients_, false);
  last_client_ = {};
  records_.get_file().sync_bytes(std::bind_front(&LogWriter::handle_sync, this, requested_index_, get_byte_count()));
}

void LogWriter::handle_sync(LogIndex index, uint64_t byte_count, const Status& status) {
  // After a failed sync, Linux may have dropped the dirty pages, so no later sync of this file proves anything.
  CHAINPS_CHECK(is_syncing_ && !has_failed_);
  // A reader takes a file that is shorter than one of its SyncMarkers for corrupt.
  CHAINPS_CHECK(byte_count >= synced_bytes_ && byte_count <= get_byte_count());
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
  timer_.fire_within(kMarkerSyncDelay);
  if (requested_bytes_ > synced_bytes_) schedule_sync();
  notify_observer();
}

void LogWriter::notify_observer() {
  const auto callback = on_sync_;  // A copy, because the call may destroy this object.
  callback(*this);
}

}  // namespace chainps
