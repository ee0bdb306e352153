#include "safetensors/tensor_reader.h"

#include <fcntl.h>
#include <nlohmann/json.hpp>

#include <bit>
#include <cstring>
#include <set>

#include "base/bfloat16.h"
#include "base/check.h"

namespace chainps {
namespace {

float decode_float16(uint16_t bits) {
  constexpr uint32_t kExponentMask = 0x7c00;
  constexpr uint32_t kFloat32ExponentMask = 0x7f80'0000;
  const uint32_t shifted_bits = (bits & 0x8000U) << 16 | (bits & 0x7fffU) << 13;
  if ((bits & kExponentMask) == kExponentMask) return std::bit_cast<float>(shifted_bits | kFloat32ExponentMask);
  return std::bit_cast<float>(shifted_bits) * 0x1p112F;  // Corrects the exponent's bias, for subnormal values too.
}

template <class Element, class Converter>
void convert_elements(const Buffer& bytes, std::span<float> output, Converter converter) {
  std::ranges::transform(std::span(reinterpret_cast<const Element*>(bytes.data()), output.size()), output.begin(),
                         converter);
}

std::filesystem::path find_model_file(const std::filesystem::path& path) {
  if (!is_directory(path)) return path;
  const std::filesystem::path index_path = path / fmt::format("{}.index.json", kModelFileName);
  if (exists(index_path) && exists(path / kModelFileName)) {
    throw_error(StatusCode::kInvalidArgument, "{} has both {} and an index; name one of them", path.native(),
                kModelFileName);
  }
  return exists(index_path) ? index_path : path / kModelFileName;
}

}  // namespace

size_t get_value_bytes(std::string_view dtype) {
  if (dtype == "F64") return sizeof(double);
  if (dtype == "F32") return sizeof(float);
  return dtype == "F16" || dtype == "BF16" ? sizeof(uint16_t) : 0;
}

TensorReader::TensorReader(const std::filesystem::path& path) : path_(find_model_file(path)) {
  path_.extension() == ".json" ? add_indexed_files() : add_file(path_);
}

void TensorReader::add_file(const std::filesystem::path& path) {
  File& file = files_.emplace_back(File{path, open_file(path, O_RDONLY)});
  SafetensorsHeader header = SafetensorsHeader::read(file.descriptor, path, file.data_offset);
  for (const auto& [key, tensor] : header.tensors) {
    if (const auto [entry, is_new] = files_by_key_.emplace(key, &file); !is_new) {
      throw_error(StatusCode::kInvalidArgument, "tensor {:?} is in both {} and {}", key, entry->second->path.native(),
                  path.native());
    }
  }
  header_.tensors.merge(header.tensors);
  header_.aliases.merge(header.aliases);
  header_.tables.insert(header_.tables.end(), header.tables.begin(), header.tables.end());
  header_.is_export |= header.is_export;
}

void TensorReader::add_indexed_files() {
  const auto reject_index = [&](std::string_view reason) {
    throw_error(StatusCode::kInvalidArgument, "{} is not a valid safetensors index: {}", path_.native(), reason);
  };
  std::map<std::string, std::string> weight_map;
  try {
    nlohmann::json::parse(read_file(path_)).at("weight_map").get_to(weight_map);
  } catch (const nlohmann::json::exception& error) {
    reject_index(error.what());
  }
  std::set<std::filesystem::path> paths;
  for (const auto& [key, file_name] : weight_map) {
    const std::filesystem::path relative_path = std::filesystem::path(file_name).lexically_normal();
    if (relative_path.empty() || relative_path.is_absolute() || *relative_path.begin() == "..") {
      reject_index(fmt::format("the file {:?} of tensor {:?} is not in its directory", file_name, key));
    }
    const std::filesystem::path path = path_.parent_path() / relative_path;
    if (paths.insert(path).second) add_file(path);
    if (const auto entry = files_by_key_.find(key); entry == files_by_key_.end() || entry->second->path != path) {
      reject_index(fmt::format("{:?} has no tensor {:?}", file_name, key));
    }
  }
  for (const auto& [key, file] : files_by_key_) {
    if (!weight_map.contains(key)) reject_index(fmt::format("it omits tensor {:?} of {}", key, file->path.native()));
  }
}

Buffer TensorReader::read_bytes(const std::string& key, uint64_t offset, size_t byte_count) const {
  const File& file = *files_by_key_.at(key);
  const auto [begin, end] = header_.tensors.at(key).data_offsets;
  CHAINPS_CHECK(offset + byte_count <= end - begin);
  Buffer bytes = read_file_range(file.descriptor, file.path, file.data_offset + begin + offset, byte_count);
  if (bytes.size() < byte_count) throw_error(StatusCode::kDataLoss, "{} was truncated", file.path.native());
  return bytes;
}

void TensorReader::read_ids(const std::string& key, uint64_t first_index, std::span<uint64_t> output) const {
  const Buffer bytes = read_bytes(key, first_index * sizeof(uint64_t), output.size_bytes());
  std::memcpy(output.data(), bytes.data(), bytes.size());
}

void TensorReader::read_values(const std::string& key, uint64_t first_index, std::span<float> output) const {
  const std::string& dtype = header_.tensors.at(key).dtype;
  const size_t value_bytes = dtype == "I64" ? sizeof(uint16_t) : get_value_bytes(dtype);
  CHAINPS_CHECK(value_bytes > 0);
  const Buffer bytes = read_bytes(key, first_index * value_bytes, output.size() * value_bytes);
  if (dtype == "F64") {
    convert_elements<double>(bytes, output, [](double value) { return static_cast<float>(value); });
  } else if (dtype == "F32") {
    convert_elements<float>(bytes, output, std::identity());
  } else if (dtype == "I64") {
    convert_elements<uint16_t>(bytes, output, [](uint16_t word) { return static_cast<float>(word); });
  } else if (dtype == "F16") {
    convert_elements<uint16_t>(bytes, output, decode_float16);
  } else {
    convert_elements<Bfloat16>(bytes, output, [](Bfloat16 value) { return decode_bfloat16(value); });
  }
}

}  // namespace chainps
