#include "cluster/checkpoint_files.h"

#include "runtime/trace.h"
#include "wire/row_records.h"

namespace chainps::simulation {
namespace {

Buffer read_synced_bytes(const VirtualDisk& disk, const std::string& path, uint64_t offset) {
  const auto found = disk.files.find(path);
  if (found == disk.files.end() || !found->second->is_name_synced) throw Violation("checkpoint: {} is missing", path);
  return Buffer::copy_from(std::span(found->second->content).first(found->second->synced_bytes).subspan(offset));
}

}  // namespace

Manifest read_manifest(const VirtualDisk& disk, const std::string& directory) {
  const std::string path = fmt::format("{}/{}", directory, kManifestName);
  return decode_manifest_file(read_synced_bytes(disk, path, 0), path);
}

RangeReader open_range_file(const VirtualDisk& disk, const std::string& directory, const Manifest& manifest,
                            const RangeFile& file) {
  const std::string path = directory + "/" + get_range_file_name(manifest.id, file);
  return {manifest, file, std::bind_front(read_synced_bytes, std::cref(disk), path)};
}

SavedRows read_saved_rows(const VirtualDisk& disk, const std::string& directory, const Manifest& manifest) {
  const auto read_copy = [&](const RangeFile& file) {
    SavedRows rows;
    open_range_file(disk, directory, manifest, file)
        .read_rows([&](const TableRecord& table, std::span<const std::byte> records) {
          for_each_record(get_record_bytes(table.spec), records, [&](uint64_t id, auto record) {
            std::vector<float>& row = rows[{table.id, id}];
            if (!row.empty()) throw Violation("checkpoint: {} yields row {} twice", directory, id);
            row.resize((record.size() - sizeof(id)) / sizeof(float));
            std::memcpy(row.data(), record.data() + sizeof(id), record.size() - sizeof(id));
          });
        });
    return rows;
  };
  SavedRows all_rows;
  for (const std::vector<RangeFile>& copies : manifest.ranges) {
    SavedRows rows = read_copy(copies.front());
    for (const RangeFile& file : std::span(copies).subspan(1)) {
      if (read_copy(file) != rows)
        throw Violation("checkpoint: the copies of range {} differ", to_underlying(file.range));
    }
    all_rows.merge(rows);
  }
  return all_rows;
}

}  // namespace chainps::simulation
