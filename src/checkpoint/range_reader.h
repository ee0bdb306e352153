#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include <functional>
#include <span>

#include "checkpoint/manifest.h"
#include "range/table_set.h"
#include "wire/row_records.h"

namespace chainps {

/// Receives consecutive records of one table: each an 8-byte id, the values and the optimizer state.
using RecordSink = std::function<void(const TableRecord& table, std::span<const std::byte> records)>;
using ChangeSink = std::function<void(const TableRecord& table, std::span<const std::byte> records,
                                      std::span<const RowTime> write_times)>;
using DeletionSink = std::function<void(const TableRecord& table, std::span<const uint64_t> ids)>;

/// Receives consecutive records of one table, in the layout that a restore imports.
using ImportSink =
    std::function<void(const TableRecord& table, ImportLayout layout, std::span<const std::byte> records)>;

/// The same with write times in place of the ages. It may change the records.
using ReplaySink = std::function<void(const TableRecord& table, ImportLayout layout, std::span<std::byte> records)>;

/// Passes each row of a range file to `sink` once, as of the manifest's cut. Only the rows that were pushed to while
/// the file was written are held in memory, and the ids in increments.
///
/// The constructor reads the whole file, and throws kDataLoss if it is not the one that the manifest describes.
class RangeReader {
 public:
  RangeReader(const Manifest& manifest, const RangeFile& file, ByteSource source);

  [[nodiscard]] const Arc& get_arc() const { return file_.arc; }
  /// A file that is no increment replaces all rows of its arc.
  [[nodiscard]] bool is_increment() const { return is_increment_; }
  /// Whether the oldest file so far is an increment. See CheckpointChain.
  [[nodiscard]] bool needs_ancestor() const { return (ancestors_.empty() ? *this : ancestors_.back()).is_increment_; }
  void add_ancestor(RangeReader ancestor) { ancestors_.push_back(std::move(ancestor)); }

  // These two throw while needs_ancestor().
  void read_rows(const RecordSink& sink) const;
  /// Also yields the ages of the rows, and the push counters.
  void read_records(const ImportSink& sink) const;

  /// Yields the rows of this file alone, and the ids whose rows were deleted since the parent. No id is in both, and
  /// either may have ids that have not changed. The parent's rows whose WriteRank is below get_cutoff() are gone too.
  void read_changes(const ChangeSink& row_sink, const DeletionSink& deletion_sink) const;
  [[nodiscard]] WriteRank get_cutoff(TableId table) const;

 private:
  void index_frame(const Buffer& frame);
  /// Yields this file's records, with their write times, if `newest` has their tables and they are live at its end.
  void replay_file(const RangeReader& newest, const ReplaySink& sink) const;
  [[nodiscard]] bool is_beyond_end(const Buffer& frame) const;
  void for_each_frame(const std::function<void(const Buffer&)>& visitor) const;

  const Manifest& manifest_;
  const RangeFile& file_;
  ByteSource source_;
  LogIndex last_index_ = kMaxLogIndex;
  boost::unordered_flat_set<RingPosition> pushed_rows_;
  RangeTimeState final_time_state_;
  bool is_increment_ = false;
  /// The ids of an increment's fragments and deletions, with the first entry that names each. It decides their records.
  boost::unordered_flat_map<RowKey, LogIndex> named_rows_;
  std::vector<RangeReader> ancestors_;  // The parent first.
};

}  // namespace chainps
