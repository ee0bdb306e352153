#include "safetensors/export.h"

#include <cmath>
#include <mutex>

#include "base/check.h"
#include "base/error.h"
#include "base/time.h"
#include "rows/row_initializer.h"
#include "safetensors/export_files.h"

namespace chainps {
namespace {

/// Collects consecutive bytes of one tensor.
class TensorWriter {
 public:
  TensorWriter(const ExportFiles& files, const std::vector<ExportLayout::Extent>& tensor, size_t buffer_bytes)
      : files_(files), tensor_(tensor), buffer_bytes_(buffer_bytes) {}

  /// Returns the storage for the tensor's bytes from `offset` on.
  std::byte* reserve_bytes(uint64_t offset, size_t byte_count) {
    if (offset != offset_ + used_bytes_ || used_bytes_ + byte_count > buffer_.size()) {
      flush_bytes();
      offset_ = offset;
      if (byte_count > buffer_.size()) buffer_ = Buffer::allocate(std::max(byte_count, buffer_bytes_));
    }
    return buffer_.data() + std::exchange(used_bytes_, used_bytes_ + byte_count);
  }

  template <class Element>
  void write_element(uint64_t index, Element element) {
    std::memcpy(reserve_bytes(index * sizeof(element), sizeof(element)), &element, sizeof(element));
  }

  void flush_bytes() { files_.write_bytes(tensor_, offset_, buffer_.get_bytes().first(std::exchange(used_bytes_, 0))); }

 private:
  const ExportFiles& files_;
  const std::vector<ExportLayout::Extent>& tensor_;
  size_t buffer_bytes_;
  Buffer buffer_;
  uint64_t offset_ = 0;
  size_t used_bytes_ = 0;
};

/// One thread's writers of the tensors of one table.
class TableWriter {
 public:
  TableWriter(const ExportFiles& files, const ExportLayout& layout, const TensorGroup& group)
      : spec_(group.table->spec), group_(group), type_(find_value_type(group.columns.back().dtype)) {
    for (const TensorGroup::Column& column : group.columns) {
      writers_.emplace_back(files, layout.get_extents(column.key), &column == &group.columns.back() ? kMiB : 64 * kKiB);
    }
  }

  /// `row_index` counts the rows of the table in the export.
  void write_row(uint64_t row_index, uint64_t id, std::span<const float> values) {
    if (!group_.row_count) return write_block(id, values);
    CHAINPS_CHECK(type_.has_value());
    const size_t row_bytes = values.size() * group_.columns.back().element_bytes;
    const auto scale = encode_row(*type_, values, writers_.back().reserve_bytes(row_index * row_bytes, row_bytes));
    if (!scale) {
      throw_error(StatusCode::kInvalidArgument, "row {} of table {:?} is too large for float16; use --dtype bfloat16",
                  id, spec_.name);
    }
    writers_.front().write_element(row_index, id);
    if (type_ == ValueType::kInt8) writers_[1].write_element(row_index, *scale);
  }

  void flush_bytes() {
    for (TensorWriter& writer : writers_) writer.flush_bytes();
  }

 private:
  void write_block(uint64_t id, std::span<const float> block) {
    const uint64_t element_count = count_tensor_bytes(spec_.tensor_shape, 1);
    if (id > (element_count - 1) / block.size()) return;
    const uint64_t first_index = id * block.size();
    block = block.first(std::min(block.size(), element_count - first_index));
    if (type_) {
      encode_row(*type_, block, writers_.front().reserve_bytes(first_index * sizeof(float), block.size_bytes()));
      return;
    }
    for (size_t index = 0; index < block.size(); ++index) {
      const auto word = static_cast<uint16_t>(std::fmin(std::fmax(block[index], 0.0F), float{UINT16_MAX}));
      writers_.front().write_element(first_index + index, word);
    }
  }

  const TableSpec& spec_;
  const TensorGroup& group_;
  std::optional<ValueType> type_;  // nullopt for an integer tensor.
  std::vector<TensorWriter> writers_;
};

class CheckpointRows final : public RowSource {
 public:
  explicit CheckpointRows(const CheckpointDirectory& checkpoint)
      : checkpoint_(checkpoint), readers_(checkpoint.get_manifest().ranges.size()) {}

  [[nodiscard]] ExportPlan get_plan() const override {
    return ExportPlan::describe_checkpoint(checkpoint_.get_manifest(), {});
  }

