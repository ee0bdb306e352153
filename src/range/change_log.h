#pragma once

#include <optional>
#include <span>
#include <vector>

#include "base/ids.h"
#include "ring/arc.h"
#include "rows/record.h"

namespace chainps {

struct RowKey {
  TableId table{};
  uint64_t id = 0;

  auto operator<=>(const RowKey&) const = default;
  friend size_t hash_value(const RowKey& key) { return get_ring_position(key.table, key.id); }
};

/// What the write times cannot tell about the changes of one replica since earlier checkpoints, each of which has left
/// a mark. This is not replicated state.
///
/// Invariant: a replica that has a mark has applied every later entry itself, or was split from one that has. Since the
/// mark, a row has then changed only if it has the mark's write time or a later one, is among the deletions, or has
/// expired. Whatever changes rows in another way calls clear().
class ChangeLog {
 public:
  struct Mark {
    uint64_t checkpoint = 0;
    RowTime time = 0;
    uint64_t deletion_count = 0;  // Of all earlier deletions.
  };

  ChangeLog() = default;
  /// The part of `whole` in `arc`.
  ChangeLog(const ChangeLog& whole, const Arc& arc);

  /// Replaces an earlier mark of `checkpoint`.
  void add_mark(uint64_t checkpoint, RowTime time);
  /// Does nothing unless there is a mark of `old_checkpoint`, and none of `checkpoint`.
  void rename_mark(uint64_t old_checkpoint, uint64_t checkpoint);
  [[nodiscard]] std::optional<Mark> find_mark(uint64_t checkpoint) const;
  void clear() { *this = {}; }

  /// Drops the oldest marks once the deletions take over a byte for each of the replica's `row_count` rows.
  void record_deletions(TableId table, std::span<const uint64_t> ids, uint64_t row_count);
  /// `mark` is a current result of find_mark().
  [[nodiscard]] std::vector<RowKey> list_deletions(const Mark& mark) const;

 private:
  void drop_oldest_marks(size_t mark_count);

  std::vector<Mark> marks_;        // Oldest first.
  std::vector<RowKey> deletions_;  // Since the oldest mark, whose deletion_count is 0.
};

}  // namespace chainps
