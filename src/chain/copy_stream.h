#pragma once

#include "chain/copy_window.h"
#include "chain/push_limit.h"
#include "chain/server_context.h"
#include "range/stream_messages.h"

namespace chainps {

/// Returns CopySource::sharing_link_count for the copy of `config` to `joiner`.
size_t count_sharing_links(const ClusterMap& map, const RangeConfig& config, ServerId joiner);

/// The tail's end of the stream to one joiner: a snapshot of the sessions, then the staged fragments and chunks of
/// rows, interleaved with every log entry. Each chunk holds its rows as of the preceding kStreamApply.
///
/// A joiner that is a former member gets the ReplayLog instead of the rows, if that has all that it lacks. While such a
/// former member may still return, the rows for another joiner are delayed by ServerLimits::copy_delay.
class CopyStream {
 public:
  CopyStream(const ServerContext& server, const RangeConfig& config, const RangeLog& log, ServerId joiner);

  /// Sends whatever is due. Call it after SYNC, whenever the log has changed, an echo has arrived or the link has
  /// opened.
  void advance_stream();
  void handle_echo(const Buffer& echo);
  void handle_link_close();
  /// The stream then counts as broken, but carries the entries until the next epoch.
  void handle_replay_refusal() { is_replay_refused_ = true; }

  [[nodiscard]] bool uses_link(const Link& link) const { return link_.get() == &link; }
  [[nodiscard]] bool is_broken() const { return is_broken_ || is_replay_refused_; }
  /// Whether advance_stream() must be called again in a later loop iteration. See ServerLimits::stream_start_bytes.
  [[nodiscard]] bool is_start_deferred() const { return !is_started_ && link_->is_open(); }
  /// The last entry that the joiner is known to hold.
  [[nodiscard]] LogIndex get_echoed_index() const { return echoed_index_; }
  void set_push_limit(const PushLimit& limit) { push_limit_ = limit; }
  /// The latest that the joiner has reported.
  [[nodiscard]] const PushLimit& get_push_limit() const { return push_limit_; }

 private:
  bool try_start_stream();
  void send_entries();
  void send_fragments();
  void send_replay_log();
  [[nodiscard]] bool is_copy_delayed() const;
  void send_rows();
  void end_stream();
  /// Returns the record bytes sent, or nullopt if the joiner has every row.
  std::optional<size_t> send_chunk(size_t byte_limit, uint64_t chunk_number);

  Transport& transport_;
  StreamStarts& starts_;
  size_t max_start_bytes_;
  ChainMessageBuilder messages_;
  const RangeLog& log_;
  std::shared_ptr<Link> link_;
  CopyQueue::Rank rank_;
  size_t max_window_bytes_;
  CopySource source_;
  Epoch eviction_epoch_{};  // Of the joiner, if it is a former member.
  Duration copy_delay_;
  TimePoint epoch_start_time_ = transport_.get_time();
  std::unique_ptr<CopyWindow> window_;  // While rows remain to be sent.

  bool awaits_promotion_ = false;  // The joiner's echoes do not count in this epoch.
  bool is_started_ = false;
  bool is_broken_ = false;
  bool is_replay_refused_ = false;

  LogIndex sent_index_{};
  LogIndex echoed_index_{};
  LogIndex announced_applied_index_{};
  PushLimit push_limit_;

  // Offsets in the ReplayLog. The entries from `replay_end_` on are sent as new entries.
  size_t replay_cursor_ = 0;
  std::optional<size_t> replay_end_;

  FragmentBacklog fragments_;
  RowScan scan_;
  uint64_t compensated_bytes_ = 0;  // The used part of the credit for created rows.
};

}  // namespace chainps
