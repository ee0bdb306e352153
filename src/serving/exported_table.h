#pragma once

#include "safetensors/row_encoding.h"
#include "safetensors/tensor_reader.h"

namespace chainps {

/// The rows of one table of a full export or a delta. Those of a dense tensor are its blocks. Methods are thread-safe,
/// and throw Error.
class ExportedTable {
 public:
  struct Values {
    Buffer elements;
    std::vector<float> scales;  // For int8.
  };

  /// Checks the types and shapes of the table's tensors.
  ExportedTable(const TensorReader& reader, const TableSpec& spec);

  [[nodiscard]] ValueType get_type() const { return type_; }
  [[nodiscard]] uint64_t get_row_count() const { return row_count_; }
  [[nodiscard]] size_t get_row_bytes() const { return spec_.dim * get_element_bytes(type_); }

  void read_ids(uint64_t first_index, std::span<uint64_t> output) const;
  [[nodiscard]] Values read_values(uint64_t first_index, size_t row_count) const;
  /// A full export has none.
  [[nodiscard]] std::vector<uint64_t> read_deleted_ids() const;

 private:
  [[nodiscard]] bool is_delta() const { return reader_.get_header().origin.parent != CheckpointId{}; }
  [[nodiscard]] bool is_whole_tensor() const { return !is_delta() && !spec_.tensor_shape.empty(); }
  void check_rows();
  void check_whole_tensor();
  [[nodiscard]] uint64_t count_ids(const std::string& key) const;
  [[nodiscard]] const TensorEntry& get_tensor(const std::string& key) const;
  void check_shape(const std::string& key, const std::vector<uint64_t>& shape, size_t element_bytes) const;
  [[noreturn]] void reject_table(std::string_view reason) const;

  const TensorReader& reader_;
  const TableSpec& spec_;
  ValueType type_ = ValueType::kFloat32;
  uint64_t row_count_ = 0;
};

}  // namespace chainps
