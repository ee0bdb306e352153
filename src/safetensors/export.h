#pragma once

#include <stop_token>

#include "checkpoint_tools/directory.h"
#include "safetensors/header.h"
#include "safetensors/row_encoding.h"
#include "safetensors/table_selection.h"

namespace chainps {

struct ExportOptions {
  TableSelection selection;
  ValueType value_type = ValueType::kFloat32;  // Of the sparse tables. Dense tensors and jobs are always exact.
  uint64_t max_shard_bytes = UINT64_MAX;
  std::function<void(const std::string& line)> report_progress;  // Is called at most once a second, on any thread.
  std::stop_token stop_token;
  bool hashes_files = false;
};

struct ExportPlan {
  ExportOrigin origin;
  std::vector<TableRecord> tables;  // The options select among them.
  size_t range_count = 0;
  size_t max_thread_count = 1;

  /// `parent` is the checkpoint since which the rows have changed, or 0 if they are all rows.
  static ExportPlan describe_checkpoint(const Manifest& manifest, CheckpointId parent);
};

/// Yields the rows that an export writes, in disjoint ranges. Calls for different ranges are concurrent.
class RowSource {
 public:
  using CountSink = std::function<void(const TableRecord& table, uint64_t row_count)>;

  virtual ~RowSource() = default;

  [[nodiscard]] virtual ExportPlan get_plan() const = 0;
  /// Is called once per range, before read_range(). Only the selected tables of a delta have deletions.
  virtual void scan_range(size_t range_index, const CountSink& count_sink, const DeletionSink& deletion_sink) = 0;
  /// Is called once per range, and yields the rows that were counted.
  virtual void read_range(size_t range_index, const RecordSink& sink) = 0;
};

struct ExportSummary {
  std::string path;  // Of the only file, or of the index.
  uint64_t row_count = 0;
  uint64_t deleted_id_count = 0;
  uint64_t byte_count = 0;
  std::optional<uint64_t> content_hash;  // Only with ExportOptions::hashes_files. See TensorReader::hash_files().
};

/// Writes the values of `checkpoint` to safetensors files in `output_location`, which must be new or empty. The file
/// that the result names appears last. Equal arguments give equal bytes. Throws Error.
ExportSummary export_checkpoint(const CheckpointDirectory& checkpoint, const std::string& output_location,
                                const ExportOptions& options);
/// Likewise with the rows of `source`. In a delta, a dense tensor is stored as a table of its changed blocks.
ExportSummary export_rows(RowSource& source, const std::string& output_location, const ExportOptions& options);

}  // namespace chainps
