#include "wire/row_records.h"

#include <algorithm>
#include <vector>

#include "base/error.h"

namespace chainps {

Buffer build_import_request(RequestHeader header, TableId table, size_t record_bytes,
                            std::span<const std::byte> records, ImportLayout layout) {
  header.operation = Operation::kImportRows;
  Buffer request = allocate_frame(header, sizeof(ImportHeader) + records.size());
  std::byte* body = get_body<RequestHeader>(request).data();
  *reinterpret_cast<ImportHeader*>(body) = {table, static_cast<uint32_t>(record_bytes),
                                            static_cast<uint32_t>(records.size() / record_bytes), layout};
  std::ranges::copy(records, body + sizeof(ImportHeader));
  return request;
}

Status validate_import_request(const Buffer& request) {
  const size_t body_bytes = get_body<RequestHeader>(request).size();
  bool is_valid = body_bytes >= sizeof(ImportHeader);
  if (is_valid) {
    const auto header = get_header<ImportHeader>(request.slice(sizeof(RequestHeader), sizeof(ImportHeader)));
    is_valid = header.layout <= ImportLayout::kPushCounters && header.record_bytes >= sizeof(uint64_t) &&
               size_t{header.record_bytes} * header.row_count <= body_bytes - sizeof(ImportHeader);
  }
  if (!is_valid) return make_status(StatusCode::kInvalidArgument, "the imported rows do not fit {} bytes", body_bytes);

  const ImportedRows rows = view_imported_rows(request);
  const Arc arc = get_header<RequestHeader>(request).arc;
  for_each_record(rows.header.record_bytes, rows.records, [&](uint64_t id, auto /*record*/) {
    is_valid = is_valid && arc.contains(get_ring_position(rows.header.table, id));
  });
  return is_valid ? Status{} : Status{StatusCode::kInvalidArgument, "an imported row is outside the request's arc"};
}

Buffer restrict_import_request(const Buffer& request, const Arc& arc) {
  const ImportedRows rows = view_imported_rows(request);
  std::vector<std::byte> records;
  for_each_record(rows.header.record_bytes, rows.records, [&](uint64_t id, std::span<const std::byte> record) {
    if (arc.contains(get_ring_position(rows.header.table, id)))
      records.insert(records.end(), record.begin(), record.end());
  });
  return build_import_request(get_header<RequestHeader>(request), rows.header.table, rows.header.record_bytes, records,
                              rows.header.layout);
}

}  // namespace chainps
