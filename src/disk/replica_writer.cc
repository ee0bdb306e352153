#include "disk/replica_writer.h"

#include "base/arithmetic.h"
#include "base/check.h"
#include "base/test_hooks.h"

namespace chainps {
namespace {

/// A file's name identifies the range, and only its kStreamApply messages carry an epoch.
constexpr ChainMessageBuilder kStoredMessages;

}  // namespace

uint64_t count_live_bytes(const RangeLog& log) {
  const RangeState& state = log.get_state();
  return state.tables.get_stored_bytes() + state.sessions.get_staged_bytes() + log.get_retained_bytes();
}

ReplicaWriter::ReplicaWriter(const DiskContext& disk, const Arc& arc, RangeLog& log,
                             std::span<const ReplicaWriter* const> sources)
    : disk_(disk), arc_(arc), log_(log), epoch_(kFirstEpoch) {
  bool are_sources_durable = !sources.empty();
  for (const ReplicaWriter* source : sources) {
    epoch_ = std::max(epoch_, source->epoch_);
    are_sources_durable = are_sources_durable && source->get_synced_index();
  }
  if (!are_sources_durable) {
    start_snapshot();
    return;
  }
  // Their files hold every applied entry, but perhaps not the retained ones.
  for (const ReplicaWriter* source : sources) {
    std::ranges::copy(source->retired_files_, std::back_inserter(retired_files_));
    if (source->current_) retired_files_.push_back(source->current_->get_file());
  }
  continues_merged_parts_ = sources.size() > 1;
  retired_index_ = log.get_applied_index();
  current_ = create_writer(DataFileKind::kContinuation);
  append_retained_entries(*current_);
}

std::optional<LogIndex> ReplicaWriter::get_durable_index() const {
  return synced_epoch_ == epoch_ ? get_synced_index() : std::nullopt;
}

std::optional<LogIndex> ReplicaWriter::get_synced_index() const {
  const bool is_current_valid = current_ && current_->get_synced_bytes() >= snapshot_bytes_;
  return is_current_valid ? std::max(retired_index_, current_->get_synced_index()) : retired_index_;
}

std::unique_ptr<LogWriter> ReplicaWriter::create_writer(DataFileKind kind) {
  return std::make_unique<LogWriter>(disk_.transport, disk_.directory, disk_.directory.allocate_file(arc_, kind),
                                     [this](const LogWriter& writer) { handle_sync(writer); });
}

void ReplicaWriter::append_entry(const Buffer& entry) {
  record_applied_index();
  append_frame(entry);
  if (current_) current_->request_sync(log_.get_last_index());
}

void ReplicaWriter::record_epoch(Epoch epoch) {
  CHAINPS_CHECK(epoch >= epoch_);
  epoch_ = epoch;
  append_frame(build_apply_message());
  if (!current_) return;
  epoch_bytes_ = current_->get_byte_count();
  current_->request_sync(log_.get_last_index());
}

Buffer ReplicaWriter::build_apply_message() const {
  return ChainMessageBuilder{.epoch = epoch_}.build_message(FrameType::kStreamApply, log_.get_applied_index());
}

void ReplicaWriter::append_frame(const Buffer& frame) {
  appended_bytes_ += frame.size();
  if (current_) current_->append_frame(frame);
  if (!next_) return;
  if (fragments_.empty() || get_frame_type(frame) != FrameType::kStreamApply) next_->append_frame(frame);
  append_fragments(frame.size());
}

void ReplicaWriter::append_fragments(size_t credit_bytes) {
  fragments_.add_credit(credit_bytes);
  while (fragments_.has_credit()) append_next_fragment();
}

void ReplicaWriter::append_next_fragment() {
  Buffer message = fragments_.take_message(kStoredMessages);
  copied_bytes_ += message.size();
  next_->append_frame(std::move(message));
  if (fragments_.empty()) next_->append_frame(build_apply_message());
}

void ReplicaWriter::append_retained_entries(LogWriter& writer) const {
  for (LogIndex index = log_.get_applied_index() + 1; index <= log_.get_last_index(); ++index) {
    writer.append_frame(log_.get_entry(index));
  }
  writer.request_sync(log_.get_last_index());
}

void ReplicaWriter::record_applied_index() {
  if (std::exchange(recorded_applied_index_, log_.get_applied_index()) == log_.get_applied_index()) return;
  append_frame(build_apply_message());
}

void ReplicaWriter::suspend_writes() {
  retire_current_file();
  retired_index_.reset();
  next_.reset();
  fragments_ = {};
  compaction_token_.reset();
}

void ReplicaWriter::start_snapshot() {
  next_ = create_writer(DataFileKind::kSnapshot);
  scan_ = {};
  compensated_bytes_ = log_.get_state().tables.get_created_bytes();
  next_start_ = {count_live_bytes(log_), appended_bytes_, compensated_bytes_};
  copied_bytes_ = log_.get_retained_bytes();
  next_->append_frame(build_begin_message(kStoredMessages, log_));
  fragments_ = FragmentBacklog(log_);
  if (fragments_.empty()) next_->append_frame(build_apply_message());
  append_fragments(disk_.snapshot_step_bytes);
  append_retained_entries(*next_);
}

void ReplicaWriter::handle_sync(const LogWriter& writer) {
  // A retired file receives no entries, so its sync must not count as progress of the replica or of a snapshot.
  CHAINPS_CHECK(&writer == current_.get() || &writer == next_.get());
  if (&writer == current_.get()) {
    handle_current_sync();
  } else if (writer.has_failed()) {
    start_snapshot();
  } else {
    continue_snapshot();
  }
}

void ReplicaWriter::handle_current_sync() {
  if (current_->has_failed()) {
    retire_current_file();
    if (!next_) start_snapshot();
  } else if (current_->get_synced_bytes() >= snapshot_bytes_) {
    const bool releases_files = snapshot_bytes_ > 0 && !std::exchange(retired_files_, {}).empty();
    if (releases_files) continues_merged_parts_ = false;
    if (current_->get_synced_bytes() >= epoch_bytes_) synced_epoch_ = epoch_;
    if (!releases_files) compact_if_due();  // The observer may still hold one, so that its space seems lost.
    if (observer_) observer_();
  }
}

void ReplicaWriter::continue_snapshot() {
  record_applied_index();
  const TableSet& tables = log_.get_state().tables;
  if (!fragments_.empty()) append_next_fragment();  // It may be larger than a step.
  append_fragments(disk_.snapshot_step_bytes);
  if (!fragments_.empty()) {
    compensated_bytes_ = tables.get_created_bytes();  // Credit that accumulated would be written in one step.
    // A sync is reported only if it covers new bytes. This message applies nothing while fragments are missing.
    next_->append_frame(kStoredMessages.build_message(FrameType::kStreamApply));
    next_->request_sync(log_.get_last_index());
    return;
  }
  // Twice the bytes that pushes have created are added to the step, so the scan gains as fast as the table grows.
  const uint64_t created_bytes = tables.get_created_bytes();
  const uint64_t step_bytes = disk_.snapshot_step_bytes;
  const uint64_t due_bytes = step_bytes + 2 * (created_bytes - std::exchange(compensated_bytes_, created_bytes));
  LogWriter& writer = *next_;
  for (uint64_t row_bytes = 0; next_ && row_bytes < due_bytes;) {
    if (const auto chunk = scan_.take_chunk(tables, std::min<size_t>(step_bytes, 32 * kKiB))) {
      writer.append_frame(build_chunk_message(kStoredMessages, *chunk));
      row_bytes += chunk->get_byte_count() > 0 ? chunk->get_byte_count() : step_bytes;  // Else it skipped many.
      copied_bytes_ += chunk->get_byte_count();
      continue;
    }
    // A snapshot that ended without a staged fragment would apply only a part of that push at its commit.
    CHAINPS_CHECK(fragments_.empty());
    // From now on a reader may prefer the new file, so only its syncs make entries durable.
    writer.append_frame(kStoredMessages.build_message(FrameType::kStreamEnd));
    retire_current_file();
    current_ = std::move(next_);
    current_start_ = next_start_;
    epoch_bytes_ = snapshot_bytes_ = writer.get_byte_count();
    compaction_token_.reset();
  }
  writer.request_sync(log_.get_last_index());
}

void ReplicaWriter::retire_current_file() {
  retired_index_ = get_synced_index();
  if (current_) retired_files_.push_back(current_->get_file());
  current_.reset();
}

bool ReplicaWriter::is_compaction_due() const {
  if (!current_ || next_ || current_->get_synced_bytes() < snapshot_bytes_ || current_->has_failed()) return false;
  const uint64_t live_bytes = count_live_bytes(log_);
  if (!disk_.directory.get_budget().has_space_for_snapshot(live_bytes + count_unsynced_bytes())) return false;
  if (snapshot_bytes_ == 0) return true;
  // What has since been dropped or committed does not count as part of the snapshot.
  const uint64_t released_bytes = subtract_or_zero(current_start_.live_bytes, live_bytes);
  const uint64_t stored_bytes = current_start_.live_bytes + appended_bytes_ - current_start_.appended_bytes;
  return current_->get_byte_count() >
             2 * subtract_or_zero(snapshot_bytes_, released_bytes) + disk_.compaction_slack_bytes ||
         disk_.directory.get_budget().needs_compaction(live_bytes, subtract_or_zero(stored_bytes, live_bytes));
}

void ReplicaWriter::compact_if_due() {
  if (get_push_limit() == 0) disk_.directory.await_free_space(/*awaits_snapshot=*/next_ || is_compaction_due());
  if (!is_compaction_due() || disk_.compaction_token.use_count() > 1) return;
  // The entries in flight may not fit beside a snapshot that needs the whole margin, so it waits for space that is due.
  if (disk_.directory.get_budget().get_spare_bytes(count_live_bytes(log_)) == 0 &&
      disk_.directory.has_unreclaimed_files())
    return;
  record_probe("compaction");
  compaction_token_ = disk_.compaction_token;
  start_snapshot();
}

void ReplicaWriter::enable_backpressure() {
  if (std::exchange(has_backpressure_, true)) return;
  disk_.directory.record_background_snapshot();
  if (next_) take_reserved_space();
}

uint64_t ReplicaWriter::estimate_missing_bytes() const {
  return current_ ? 0 : subtract_or_zero(count_live_bytes(log_), copied_bytes_);
}

uint64_t ReplicaWriter::get_background_push_limit() const {
  if (!has_backpressure_) return UINT64_MAX;
  // The entries that no limit holds back, such as barriers, must not fill the backlog by themselves.
  constexpr uint64_t kMinBacklogUnitBytes = 512;
  const uint64_t unit_bytes = std::max<uint64_t>(disk_.snapshot_step_bytes, kMinBacklogUnitBytes);
  // The backlog takes memory, and a stop must write it. It lasts for longer than a refused client waits.
  const uint64_t max_backlog_bytes = std::clamp<uint64_t>(count_live_bytes(log_) / 64, 8 * unit_bytes, 64 * unit_bytes);
  if (count_unsynced_bytes() > max_backlog_bytes) return 0;
  // A snapshot gains one step per sync, however many entries that covers. It would never end behind a full backlog.
  if (next_ && appended_bytes_ - next_start_.appended_bytes > copied_bytes_ / 2 + 4 * disk_.snapshot_step_bytes)
    return 0;
  return get_push_limit();
}

uint64_t ReplicaWriter::get_push_limit() const {
  const DiskBudget& budget = disk_.directory.get_budget();
  const RangeState& state = log_.get_state();
  const uint64_t live_bytes = count_live_bytes(log_);
  // No acknowledgement waits for `next_`, so the limit of the bytes in flight does not bound its queue.
  const uint64_t unsynced_bytes = count_unsynced_bytes();
  if (!next_) {
    const bool awaits_snapshot = is_compaction_due();
    if (const uint64_t limit_bytes = budget.get_push_limit(unsynced_bytes + live_bytes, awaits_snapshot))
      return limit_bytes;
    // Only its commit or abort makes a staged push obsolete, so one push may use the space of its own part of the next
    // snapshot.
    return budget.get_push_limit(unsynced_bytes + live_bytes - state.sessions.find_largest_push().byte_count,
                                 awaits_snapshot);
  }
  // The snapshot includes the rows that are created meanwhile, and a staged fragment may create some at any time.
  const uint64_t created_bytes =
      state.tables.get_created_bytes() - next_start_.created_bytes + state.sessions.get_staged_bytes();
  // The one after it must fit too, in what the current file releases and what is still free.
  const uint64_t later_bytes = subtract_or_zero(live_bytes, current_ ? current_->get_byte_count() : 0);
  return budget.get_push_limit(
      unsynced_bytes + subtract_or_zero(next_start_.live_bytes + created_bytes, copied_bytes_) + later_bytes,
      /*awaits_snapshot=*/true);
}

}  // namespace chainps
