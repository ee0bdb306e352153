#pragma once

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include <optional>
#include <vector>

#include "range/outcome.h"
#include "range/row_reservations.h"
#include "range/table_set.h"

namespace chainps {

/// Spreads the application of a large push over several log entries, so that none blocks the event loop for long.
inline constexpr size_t kMaxExtraFragmentsPerEntry = 2;

struct SessionRecord {
  WorkerId worker{};
  OwnerNumber owner = 0;
  Ballot ballot;
  Commit commit;
  bool is_open = false;  // False between FENCE and RESOLVE.
};

/// What remains of the deleted records of named workers, so that their late messages change nothing.
struct DeletedSessionBounds {
  /// Only a higher ballot round creates a record. A repeated FENCE, RESOLVE and STAGE would otherwise apply a push
  /// twice.
  uint64_t highest_round = 0;
  /// Exceeds every sequence that a deleted session can have sent. A session with the same worker id starts here, so no
  /// late commit covers its pushes, and a process of the deleted session can tell that this is another.
  uint64_t initial_sequence = 1;
};

/// Staged fragments can amount to gigabytes, which a split must not copy in one loop iteration. Its parts therefore
/// share the fragments of the whole, and select their own rows when they use one.
struct FragmentFilter {
  RangeId range{};
  std::optional<Arc> arc;  // Set in a part of a split.

  [[nodiscard]] bool is_shared(const Buffer& fragment) const {
    return arc && !arc->contains(get_header<RequestHeader>(fragment).arc);
  }
  [[nodiscard]] Buffer select_rows(const Buffer& fragment) const;
  [[nodiscard]] uint64_t count_own_rows(const Buffer& fragment) const;
};

/// The session records and staged fragments of one range: the part of its state that makes pushes exactly-once.
class SessionTable {
 public:
  /// Committed fragments are applied to `tables`.
  SessionTable(TableSet& tables, RowReservations& reservations) : tables_(tables), reservations_(reservations) {}
  /// All records of `whole`, and the rows of its fragments that are in `arc`.
  SessionTable(TableSet& tables, RowReservations& reservations, const SessionTable& whole, RangeId range,
               const Arc& arc);

  /// Applies the worker's fragments up to `commit`, of which at most `max_extra_fragment_count` with a nonzero
  /// fragment_index. Returns false if committed fragments remain staged; the next call continues with them.
  bool advance_commit(WorkerId worker, const Commit& commit, size_t max_extra_fragment_count = SIZE_MAX);
  Outcome stage_fragment(const Buffer& entry, RowReservation reservation);
  Outcome fence_session(const RequestHeader& request, OwnerNumber owner);
  Outcome resolve_session(const RequestHeader& request);
  Outcome close_session(const RequestHeader& request);

  /// Starts to load the record of `worker`, and the first ids of its oldest staged fragment.
  void prefetch_session(WorkerId worker) const;

  /// Returns the record of `worker` if its push with `sequence` has a staged fragment, and otherwise null.
  [[nodiscard]] const SessionRecord* find_staging_record(WorkerId worker, uint64_t sequence) const;
  /// Counts the staged fragments of `worker` up to `sequence` that have a nonzero fragment_index.
  [[nodiscard]] size_t count_extra_fragments(WorkerId worker, uint64_t sequence) const;
  [[nodiscard]] size_t count_push_bytes(WorkerId worker, uint64_t sequence) const;
  struct StagedPush {
    Buffer fragment;  // Any one of them.
    size_t byte_count = 0;
  };
  /// Returns the push that has the most staged bytes, or an empty one.
  [[nodiscard]] StagedPush find_largest_push() const;
  /// Returns the sessions with a fragment that awaits its commit.
  [[nodiscard]] std::vector<SessionRecord> list_staging_records() const;
  /// Returns kMaxLogIndex if no fragment that overlaps `arc` awaits its commit.
  [[nodiscard]] LogIndex find_oldest_staged_index(const Arc& arc) const;
  /// Returns the sessions with a fragment that already awaited its commit at the previous call. Moves fragments that
  /// have waited for several calls out of their shared receive blocks. Changes no replicated state.
  std::vector<SessionRecord> sweep_fragments();

  /// Returns the default value if `worker` has no record.
  [[nodiscard]] Commit get_commit(WorkerId worker) const;
  /// In worker order.
  [[nodiscard]] std::vector<SessionRecord> list_records() const;
  /// In worker and sequence order. Pass each to get_fragment_filter() before using its rows.
  [[nodiscard]] std::vector<Buffer> list_fragments() const;
  [[nodiscard]] const FragmentFilter& get_fragment_filter() const { return filter_; }
  /// All but the records of named workers whose home position is in `arc`, in no particular order.
  [[nodiscard]] std::vector<SessionRecord> list_deletable_records(const Arc& arc) const;
  [[nodiscard]] size_t get_record_count() const { return sessions_.size(); }
  /// No record is created for an anonymous worker whose owner number is at most this.
  [[nodiscard]] OwnerNumber get_owner_floor() const { return owner_floor_; }
  [[nodiscard]] const DeletedSessionBounds& get_deleted_bounds() const { return deleted_bounds_; }
  [[nodiscard]] size_t get_staged_bytes() const { return staged_bytes_.get_total_bytes(); }
  [[nodiscard]] size_t get_staged_bytes(RequestClass request_class) const {
    return staged_bytes_.get_bytes(request_class);
  }

  void restore_records(const std::vector<SessionRecord>& records, OwnerNumber owner_floor,
                       const DeletedSessionBounds& deleted_bounds);
  void restore_fragment(Buffer fragment);

 private:
  struct StagedFragment {
    uint64_t sequence = 0;
    Buffer frame;  // Only the header, if the fragment was applied on arrival.
    uint32_t fragment_index = 0;
    uint32_t sweep_count = 0;
    RowReservation reservation;

    [[nodiscard]] bool awaits_commit() const { return frame.size() > sizeof(RequestHeader); }
  };

  struct Session {
    SessionRecord record;
    boost::container::small_vector<StagedFragment, 1> staged;  // In sequence order.
  };

  Session* find_session(WorkerId worker);
  /// Returns the arcs in which `session` has staged rows of the fragment, in ring order.
  static std::vector<Arc> list_staged_arcs(const Session& session, const RequestHeader& request);
  /// Returns the outcome of a fragment that is refused or is a duplicate, and nullopt for one that may be staged.
  static std::optional<Outcome> check_fragment(const Session* session, const RequestHeader& request,
                                               std::vector<Arc>& staged_arcs);
  /// Returns the refusal of a FENCE for a worker without a record, or nullopt if it may create one.
  std::optional<Outcome> check_new_session(const RequestHeader& request, OwnerNumber owner);
  Outcome apply_merged_fragments(const Buffer& entry);
  void insert_fragment(Session& session, Buffer fragment, RowReservation reservation = {});

  TableSet& tables_;
  RowReservations& reservations_;
  boost::unordered_flat_map<WorkerId, Session> sessions_;
  OwnerNumber owner_floor_ = 0;
  DeletedSessionBounds deleted_bounds_;
  RequestBytes staged_bytes_;
  FragmentFilter filter_;
};

}  // namespace chainps
