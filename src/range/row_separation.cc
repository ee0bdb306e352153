#include "range/row_separation.h"

#include <algorithm>
#include <cstring>

#include "wire/row_records.h"

namespace chainps {

bool RowSeparation::copy_rows(const TableSet& shared, size_t byte_count) {
  uint64_t shared_bytes = 0;
  for (const auto& [id, table] : shared.get_tables())
    shared_bytes += table->get_row_count() * table->get_record_bytes();
  byte_count += shared_bytes - std::min(shared_bytes, std::exchange(previous_shared_bytes_, shared_bytes));

  while (const auto chunk = scan_.take_chunk(shared, std::min(byte_count, Buffer::kBlockBytes))) {
    copy_chunk(*chunk);
    if (chunk->get_byte_count() >= byte_count) return true;
    byte_count -= chunk->get_byte_count();
  }
  return false;
}

void RowSeparation::copy_chunk(const RowChunk& chunk) {
  const Buffer records = Buffer::allocate(chunk.get_byte_count());
  chunk.export_records(records.data());

  size_t selected_bytes = 0;
  const auto select_record = [&](uint64_t id, std::span<const std::byte> record) {
    if (!arc_.contains(get_ring_position(chunk.table, id))) return;
    std::memmove(records.data() + selected_bytes, record.data(), record.size());
    selected_bytes += record.size();
  };
  for_each_record(chunk.rows->get_record_bytes(), records.get_bytes(), select_record);
  copy_.import_records(chunk.table, records.get_bytes().first(selected_bytes));
}

}  // namespace chainps
