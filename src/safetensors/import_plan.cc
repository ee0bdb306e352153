#include "safetensors/import_plan.h"

#include <fmt/ranges.h>

#include <numeric>

#include "base/containers.h"
#include "client/arguments.h"
#include "safetensors/table_selection.h"

namespace chainps {
namespace {

bool has_integer_dtype(const TensorEntry& tensor) {
  return tensor.dtype.starts_with('I') || tensor.dtype.starts_with('U') || tensor.dtype == "BOOL";
}

std::vector<uint64_t> get_dense_shape(const TensorEntry& tensor) {
  std::vector<uint64_t> shape = tensor.shape;
  if (tensor.dtype == "I64") shape.push_back(kWordsPerInteger);
  return shape.empty() ? std::vector<uint64_t>{1} : shape;
}

class ImportPlanner {
 public:
  ImportPlanner(const TensorReader& reader, const std::vector<TableSpec>& existing_tables, const ImportOptions& options)
      : reader_(reader), tensors_(reader.get_header().tensors), existing_tables_(existing_tables), options_(options) {}

  ImportPlan build_plan() && {
    if (reader_.get_header().origin.parent != CheckpointId{}) {
      throw_error(StatusCode::kInvalidArgument, "{} is a delta; import a full version", reader_.get_location());
    }
    find_sources();
    if (options_.selections.empty()) add_all_sources();
    for (const std::string& selection : options_.selections) add_selection(selection);
    return std::move(plan_);
  }

 private:
  void find_sources() {
    for (const auto& [key, tensor] : tensors_) {
      const std::string stem = key.substr(0, key.rfind('.'));
      const ImportSource sparse_source{stem, stem + kValuesSuffix, stem + kIdsSuffix};
      const auto ids = tensors_.find(stem + kIdsSuffix);
      const bool has_pair = ids != tensors_.end() && has_integer_dtype(ids->second) &&
                            tensors_.contains(sparse_source.values_key) &&
                            find_element(reader_.get_header().tables, ids->first, &TableSpec::name) == nullptr;
      if (has_pair && key == sparse_source.ids_key) continue;
      const ImportSource source = has_pair && key == sparse_source.values_key ? sparse_source : ImportSource{key, key};
      if (!sources_.emplace(source.name, source).second) {
        reject_tensor(reader_, source.name, "has the name of a sparse table in the same file");
      }
    }
    for (const auto& [name, key] : reader_.get_header().aliases) {
      if (sources_.contains(key)) sources_.try_emplace(name, ImportSource{name, key});
    }
  }

  void add_all_sources() {
    for (const auto& [name, source] : sources_) {
      if (const std::optional<std::string> reason = find_skip_reason(source)) {
        plan_.skipped_tensors.push_back({name, *reason});
      } else {
        add_import(source, name);
      }
    }
    if (!plan_.imports.empty() || reader_.get_header().is_export) return;
    throw_error(StatusCode::kInvalidArgument,
                "{} has no floating-point value to import; its {} tensors are integer or empty", reader_.get_location(),
                tensors_.size());
  }

  /// State dicts have counters and placeholders. A tensor that is evidently meant for a table is never skipped.
  [[nodiscard]] std::optional<std::string> find_skip_reason(const ImportSource& source) const {
    const TensorEntry& values = tensors_.at(source.values_key);
    if (find_job_name(source.name)) return "a job's state refers to the steps of its workers";
    if (source.ids_key || find_element(existing_tables_, source.name, &TableSpec::name) != nullptr ||
        has_integer_table(source, source.name)) {
      return std::nullopt;
    }
    if (source.name != source.values_key) return fmt::format("it is tied to {:?}, and has no table", source.values_key);
    if (has_integer_dtype(values)) return fmt::format("its dtype is {:?}", values.dtype);
    if (count_tensor_bytes(values.shape, 1) == 0) return "it has no elements";
    return std::nullopt;
  }

  /// Whether `source` has 64-bit integers, and the table exists or is exported as an integer tensor.
  [[nodiscard]] bool has_integer_table(const ImportSource& source, const std::string& table_name) const {
    const TableSpec* spec = find_element(existing_tables_, table_name, &TableSpec::name);
    if (spec == nullptr) spec = find_element(reader_.get_header().tables, source.name, &TableSpec::name);
    return tensors_.at(source.values_key).dtype == "I64" && spec != nullptr && is_integer_tensor(*spec);
  }

  /// Both KEY and TABLE may contain '=', so KEY is the longest prefix that names a tensor.
  void add_selection(const std::string& selection) {
    for (std::string key = selection;; key.resize(key.rfind('='))) {
      if (const auto source = sources_.find(key); source != sources_.end()) {
        return add_import(source->second, key == selection ? key : selection.substr(key.size() + 1));
      }
      if (!contains_value(key, '=')) {
        throw_error(StatusCode::kNotFound, "{} has no tensor {:?}", reader_.get_location(), key);
      }
    }
  }

