#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <vector>

#include "chainps/table_spec.h"
#include "os/file.h"

// A safetensors file is a 64-bit length, a JSON header of that length, then the tensors' little-endian elements.
namespace chainps {

/// A sparse table is stored as two tensors, whose keys are its name and these suffixes.
inline constexpr const char* kIdsSuffix = ".ids";
inline constexpr const char* kValuesSuffix = ".values";
inline constexpr const char* kMetadataKey = "__metadata__";
inline constexpr const char* kModelFileName = "model.safetensors";

struct TensorEntry {
  std::string dtype;
  std::vector<uint64_t> shape;
  std::pair<uint64_t, uint64_t> data_offsets;  // Of its first byte and its end, from the end of the header.
};

struct SafetensorsHeader {
  std::map<std::string, TensorEntry> tensors;
  std::vector<TableSpec> tables;  // In the metadata of an export.
  bool is_export = false;
  /// For tied weights, which are stored once: the key of the stored tensor by each of its other names.
  std::map<std::string, std::string> aliases;

  /// Throws an Error that names `path`. Sets `data_offset` to the end of the header.
  static SafetensorsHeader read(const FileDescriptor& file, const std::filesystem::path& path, uint64_t& data_offset);
  /// Returns all that precedes the elements, padded to 8 bytes.
  [[nodiscard]] std::string encode() const;
};

/// A tensor for which is_integer_tensor() holds has this many elements per integer, in its last dimension.
inline constexpr uint64_t kWordsPerInteger = sizeof(int64_t) / sizeof(uint16_t);

/// Whether `spec` is an integer buffer of a PyTorch module, whose elements are the 16-bit words of 64-bit integers. See
/// python/chainps/torch/buffers.py.
bool is_integer_tensor(const TableSpec& spec);

/// Saturates at UINT64_MAX.
uint64_t count_tensor_bytes(const std::vector<uint64_t>& shape, uint64_t element_bytes);

}  // namespace chainps
