#pragma once

#include <functional>
#include <map>
#include <optional>

#include "chain/memory_admission.h"
#include "chain/queue_bypass.h"

namespace chainps {

/// Whether an earlier push of its worker has yet to commit, as far as the head knows.
bool is_pipelined_fragment(const RangeLog& log, const RequestHeader& fragment);

/// The fragments of one size class that wait at a head until the range has space for them, oldest push first.
///
/// A push frees its memory only once all its ranges have staged it, so a plain limit would deadlock: two pushes that
/// each filled one range would wait for each other forever. Invariant: all heads order the pushes alike, by the start
/// time that the client states, and then by worker and sequence. A push commits after its worker's earlier ones, which
/// are older. A client whose clock is ahead would wait behind all others, so the head tells those its start time, and
/// they advance their clocks. The admission has four steps, by the bytes that the range holds, and those of older
/// fragments whose payloads have yet to arrive:
///
///  1. Below `new_push_bytes`, any fragment is admitted.
///  2. Below `pending_bytes`, only those of pushes that are no younger than one that is admitted already. Fragments
///     reach the heads in different orders, and this reserve lets the late ones complete their pushes.
///  3. Beyond that, one push has the **turn**, until it has committed. Below `overtaking_bytes`, an older push takes
///     the turn at once.
///  4. Otherwise a manager aborts a push that stalls with the turn while an older one waits, and its worker sends it
///     again. Without a manager the stalled push stays staged, but loses its turn after a timeout.
///
/// So a range holds at most `overtaking_bytes` and one push, or several of one worker if they arrive in reverse order,
/// and there is no deadlock. The oldest incomplete push waits on each range only for one younger push, which either
/// completes or stalls and is aborted. The client sends each range its fragments regardless of the others, so the
/// oldest push completes. Its commit passes the queue, and frees its memory.
///
/// The youngest fragments beyond `waiting_bytes` are **discarded**, and only their headers keep their positions. The
/// queue requests each once it has reserved space for it. A client that hears of a discarded fragment only
/// **announces** its next ones, and its retries, with their headers. Under overload a payload therefore crosses the
/// link once, and payloads arrive only as fast as the chain takes them.
///
/// That order would make every worker wait for the slowest link. While some workers' payloads arrive late, the oldest
/// push of each other worker is therefore admitted out of order, into the QueueBypass, if it fits half of that.
class PushQueue {
 public:
  static constexpr Duration kPollInterval = 1ms;
  /// Keeps the scans of a long queue below a hundredth of the thread's time.
  static constexpr Duration kScanIntervalPerFragment = 10us;

  struct Limits {
    uint64_t new_push_bytes = 0;
    uint64_t pending_bytes = 0;  // 0 admits nothing.
    uint64_t overtaking_bytes = 0;
    uint64_t bypass_bytes = 0;  // In addition to those.
    /// Below it, a stalled push loses its turn even to a younger one. It may be that of a dead worker.
    uint64_t preemption_bytes = 0;
    uint64_t push_bytes = 0;       // A push that needs more is refused, because no wait would make it fit.
    uint64_t in_flight_bytes = 0;  // Of the admitted fragments that the tail has not acknowledged.
    uint64_t waiting_bytes = 0;
  };

  /// `request_class` is one of the two classes of fragments.
  PushQueue(const ServerContext& server, const RangeLog& log, const ReplyPath& replies, MemoryAdmission& next_stage,
            QueueBypass& bypass, RequestClass request_class, std::function<Limits()> compute_limits)
      : server_(server),
        log_(log),
        replies_(replies),
        next_stage_(next_stage),
        bypass_(bypass),
        request_class_(request_class),
        compute_limits_(std::move(compute_limits)) {}

  /// Head only, after SYNC. Passes the valid `fragment` to the next stage or answers RETRY, now or later.
  void submit_fragment(Buffer fragment);
  /// Head only, after SYNC. Answers the valid `announcement` with kSendFragment or RETRY, now or later.
  void submit_announcement(const Buffer& announcement);
  /// Whether submit_fragment() would pass `fragment` to the next stage without ordering it.
  [[nodiscard]] bool can_skip_queue(const Buffer& fragment) const;

  // For UnorderedFragmentQueue:
  void queue_fragment(Buffer fragment, std::optional<Duration> estimated_start_time = {});
  /// `header` stands for a fragment of `byte_count`.
  void queue_header(const Buffer& header, size_t byte_count, std::optional<Duration> estimated_start_time = {});
  void bypass_queue(Buffer fragment);
  /// Call it for a fragment that waits. Its client relies on it to carry its commit, which may free memory.
  void deliver_commit(const RequestHeader& fragment);
  [[nodiscard]] Limits compute_limits() const { return compute_limits_(); }

  void refuse_waiting_fragments();
  /// Answers RETRY to the fragments of inactive clients, and tells the other clients that theirs still wait.
  void handle_tick();

  [[nodiscard]] bool has_waiting_fragments() const { return !waiting_.empty() || !discarded_.empty(); }
  [[nodiscard]] size_t get_waiting_bytes() const { return waiting_bytes_; }
  /// The latest start time that a fragment has stated.
  [[nodiscard]] Duration get_latest_start_time() const { return latest_start_time_; }
  /// Each added record has only the worker and its owner.
  void add_waiting_sessions(std::vector<SessionRecord>& sessions) const;
  /// Returns the worker whose stalled push holds up an older one. A manager should recover it.
  [[nodiscard]] std::optional<WorkerId> find_blocking_worker() const;

