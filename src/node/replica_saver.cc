#include "node/replica_saver.h"

#include "base/check.h"
#include "base/test_hooks.h"

namespace chainps {

ReplicaSaver::ReplicaSaver(const ServerContext& server, Replica& replica, Part part, std::function<void()> on_progress)
    : server_(server), replica_(replica), part_(part), on_progress_(std::move(on_progress)) {
  // A role could acknowledge an entry that the saved files lack.
  CHAINPS_CHECK(replica.get_role() == nullptr);
  if (part == Part::kJoinerLog) {
    save_joiner_log();
    return;
  }
  replica_writer_ = dynamic_cast<ReplicaWriter*>(replica.get_log()->get_persistence());
  if (!server.is_durable() || replica_writer_ == nullptr) {
    own_writer_ = replica.start_final_snapshot();
    replica_writer_ = own_writer_.get();
  }
  replica_writer_->set_observer([this] { handle_snapshot_sync(); });
}

void ReplicaSaver::restart_writes() {
  files_.clear();
  saved_snapshot_.reset();
  is_snapshot_saved_ = false;
  if (part_ == Part::kJoinerLog) return save_joiner_log();
  replica_writer_->suspend_writes();
  replica_writer_->start_snapshot();
}

void ReplicaSaver::save_joiner_log() {
  // These files cannot be written again. If one is missing, the marker still lists it, so that a rebuild notices.
  for (const JoinerLog::EpochFile& file : replica_.get_joiner_log().get_files()) {
    if (file.synced_bytes > 0) add_file(file.file, file.synced_bytes);
  }
  if (replica_.get_joiner_log().get_segment_count() > 0 && !is_bug_seeded("stop_drops_joiner_log")) start_log_file();
}

void ReplicaSaver::add_file(const DataFile& file, uint64_t byte_count) {
  files_.push_back(SavedFile::describe_file(*file, byte_count));
}

void ReplicaSaver::handle_snapshot_sync() {
  if (replica_writer_->get_durable_index() != replica_.get_log()->get_last_index()) return;
  const LogWriter& file = replica_writer_->get_current_file();
  // The marker lists one snapshot per replica, and a rebuild requires all of its listed bytes to be valid.
  CHAINPS_CHECK(!is_snapshot_saved_ && !file.has_failed());
  add_file(file.get_file(), file.get_synced_bytes());
  saved_snapshot_ = file.get_file();
  replica_writer_->suspend_writes();  // A compaction would remove the file.
  is_snapshot_saved_ = true;
  on_progress_();
}

void ReplicaSaver::start_log_file() {
  record_probe("joiner_log_saved");
  // Files are read in the order of their names, and these frames were received before those that spilled to disk.
  const DataFileName name{server_.map.cluster_id,
                          replica_.get_joiner_log().get_first_map_version(),
                          0,
                          server_.id,
                          replica_.get_config().arc,
                          DataFileKind::kJoinerLog};
  const auto file = std::make_shared<const std::string>(server_.directory.get_path(name));
  log_file_.reset();
  server_.directory.get_file_system().remove_file(*file);  // An earlier attempt may have left it.
  log_file_.emplace(server_.transport, server_.directory, file, [this](const LogWriter&) { handle_log_sync(); });
  appended_segment_count_ = 0;
  append_log_segments();
}

void ReplicaSaver::append_log_segments() {
  const JoinerLog& log = replica_.get_joiner_log();
  const uint64_t end_bytes = log_file_->get_byte_count() + server_.limits.snapshot_step_bytes;
  while (appended_segment_count_ < log.get_segment_count() && log_file_->get_byte_count() < end_bytes) {
    for (Buffer& frame : log.copy_frames(appended_segment_count_++)) log_file_->append_frame(std::move(frame));
  }
  log_file_->request_sync(kNoLogIndex);
}

void ReplicaSaver::handle_log_sync() {
  if (log_file_->has_failed()) {
    start_log_file();
  } else if (appended_segment_count_ < replica_.get_joiner_log().get_segment_count()) {
    append_log_segments();
  } else {
    add_file(log_file_->get_file(), log_file_->get_synced_bytes());
    log_file_.reset();
    on_progress_();
  }
}

}  // namespace chainps
