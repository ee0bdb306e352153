#pragma once

#include "chain/catch_up.h"
#include "chain/joiner_log.h"
#include "chain/push_limit.h"
#include "chain/role.h"
#include "disk/log_writer.h"

namespace chainps {

/// A replica that is being filled from the tail's CopyStream. It echoes each entry before the tail may apply it, so
/// it is in the acknowledgement path from the start. It echoes an entry that it writes to disk only after the sync.
/// No compaction bounds its joiner log, so it reports a push limit like a member: see DiskAdmission.
/// If its joiner log cannot be written, it echoes no further entry, and the range answers RETRY until the copy ends.
/// If its rows do not fit in memory, it abandons the copy and asks to be replaced.
///
/// If the tail sends its ReplayLog instead of the rows, a CatchUp updates `former_log`, which then replaces the copy.
///
/// Each epoch has a new stream, but the rows of `partial_copy`, from the previous epoch, are kept. Once both copies
/// have applied the same entries, the new one takes those rows, and its echoes make the tail skip them.
class Joiner final : public Role {
 public:
  /// `config`, `former_log` and `joiner_log` outlive the role.
  Joiner(const ServerContext& server, const RangeConfig& config, std::unique_ptr<RangeLog>& former_log,
         JoinerLog& joiner_log, std::unique_ptr<RangeLog> partial_copy);
  ~Joiner() override;
  Joiner(const Joiner&) = delete;
  Joiner& operator=(const Joiner&) = delete;

  void handle_link_frame(Link& link, Buffer frame) override;
  void handle_tick() override;
  [[nodiscard]] ReplicaPhase get_phase() const override;
  [[nodiscard]] RangeLog* get_log() const override { return uses_former_member_ ? former_log_.get() : copy_.get(); }
  [[nodiscard]] bool is_catching_up() const override { return catch_up_ || uses_former_member_; }
  std::unique_ptr<RangeLog> release_log() override;
  std::unique_ptr<RangeLog> release_partial_copy() override;

 private:
  /// Call it before `copy_` applies entries beyond `index`.
  void resume_partial_copy(LogIndex index);
  void record_frame(const Buffer& frame);
  void count_frame(const Buffer& frame) const;
  void handle_replay_message(const Buffer& message);
  void continue_catch_up();
  void finish_copy();
  void handle_store_sync();
  /// The last entry that may be echoed.
  [[nodiscard]] LogIndex get_safe_index() const;
  /// Lets the tail send more chunks if there is memory for them.
  void check_memory();
  void abandon_copy();
  [[nodiscard]] uint64_t get_push_limit() const;
  void report_push_limit();
  void send_echo();
  void log_copy_end(std::string_view outcome) const;

  const ServerContext& server_;
  const RangeConfig& config_;
  std::unique_ptr<RangeLog>& former_log_;
  JoinerLog& joiner_log_;
  std::shared_ptr<Link> tail_;
  Timer echo_timer_;
  TimePoint start_time_ = server_.transport.get_time();
  std::string source_name_ = server_.map.format_names({config_.members.back()});
  std::unique_ptr<RangeLog> copy_;
  std::unique_ptr<RangeLog> partial_copy_;
  std::optional<RowCursor> resumed_cursor_;
  std::optional<CatchUp> catch_up_;
  Timer catch_up_timer_{server_.transport, [this] { continue_catch_up(); }};
  bool uses_former_member_ = false;
  std::unique_ptr<LogWriter> log_file_;  // This epoch's part of the joiner log, once that is on disk.
  LogIndex echoed_index_{};
  PushLimitReporter limit_reporter_;
  uint64_t received_chunk_number_ = 0;
  uint64_t echoed_chunk_number_ = 0;
  std::optional<TimePoint> memory_deadline_;  // Set while the copy waits for memory.
  bool is_copy_abandoned_ = false;
  bool awaits_new_stream_ = false;  // It has refused a replay log, which says nothing about its memory.
  bool has_all_fragments_ = false;
  bool has_all_rows_ = false;
  bool is_caught_up_ = false;
};

}  // namespace chainps
