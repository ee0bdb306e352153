#pragma once

#include <cstring>
#include <span>

#include "wire/request.h"

// A plain record is a row's 8-byte id, its float32 values and its optimizer state, without padding.
namespace chainps {

inline size_t get_record_bytes(const TableSpec& spec) {
  return sizeof(uint64_t) + sizeof(float) * (spec.dim + get_state_dim(spec));
}

/// Calls `visitor(id, record)` for each record.
template <class Visitor>
void for_each_record(size_t record_bytes, std::span<const std::byte> records, const Visitor& visitor) {
  for (; !records.empty(); records = records.subspan(record_bytes)) {
    uint64_t id = 0;
    std::memcpy(&id, records.data(), sizeof(id));
    visitor(id, records.first(record_bytes));
  }
}

/// The records with ages have the layout of rows/record.h, with an age in seconds in place of the write time.
enum class ImportLayout : uint32_t { kPlainRows = 0, kRowsWithAges = 1, kPushCounters = 2 };

inline size_t get_record_bytes(const TableSpec& spec, ImportLayout layout) {
  if (layout == ImportLayout::kPushCounters) return sizeof(uint64_t) + 2 * sizeof(uint32_t);
  return get_record_bytes(spec) + (layout == ImportLayout::kRowsWithAges ? sizeof(uint32_t) : 0);
}

/// Starts the body of a kImportRows request. The records follow.
struct ImportHeader {
  TableId table{};
  uint32_t record_bytes = 0;
  uint32_t row_count = 0;
  ImportLayout layout{};
};

struct ImportedRows {
  const ImportHeader& header;
  std::span<const std::byte> records;
};

inline ImportedRows view_imported_rows(const Buffer& request) {
  const std::byte* body = get_body<RequestHeader>(request).data();
  const auto& header = *reinterpret_cast<const ImportHeader*>(body);
  return {header, {body + sizeof(header), size_t{header.record_bytes} * header.row_count}};
}

Buffer build_import_request(RequestHeader header, TableId table, size_t record_bytes,
                            std::span<const std::byte> records, ImportLayout layout = ImportLayout::kPlainRows);
Status validate_import_request(const Buffer& request);
/// Returns a copy of `request` with only the rows in `arc`.
Buffer restrict_import_request(const Buffer& request, const Arc& arc);

}  // namespace chainps
