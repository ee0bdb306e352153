#include "safetensors/import_memory.h"

#include <algorithm>
#include <map>

#include "client/arguments.h"
#include "range/row_reservations.h"
#include "rows/heap_memory.h"
#include "wire/row_records.h"

namespace chainps {
namespace {

constexpr uint64_t kIdsPerRead = 1 << 20;
/// While an index migrates, it allocates at most this much per inserted row.
constexpr uint64_t kMaxIndexGrowthBytesPerRow = 128;
/// Only the first chunks of a table in a range are so small that their alignment to cache lines matters.
constexpr uint64_t kSmallChunkCount = 40;

struct RangeRowCounts {
  uint64_t stored_count = 0;
  uint64_t new_count = 0;
};

struct ServerGrowth {
  uint64_t byte_count = 0;
  uint64_t max_alignment_bytes = 0;
  bool extends_existing_table = false;

  /// The import of a new table overwrites no value, so it may try to use the last byte. That of an existing table needs
  /// a margin: pending fragments reserve estimates, and admission does not count a table's unused capacity as free.
  [[nodiscard]] uint64_t compute_required_bytes() const {
    if (!extends_existing_table) return byte_count;
    return (byte_count + max_alignment_bytes + kTargetRequestBytes) * kAmpleMemoryDivisor / (kAmpleMemoryDivisor - 1);
  }
};

uint64_t get_free_bytes(const ServerStatus& server) {
  return MemoryUsage{server.allocated_bytes, server.memory_limit_bytes}.get_free_bytes();
}

/// Whether each server has memory for all rows of the import, and for a further chunk per table and range.
bool is_memory_ample(const ImportPlan& plan, const StatusResponse& status) {
  ServerGrowth bound{.extends_existing_table = true};
  for (const TableImport& table_import : plan.imports) {
    const uint64_t row_bytes = get_record_bytes(table_import.spec) + kMaxIndexGrowthBytesPerRow;
    bound.byte_count += table_import.get_row_count() * row_bytes + status.map.ranges.size() * kMiB;
  }
  return std::ranges::all_of(status.servers, [&](const ServerStatus& server) {
    return !status.map.is_available(server.info.id) || bound.compute_required_bytes() <= get_free_bytes(server);
  });
}

/// Returns an element per range of `map`.
std::vector<RangeRowCounts> count_rows_by_range(Client& client, const TensorReader& reader,
                                                const TableImport& table_import, const ClusterMap& map,
                                                bool are_tables_created) {
  // A new table has no id yet. Ring positions are hashes, so any id gives about the same counts.
  auto table_id = static_cast<TableId>(hash_string(table_import.spec.name));
  std::vector<uint64_t> stored_ids;
  if (are_tables_created || !table_import.is_new_table) {
    const Table table = client.get_table(table_import.spec.name);
    table_id = table.get_handle()->record.id;
    if (!table_import.is_new_table) stored_ids = client.list_ids(table);
  }
  std::vector<RangeRowCounts> counts(map.ranges.size());
  const auto get_counts = [&](uint64_t id) -> RangeRowCounts& {
    return counts[map.find_range_index(get_ring_position(table_id, id))];
  };
  for (const uint64_t id : stored_ids) ++get_counts(id).stored_count;
  for (uint64_t row_index = 0; row_index < table_import.get_row_count(); row_index += kIdsPerRead) {
    for (const uint64_t id : table_import.read_ids(reader, row_index, kIdsPerRead)) {
      if (!std::ranges::binary_search(stored_ids, id)) ++get_counts(id).new_count;
    }
  }
  return counts;
}

void add_table_growth(const TableImport& table_import, const std::vector<RangeRowCounts>& counts, const ClusterMap& map,
                      std::map<ServerId, ServerGrowth>& growth_by_server) {
  HeapMemory unused_memory;
  const RowTable layout(table_import.spec, unused_memory);
  for (size_t range_index = 0; range_index < counts.size(); ++range_index) {
    const auto [stored_count, new_count] = counts[range_index];
    if (new_count == 0) continue;
    const uint64_t byte_count =
        layout.compute_allocated_bytes(stored_count + new_count) - layout.compute_allocated_bytes(stored_count);
    for (const ServerId server : map.ranges[range_index].list_participants()) {
      ServerGrowth& growth = growth_by_server[server];
      growth.byte_count += byte_count;
      growth.max_alignment_bytes += std::min(new_count, kSmallChunkCount) * kCacheLineBytes;
      growth.extends_existing_table |= !table_import.is_new_table;
    }
  }
}

}  // namespace

void check_cluster_capacity(const TensorReader& reader, const ImportPlan& plan, const StatusResponse& status) {
  uint64_t limit_bytes = 0;
  for (const ServerStatus& server : status.servers) limit_bytes += server.memory_limit_bytes;
  const uint64_t capacity_bytes = limit_bytes / status.map.replica_count;
  uint64_t byte_count = 0;
  for (const TableImport& table_import : plan.imports) {
    byte_count += table_import.get_row_count() * get_record_bytes(table_import.spec);
  }
  if (byte_count <= capacity_bytes) return;
  throw_error(
      StatusCode::kResourceExhausted,
      "the rows of {} need {} bytes with their optimizer state, but the servers' --memory-limit allows at most {}; "
      "--disk-limit may lower that limit",
      reader.get_location(), byte_count, capacity_bytes);
}

void check_free_memory(Client& client, const TensorReader& reader, const ImportPlan& plan, const StatusResponse& status,
                       bool are_tables_created) {
  if (is_memory_ample(plan, status)) return;
  std::map<ServerId, ServerGrowth> growth_by_server;
  for (const TableImport& table_import : plan.imports) {
    add_table_growth(table_import, count_rows_by_range(client, reader, table_import, status.map, are_tables_created),
                     status.map, growth_by_server);
  }
  for (const ServerStatus& server : status.servers) {
    const uint64_t required_bytes = growth_by_server[server.info.id].compute_required_bytes();
    if (required_bytes <= get_free_bytes(server)) continue;
    throw_error(StatusCode::kResourceExhausted,
                "the new rows of {} need {} bytes on server '{}', which has {} of {} bytes free: add servers, drop a "
                "table, or raise --memory-limit or the --disk-limit that lowers it",
                reader.get_location(), required_bytes, server.info.name, get_free_bytes(server),
                server.memory_limit_bytes);
  }
}

}  // namespace chainps
