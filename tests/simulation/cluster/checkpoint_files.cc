#include "cluster/checkpoint_files.h"

#include "base/containers.h"
#include "base/test_hooks.h"
#include "runtime/trace.h"
#include "wire/row_records.h"

namespace chainps::simulation {
namespace {

Buffer read_synced_bytes(const VirtualDisk& disk, const std::string& path, uint64_t offset) {
  const auto found = disk.files.find(path);
  // A reader first looks for a gathered copy of a parent. Every other file must exist.
  if (path.find("/ancestor-") != std::string::npos) throw Error(StatusCode::kNotFound, path);
  if (found == disk.files.end() || !found->second->is_name_synced) throw Violation("checkpoint: {} is missing", path);
  return Buffer::copy_from(std::span(found->second->content).first(found->second->synced_bytes).subspan(offset));
}

void add_row(SavedRows& rows, TableId table, uint64_t id, std::span<const std::byte> record) {
  std::vector<float>& row = rows[{table, id}];
  if (!row.empty()) throw Violation("checkpoint: row {} is yielded twice", id);
  row.resize((record.size() - sizeof(id)) / sizeof(float));
  std::memcpy(row.data(), record.data() + sizeof(id), record.size() - sizeof(id));
}

/// The rows of a follower that has read only the changes of each checkpoint of a chain.
struct FollowedRows {
  void apply_chain(const VirtualDisk& disk, const std::string& directory) {
    const CheckpointChain chain = open_checkpoint(disk, directory);
    const Manifest& manifest = chain.get_manifest();
    if (manifest.parent) apply_chain(disk, manifest.parent->resolve_location(directory));
    for (const std::vector<RangeFile>& copies : manifest.ranges)
      apply_file(manifest, chain.open_own_copy(copies.back()));
  }

  void apply_file(const Manifest& manifest, const RangeReader& reader) {
    std::erase_if(rows, [&](const auto& entry) {
      const auto [table, id] = entry.first;
      const RingPosition position = get_ring_position(table, id);
      if (find_element(manifest.tables, table, &TableRecord::id) == nullptr) return true;
      return reader.get_arc().contains(position) &&
             (!reader.is_increment() ||
              get_write_rank(write_times.at(entry.first), position) < reader.get_cutoff(table));
    });
    reader.read_changes(
        [&](const TableRecord& table, std::span<const std::byte> records, std::span<const RowTime> times) {
          for_each_record(get_record_bytes(table.spec), records, [&](uint64_t id, auto record) {
            rows.erase({table.id, id});
            add_row(rows, table.id, id, record);
            write_times[{table.id, id}] = std::exchange(times, times.subspan(1)).front();
          });
        },
        [&](const TableRecord& table, std::span<const uint64_t> ids) {
          for (const uint64_t id : ids) rows.erase({table.id, id});
        });
  }

  SavedRows rows;
  std::map<SavedRows::key_type, RowTime> write_times;
};

}  // namespace

CheckpointChain open_checkpoint(const VirtualDisk& disk, const std::string& directory) {
  return {directory, [&disk](const StoredFile& file) {
            return std::bind_front(read_synced_bytes, std::cref(disk), file.get_path());
          }};
}

Manifest read_manifest(const VirtualDisk& disk, const std::string& directory) {
  return open_checkpoint(disk, directory).get_manifest();
}

SavedRows read_saved_rows(const VirtualDisk& disk, const std::string& directory) {
  const CheckpointChain chain = open_checkpoint(disk, directory);
  const auto read_copy = [&](const RangeFile& file) {
    SavedRows rows;
    chain.add_ancestors(chain.open_own_copy(file))
        .read_rows([&](const TableRecord& table, std::span<const std::byte> records) {
          for_each_record(get_record_bytes(table.spec), records,
                          [&](uint64_t id, auto record) { add_row(rows, table.id, id, record); });
        });
    return rows;
  };
  SavedRows all_rows;
  for (const std::vector<RangeFile>& copies : chain.get_manifest().ranges) {
    SavedRows rows = read_copy(copies.front());
    for (const RangeFile& file : std::span(copies).subspan(1)) {
      if (read_copy(file) != rows)
        throw Violation("checkpoint: the copies of range {} differ", to_underlying(file.range));
    }
    all_rows.merge(rows);
  }
  if (!chain.get_manifest().parent) return all_rows;
  record_probe("checked_increment");
  FollowedRows followed;
  followed.apply_chain(disk, directory);
  if (followed.rows != all_rows) throw Violation("checkpoint: the changes up to {} differ from its rows", directory);
  return all_rows;
}

}  // namespace chainps::simulation