  void add_import(const ImportSource& source, const std::string& table_name) {
    if (const auto [entry, is_new] = source_names_by_table_.emplace(table_name, source.name); !is_new) {
      if (entry->second == source.name) return;
      reject_tensor(reader_, source.name,
                    fmt::format("would overwrite tensor {:?} in table {:?}", entry->second, table_name));
    }
    check_source(source, has_integer_table(source, table_name));
    const TableSpec* existing_spec = find_element(existing_tables_, table_name, &TableSpec::name);
    const TableSpec spec = existing_spec != nullptr ? *existing_spec : define_table(source, table_name);
    if (const Status status = validate_table_spec(spec); !status.is_ok()) {
      reject_tensor(reader_, source.name, fmt::format("cannot become table {:?}: {}", table_name, status.message));
    }
    check_shape(source, spec);
    plan_.imports.push_back({source, spec, existing_spec == nullptr,
                             count_tensor_bytes(get_dense_shape(tensors_.at(source.values_key)), 1)});
  }

  void check_source(const ImportSource& source, bool is_integer) const {
    const TensorEntry& values = tensors_.at(source.values_key);
    const size_t element_bytes = is_integer ? sizeof(int64_t) : reader_.get_value_bytes(source.values_key);
    if (element_bytes == 0) {
      reject_tensor(reader_, source.values_key,
                    fmt::format("has dtype {:?}; expected F64, F32, F16 or BF16", values.dtype));
    }
    if (!has_element_size(values, element_bytes)) {
      reject_tensor(reader_, source.values_key, "has data_offsets that contradict its shape");
    }
    if (!source.ids_key) return;
    const TensorEntry& ids = tensors_.at(*source.ids_key);
    if (!ids.dtype.ends_with("64") || !has_element_size(ids, sizeof(uint64_t)) || values.shape.size() != 2 ||
        ids.shape != std::vector{values.shape[0]}) {
      reject_tensor(reader_, source.name, "needs a matrix of values and one 64-bit id per row");
    }
  }

  [[nodiscard]] TableSpec define_table(const ImportSource& source, const std::string& name) const {
    if (const TableSpec* exported_spec = find_element(reader_.get_header().tables, source.name, &TableSpec::name)) {
      TableSpec spec = *exported_spec;
      spec.name = name;
      spec.optimizer = options_.optimizer.value_or(spec.optimizer);
      return spec;
    }
    if (!options_.optimizer) {
      reject_tensor(reader_, source.name,
                    fmt::format("has no table {:?}: create it, or pass --optimizer and --learning-rate", name));
    }
    const std::vector<uint64_t> shape = get_dense_shape(tensors_.at(source.values_key));
    if (shape.size() == 2 && shape[1] <= kMaxDim) return {name, static_cast<uint32_t>(shape[1]), *options_.optimizer};
    return {.name = name, .dim = select_block_size(shape), .optimizer = *options_.optimizer, .tensor_shape = shape};
  }

  void check_shape(const ImportSource& source, const TableSpec& spec) const {
    const TensorEntry& values = tensors_.at(source.values_key);
    if (spec.tensor_shape.empty()) {
      if (values.shape.size() == 2 && values.shape[1] == spec.dim) return;
      reject_tensor(reader_, source.name,
                    fmt::format("has shape {}, but table {:?} has dim {}", values.shape, spec.name, spec.dim));
    }
    if (!source.ids_key && get_dense_shape(values) == spec.tensor_shape) return;
    reject_tensor(reader_, source.name,
                  fmt::format("has shape {}{}, but {:?} is a dense tensor of shape {}", values.shape,
                              source.ids_key ? " and ids" : "", spec.name, spec.tensor_shape));
  }

  const TensorReader& reader_;
  const std::map<std::string, TensorEntry>& tensors_;
  const std::vector<TableSpec>& existing_tables_;
  const ImportOptions& options_;
  std::map<std::string, ImportSource> sources_;
  std::map<std::string, std::string> source_names_by_table_;
  ImportPlan plan_;
};

}  // namespace

std::vector<uint64_t> TableImport::read_ids(const TensorReader& reader, uint64_t first_row_index,
                                            uint64_t max_row_count) const {
  std::vector<uint64_t> ids(std::min(max_row_count, get_row_count() - first_row_index));
  std::iota(ids.begin(), ids.end(), first_row_index);
  if (source.ids_key) reader.read_ids(*source.ids_key, first_row_index, ids);
  return ids;
}

ImportPlan plan_import(const TensorReader& reader, const std::vector<TableSpec>& existing_tables,
                       const ImportOptions& options) {
  return ImportPlanner(reader, existing_tables, options).build_plan();
}

void reject_tensor(const TensorReader& reader, std::string_view key, std::string_view reason) {
  throw_error(StatusCode::kInvalidArgument, "{}: tensor {:?} {}", reader.get_location(), key, reason);
}

}  // namespace chainps
