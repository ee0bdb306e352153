#include "safetensors/header.h"

#include <nlohmann/json.hpp>

#include <optional>

#include "base/bounded_json.h"
#include "base/error.h"
#include "wire/frame.h"

namespace chainps {
namespace {

constexpr const char* kTablesKey = "chainps.tables";
constexpr const char* kExportKey = "chainps.export";
constexpr uint64_t kMaxHeaderBytes = 100'000'000;  // The format's limit.

/// The tensors must cover the data exactly once. The format has no checksum, so only this reveals shifted data.
std::optional<std::string> find_layout_error(const SafetensorsHeader& header, uint64_t data_bytes) {
  std::multimap<std::pair<uint64_t, uint64_t>, std::string_view> keys_by_offsets;
  for (const auto& [key, tensor] : header.tensors) keys_by_offsets.emplace(tensor.data_offsets, key);
  uint64_t covered_bytes = 0;
  for (const auto& [offsets, key] : keys_by_offsets) {
    const auto [begin, end] = offsets;
    if (begin > end || end > data_bytes) return fmt::format("tensor {:?} is truncated", key);
    if (begin != covered_bytes)
      return fmt::format("tensor {:?} starts at byte {}, expected {}", key, begin, covered_bytes);
    covered_bytes = end;
  }
  if (covered_bytes == data_bytes) return std::nullopt;
  return fmt::format("it has {} bytes of data, but its header declares {}", data_bytes, covered_bytes);
}

[[noreturn]] void reject_file(std::string_view path, std::string_view reason) {
  throw_error(StatusCode::kInvalidArgument, "{} is not a valid safetensors file: {}", path, reason);
}

}  // namespace

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(ExportOrigin, checkpoint, parent, unix_time_s)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(TensorEntry, dtype, shape, data_offsets)

static void to_json(nlohmann::json& json, const RowPolicy& policy) {
  json = {{"min_push_count", policy.min_push_count}, {"on_memory_limit", policy.on_memory_limit}};
  if (policy.ttl_s) json["ttl_s"] = *policy.ttl_s;
  if (policy.max_row_count) json["max_row_count"] = *policy.max_row_count;
}

static void from_json(const nlohmann::json& json, RowPolicy& policy) {
  json.at("min_push_count").get_to(policy.min_push_count);
  json.at("on_memory_limit").get_to(policy.on_memory_limit);
  if (json.contains("ttl_s")) policy.ttl_s = json["ttl_s"].get<double>();
  if (json.contains("max_row_count")) policy.max_row_count = json["max_row_count"].get<uint64_t>();
}

// The exports of 0.3.0 and earlier lack row_policy and the fields from weight_decay.
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(Optimizer, kind, learning_rate, epsilon, initial_accumulator, beta1,
                                                beta2, l1, l2, beta, weight_decay, weight_decay_mode, max_gradient_norm)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Initializer, kind, offset, scale, seed)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(TableSpec, name, dim, optimizer, initializer, tensor_shape, row_policy)

SafetensorsHeader SafetensorsHeader::read(const RandomAccessFile& file, uint64_t& data_offset) {
  const uint64_t file_bytes = file.get_size();
  const Buffer length = file.read_range(0, sizeof(uint64_t));
  if (length.size() < sizeof(uint64_t) ||
      get_header<uint64_t>(length) > std::min(kMaxHeaderBytes, file_bytes - length.size())) {
    reject_file(file.get_location(), "the header's length is out of range");
  }
  const Buffer text = file.read_range(length.size(), get_header<uint64_t>(length));
  data_offset = length.size() + text.size();
  return decode({reinterpret_cast<const char*>(text.data()), text.size()}, file_bytes - data_offset,
                file.get_location());
}

SafetensorsHeader SafetensorsHeader::decode(std::string_view text, uint64_t data_bytes, std::string_view path) {
  SafetensorsHeader header;
  try {
    auto document = parse_bounded_json(text);
    if (const auto& entry = document[kMetadataKey][kExportKey]; !entry.is_null()) {
      const auto fields = parse_bounded_json(entry.get<std::string>());
      fields.at("origin").get_to(header.origin);
      fields.at("table_ids").get_to(header.table_ids);
      fields.at("part_counts").get_to(header.part_counts);
    }
    if (const auto& tables = document[kMetadataKey][kTablesKey]; !tables.is_null()) {
      parse_bounded_json(tables.get<std::string>()).get_to(header.tables);
      header.is_export = true;
    }
    const nlohmann::json metadata = std::move(document[kMetadataKey]);
    document.erase(kMetadataKey);
    document.get_to(header.tensors);
    // The convention of safetensors.torch.save_model.
    for (const auto& [name, key] : metadata.items()) {
      if (key.is_string() && header.tensors.contains(key.get<std::string>())) header.aliases[name] = key;
    }
  } catch (const nlohmann::json::exception& error) {
    reject_file(path, error.what());
  }
  if (const auto error = find_layout_error(header, data_bytes)) reject_file(path, *error);
  return header;
}

std::string SafetensorsHeader::encode() const {
  nlohmann::json document = tensors;
  document[kMetadataKey][kTablesKey] = nlohmann::json(tables).dump();
  document[kMetadataKey][kExportKey] =
      nlohmann::json{{"origin", origin}, {"table_ids", table_ids}, {"part_counts", part_counts}}.dump();
  std::string text = document.dump();
  const uint64_t length = round_up(text.size(), sizeof(uint64_t));
  text.resize(length, ' ');
  return std::string(reinterpret_cast<const char*>(&length), sizeof(length)) + text;
}

bool is_integer_tensor(const TableSpec& spec) {
  constexpr uint64_t kIntegerSeed = 0x696e'7436'34;  // "int64"
  // Releases up to 0.2.0 set no such initializer, so only the counter of batch normalization can be recognized.
  const bool is_batch_counter = spec.tensor_shape.size() == 1 && ("." + spec.name).ends_with(".num_batches_tracked");
  return !spec.tensor_shape.empty() && spec.tensor_shape.back() == kWordsPerInteger &&
         (is_batch_counter || spec.initializer == Initializer::make_uniform(0, 0, kIntegerSeed));
}

bool has_element_size(const TensorEntry& tensor, size_t element_bytes) {
  return count_tensor_bytes(tensor.shape, element_bytes) == tensor.data_offsets.second - tensor.data_offsets.first;
}

uint64_t count_tensor_bytes(const std::vector<uint64_t>& shape, uint64_t element_bytes) {
  uint64_t byte_count = element_bytes;
  for (const uint64_t extent : shape) {
    if (__builtin_mul_overflow(byte_count, extent, &byte_count)) return UINT64_MAX;
  }
  return byte_count;
}

}  // namespace chainps
