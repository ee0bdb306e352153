#pragma once

#include <algorithm>
#include <vector>

#include "wire/sections.h"

namespace chainps {

inline constexpr TableId kTable{1};

/// Returns a request with one section of kTable, in which every value is `value`.
inline Buffer build_row_request(const RequestHeader& header, const std::vector<uint64_t>& ids, uint32_t dim,
                                float value = 0) {
  const SectionKind kind = header.operation == Operation::kPull ? SectionKind::kRead : SectionKind::kGradients;
  const SectionHeader section_header{kTable, kind, static_cast<uint32_t>(ids.size()), dim, 1};
  Buffer request = allocate_frame(header, section_header.get_section_bytes());
  std::byte* position = get_body<RequestHeader>(request).data();
  const Section section = append_section(position, section_header);
  std::ranges::copy(ids, section.ids.begin());
  std::ranges::fill(section.values, value);
  return request;
}

}  // namespace chainps
