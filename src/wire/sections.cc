#include "wire/sections.h"

#include <algorithm>
#include <vector>

#include "wire/row_records.h"

namespace chainps {
namespace {

/// `positions` has a method contains(), as an Arc has.
template <class Positions>
uint32_t count_section_rows(const Section& section, const Positions& positions) {
  return static_cast<uint32_t>(std::ranges::count_if(
      section.ids, [&](uint64_t id) { return positions.contains(get_ring_position(section.header.table, id)); }));
}

struct PositionsOutside {
  std::span<const Arc> arcs;

  [[nodiscard]] bool contains(RingPosition position) const {
    return std::ranges::none_of(arcs, [position](const Arc& arc) { return arc.contains(position); });
  }
};

template <class Positions>
Buffer copy_rows(const Buffer& request, const Positions& positions) {
  std::vector<SectionHeader> headers;
  const auto& request_header = get_header<RequestHeader>(request);
  const auto merged_headers =
      get_body<RequestHeader>(request).first(request_header.get_merged_count() * sizeof(RequestHeader));
  size_t body_bytes = merged_headers.size();
  for_each_section(request, [&](const Section& section) {
    SectionHeader& header = headers.emplace_back(section.header);
    header.row_count = count_section_rows(section, positions);
    body_bytes += header.get_section_bytes();
  });

  Buffer result = allocate_frame(request_header, body_bytes);
  std::byte* position = std::ranges::copy(merged_headers, get_body<RequestHeader>(result).data()).out;
  auto header = headers.begin();
  for_each_section(request, [&](const Section& input) {
    const Section output = append_section(position, *header++);
    const size_t row_bytes = input.header.get_value_bytes() / std::max<size_t>(input.ids.size(), 1);
    for (size_t input_row = 0, output_row = 0; input_row < input.ids.size(); ++input_row) {
      if (!positions.contains(get_ring_position(input.header.table, input.ids[input_row]))) continue;
      std::ranges::copy(input.get_value_bytes().subspan(input_row * row_bytes, row_bytes),
                        output.get_value_bytes().data() + output_row * row_bytes);
      output.ids[output_row++] = input.ids[input_row];
    }
  });
  return result;
}

Buffer copy_request_in_arc(const Buffer& request, const Arc& arc) {
  const Operation operation = get_header<RequestHeader>(request).operation;
  if (operation == Operation::kStage || operation == Operation::kPull) return copy_rows(request, arc);
  if (operation == Operation::kImportRows) return restrict_import_request(request, arc);
  return Buffer::copy_from(request.get_bytes());
}

}  // namespace

std::span<const float> Section::decode_rows(size_t first_row, size_t row_count, Buffer& storage) const {
  if (header.is_read()) return {};
  const size_t offset = first_row * header.dim;
  const size_t value_count = row_count * header.dim;
  if (!header.is_bfloat16()) return values.subspan(offset, value_count);
  float* result = reserve_floats(storage, value_count);
  decode_bfloat16(get_bfloat16_values().subspan(offset, value_count), result);
  return {result, value_count};
}

size_t count_read_bytes(const Buffer& request) {
  size_t value_count = 0;
  for_each_read_section(request,
                        [&](const Section& section) { value_count += section.ids.size() * section.header.dim; });
  return value_count * sizeof(float);
}

uint64_t count_rows(const Buffer& request) {
  uint64_t row_count = 0;
  for_each_section(request, [&](const Section& section) { row_count += section.ids.size(); });
  return row_count;
}

uint64_t count_rows_in_arc(const Buffer& request, const Arc& arc) {
  uint64_t row_count = 0;
  for_each_section(request, [&](const Section& section) { row_count += count_section_rows(section, arc); });
  return row_count;
}

std::vector<Buffer> list_merged_fragments(const Buffer& entry) {
  const auto& entry_header = get_header<RequestHeader>(entry);
  std::vector<Buffer> fragments;
  for (RequestHeader header : std::span(&entry_header + 1, entry_header.get_merged_count())) {
    header.range = entry_header.range;
    header.operation = Operation::kStage;
    header.flags = kApplyOnArrival;
    header.index = entry_header.index;
    header.arc = entry_header.arc;
    if (entry_header.client == ClientId{}) header.client = {};  // One part of a split entry is not answered.
    fragments.push_back(allocate_frame(header, 0));
  }
  return fragments;
}

Buffer restrict_request(const Buffer& request, RangeId range, const Arc& arc) {
  Buffer result = copy_request_in_arc(request, arc);
  auto& header = get_header<RequestHeader>(result);
  header.range = range;
  header.arc = arc;
  return result;
}

Buffer restrict_entry(const Buffer& entry, RangeId range, const Arc& arc) {
  Buffer result = restrict_request(entry, range, arc);
  const auto& header = get_header<RequestHeader>(entry);
  if (header.operation == Operation::kStage) get_header<RequestHeader>(result).arc = header.arc;
  return result;
}

Buffer remove_rows_in_arcs(const Buffer& fragment, std::span<const Arc> arcs) {
  return copy_rows(fragment, PositionsOutside{arcs});
}

}  // namespace chainps
