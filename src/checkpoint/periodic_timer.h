#pragma once

#include "base/time.h"
#include "checkpoint/catalog.h"

namespace chainps {

/// Tells one manager when the next periodic checkpoint is due, from the versions of the catalog that it has read.
///
/// Invariant: none is due while a manager works on the last one, which includes the removal of its predecessors, or
/// overlapping checkpoints would fill the disk. A manager whose heartbeat has stopped is overtaken.
class PeriodicTimer {
 public:
  static constexpr Duration kHeartbeatInterval = 2s;
  static constexpr Duration kHeartbeatTimeout = 10s;

  /// An `interval` of 0 leaves only the urgent checkpoints.
  explicit PeriodicTimer(Duration interval) : interval_(interval) {}

  void observe_catalog(const CheckpointCatalog& catalog, TimePoint now);
  /// `is_urgent`: the managers need a checkpoint.
  [[nodiscard]] bool is_due(TimePoint now, bool is_urgent) const;
  /// Whether `catalog` has the same periodic state as the last one observed.
  [[nodiscard]] bool is_current(const CheckpointCatalog& catalog) const { return state_ == read_state(catalog); }

 private:
  struct State {
    std::string directory;
    CatalogEntry::State entry_state = CatalogEntry::State::kSaved;
    std::optional<uint64_t> heartbeat_count;

    bool operator==(const State&) const = default;
  };

  static State read_state(const CheckpointCatalog& catalog);

  Duration interval_;
  std::optional<State> state_;
  TimePoint change_time_;
};

}  // namespace chainps
