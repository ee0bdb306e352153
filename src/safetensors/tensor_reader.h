#pragma once

#include <deque>
#include <span>

#include "safetensors/header.h"

namespace chainps {

/// Reads the tensors of a model that is stored in one safetensors file or in several. Methods are thread-safe, and
/// throw Error.
class TensorReader {
 public:
  /// `location` is a safetensors file, an index (`*.json`) whose `weight_map` names each tensor's file, or a directory
  /// with model.safetensors.index.json or model.safetensors. Checks all headers.
  explicit TensorReader(const std::string& location);

  [[nodiscard]] const std::string& get_location() const { return location_; }
  /// The union of the files' headers, with the parts of a tensor joined, and without the scales of int8 tables.
  [[nodiscard]] const SafetensorsHeader& get_header() const { return header_; }

  /// Returns the sum of hash_file() of the safetensors files. The constructor has checked any index against them.
  [[nodiscard]] uint64_t hash_files(const std::function<void()>& before_read) const;

  /// Returns the size of an element of the tensor, or 0 if read_values() cannot convert it to floating point.
  [[nodiscard]] size_t get_value_bytes(const std::string& key) const;

  [[nodiscard]] Buffer read_bytes(const std::string& key, uint64_t offset, size_t byte_count) const;
  /// Reads the scales of consecutive rows of the int8 tensor `key`.
  void read_scales(const std::string& key, uint64_t first_row_index, std::span<float> output) const;
  void read_ids(const std::string& key, uint64_t first_index, std::span<uint64_t> output) const;
  /// The elements of an I64 tensor are read as kWordsPerInteger 16-bit words each. An int8 table is read in whole rows.
  void read_values(const std::string& key, uint64_t first_index, std::span<float> output) const;

 private:
  /// Consecutive bytes of a tensor.
  struct Extent {
    const RandomAccessFile* file = nullptr;
    uint64_t file_offset = 0;
    uint64_t byte_count = 0;
  };

  void add_file(const std::string& location);
  void add_indexed_files();
  void join_parts(const std::string& key, uint64_t part_count);
  void attach_scales(const TableSpec& spec);

  std::string location_;
  SafetensorsHeader header_;
  std::deque<RandomAccessFile> files_;
  std::map<std::string, std::vector<Extent>> extents_;
  std::map<std::string, std::string> scale_keys_;  // By the key of the values of an int8 table.
};

}  // namespace chainps