  void scan_range(size_t range_index, const CountSink& count_sink, const DeletionSink& /*deletion_sink*/) override {
    readers_[range_index] = std::make_unique<RangeReader>(checkpoint_.open_range(range_index));
    readers_[range_index]->read_records([&](const TableRecord& table, ImportLayout layout, auto records) {
      if (layout != ImportLayout::kPushCounters)
        count_sink(table, records.size() / get_record_bytes(table.spec, layout));
    });
  }

  void read_range(size_t range_index, const RecordSink& sink) override {
    std::exchange(readers_[range_index], nullptr)->read_rows(sink);
  }

 private:
  const CheckpointDirectory& checkpoint_;
  std::vector<std::unique_ptr<RangeReader>> readers_;  // Opening one reads its whole file, so both passes share it.
};

/// Reads each range twice: the first pass counts its rows, which gives it its own part of each tensor to write.
class Exporter {
 public:
  Exporter(RowSource& source, const std::string& output_location, const ExportOptions& options)
      : plan_(source.get_plan()), source_(source), options_(options), files_(output_location) {
    for (const TableRecord& table : plan_.tables) {
      if (!options.selection.contains_table(table.spec)) continue;
      group_indexes_[table.id] = groups_.size();
      groups_.push_back(define_group(table));
    }
    row_indexes_.assign(plan_.range_count, std::vector<uint64_t>(groups_.size()));
    deleted_ids_.resize(groups_.size());
  }

  ExportSummary run_export() {
    const ExportOrigin& origin = plan_.origin;
    std::ignore = ExportLayout(groups_, origin, options_.max_shard_bytes);  // Refuses bad options before any read.
    ExportSummary summary;
    run_pass("Verified", [this](size_t range_index) { count_rows(range_index); });
    for (size_t index = 0; index < groups_.size(); ++index) {
      uint64_t row_count = 0;
      for (std::vector<uint64_t>& range : row_indexes_) row_count += std::exchange(range[index], row_count);
      if (groups_[index].row_count) groups_[index].row_count = row_count;
      summary.row_count += row_count;
    }
    for (size_t index = 0; index < deleted_ids_.size() && is_delta(); ++index) {
      const std::string key = groups_[index].table->spec.name + kDeletedIdsSuffix;
      groups_.push_back({{{key, "I64", sizeof(int64_t)}}, deleted_ids_[index].size()});
    }
    const ExportLayout layout(groups_, origin, options_.max_shard_bytes);
    files_.create_files(layout);
    for (size_t index = 0; index < deleted_ids_.size() && is_delta(); ++index) {
      std::ranges::sort(deleted_ids_[index]);
      files_.write_bytes(layout.get_extents(groups_[index].table->spec.name + kDeletedIdsSuffix), 0,
                         std::as_bytes(std::span(deleted_ids_[index])));
      summary.deleted_id_count += deleted_ids_[index].size();
    }
    for (const TensorGroup& group : groups_) {
      if (!group.row_count) write_initial_blocks(layout, group);
      for (const TensorGroup::Column& column : group.columns) {
        summary.byte_count += group.row_count.value_or(1) * column.get_row_bytes();
      }
    }
    run_pass("Converted", [&](size_t range_index) { write_range(layout, range_index); });
    if (options_.hashes_files) summary.content_hash = files_.hash_files();
    summary.path = files_.publish_files();
    return summary;
  }

 private:
  [[nodiscard]] bool is_delta() const { return plan_.origin.parent != CheckpointId{}; }

  /// The values are the last column.
  [[nodiscard]] TensorGroup define_group(const TableRecord& table) const {
    const TableSpec& spec = table.spec;
    if (is_integer_tensor(spec) && !is_delta()) {
      return {{{spec.name, "I64", sizeof(int64_t), {spec.tensor_shape.begin(), spec.tensor_shape.end() - 1}}},
              std::nullopt,
              &table};
    }
    if (!spec.tensor_shape.empty() && !is_delta())
      return {{{spec.name, "F32", sizeof(float), spec.tensor_shape}}, std::nullopt, &table};
    const bool is_exact = is_system_table(spec.name) || !spec.tensor_shape.empty();
    const ValueType type = is_exact ? ValueType::kFloat32 : options_.value_type;
    TensorGroup group{{{spec.name + kIdsSuffix, "I64", sizeof(int64_t)}}, 0, &table};
    if (type == ValueType::kInt8) group.columns.push_back({spec.name + kScalesSuffix, "F32", sizeof(float)});
    group.columns.push_back(
        {spec.name + kValuesSuffix, std::string(get_dtype(type)), get_element_bytes(type), {spec.dim}});
    return group;
  }

