#pragma once

#include <map>
#include <optional>

#include "chain/memory_admission.h"
#include "chain/staging_budget.h"

namespace chainps {

/// Keeps the pushes of a range within the disk space of its members. See DiskBudget. Each member reports the lowest
/// limit of itself and its successors to its predecessor, and the head enforces it. For large fragments, the range's
/// StagingBudget is a second limit, which keeps them within the members' memory.
///
/// Beyond the limit, large fragments wait at the head, and one push at a time is staged, oldest first. A push needs all
/// its ranges, so two that each held one range would wait for each other forever. Invariant: all heads order the pushes
/// alike, by the start time that the client states, and a stalled push yields to an older one. A manager aborts it, so
/// that incomplete pushes do not accumulate on the disk, and its worker sends it again. A push commits after its
/// worker's earlier ones, which are older. A client whose clock is ahead would wait behind all others, so the head
/// tells those its start time, and they advance their clocks.
///
/// So a range holds at most its limit and one push, or several of one worker if they arrive in reverse order, and there
/// is no deadlock. The oldest incomplete push waits on each range only for one younger push, which either completes or
/// stalls and is aborted. The client sends each range its fragments regardless of the others, so the oldest push
/// completes. Its commit passes the queue, and frees its memory.
class DiskAdmission {
 public:
  static constexpr uint64_t kNoLimit = UINT64_MAX;

  DiskAdmission(const ServerContext& server, const RangeConfig& config, const RangeLog& log, const ReplyPath& replies,
                MemoryAdmission& next_stage)
      : server_(server), log_(log), replies_(replies), next_stage_(next_stage), staging_budget_(server, config) {}

  /// Head only, after SYNC. Passes the valid `request` to the next stage or answers RETRY, now or later.
  void submit_request(Buffer request);
  void refuse_waiting_fragments();
  /// Answers RETRY to the fragments of inactive clients, and to all once the queue has stalled.
  void handle_tick();
  [[nodiscard]] bool has_waiting_fragments() const { return !waiting_fragments_.empty(); }

  /// Each record has only the worker and its owner.
  [[nodiscard]] std::vector<SessionRecord> list_waiting_sessions() const;
  /// Returns the worker whose stalled push holds up an older one. A manager should recover it.
  [[nodiscard]] std::optional<WorkerId> find_blocking_worker() const;

  void set_downstream_limit(uint64_t limit_bytes) { downstream_limit_bytes_ = limit_bytes; }
  /// Returns the limit if it differs from the previous report.
  std::optional<uint64_t> take_report();
  /// Both ends of a link start each connection without a limit.
  void reset_report() { reported_limit_bytes_ = kNoLimit; }

 private:
  struct PushKey {
    Duration start_time{};
    WorkerId worker{};
    uint64_t sequence = 0;

    auto operator<=>(const PushKey&) const = default;
  };

  struct AdmittedPush {
    Ballot ballot;
    LogIndex last_index{};  // Of its latest fragment.
  };

  using WaitingFragments =
      std::map<std::pair<PushKey, std::pair<uint32_t, Arc>>, Buffer>;  // By push, fragment index and arc.

  /// That of the disks.
  [[nodiscard]] uint64_t get_limit_bytes() const;
  [[nodiscard]] uint64_t get_large_push_limit() {
    return std::min(get_limit_bytes(), staging_budget_.get_range_share());
  }
  [[nodiscard]] uint64_t get_unapplied_bytes() const;
  [[nodiscard]] bool is_within_limit(uint64_t limit_bytes) const;
  /// Whether a fragment of `current_push_` may be on its way to the tail.
  [[nodiscard]] bool is_current_push_in_flight() const;
  /// Returns null unless `push` has staged fragments.
  [[nodiscard]] const SessionRecord* find_staging_session(const PushKey& push, const Ballot& ballot) const;
  [[nodiscard]] const SessionRecord* find_current_session() const {
    return find_staging_session(current_push_, current_ballot_);
  }
  void forget_finished_pushes();
  /// Whether an older push waits, and `current_push_` has had no fragment in flight for `timeout`.
  [[nodiscard]] bool has_blocked_older_push(Duration timeout) const;
  void adopt_staged_push();
  void add_waiting_fragment(Buffer fragment);
  Buffer take_fragment(WaitingFragments::iterator position);
  /// Returns the fragment to admit beyond the limit, or the end. May replace `current_push_`.
  WaitingFragments::iterator select_fragment();
  void admit_waiting_fragments();

  const ServerContext& server_;
  const RangeLog& log_;
  const ReplyPath& replies_;
  MemoryAdmission& next_stage_;
  StagingBudget staging_budget_;
  std::map<PushKey, AdmittedPush> admitted_pushes_;  // In this epoch, and perhaps still staged.
  uint64_t downstream_limit_bytes_ = kNoLimit;
  uint64_t reported_limit_bytes_ = kNoLimit;
  WaitingFragments waiting_fragments_;
  size_t waiting_bytes_ = 0;
  TimePoint progress_time_;
  Duration latest_start_time_{};
  PushKey current_push_;         // The last that was admitted beyond the limit.
  Ballot current_ballot_;        // Under a later one, its sequence may name a younger push.
  TimePoint current_push_time_;  // When it last had a fragment waiting or in flight.
  Timer poll_timer_{server_.transport, [this] { admit_waiting_fragments(); }};
};

}  // namespace chainps
