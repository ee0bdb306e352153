#include "safetensors/export_layout.h"

#include <fnmatch.h>
#include <nlohmann/json.hpp>

#include <set>

#include "base/check.h"

namespace chainps {
namespace {

/// Consecutive rows of a group.
struct GroupPart {
  const TensorGroup* group = nullptr;
  uint64_t first_row_index = 0;
  uint64_t row_count = 0;
  uint64_t part_index = 0;
  uint64_t part_count = 1;

  [[nodiscard]] std::string get_key(const TensorGroup::Column& column) const {
    return part_count == 1 ? column.key : get_part_key(column.key, part_index);
  }
};

SafetensorsHeader build_header(const std::vector<GroupPart>& parts, const ExportOrigin& origin) {
  SafetensorsHeader header{.origin = origin};
  for (const GroupPart& part : parts) {
    if (part.part_index > 0) continue;
    if (const TableRecord* table = part.group->table) {
      header.tables.push_back(table->spec);
      header.table_ids[table->spec.name] = table->id;
    }
    for (const TensorGroup::Column& column : part.group->columns) {
      if (part.part_count > 1) header.part_counts[column.key] = part.part_count;
    }
  }
  uint64_t offset = 0;
  for (const size_t element_bytes : {8, 4, 2, 1}) {  // In this order, every tensor is aligned.
    for (const GroupPart& part : parts) {
      for (const TensorGroup::Column& column : part.group->columns) {
        if (column.element_bytes != element_bytes) continue;
        std::vector<uint64_t> shape = column.row_shape;
        if (part.group->row_count) shape.insert(shape.begin(), part.row_count);
        const uint64_t end = offset + part.row_count * column.get_row_bytes();
        header.tensors[part.get_key(column)] = {column.dtype, shape, {std::exchange(offset, end), end}};
      }
    }
  }
  return header;
}

/// Returns an upper bound of what any part of `group` adds to a header.
uint64_t estimate_header_bytes(const TensorGroup& group, const ExportOrigin& origin) {
  constexpr uint64_t kMaxNumberBytes = 20;
  constexpr uint64_t kNumbersPerColumn = 5;  // The part's index, the part count, the row count and two offsets.
  return build_header({{.group = &group, .part_count = 2}}, origin).encode().size() +
         group.columns.size() * kNumbersPerColumn * kMaxNumberBytes;
}

std::vector<std::vector<GroupPart>> divide_groups(const std::vector<TensorGroup>& groups, const ExportOrigin& origin,
                                                  uint64_t max_file_bytes) {
  constexpr uint64_t kMaxFileCount = 99'999;
  std::vector<std::vector<GroupPart>> files(1);
  uint64_t free_bytes = max_file_bytes;
  for (const TensorGroup& group : groups) {
    const uint64_t header_bytes = estimate_header_bytes(group, origin);
    const uint64_t row_count = group.row_count.value_or(1);
    uint64_t row_bytes = 0;
    for (const TensorGroup::Column& column : group.columns) row_bytes += column.get_row_bytes();
    if (group.row_count && header_bytes + row_bytes > max_file_bytes) {
      throw_error(StatusCode::kInvalidArgument, "--max-shard-size must be at least {} for one row of {:?}, got {}",
                  header_bytes + row_bytes, group.columns.back().key, max_file_bytes);
    }
    const uint64_t part_row_count = group.row_count ? (max_file_bytes - header_bytes) / row_bytes : 1;
    const uint64_t part_count = row_count <= part_row_count ? 1 : (row_count + part_row_count - 1) / part_row_count;
    for (uint64_t part_index = 0; part_index < part_count; ++part_index) {
      const uint64_t first_row_index = part_index * part_row_count;
      const GroupPart part{&group, first_row_index, std::min(part_row_count, row_count - first_row_index), part_index,
                           part_count};
      const uint64_t byte_count = header_bytes + part.row_count * row_bytes;
      if (byte_count > free_bytes && !files.back().empty()) {
        files.emplace_back();
        free_bytes = max_file_bytes;
      }
      if (files.size() > kMaxFileCount) {
        throw_error(StatusCode::kInvalidArgument, "--max-shard-size {} would give more than {} files", max_file_bytes,
                    kMaxFileCount);
      }
      files.back().push_back(part);
      free_bytes -= std::min(free_bytes, byte_count);
    }
  }
  return files;
}

}  // namespace

ExportLayout::ExportLayout(const std::vector<TensorGroup>& groups, const ExportOrigin& origin,
                           uint64_t max_file_bytes) {
  std::set<std::string> keys = {kMetadataKey};
  const auto reserve_key = [&](const std::string& key) {
    if (keys.insert(key).second) return;
    throw_error(StatusCode::kConflict, "the tensor key {:?} is reserved, or is needed by two tables", key);
  };
  std::map<std::string, std::string> weight_map;
  uint64_t total_bytes = 0;
  const std::vector<std::vector<GroupPart>> parts_by_file = divide_groups(groups, origin, max_file_bytes);
  for (const std::vector<GroupPart>& parts : parts_by_file) {
    const SafetensorsHeader header = build_header(parts, origin);
    const File& file =
        files_.emplace_back(File{parts_by_file.size() == 1 ? kModelFileName
                                                           : fmt::format("model-{:05}-of-{:05}.safetensors",
                                                                         files_.size() + 1, parts_by_file.size()),
                                 header.encode()});
    for (const GroupPart& part : parts) {
      for (const TensorGroup::Column& column : part.group->columns) {
        const std::string key = part.get_key(column);
        if (part.part_index == 0) reserve_key(column.key);
        if (part.part_count > 1) reserve_key(key);
        const auto [begin, end] = header.tensors.at(key).data_offsets;
        extents_[column.key].push_back({part.first_row_index * column.get_row_bytes(), end - begin, files_.size() - 1,
                                        file.header.size() + begin});
        weight_map[key] = file.name;
        total_bytes += end - begin;
      }
    }
  }
  if (files_.size() == 1) return;
  index_ = nlohmann::json{{"metadata", {{"total_size", total_bytes}}}, {"weight_map", weight_map}}.dump(2) + "\n";
}

bool is_shard_name(std::string_view name) {
  return fnmatch(R"(model-?????-of-?????.safetensors)", std::string(name).c_str(), 0) == 0;
}

}  // namespace chainps
