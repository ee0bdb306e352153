#pragma once

#include <deque>
#include <span>

#include "safetensors/header.h"

namespace chainps {

/// Returns the size of an element of `dtype`, or 0 if TensorReader::read_values() cannot convert it.
size_t get_value_bytes(std::string_view dtype);

/// Reads the tensors of a model that is stored in one safetensors file or in several. Throws Error.
class TensorReader {
 public:
  /// `path` is a safetensors file, an index (`*.json`) whose `weight_map` names each tensor's file, or a directory
  /// with model.safetensors.index.json or model.safetensors. Checks all headers.
  explicit TensorReader(const std::filesystem::path& path);

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  /// The union of the files' headers.
  [[nodiscard]] const SafetensorsHeader& get_header() const { return header_; }

  void read_ids(const std::string& key, uint64_t first_index, std::span<uint64_t> output) const;
  /// The elements of an I64 tensor are read as kWordsPerInteger 16-bit words each.
  void read_values(const std::string& key, uint64_t first_index, std::span<float> output) const;

 private:
  struct File {
    std::filesystem::path path;
    FileDescriptor descriptor;
    uint64_t data_offset = 0;
  };

  void add_file(const std::filesystem::path& path);
  void add_indexed_files();
  [[nodiscard]] Buffer read_bytes(const std::string& key, uint64_t offset, size_t byte_count) const;

  std::filesystem::path path_;
  SafetensorsHeader header_;
  std::deque<File> files_;
  std::map<std::string, const File*> files_by_key_;
};

}  // namespace chainps
