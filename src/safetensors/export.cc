#include "safetensors/export.h"

#include <fcntl.h>
#include <unistd.h>

#include <cmath>
#include <cstring>

#include "base/error.h"
#include "rows/row_initializer.h"
#include "safetensors/header.h"
#include "wire/row_records.h"

namespace chainps {
namespace {

/// The tables of python/chainps/torch/job_store.py refer to the workers' steps, which an export does not have.
bool is_exported(const TableSpec& spec) {
  return !spec.name.starts_with("chainps.job/") && !spec.name.starts_with("chainps.queue") &&
         !spec.name.starts_with("chainps.averaged/");
}

void read_all_rows(const CheckpointDirectory& checkpoint, const RecordSink& sink) {
  for (size_t index = 0; index < checkpoint.get_manifest().ranges.size(); ++index)
    checkpoint.open_range(index).read_rows(sink);
}

SafetensorsHeader plan_export(const CheckpointDirectory& checkpoint) {
  std::map<TableId, uint64_t> row_counts;
  read_all_rows(checkpoint, [&](const TableRecord& table, std::span<const std::byte> records) {
    row_counts[table.id] += records.size() / get_record_bytes(table.spec);
  });
  SafetensorsHeader header;
  uint64_t offset = 0;
  const auto add_tensor = [&](const std::string& key, const char* dtype, size_t element_bytes,
                              const std::vector<uint64_t>& shape) {
    const uint64_t end = offset + count_tensor_bytes(shape, element_bytes);
    const TensorEntry tensor{dtype, shape, {std::exchange(offset, end), end}};
    if (key == kMetadataKey || !header.tensors.emplace(key, tensor).second) {
      throw_error(StatusCode::kConflict, "the tensor key {:?} is reserved, or is needed by two tables", key);
    }
  };
  // The integers come first, so that every tensor is aligned.
  for (const auto& [id, spec, earlier_settings] : checkpoint.get_manifest().tables) {
    if (is_exported(spec) && spec.tensor_shape.empty())
      add_tensor(spec.name + kIdsSuffix, "I64", sizeof(int64_t), {row_counts[id]});
    if (is_exported(spec) && is_integer_tensor(spec))
      add_tensor(spec.name, "I64", sizeof(int64_t), {spec.tensor_shape.begin(), spec.tensor_shape.end() - 1});
  }
  for (const auto& [id, spec, earlier_settings] : checkpoint.get_manifest().tables) {
    if (!is_exported(spec)) continue;
    if (spec.tensor_shape.empty()) {
      add_tensor(spec.name + kValuesSuffix, "F32", sizeof(float), {row_counts[id], spec.dim});
    } else if (!is_integer_tensor(spec)) {
      add_tensor(spec.name, "F32", sizeof(float), spec.tensor_shape);
    }
    header.tables.push_back(spec);
  }
  return header;
}

std::vector<uint16_t> convert_to_words(std::span<const std::byte> values) {
  std::vector<uint16_t> words(values.size() / sizeof(float));
  for (size_t index = 0; index < words.size(); ++index) {
    float value = 0;
    std::memcpy(&value, &values[index * sizeof(float)], sizeof(float));
    words[index] = static_cast<uint16_t>(std::fmin(std::fmax(value, 0.0F), float{UINT16_MAX}));
  }
  return words;
}

/// Merges consecutive writes.
class WriteBuffer {
 public:
  WriteBuffer(const FileDescriptor& file, const std::filesystem::path& path) : file_(file), path_(path) {}

  void write_bytes(uint64_t offset, std::span<const std::byte> bytes) {
    if (offset != offset_ + bytes_.size() || bytes_.size() >= kMiB) {
      flush_bytes();
      offset_ = offset;
    }
    bytes_.insert(bytes_.end(), bytes.begin(), bytes.end());
  }

  void flush_bytes() {
    write_file_range(file_, path_, offset_, bytes_);
    bytes_.clear();
  }

