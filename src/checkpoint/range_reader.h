#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include <functional>
#include <span>

#include "checkpoint/manifest.h"
#include "wire/row_records.h"

namespace chainps {

/// Returns some of the file's bytes at `offset`, and none at its end.
using ByteSource = std::function<Buffer(uint64_t offset)>;
/// Receives consecutive records of one table: each an 8-byte id, the values and the optimizer state.
using RecordSink = std::function<void(const TableRecord& table, std::span<const std::byte> records)>;

/// Receives consecutive records of one table, in the layout that a restore imports.
using ImportSink =
    std::function<void(const TableRecord& table, ImportLayout layout, std::span<const std::byte> records)>;

/// Passes each row of a range file to `sink` once, as of the manifest's cut. Only the rows that were pushed to while
/// the file was written are held in memory.
///
/// The constructor reads the whole file, and throws kDataLoss if it is not the one that the manifest describes.
class RangeReader {
 public:
  RangeReader(const Manifest& manifest, const RangeFile& file, ByteSource source);

  void read_rows(const RecordSink& sink) const;
  /// Also yields the ages of the rows, and the push counters.
  void read_records(const ImportSink& sink) const;

 private:
  void for_each_frame(const std::function<void(const Buffer&)>& visitor) const;

  const Manifest& manifest_;
  const RangeFile& file_;
  ByteSource source_;
  LogIndex last_index_ = kMaxLogIndex;
  boost::unordered_flat_set<RingPosition> pushed_rows_;
  std::vector<Buffer> definition_frames_;  // Those that determine the tables and their cutoffs.
};

}  // namespace chainps
