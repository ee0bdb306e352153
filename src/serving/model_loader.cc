#include "serving/model_loader.h"

#include <numeric>

#include "checkpoint_tools/directory.h"
#include "os/parallel.h"
#include "safetensors/tensor_reader.h"

namespace chainps {
namespace {

constexpr size_t kMaxLoadThreadCount = 8;
constexpr uint64_t kLoadBatchBytes = kMiB;

void insert_rows(RowMap& table, const RowMap::Batch& batch, std::string_view location,
                 const std::stop_token& stop_token) {
  if (stop_token.stop_requested()) throw_error(StatusCode::kCancelled, "loading {} was interrupted", location);
  if (table.try_insert_rows(batch)) return;
  throw_error(StatusCode::kDataLoss, "{} has an id of table {:?} more than once", location, table.get_spec().name);
}

/// Loads one table of an export.
class TableLoader {
 public:
  TableLoader(const TensorReader& reader, const TableSpec& spec, const std::stop_token& stop_token)
      : reader_(reader), spec_(spec), stop_token_(stop_token) {
    if (const Status status = validate_table_spec(spec); !status.is_ok()) reject_table(status.message);
  }

  std::unique_ptr<RowMap> load_table(TableId id) {
    if (reader_.get_header().origin.parent == CheckpointId{}) {
      return spec_.tensor_shape.empty() ? load_rows(id) : load_tensor(id);
    }
    std::unique_ptr<RowMap> table = load_rows(id);
    std::vector<uint64_t> deleted_ids(count_ids(spec_.name + kDeletedIdsSuffix));
    reader_.read_ids(spec_.name + kDeletedIdsSuffix, 0, deleted_ids);
    table->add_deleted_ids(deleted_ids);
    return table;
  }

 private:
  std::unique_ptr<RowMap> load_rows(TableId id) {
    const std::string ids_key = spec_.name + kIdsSuffix;
    const std::string values_key = spec_.name + kValuesSuffix;
    const uint64_t row_count = count_ids(ids_key);
    const std::optional<ValueType> type = find_value_type(get_tensor(values_key).dtype);
    if (!type || reader_.get_value_bytes(values_key) == 0) reject_table("the dtype of its values is unsupported");
    check_shape(values_key, {row_count, spec_.dim}, get_element_bytes(*type));
    auto table = std::make_unique<RowMap>(id, spec_, *type);
    const size_t row_bytes = spec_.dim * get_element_bytes(*type);
    for_each_batch(row_count, [&](uint64_t first_index, std::span<uint64_t> ids) {
      reader_.read_ids(ids_key, first_index, ids);
      const Buffer elements = reader_.read_bytes(values_key, first_index * row_bytes, ids.size() * row_bytes);
      std::vector<float> scales(type == ValueType::kInt8 ? ids.size() : 0);
      if (!scales.empty()) reader_.read_scales(values_key, first_index, scales);
      insert_rows(*table, {ids, elements.data(), row_bytes, scales}, reader_.get_location(), stop_token_);
    });
    return table;
  }

  std::unique_ptr<RowMap> load_tensor(TableId id) {
    const std::string& dtype = get_tensor(spec_.name).dtype;
    std::vector<uint64_t> shape = spec_.tensor_shape;
    const bool is_integer = dtype == "I64" && is_integer_tensor(spec_);
    if (is_integer) shape.pop_back();
    if (!is_integer && dtype != "F32") reject_table("the dtype of its values is unsupported");
    check_shape(spec_.name, shape, is_integer ? sizeof(int64_t) : sizeof(float));
    auto table = std::make_unique<RowMap>(id, spec_, ValueType::kFloat32);
    const uint64_t element_count = count_tensor_bytes(spec_.tensor_shape, 1);
    for_each_batch((element_count + spec_.dim - 1) / spec_.dim, [&](uint64_t first_id, std::span<uint64_t> ids) {
      std::iota(ids.begin(), ids.end(), first_id);
      std::vector<float> values(ids.size() * spec_.dim);
      const uint64_t first_index = first_id * spec_.dim;
      reader_.read_values(spec_.name, first_index,
                          std::span(values).first(std::min(values.size(), element_count - first_index)));
      insert_rows(*table, {ids, reinterpret_cast<const std::byte*>(values.data()), spec_.dim * sizeof(float)},
                  reader_.get_location(), stop_token_);
    });
    return table;
  }

