#pragma once

#include <array>
#include <optional>
#include <vector>

#include "range/session_table.h"
#include "range/table_set.h"

namespace chainps {

/// A range's state, apart from its rows and staged fragments.
struct RangeSnapshot {
  static constexpr std::array kEarlierFieldCounts = {4, 5, 6};
  std::vector<TableRecord> tables;
  std::vector<TableId> dropped_tables;
  std::vector<SessionRecord> sessions;
  OwnerNumber owner_floor = 0;
  DeletedSessionBounds deleted_session_bounds;
  std::vector<AnonymousPush> anonymous_pushes;
  RangeTimeState time_state;
  bool has_applied_deletion = false;
};

/// Decodes a kStreamBegin message of any format version. Returns nullopt if it is malformed.
std::optional<RangeSnapshot> decode_snapshot_message(const Buffer& message);

/// The deterministic state machine of one range. Replicas that apply the same entries are bit-identical.
class RangeState {
 public:
  explicit RangeState(MemorySource& memory, const RangeSnapshot& snapshot = {});
  /// One part of a split. It takes its rows from `whole`, which must apply no further entry.
  RangeState(RangeState& whole, RangeId range, const Arc& arc)
      : tables(whole.tables, arc), sessions(tables, reservations, whole.sessions, range, arc) {}
  RangeState(const RangeState&) = delete;
  RangeState& operator=(const RangeState&) = delete;

  /// `entry` has passed validate_request(). A fragment keeps `reservation` while it is staged.
  Outcome apply_entry(const Buffer& entry, RowReservation reservation = {});
  /// Returns the reply of `server` to the entry that it has just applied. Reads happen here, so only on that replica.
  [[nodiscard]] Buffer answer_entry(const Buffer& entry, const Outcome& outcome, ServerId server) const;

  [[nodiscard]] RangeSnapshot take_snapshot() const;

  TableSet tables;
  RowReservations reservations{tables.get_memory(), tables};
  SessionTable sessions{tables, reservations};
};

}  // namespace chainps