 private:
  const FileDescriptor& file_;
  const std::filesystem::path& path_;
  uint64_t offset_ = 0;
  std::vector<std::byte> bytes_;
};

class ExportWriter {
 public:
  ExportWriter(std::filesystem::path path, SafetensorsHeader header)
      : path_(std::move(path)),
        file_(open_file(path_, O_WRONLY | O_CREAT | O_EXCL, kPrivateFileMode)),
        header_(std::move(header)) {}

  void write_checkpoint(const CheckpointDirectory& checkpoint) {
    const std::string prefix = header_.encode();
    write_file_range(file_, path_, 0, std::as_bytes(std::span(prefix)));
    data_offset_ = prefix.size();
    for (const TableSpec& spec : header_.tables) {
      if (!spec.tensor_shape.empty()) write_initial_blocks(spec);
    }
    read_all_rows(checkpoint, [this](const TableRecord& table, std::span<const std::byte> records) {
      if (is_exported(table.spec)) write_records(table.spec, records);
    });
    ids_.flush_bytes();
    values_.flush_bytes();
    if (fsync(file_.get()) != 0) throw_errno("cannot sync {}", path_.native());
  }

 private:
  void write_records(const TableSpec& spec, std::span<const std::byte> records) {
    const auto get_values = [&](auto record) { return record.subspan(sizeof(uint64_t), spec.dim * sizeof(float)); };
    if (!spec.tensor_shape.empty()) {
      return for_each_record(get_record_bytes(spec), records,
                             [&](uint64_t id, auto record) { write_block(spec, id, get_values(record)); });
    }
    // A sparse tensor's first offset advances as its rows are appended.
    uint64_t& ids_offset = header_.tensors.at(spec.name + kIdsSuffix).data_offsets.first;
    uint64_t& values_offset = header_.tensors.at(spec.name + kValuesSuffix).data_offsets.first;
    for_each_record(get_record_bytes(spec), records, [&](uint64_t id, auto record) {
      ids_.write_bytes(data_offset_ + ids_offset, record.first(sizeof(id)));
      values_.write_bytes(data_offset_ + values_offset, get_values(record));
      ids_offset += sizeof(id);
      values_offset += get_values(record).size();
    });
  }

  /// A block that was never pushed to has no row.
  void write_initial_blocks(const TableSpec& spec) {
    const RowInitializer initializer(spec);
    std::vector<float> block(spec.dim);
    for (uint64_t id = 0; id * spec.dim < count_tensor_bytes(spec.tensor_shape, 1); ++id) {
      initializer.fill_values(id, block.data());
      write_block(spec, id, std::as_bytes(std::span(block)));
    }
  }

  void write_block(const TableSpec& spec, uint64_t id, std::span<const std::byte> block) {
    std::vector<uint16_t> words;
    if (is_integer_tensor(spec)) {
      words = convert_to_words(block);
      block = std::as_bytes(std::span(words));
    }
    const auto [begin, end] = header_.tensors.at(spec.name).data_offsets;
    if (id > (end - begin) / block.size()) return;
    const uint64_t offset = begin + id * block.size();
    values_.write_bytes(data_offset_ + offset, block.first(std::min(block.size(), end - offset)));
  }

  std::filesystem::path path_;
  FileDescriptor file_;
  SafetensorsHeader header_;
  uint64_t data_offset_ = 0;
  WriteBuffer ids_{file_, path_};
  WriteBuffer values_{file_, path_};
};

}  // namespace

std::filesystem::path export_checkpoint(const CheckpointDirectory& checkpoint,
                                        const std::filesystem::path& output_directory) {
  std::filesystem::path path = output_directory / kModelFileName;
  const std::filesystem::path temporary_path = path.native() + ".partial";
  const FileDescriptor directory = lock_output_directory(
      output_directory, [&](const std::string& name) { return name == temporary_path.filename(); });
  std::filesystem::remove(temporary_path);
  ExportWriter writer(temporary_path, plan_export(checkpoint));
  try {
    writer.write_checkpoint(checkpoint);
  } catch (const Error&) {
    std::filesystem::remove(temporary_path);
    throw;
  }
  std::filesystem::rename(temporary_path, path);
  if (fsync(directory.get()) != 0) throw_errno("cannot sync directory {}", output_directory.native());
  return path;
}

}  // namespace chainps