  /// Each thread takes a contiguous share of the rows, and so its own partitions.
  void for_each_batch(uint64_t row_count, const std::function<void(uint64_t, std::span<uint64_t>)>& load_batch) const {
    const uint64_t batch_row_count = kLoadBatchBytes / sizeof(float) / spec_.dim;
    const auto load_share = [&](size_t thread_index, size_t thread_count) {
      const uint64_t end_index = row_count * (thread_index + 1) / thread_count;
      std::vector<uint64_t> ids;
      for (uint64_t index = row_count * thread_index / thread_count; index < end_index; index += ids.size()) {
        ids.resize(std::min(batch_row_count, end_index - index));
        load_batch(index, ids);
      }
    };
    row_count <= batch_row_count ? load_share(0, 1) : run_in_parallel(kMaxLoadThreadCount, load_share);
  }

  [[nodiscard]] uint64_t count_ids(const std::string& key) const {
    const TensorEntry& tensor = get_tensor(key);
    if (tensor.dtype != "I64" || tensor.shape.size() != 1) reject_table(fmt::format("{:?} is no vector of int64", key));
    check_shape(key, tensor.shape, sizeof(int64_t));
    return tensor.shape[0];
  }

  [[nodiscard]] const TensorEntry& get_tensor(const std::string& key) const {
    const auto entry = reader_.get_header().tensors.find(key);
    if (entry == reader_.get_header().tensors.end()) reject_table(fmt::format("the tensor {:?} is missing", key));
    return entry->second;
  }

  void check_shape(const std::string& key, const std::vector<uint64_t>& shape, size_t element_bytes) const {
    if (get_tensor(key).shape == shape && has_element_size(get_tensor(key), element_bytes)) return;
    reject_table(fmt::format("the tensor {:?} has another shape or size", key));
  }

  [[noreturn]] void reject_table(std::string_view reason) const {
    throw_error(StatusCode::kInvalidArgument, "{}: table {:?} is invalid: {}", reader_.get_location(), spec_.name,
                reason);
  }

  const TensorReader& reader_;
  const TableSpec& spec_;
  const std::stop_token& stop_token_;
};

}  // namespace

Model load_checkpoint(const std::string& location, const TableSelection& selection, const std::stop_token& stop_token) {
  const CheckpointDirectory checkpoint(location);
  const Manifest& manifest = checkpoint.get_manifest();
  Model model{{.checkpoint = manifest.id, .unix_time_s = manifest.unix_time_s}};
  for (const TableRecord& table : manifest.tables) {
    model.source_tables.push_back(table.spec);
    if (!selection.contains_table(table.spec)) continue;
    model.tables[table.spec.name] = std::make_unique<RowMap>(table.id, table.spec, ValueType::kFloat32);
  }
  selection.check_names(model.source_tables, location);
  checkpoint.process_ranges([&](const auto& take_index) {
    std::vector<uint64_t> ids;
    const RecordSink insert_records = [&](const TableRecord& table, std::span<const std::byte> records) {
      const auto entry = model.tables.find(table.spec.name);
      if (entry == model.tables.end()) return;
      const size_t record_bytes = get_record_bytes(table.spec);
      ids.clear();
      for_each_record(record_bytes, records, [&](uint64_t id, auto /*record*/) { ids.push_back(id); });
      insert_rows(*entry->second, {ids, records.data() + sizeof(uint64_t), record_bytes}, location, stop_token);
    };
    while (const auto range_index = take_index()) checkpoint.open_range(*range_index).read_rows(insert_records);
  });
  return model;
}

Model load_export(const std::string& location, const TableSelection& selection, const std::stop_token& stop_token) {
  const TensorReader reader(location);
  const SafetensorsHeader& header = reader.get_header();
  if (!header.is_export) {
    throw_error(StatusCode::kInvalidArgument, "{} defines no tables, because 'chainps export' has not written it",
                reader.get_location());
  }
  Model model{header.origin, header.tables};
  for (const TableSpec& spec : header.tables) {
    if (!selection.contains_table(spec)) continue;
    const auto id = header.table_ids.find(spec.name);
    // The exports of 0.3.0 and earlier have no ids, and the PyTorch modules tell tables apart by them.
    const TableId table_id = id != header.table_ids.end() ? id->second : static_cast<TableId>(model.tables.size() + 1);
    model.tables[spec.name] = TableLoader(reader, spec, stop_token).load_table(table_id);
  }
  return model;
}

}  // namespace chainps
