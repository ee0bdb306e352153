#include "safetensors/tensor_reader.h"

#include <nlohmann/json.hpp>

#include <cstring>
#include <set>

#include "base/bounded_json.h"
#include "base/check.h"
#include "base/containers.h"
#include "safetensors/row_encoding.h"

namespace chainps {
namespace {

template <class Element, class Converter>
void convert_elements(const Buffer& bytes, std::span<float> output, Converter converter) {
  std::ranges::transform(std::span(reinterpret_cast<const Element*>(bytes.data()), output.size()), output.begin(),
                         converter);
}

std::string find_model_file(const std::string& location) {
  const bool is_file = !is_object_location(location) && !std::filesystem::is_directory(location);
  const std::vector<std::string> names = is_file ? std::vector<std::string>{} : list_location(location);
  if (is_file || (is_object_location(location) && names.empty())) return location;
  const bool has_index = contains_value(names, kIndexFileName);
  if (has_index && contains_value(names, kModelFileName)) {
    throw_error(StatusCode::kInvalidArgument, "{} has both {} and an index; name one of them", location,
                kModelFileName);
  }
  return join_location(location, has_index ? kIndexFileName : kModelFileName);
}

}  // namespace

TensorReader::TensorReader(const std::string& location) : location_(find_model_file(resolve_location(location))) {
  location_.ends_with(".json") ? add_indexed_files() : add_file(location_);
  for (const auto& [key, part_count] : header_.part_counts) join_parts(key, part_count);
  for (const TableSpec& spec : header_.tables) attach_scales(spec);
}

void TensorReader::add_file(const std::string& location) {
  const RandomAccessFile& file = files_.emplace_back(location);
  uint64_t data_offset = 0;
  SafetensorsHeader header = SafetensorsHeader::read(file, data_offset);
  if (files_.size() > 1 && header.origin != header_.origin) {
    throw_error(StatusCode::kInvalidArgument, "{} and {} belong to different exports", files_.front().get_location(),
                location);
  }
  for (const auto& [key, tensor] : header.tensors) {
    const auto [begin, end] = tensor.data_offsets;
    const Extent extent{&file, data_offset + begin, end - begin};
    if (const auto [entry, is_new] = extents_.emplace(key, std::vector{extent}); !is_new) {
      throw_error(StatusCode::kInvalidArgument, "tensor {:?} is in both {} and {}", key,
                  entry->second[0].file->get_location(), location);
    }
  }
  header_.tensors.merge(header.tensors);
  header_.aliases.merge(header.aliases);
  header_.tables.insert(header_.tables.end(), header.tables.begin(), header.tables.end());
  header_.origin = header.origin;
  header_.table_ids.merge(header.table_ids);
  header_.part_counts.merge(header.part_counts);
  header_.is_export |= header.is_export;
}

void TensorReader::add_indexed_files() {
  const auto reject_index = [&](std::string_view reason) {
    throw_error(StatusCode::kInvalidArgument, "{} is not a valid safetensors index: {}", location_, reason);
  };
  std::map<std::string, std::string> weight_map;
  const RandomAccessFile index(location_);
  constexpr uint64_t kMaxIndexBytes = 256 * kMiB;
  if (index.get_size() > kMaxIndexBytes)
    reject_index(fmt::format("it has {} bytes, expected at most {}", index.get_size(), kMaxIndexBytes));
  const Buffer content = index.read_range(0, index.get_size());
  try {
    parse_bounded_json(std::string_view(reinterpret_cast<const char*>(content.data()), content.size()))
        .at("weight_map")
        .get_to(weight_map);
  } catch (const nlohmann::json::exception& error) {
    reject_index(error.what());
  }
  std::set<std::string> locations;
  for (const auto& [key, file_name] : weight_map) {
    const std::filesystem::path relative_path = std::filesystem::path(file_name).lexically_normal();
    if (relative_path.empty() || relative_path.is_absolute() || *relative_path.begin() == "..") {
      reject_index(fmt::format("the file {:?} of tensor {:?} is not in its directory", file_name, key));
    }
    const std::string location = join_location(location_.substr(0, location_.rfind('/')), relative_path.native());
    if (locations.insert(location).second) add_file(location);
    if (const auto entry = extents_.find(key);
        entry == extents_.end() || entry->second[0].file->get_location() != location) {
      reject_index(fmt::format("{:?} has no tensor {:?}", file_name, key));
    }
  }
  for (const auto& [key, extents] : extents_) {
    if (weight_map.contains(key)) continue;
    reject_index(fmt::format("it omits tensor {:?} of {}", key, extents[0].file->get_location()));
  }
}

void TensorReader::join_parts(const std::string& key, uint64_t part_count) {
  const auto require_condition = [&](bool is_valid) {
    if (is_valid) return;
    throw_error(StatusCode::kInvalidArgument, "{} lacks {} matching parts of tensor {:?}; name the index of the shards",
                location_, part_count, key);
  };
  require_condition(part_count > 0 && !extents_.contains(key));
  TensorEntry tensor;
  for (uint64_t index = 0; index < part_count; ++index) {
    auto node = header_.tensors.extract(get_part_key(key, index));
    require_condition(node && !node.mapped().shape.empty());
    TensorEntry& part = node.mapped();
    const uint64_t row_count = std::exchange(part.shape[0], index == 0 ? 0 : tensor.shape[0]);
    if (index == 0) tensor = {part.dtype, part.shape};
    require_condition(part.dtype == tensor.dtype && part.shape == tensor.shape);
    tensor.shape[0] += row_count;
    tensor.data_offsets.second += part.data_offsets.second - part.data_offsets.first;
    std::ranges::copy(extents_.extract(node.key()).mapped(), std::back_inserter(extents_[key]));
  }
  header_.tensors.emplace(key, std::move(tensor));
}

void TensorReader::attach_scales(const TableSpec& spec) {
  const auto values = header_.tensors.find(spec.name + kValuesSuffix);
  if (!spec.tensor_shape.empty() || values == header_.tensors.end() || values->second.dtype != "I8") return;
  const std::vector<uint64_t>& shape = values->second.shape;
  const auto scales = header_.tensors.extract(spec.name + kScalesSuffix);
  if (!scales || shape.size() != 2 || shape[1] == 0 || scales.mapped().shape != std::vector{shape[0]} ||
      scales.mapped().dtype != "F32" || !has_element_size(scales.mapped(), sizeof(float))) {
    throw_error(StatusCode::kInvalidArgument, "{}: the int8 table {:?} needs one float32 scale per row", location_,
                spec.name);
  }
  scale_keys_[values->first] = scales.key();
}

uint64_t TensorReader::hash_files(const std::function<void()>& before_read) const {
  uint64_t hash = 0;
  for (const RandomAccessFile& file : files_) hash += hash_file(file.get_location(), before_read);
  return hash;
}

size_t TensorReader::get_value_bytes(const std::string& key) const {
  const std::string& dtype = header_.tensors.at(key).dtype;
  if (dtype == "F64") return sizeof(double);
  const std::optional<ValueType> type = find_value_type(dtype);
  return type && (type != ValueType::kInt8 || scale_keys_.contains(key)) ? get_element_bytes(*type) : 0;
}

Buffer TensorReader::read_bytes(const std::string& key, uint64_t offset, size_t byte_count) const {
  Buffer result;
  size_t read_byte_count = 0;
  for (const Extent& extent : extents_.at(key)) {
    const uint64_t skipped_bytes = std::min(offset, extent.byte_count);
    const size_t part_bytes = std::min(byte_count - read_byte_count, extent.byte_count - skipped_bytes);
    offset -= skipped_bytes;
    if (part_bytes == 0) continue;
    Buffer part = extent.file->read_range(extent.file_offset + skipped_bytes, part_bytes);
    if (part.size() < part_bytes) throw_error(StatusCode::kDataLoss, "{} was truncated", extent.file->get_location());
    if (part_bytes == byte_count) return part;
    if (result.empty()) result = Buffer::allocate(byte_count);
    std::memcpy(result.data() + std::exchange(read_byte_count, read_byte_count + part_bytes), part.data(), part_bytes);
  }
  CHAINPS_CHECK(read_byte_count == byte_count);
  return result;
}

void TensorReader::read_scales(const std::string& key, uint64_t first_row_index, std::span<float> output) const {
  const Buffer bytes = read_bytes(scale_keys_.at(key), first_row_index * sizeof(float), output.size_bytes());
  std::ranges::copy(bytes.get_bytes(), std::as_writable_bytes(output).begin());
}

void TensorReader::read_ids(const std::string& key, uint64_t first_index, std::span<uint64_t> output) const {
  const Buffer bytes = read_bytes(key, first_index * sizeof(uint64_t), output.size_bytes());
  std::ranges::copy(bytes.get_bytes(), std::as_writable_bytes(output).begin());
}

void TensorReader::read_values(const std::string& key, uint64_t first_index, std::span<float> output) const {
  const TensorEntry& tensor = header_.tensors.at(key);
  const size_t value_bytes = tensor.dtype == "I64" ? sizeof(uint16_t) : get_value_bytes(key);
  CHAINPS_CHECK(value_bytes > 0);
  const Buffer bytes = read_bytes(key, first_index * value_bytes, output.size() * value_bytes);
  const std::optional<ValueType> type = find_value_type(tensor.dtype);
  if (tensor.dtype == "F64") {
    convert_elements<double>(bytes, output, [](double value) { return static_cast<float>(value); });
  } else if (!type) {
    convert_elements<uint16_t>(bytes, output, [](uint16_t word) { return static_cast<float>(word); });
  } else if (type != ValueType::kInt8) {
    decode_row(*type, bytes.data(), 1, output);
  } else {
    const uint64_t dim = tensor.shape[1];
    CHAINPS_CHECK(first_index % dim == 0 && output.size() % dim == 0);
    std::vector<float> scales(output.size() / dim);
    read_scales(key, first_index / dim, scales);
    for (size_t index = 0; index < scales.size(); ++index) {
      decode_row(*type, bytes.data() + index * dim, scales[index], output.subspan(index * dim, dim));
    }
  }
}

}  // namespace chainps
