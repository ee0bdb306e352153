#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include <map>

#include "rows/record.h"
#include "safetensors/export.h"

namespace chainps {

/// Turns consecutive checkpoints into a full version and deltas.
///
/// An increment does not name the rows that have expired, and a range that has lost its history writes all its rows.
/// To name the deleted ids in both cases, this class keeps the id and the write time of each published row.
class PublishedRows final : public RowSource {
 public:
  explicit PublishedRows(TableSelection selection) : selection_(std::move(selection)) {}

  /// `checkpoint` is full, or builds on the last one, all of whose ranges were scanned. It outlives its export.
  void begin_version(const CheckpointDirectory& checkpoint);

  [[nodiscard]] ExportPlan get_plan() const override;
  void scan_range(size_t range_index, const CountSink& count_sink, const DeletionSink& deletion_sink) override;
  void read_range(size_t range_index, const RecordSink& sink) override;

 private:
  struct TableRows {
    boost::unordered_flat_map<uint64_t, RowTime> write_times;  // By id.
    WriteRank cutoff = 0;                                      // No row is below it.
  };

  struct RangeRows {
    Arc arc;
    std::map<TableId, TableRows> tables;
    std::unique_ptr<RangeReader> reader;  // Between the two passes of an export.
  };

  /// Divides the rows among the arcs of `manifest`, and forgets the tables that it lacks.
  void assign_ranges(const Manifest& manifest);

  TableSelection selection_;
  const CheckpointDirectory* checkpoint_ = nullptr;
  CheckpointId last_checkpoint_{};
  std::vector<RangeRows> ranges_;  // In ring order.
};

}  // namespace chainps
