#include "serving/exported_table.h"

#include <numeric>

namespace chainps {

ExportedTable::ExportedTable(const TensorReader& reader, const TableSpec& spec) : reader_(reader), spec_(spec) {
  if (const Status status = validate_table_spec(spec); !status.is_ok()) reject_table(status.message);
  is_whole_tensor() ? check_whole_tensor() : check_rows();
}

void ExportedTable::check_rows() {
  const std::string values_key = spec_.name + kValuesSuffix;
  row_count_ = count_ids(spec_.name + kIdsSuffix);
  const std::optional<ValueType> type = find_value_type(get_tensor(values_key).dtype);
  if (!type || reader_.get_value_bytes(values_key) == 0) reject_table("the dtype of its values is unsupported");
  type_ = *type;
  check_shape(values_key, {row_count_, spec_.dim}, get_element_bytes(type_));
}

void ExportedTable::check_whole_tensor() {
  const std::string& dtype = get_tensor(spec_.name).dtype;
  std::vector<uint64_t> shape = spec_.tensor_shape;
  const bool is_integer = dtype == "I64" && is_integer_tensor(spec_);
  if (is_integer) shape.pop_back();
  if (!is_integer && dtype != "F32") reject_table("the dtype of its values is unsupported");
  check_shape(spec_.name, shape, is_integer ? sizeof(int64_t) : sizeof(float));
  row_count_ = (count_tensor_bytes(spec_.tensor_shape, 1) + spec_.dim - 1) / spec_.dim;
}

void ExportedTable::read_ids(uint64_t first_index, std::span<uint64_t> output) const {
  is_whole_tensor() ? std::iota(output.begin(), output.end(), first_index)
                    : reader_.read_ids(spec_.name + kIdsSuffix, first_index, output);
}

ExportedTable::Values ExportedTable::read_values(uint64_t first_index, size_t row_count) const {
  if (is_whole_tensor()) {
    std::vector<float> values(row_count * spec_.dim);
    const uint64_t remaining_count = count_tensor_bytes(spec_.tensor_shape, 1) - first_index * spec_.dim;
    reader_.read_values(spec_.name, first_index * spec_.dim,
                        std::span(values).first(std::min(values.size(), remaining_count)));
    return {Buffer::copy_from(std::as_bytes(std::span(values)))};
  }
  const std::string key = spec_.name + kValuesSuffix;
  Values values{reader_.read_bytes(key, first_index * get_row_bytes(), row_count * get_row_bytes()),
                std::vector<float>(type_ == ValueType::kInt8 ? row_count : 0)};
  if (!values.scales.empty()) reader_.read_scales(key, first_index, values.scales);
  return values;
}

std::vector<uint64_t> ExportedTable::read_deleted_ids() const {
  if (!is_delta()) return {};
  std::vector<uint64_t> ids(count_ids(spec_.name + kDeletedIdsSuffix));
  reader_.read_ids(spec_.name + kDeletedIdsSuffix, 0, ids);
  return ids;
}

uint64_t ExportedTable::count_ids(const std::string& key) const {
  const TensorEntry& tensor = get_tensor(key);
  if (tensor.dtype != "I64" || tensor.shape.size() != 1) reject_table(fmt::format("{:?} is no vector of int64", key));
  check_shape(key, tensor.shape, sizeof(int64_t));
  return tensor.shape[0];
}

const TensorEntry& ExportedTable::get_tensor(const std::string& key) const {
  const auto entry = reader_.get_header().tensors.find(key);
  if (entry == reader_.get_header().tensors.end()) reject_table(fmt::format("the tensor {:?} is missing", key));
  return entry->second;
}

void ExportedTable::check_shape(const std::string& key, const std::vector<uint64_t>& shape,
                                size_t element_bytes) const {
  if (get_tensor(key).shape == shape && has_element_size(get_tensor(key), element_bytes)) return;
  reject_table(fmt::format("the tensor {:?} has another shape or size", key));
}

void ExportedTable::reject_table(std::string_view reason) const {
  throw_error(StatusCode::kInvalidArgument, "{}: table {:?} is invalid: {}", reader_.get_location(), spec_.name,
              reason);
}

}  // namespace chainps
