#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "checkpoint/manifest.h"
#include "storage/storage.h"

// A safetensors file is a 64-bit length, a JSON header of that length, then the tensors' little-endian elements.
namespace chainps {

/// A sparse table is stored as two tensors, whose keys are its name and these suffixes.
inline constexpr const char* kIdsSuffix = ".ids";
inline constexpr const char* kValuesSuffix = ".values";
inline constexpr const char* kScalesSuffix = ".scales";           // A third tensor, if the values are int8.
inline constexpr const char* kDeletedIdsSuffix = ".deleted_ids";  // In a delta.
inline constexpr const char* kMetadataKey = "__metadata__";
inline constexpr const char* kModelFileName = "model.safetensors";
inline constexpr const char* kIndexFileName = "model.safetensors.index.json";

/// A tensor that exceeds a shard is stored as consecutive rows under these keys.
inline std::string get_part_key(std::string_view key, uint64_t part_index) {
  return fmt::format("{}.{}", key, part_index);
}

struct TensorEntry {
  std::string dtype;
  std::vector<uint64_t> shape;
  std::pair<uint64_t, uint64_t> data_offsets;  // Of its first byte and its end, from the end of the header.
};

/// The checkpoint from which an export was made. The exports of 0.3.0 and earlier have zeros.
struct ExportOrigin {
  CheckpointId checkpoint{};
  CheckpointId parent{};  // Nonzero for a delta, which has only the changes since that checkpoint.
  int64_t unix_time_s = 0;

  bool operator==(const ExportOrigin&) const = default;
};

struct SafetensorsHeader {
  std::map<std::string, TensorEntry> tensors;
  std::vector<TableSpec> tables;  // In the metadata of an export.
  bool is_export = false;
  ExportOrigin origin;
  std::map<std::string, TableId> table_ids;     // By name. A table that is dropped and created again has another.
  std::map<std::string, uint64_t> part_counts;  // By the key of each tensor that is stored in parts.
  /// For tied weights, which are stored once: the key of the stored tensor by each of its other names.
  std::map<std::string, std::string> aliases;

  /// Throws an Error that names the file. Sets `data_offset` to the end of the header.
  static SafetensorsHeader read(const RandomAccessFile& file, uint64_t& data_offset);
  /// Parses the JSON `text` of a file with `data_bytes` of elements. Throws an Error that names `path`.
  static SafetensorsHeader decode(std::string_view text, uint64_t data_bytes, std::string_view path);
  /// Returns all that precedes the elements, padded to 8 bytes.
  [[nodiscard]] std::string encode() const;
};

/// A tensor for which is_integer_tensor() holds has this many elements per integer, in its last dimension.
inline constexpr uint64_t kWordsPerInteger = sizeof(int64_t) / sizeof(uint16_t);

/// Whether `spec` is an integer buffer of a PyTorch module, whose elements are the 16-bit words of 64-bit integers. See
/// python/chainps/torch/dense_layers/buffers.py.
bool is_integer_tensor(const TableSpec& spec);

[[nodiscard]] bool has_element_size(const TensorEntry& tensor, size_t element_bytes);

/// Saturates at UINT64_MAX.
uint64_t count_tensor_bytes(const std::vector<uint64_t>& shape, uint64_t element_bytes);

}  // namespace chainps
