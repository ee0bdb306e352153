#include "wire/request.h"

#include "base/error.h"
#include "base/value_check.h"
#include "wire/codec.h"
#include "wire/listing_messages.h"
#include "wire/row_records.h"
#include "wire/sections.h"
#include "wire/time_entry.h"

namespace chainps {
namespace {

constexpr StatusCode kInvalid = StatusCode::kInvalidArgument;

Status validate_section_header(const SectionHeader& header, Operation operation, size_t remaining_bytes) {
  const bool is_fused_read = header.kind == SectionKind::kRead && operation == Operation::kStage;
  if (header.kind > SectionKind::kClamp || (header.is_read() != (operation == Operation::kPull) && !is_fused_read)) {
    return make_status(kInvalid, "section kind {} is not valid in operation {}", to_underlying(header.kind),
                       to_underlying(operation));
  }
  if (size_t{header.row_count} * header.dim > kMaxRequestBytes / sizeof(float) ||
      header.get_section_bytes() > remaining_bytes) {
    return make_status(kInvalid, "section with row_count {} and dim {} exceeds its frame or the limit of {} bytes",
                       header.row_count, header.dim, kMaxRequestBytes);
  }
  return validate_learning_rate(header.learning_rate);
}

Status validate_section_rows(const Section& section, const Arc& arc) {
  const TableId table = section.header.table;
  for (const uint64_t id : section.ids) {
    if (!arc.contains(get_ring_position(table, id))) {
      return make_status(kInvalid, "id {} of table {} is outside the request's arc", id, to_underlying(table));
    }
  }
  const float limit = section.header.get_magnitude_limit();
  if (const auto index = section.header.is_bfloat16() ? find_invalid_value(section.get_bfloat16_values(), limit)
                                                      : find_invalid_value(section.values, limit)) {
    Buffer storage;
    return make_status(kInvalid, "value {} for id {} of table {} is not finite, or its square overflows",
                       section.decode_values(storage)[*index], section.ids[*index / section.header.dim],
                       to_underlying(table));
  }
  return {};
}

Status validate_sections(const Buffer& frame) {
  const auto& request = get_header<RequestHeader>(frame);
  size_t value_bytes = 0;
  for (std::span<std::byte> remaining = frame.get_bytes().subspan(request.get_sections_offset()); !remaining.empty();) {
    if (remaining.size() < sizeof(SectionHeader)) {
      return make_status(kInvalid, "section header is truncated to {} bytes", remaining.size());
    }
    const auto& header = *reinterpret_cast<const SectionHeader*>(remaining.data());
    Status status = validate_section_header(header, request.operation, remaining.size());
    if (status.is_ok()) status = validate_section_rows(view_section(remaining.data()), request.arc);
    if (!status.is_ok()) return status;
    value_bytes += sizeof(float) * header.row_count * header.dim;
    remaining = remaining.subspan(header.get_section_bytes());
  }
  if (value_bytes <= kMaxRequestBytes) return {};
  return make_status(kInvalid, "request covers {} bytes of values; the limit is {}", value_bytes, kMaxRequestBytes);
}

struct EmptyBody {};

template <class Body>
Status validate_body(const Buffer& frame) {
  const auto body = decode_value<Body>(get_body<RequestHeader>(frame));
  if (!body) {
    return make_status(kInvalid, "body of operation {} is malformed",
                       to_underlying(get_header<RequestHeader>(frame).operation));
  }
  return {};
}

}  // namespace

std::optional<TableRecord> decode_table_record(const Buffer& request) {
  const bool is_current = get_header<RequestHeader>(request).operation == Operation::kCreateTable;
  return decode_value<TableRecord>(get_body<RequestHeader>(request), is_current ? kStoredFormatVersion : 3);
}

Status validate_request(const Buffer& frame) {
  if (frame.size() < sizeof(RequestHeader)) {
    return make_status(kInvalid, "request header is truncated to {} bytes", frame.size());
  }
  if (frame.size() > kMaxRequestBytes) {
    return make_status(kInvalid, "request has {} bytes; the limit is {}", frame.size(), kMaxRequestBytes);
  }
  const auto& header = get_header<RequestHeader>(frame);
  const Operation operation = header.operation;
  if (header.is_merged() && (operation != Operation::kStage || header.get_sections_offset() > frame.size())) {
    return make_status(kInvalid, "operation {} with {} bytes cannot hold {} merged fragments", to_underlying(operation),
                       frame.size(), header.get_merged_count());
  }
  switch (operation) {
    case Operation::kStage:
    case Operation::kPull:
      return validate_sections(frame);
    case Operation::kFence:
      return validate_body<FenceRequest>(frame);
    case Operation::kCreateTableVersion3:
    case Operation::kCreateTable: {
      const std::optional<TableRecord> record = decode_table_record(frame);
      return record ? validate_table_record(*record) : Status{kInvalid, "the table definition is malformed"};
    }
    case Operation::kDropTable:
      return validate_body<TableId>(frame);
    case Operation::kDigest:
      return validate_body<RowCursor>(frame);
    case Operation::kImportRows:
      return validate_import_request(frame);
    case Operation::kListRows:
      return validate_body<ListRowsRequest>(frame);
    case Operation::kAdvanceTime:
      return validate_body<TimeEntry>(frame);
    case Operation::kAnnounceFragment: {
      const size_t byte_count = get_fragment_bytes(frame);
      if (byte_count >= sizeof(RequestHeader) && byte_count <= kMaxRequestBytes) return {};
      return make_status(kInvalid, "the announced fragment has {} bytes; expected {} to {}", byte_count,
                         sizeof(RequestHeader), kMaxRequestBytes);
    }
    case Operation::kBarrier:
      return frame.size() > sizeof(RequestHeader) ? validate_body<BarrierRequest>(frame) : Status{};
    case Operation::kListSessions:
    case Operation::kCommit:
    case Operation::kResolve:
    case Operation::kCloseSession:
    case Operation::kAdvanceWriteTime:
      return validate_body<EmptyBody>(frame);
  }
  return make_status(kInvalid, "operation {} is unknown", to_underlying(operation));
}

}  // namespace chainps
