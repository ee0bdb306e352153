#pragma once

#include <optional>
#include <vector>

#include "chain/admission.h"
#include "chain/copy_stream.h"
#include "chain/relay_cache.h"
#include "chain/role.h"

namespace chainps {

/// A full replica in a chain: the head, the tail, both, or one between them.
///
/// An epoch starts with a log exchange. From the tail up, each member offers its retained entries to its predecessor,
/// so that the head holds the longest log; then SYNC carries what each lacks back down. A link that reconnects repeats
/// the exchange. After SYNC, entries travel down, the tail applies them once every joiner has echoed them, and the
/// other members apply them when the tail's acknowledgement arrives.
///
/// In a sealed epoch the head holds all requests, so the log ends at SYNC.
///
/// With durability = "disk", and in a synced epoch, a member forwards an entry while it syncs it, and kDurable follows
/// down the chain. The tail applies only what every member has synced, so the syncs overlap.
class Member final : public Role {
 public:
  Member(const ServerContext& server, const RangeConfig& config, std::unique_ptr<RangeLog> log);

  [[nodiscard]] bool is_head() const { return !predecessor_; }
  /// Head only. `request` holds at least a RequestHeader, and is addressed to this range.
  void handle_request(Buffer request) { admission_.submit_request(std::move(request), is_admitting()); }
  [[nodiscard]] bool are_commits_awaited() const { return admission_.are_commits_awaited(); }
  [[nodiscard]] const DiskAdmission& get_disk_admission() const { return admission_.get_disk_admission(); }
  /// Head only. Asks the gateways to probe the owners of staged fragments that have no connection to this thread.
  void request_owner_probes() const;
  /// Call it before the epoch ends.
  void refuse_held_requests() { admission_.refuse_waiting_requests(); }
  /// Call it before the head leaves the chain. Its successor may have dropped these entries, which nobody will resend.
  void refuse_retained_entries() { admission_.refuse_retained_entries(); }

  void handle_tick() override;
  void relay_commit(const CommitNotice& notice) override;
  void relay_request(Buffer request) override;
  void handle_link_open(Link& link) override;
  void handle_link_close(Link& link) override;
  void handle_link_frame(Link& link, Buffer frame) override;
  [[nodiscard]] ReplicaPhase get_phase() const override;
  [[nodiscard]] RangeLog* get_log() const override { return log_.get(); }
  std::unique_ptr<RangeLog> release_log() override { return std::move(log_); }

 private:
  [[nodiscard]] bool is_tail() const { return !successor_; }
  [[nodiscard]] bool is_admitting() const { return has_received_sync_ && !is_sealed_; }
  /// The merge waits for it, and all workers for the merge.
  void report_seal();

  void handle_predecessor_frame(Buffer frame);
  void handle_successor_frame(Buffer frame);

  void finish_collection();
  void offer_log();
  void finish_sync();
  void sync_successor();

  void append_request(Buffer request);
  /// Sends new entries to the successor or, at the tail, applies them.
  void propagate_entries();
  /// The last entry that is durable on this member and on all before it.
  [[nodiscard]] LogIndex get_durable_index() const;
  void announce_durable_index();
  void apply_replicated_entries();
  /// Takes one step of applying what the successor has acknowledged, and acknowledges the applied index upstream.
  void apply_and_acknowledge();
  void apply_next_entry();
  void send_acknowledgement();
  void report_push_limit();

  const ServerContext& server_;
  ChainMessageBuilder messages_;
  MapVersion map_version_;  // Of the first map with this epoch that the thread adopted.
  bool is_sealed_;
  bool syncs_entries_;
  bool awaits_stored_map_;  // SYNC waits while the stored map relies on synced files.
  std::unique_ptr<RangeLog> log_;
  std::shared_ptr<Link> predecessor_;
  std::shared_ptr<Link> successor_;
  ReplyPath replies_;
  PushLimitReporter limit_reporter_;
  RelayCache relay_cache_;
  RelayCacheMirror successor_cache_;
  Admission admission_;
  std::vector<CopyStream> streams_;
  Timer acknowledge_timer_;
  Timer stream_timer_{server_.transport, [this] { propagate_entries(); }};
  ApplyScheduler::Task apply_task_{server_.apply_scheduler,
                                   [this] { is_tail() ? propagate_entries() : apply_and_acknowledge(); }};

  bool is_collected_ = false;  // The log includes those of all members downstream.
  bool has_received_sync_ = false;
  bool is_seal_reported_ = false;
  std::optional<LogIndex> successor_index_;  // The successor's last entry, once it has offered on this connection.
  LogIndex acknowledged_index_{};            // By the successor.
  LogIndex upstream_durable_index_{};
  LogIndex announced_durable_index_{};
};

}  // namespace chainps