  void run_pass(std::string_view verb, const std::function<void(size_t range_index)>& process_range) {
    size_t finished_count = 0;
    distribute_indexes(plan_.range_count, plan_.max_thread_count, [&](const IndexSource& take_index) {
      while (const auto range_index = take_index()) {
        process_range(*range_index);
        const std::scoped_lock lock(mutex_);
        ++finished_count;
        const auto now = std::chrono::steady_clock::now();
        if (!options_.report_progress || now < report_time_ + 1s) continue;
        report_time_ = now;
        options_.report_progress(fmt::format("{} {} of {} ranges.", verb, finished_count, plan_.range_count));
      }
    });
  }

  /// Returns a sink that calls `visitor(group_index, rows)` for the selected tables.
  [[nodiscard]] auto select_tables(auto visitor) const {
    return [this, visitor](const TableRecord& table, auto rows) {
      if (options_.stop_token.stop_requested()) throw_error(StatusCode::kCancelled, "the process is stopping");
      if (const auto entry = group_indexes_.find(table.id); entry != group_indexes_.end()) visitor(entry->second, rows);
    };
  }

  void count_rows(size_t range_index) {
    const auto add_count = [&](size_t group_index, uint64_t row_count) {
      row_indexes_[range_index][group_index] += row_count;
    };
    source_.scan_range(range_index, select_tables(add_count), [this](const TableRecord& table, auto ids) {
      const std::scoped_lock lock(mutex_);
      std::ranges::copy(ids, std::back_inserter(deleted_ids_[group_indexes_.at(table.id)]));
    });
  }

  /// A block that was never pushed to has no row.
  void write_initial_blocks(const ExportLayout& layout, const TensorGroup& group) const {
    const TableSpec& spec = group.table->spec;
    const RowInitializer initializer(spec);
    TableWriter writer(files_, layout, group);
    std::vector<float> block(spec.dim);
    for (uint64_t id = 0; id * spec.dim < count_tensor_bytes(spec.tensor_shape, 1); ++id) {
      initializer.fill_values(id, block.data());
      writer.write_row(id, id, block);
    }
    writer.flush_bytes();
  }

  void write_range(const ExportLayout& layout, size_t range_index) {
    std::optional<TableWriter> writer;
    size_t writer_group_index = 0;
    const auto write_records = [&](size_t group_index, std::span<const std::byte> records) {
      if (!writer || writer_group_index != group_index) {
        if (writer) writer->flush_bytes();
        writer.emplace(files_, layout, groups_[writer_group_index = group_index]);
      }
      const TableSpec& spec = groups_[group_index].table->spec;
      uint64_t& row_index = row_indexes_[range_index][group_index];
      for_each_record(get_record_bytes(spec), records, [&](uint64_t id, std::span<const std::byte> record) {
        writer->write_row(row_index++, id, {reinterpret_cast<const float*>(record.data() + sizeof(id)), spec.dim});
      });
    };
    source_.read_range(range_index, select_tables(write_records));
    if (writer) writer->flush_bytes();
  }

  const ExportPlan plan_;
  RowSource& source_;
  const ExportOptions& options_;
  ExportFiles files_;
  std::vector<TensorGroup> groups_;
  std::map<TableId, size_t> group_indexes_;
  /// By range and group: at first the number of rows, and in the second pass the index of the next row.
  std::vector<std::vector<uint64_t>> row_indexes_;
  std::mutex mutex_;                                // Guards the following.
  std::vector<std::vector<uint64_t>> deleted_ids_;  // By group.
  std::chrono::steady_clock::time_point report_time_ = std::chrono::steady_clock::now();
};

}  // namespace

ExportPlan ExportPlan::describe_checkpoint(const Manifest& manifest, CheckpointId parent) {
  return {{manifest.id, parent, manifest.unix_time_s},
          manifest.tables,
          manifest.ranges.size(),
          CheckpointDirectory::kMaxThreadCount};
}

ExportSummary export_checkpoint(const CheckpointDirectory& checkpoint, const std::string& output_location,
                                const ExportOptions& options) {
  CheckpointRows rows(checkpoint);
  return export_rows(rows, output_location, options);
}

ExportSummary export_rows(RowSource& source, const std::string& output_location, const ExportOptions& options) {
  return Exporter(source, output_location, options).run_export();
}

}  // namespace chainps