 private:
  struct PushKey {
    Duration start_time{};
    WorkerId worker{};
    uint64_t sequence = 0;
    bool is_estimated = false;  // Then other heads may have another start time.

    auto operator<=>(const PushKey&) const = default;
  };

  struct FragmentKey {
    PushKey push;
    uint32_t fragment_index = 0;
    Arc arc{0, 0};

    auto operator<=>(const FragmentKey&) const = default;
  };

  struct QueuedFragment {
    Buffer frame;           // Only the header once it is discarded.
    size_t byte_count = 0;  // Of the whole fragment.
    TimePoint start_time;   // Of its wait or, once it is requested, of its reservation.
    TimePoint notice_time;  // When its client next hears of it.
  };
  using Fragments = std::map<FragmentKey, QueuedFragment>;

  struct AdmittedPush {
    Ballot ballot;
    LogIndex last_index{};     // Of its latest fragment.
    TimePoint admission_time;  // The same.
  };

  [[nodiscard]] uint64_t get_in_flight_bytes() const;
  /// The bytes in flight or staged.
  [[nodiscard]] uint64_t get_held_bytes() const;
  /// The same without those in the bypass.
  [[nodiscard]] uint64_t get_pending_bytes() const;
  /// Whether a fragment of `current_push_` may be on its way to the tail.
  [[nodiscard]] bool is_current_push_in_flight() const;
  /// Returns null unless `push` has staged fragments.
  [[nodiscard]] const SessionRecord* find_staging_session(const PushKey& push, const Ballot& ballot) const;
  [[nodiscard]] const SessionRecord* find_current_session() const {
    return find_staging_session(current_push_, current_ballot_);
  }
  void forget_finished_pushes();
  [[nodiscard]] bool has_older_push() const {
    return !waiting_.empty() && waiting_.begin()->first.push < current_push_;
  }
  /// How long `current_push_` has had no fragment in flight.
  [[nodiscard]] Duration get_stall_duration() const { return server_.transport.get_time() - current_push_time_; }
  /// Whether `current_push_`, which is staged by `session`, yields to the first waiting fragment.
  [[nodiscard]] bool try_preempt_current_push(const SessionRecord& session, const Limits& limits);
  void adopt_staged_push();

  static FragmentKey get_fragment_key(const RequestHeader& fragment, std::optional<Duration> estimated_start_time = {});
  /// Removes any earlier transmission of the fragment, and tells its client of a later start time.
  void prepare_insertion(const RequestHeader& header, const FragmentKey& key);
  /// Whether the client of the discarded `fragment` understands kDeferred and kSendFragment.
  [[nodiscard]] bool supports_announcements(const Buffer& fragment) const;
  void report_wait(QueuedFragment& fragment, bool is_discarded) const;
  /// Removes `position` from `fragments`, which is one of the three maps, and returns its frame.
  Buffer take_fragment(Fragments& fragments, Fragments::iterator position);
  void discard_excess_fragments(const Limits& limits);
  /// Counts the discarded and the requested fragments of the pushes that are older than `push`, up to `max_bytes`.
  [[nodiscard]] uint64_t count_absent_bytes(const PushKey& push, uint64_t max_bytes) const;
  void request_fragment(Fragments::iterator discarded_position);
  void request_discarded_fragments(const Limits& limits);
  /// Returns the fragment to admit next, or the end. May replace `current_push_`.
  Fragments::iterator select_fragment(const Limits& limits);
  /// The same beyond the first two steps.
  Fragments::iterator select_fragment_by_turn(const Limits& limits);
  /// Returns the bytes that the push of `fragment` has staged if they exceed the limit, and otherwise 0.
  [[nodiscard]] uint64_t find_excessive_push_bytes(const Buffer& fragment, const Limits& limits) const;
  void admit_waiting_fragments(const Limits& limits);
  void handle_poll();

  /// Returns the bytes that the push of `fragment` probably has for this range.
  [[nodiscard]] uint64_t estimate_push_bytes(const RequestHeader& fragment, double row_bytes) const;
  [[nodiscard]] bool fits_bypass(const RequestHeader& fragment, double row_bytes, const Limits& limits) const;
  /// Records whether the payload or announcement `fragment` is late.
  void record_arrival(const Buffer& fragment, const FragmentKey& key, const Limits& limits);
  [[nodiscard]] bool is_bypass_open(const Limits& limits) const;
  /// Returns the bytes in the open bypass below which `fragment` may enter it.
  [[nodiscard]] uint64_t compute_bypass_limit(const RequestHeader& fragment, const Limits& limits) const;
  /// Admits or requests the oldest fragments that may enter the bypass.
  void bypass_slow_senders(const Limits& limits);

  const ServerContext& server_;
  const RangeLog& log_;
  const ReplyPath& replies_;
  MemoryAdmission& next_stage_;
  QueueBypass& bypass_;
  RequestClass request_class_;
  std::function<Limits()> compute_limits_;
  Fragments waiting_;
  Fragments discarded_;
  Fragments requested_;                              // Discarded fragments for which space is reserved.
  size_t waiting_bytes_ = 0;                         // Of `waiting_` and `requested_`.
  std::map<PushKey, AdmittedPush> admitted_pushes_;  // In this epoch, and perhaps still staged.
  Duration latest_start_time_{};
  PushKey current_push_;         // The last that had the turn.
  Ballot current_ballot_;        // Under a later one, its sequence may name a younger push.
  TimePoint current_push_time_;  // When it last had a fragment waiting or in flight.
  TimePoint next_bypass_time_;
  Timer poll_timer_{server_.transport, [this] { handle_poll(); }};
};

}  // namespace chainps
