#include "wire/sections.h"

#include <algorithm>
#include <vector>

#include "wire/row_records.h"

namespace chainps {
namespace {

Buffer copy_rows_in_arc(const Buffer& request, const Arc& arc) {
  std::vector<SectionHeader> headers;
  size_t body_bytes = 0;
  for_each_section(request, [&](const Section& section) {
    SectionHeader& header = headers.emplace_back(section.header);
    header.row_count = static_cast<uint32_t>(std::ranges::count_if(
        section.ids, [&](uint64_t id) { return arc.contains(get_ring_position(header.table, id)); }));
    body_bytes += header.get_section_bytes();
  });

  Buffer result = allocate_frame(get_header<RequestHeader>(request), body_bytes);
  std::byte* position = get_body<RequestHeader>(result).data();
  auto header = headers.begin();
  for_each_section(request, [&](const Section& input) {
    const Section output = append_section(position, *header++);
    const size_t width = input.values.empty() ? 0 : input.header.dim;
    for (size_t input_row = 0, output_row = 0; input_row < input.ids.size(); ++input_row) {
      if (!arc.contains(get_ring_position(input.header.table, input.ids[input_row]))) continue;
      std::ranges::copy(input.values.subspan(input_row * width, width), output.values.data() + output_row * width);
      output.ids[output_row++] = input.ids[input_row];
    }
  });
  return result;
}

Buffer copy_request_in_arc(const Buffer& request, const Arc& arc) {
  const Operation operation = get_header<RequestHeader>(request).operation;
  if (operation == Operation::kStage || operation == Operation::kPull) return copy_rows_in_arc(request, arc);
  if (operation == Operation::kImportRows) return restrict_import_request(request, arc);
  return Buffer::copy_from(request.get_bytes());
}

}  // namespace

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

Buffer restrict_request(const Buffer& request, RangeId range, const Arc& arc) {
  Buffer result = copy_request_in_arc(request, arc);
  auto& header = get_header<RequestHeader>(result);
  header.range = range;
  header.arc = arc;
  return result;
}

}  // namespace chainps
