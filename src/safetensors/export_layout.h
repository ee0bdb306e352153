#pragma once

#include "safetensors/header.h"

namespace chainps {

/// Tensors with equally many rows, such as the ids and values of a table. A dense tensor is a group of one row.
struct TensorGroup {
  struct Column {
    std::string key;
    std::string dtype;
    size_t element_bytes = 0;
    std::vector<uint64_t> row_shape;

    [[nodiscard]] uint64_t get_row_bytes() const { return count_tensor_bytes(row_shape, element_bytes); }
  };

  std::vector<Column> columns;
  std::optional<uint64_t> row_count;   // nullopt for a dense tensor, whose shape is its `row_shape`.
  const TableRecord* table = nullptr;  // If set, the file of the group's first row has this definition.
};

/// Assigns the tensors of an export to files. Only a group that exceeds a whole file is split, by rows.
class ExportLayout {
 public:
  struct File {
    std::string name;
    std::string header;  // All that precedes the elements.
  };

  /// Consecutive bytes of a tensor in one file.
  struct Extent {
    uint64_t tensor_offset = 0;
    uint64_t byte_count = 0;
    size_t file_index = 0;
    uint64_t file_offset = 0;
  };

  /// Only a file with one dense tensor may exceed `max_file_bytes`. Throws Error if a key occurs twice, or if a row
  /// fits no file.
  ExportLayout(const std::vector<TensorGroup>& groups, const ExportOrigin& origin, uint64_t max_file_bytes);

  [[nodiscard]] const std::vector<File>& get_files() const { return files_; }
  /// In the order of the tensor's bytes.
  [[nodiscard]] const std::vector<Extent>& get_extents(const std::string& key) const { return extents_.at(key); }
  /// The content of model.safetensors.index.json. It is empty for one file, which needs no index.
  [[nodiscard]] const std::string& get_index() const { return index_; }

 private:
  std::vector<File> files_;
  std::map<std::string, std::vector<Extent>> extents_;
  std::string index_;
};

/// Whether `name` is that of one of several files of an export.
bool is_shard_name(std::string_view name);

}  // namespace chainps
