#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include <functional>

#include "checkpoint/manifest.h"
#include "range/stream_messages.h"

namespace chainps {

/// Produces the frames in which a replica's increment differs from a whole range file (docs/checkpoint-format.md).
///
/// Invariant: before a fragment enters the file, the file has the current record of each of its ids that has one. A
/// reader therefore replays the entries without the parent, and an id of a fragment that ends without a record has
/// none.
class ChangeScan {
 public:
  using FrameSink = std::function<void(Buffer)>;

  /// Returns null if the range must be written whole. `log` must outlive every call of the result.
  static std::unique_ptr<ChangeScan> try_create(const RangeLog& log, CheckpointId parent,
                                                const ChainMessageBuilder& messages, FrameSink sink);

  ChangeScan(const TableSet& tables, const ChangeLog::Mark& mark, const ChainMessageBuilder& messages, FrameSink sink);

  /// Writes the records that `fragment` names, before it is applied.
  void write_records_of(const Buffer& fragment);
  /// Examines or writes about `byte_count` bytes. Returns true at the end.
  bool advance_scan(size_t byte_count);

 private:
  struct Cursor {
    TableId table{};
    RecordKind kind{};
    RingPosition position = 0;

    auto operator<=>(const Cursor&) const = default;
  };

  void write_deletions(size_t byte_count);
  /// Scans the partition at the cursor. Returns the cost, in bytes.
  size_t scan_partition(const RowTable& rows);
  void write_chunk(const RowChunk& chunk);

  const TableSet& tables_;
  RowTime min_write_time_;
  ChainMessageBuilder messages_;
  FrameSink sink_;
  std::vector<RowKey> unwritten_deletions_;
  boost::unordered_flat_set<RowKey> fragment_rows_;  // The reader knows them from the entries.
  Cursor cursor_;
};

}  // namespace chainps
