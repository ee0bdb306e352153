#include "checkpoint/range_writer.h"

#include "base/check.h"

namespace chainps {

void add_checkpoint_mark(RangeLog& log, CheckpointId checkpoint) {
  TableSet& tables = log.get_state().tables;
  tables.get_changes().add_mark(to_underlying(checkpoint), tables.get_time());
}

RangeWriter::RangeWriter(RangeId range, RangeLog& log, std::unique_ptr<OutputFile> file, Cut& cut,
                         std::optional<CheckpointId> parent)
    : messages_{range}, log_(&log), records_(std::move(file)), fragments_(log), cut_(cut) {
  records_.append_frame(build_begin_message(messages_, log));
  if (parent)
    changes_ = ChangeScan::try_create(log, *parent, messages_, std::bind_front(&RangeWriter::append_entry, this));
  if (changes_) {
    records_.append_frame(messages_.build_message(FrameType::kIncrementBegin));
    for (const Buffer& fragment : log.get_state().sessions.list_fragments()) changes_->write_records_of(fragment);
  }
  log.set_follower(this);
}

void RangeWriter::detach_log() {
  if (log_ != nullptr) std::exchange(log_, nullptr)->set_follower(nullptr);
}

void RangeWriter::prepare_entry(const Buffer& entry) {
  if (changes_ && get_header<RequestHeader>(entry).operation == Operation::kStage) changes_->write_records_of(entry);
}

void RangeWriter::handle_applied_entry(const Buffer& entry) {
  // The manifest records the length and the checksum of the closed file.
  CHAINPS_CHECK(!is_closed_);
  RequestHeader header = get_header<RequestHeader>(entry);
  // A restore ends when the tails have its rows, so another member may apply them only now. The scan would miss them,
  // so the attempt fails.
  if (header.operation == Operation::kImportRows) return detach_log();
  // The cut cannot divide a sum, so the attempt fails. That is rare, because a barrier suspends merging.
  if (is_stopped_ && header.is_merged()) return detach_log();
  const bool is_closing = header.operation == Operation::kCloseSession;
  if ((is_closing || is_anonymous(header.worker)) && !is_stopped_) {
    // The record may be deleted before the stop mark, while a range that stopped earlier reports an older commit.
    cut_.add_commits(
        {{header.worker, is_closing ? header.commit : log_->get_state().sessions.get_commit(header.worker)}});
  }
  if (header.operation != Operation::kPull) return append_entry(entry);
  header.operation = Operation::kCommit;
  append_entry(allocate_frame(header, 0));
}

void RangeWriter::append_entry(Buffer entry) {
  if (fragments_.empty() && waiting_entries_.empty()) return records_.append_frame(std::move(entry));
  append_backlog(waiting_entries_.emplace_back(std::move(entry)).size());
}

void RangeWriter::append_backlog(size_t byte_count) {
  fragments_.add_credit(byte_count);
  while (fragments_.has_credit()) records_.append_frame(fragments_.take_message(messages_));
  const uint64_t end_offset = records_.get_byte_count() + byte_count;
  for (; fragments_.empty() && !waiting_entries_.empty() && records_.get_byte_count() < end_offset;
       waiting_entries_.pop_front()) {
    records_.append_frame(std::move(waiting_entries_.front()));
  }
}

bool RangeWriter::try_scan(size_t chunk_bytes) {
  if (is_scanned_) return true;
  append_backlog(chunk_bytes);
  if (!fragments_.empty() || !waiting_entries_.empty()) return false;
  if (changes_ && !changes_->advance_scan(chunk_bytes)) return false;
  const std::optional<RowChunk> chunk =
      changes_ ? std::nullopt : scan_.take_chunk(log_->get_state().tables, chunk_bytes);
  is_scanned_ = !chunk;
  records_.append_frame(chunk ? build_chunk_message(messages_, *chunk)
                              : messages_.build_message(FrameType::kStreamEnd));
  return is_scanned_;
}

bool RangeWriter::try_stop(LogIndex barrier_index, CheckpointId checkpoint) {
  if (is_stopped_ || !is_scanned_ || log_->get_applied_index() < barrier_index) return is_stopped_;
  // The stop mark names the applied index, so every entry up to it must precede the mark in the file.
  CHAINPS_CHECK(fragments_.empty() && waiting_entries_.empty());
  is_stopped_ = true;
  add_checkpoint_mark(*log_, checkpoint);
  records_.append_frame(messages_.build_message(FrameType::kCheckpointStop, log_->get_applied_index()));
  const SessionTable& sessions = log_->get_state().sessions;
  std::vector<WorkerCommit> commits;
  for (const SessionRecord& session : sessions.list_records()) commits.push_back({session.worker, session.commit});
  for (const Buffer& fragment : sessions.list_fragments()) {
    // As in recovery, a push that was applied on arrival counts as complete: a repeat would apply that part twice.
    const auto& header = get_header<RequestHeader>(fragment);
    if ((header.flags & kApplyOnArrival) != 0) commits.push_back({header.worker, {header.sequence, header.step}});
  }
  cut_.add_commits(commits);
  return true;
}

bool RangeWriter::try_sync(LogIndex barrier_index) {
  if (is_stopped_ && !is_closed_ && log_->get_applied_index() >= barrier_index) {
    is_closed_ = true;
    records_.append_frame(messages_.build_message(FrameType::kCheckpointStop, barrier_index));
    final_snapshot_ = log_->get_state().take_snapshot();
    detach_log();
    records_.get_file().sync_bytes([this](const Status& status) { sync_status_ = status; });
  }
  return sync_status_.has_value();
}

}  // namespace chainps
