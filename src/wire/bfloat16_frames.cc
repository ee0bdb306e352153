#include "wire/bfloat16_frames.h"

#include "wire/sections.h"

namespace chainps {
namespace {

SectionHeader narrow_section_header(SectionHeader header) {
  if (header.kind == SectionKind::kGradients) header.kind = SectionKind::kBfloat16Gradients;
  return header;
}

}  // namespace

Buffer narrow_request(const Buffer& request) {
  const auto visit_sections = [&](const auto& visitor) {
    for (const bool is_read : {false, true}) for_each_section(request, is_read, visitor);
  };
  RequestHeader header = get_header<RequestHeader>(request);
  size_t body_bytes = 0;
  visit_sections([&](const Section& section) {
    if (section.header.kind == SectionKind::kRead) header.flags |= kBfloat16Reply;
    body_bytes += narrow_section_header(section.header).get_section_bytes();
  });

  Buffer result = allocate_frame(header, body_bytes);
  std::byte* position = get_body<RequestHeader>(result).data();
  visit_sections([&](const Section& input) {
    const Section output = append_section(position, narrow_section_header(input.header));
    std::ranges::copy(input.ids, output.ids.begin());
    if (input.header.kind == output.header.kind) {
      std::ranges::copy(input.get_value_bytes(), output.get_value_bytes().begin());
    } else {
      encode_bfloat16(input.values, reinterpret_cast<Bfloat16*>(output.get_value_bytes().data()));
    }
  });
  return result;
}

Buffer narrow_reply(const Buffer& reply) {
  const std::span<std::byte> body = get_body<ReplyHeader>(reply);
  Buffer result = allocate_frame(get_header<ReplyHeader>(reply), body.size() / 2);
  encode_bfloat16({reinterpret_cast<float*>(body.data()), body.size() / sizeof(float)},
                  reinterpret_cast<Bfloat16*>(get_body<ReplyHeader>(result).data()));
  return result;
}

Buffer widen_reply(const Buffer& reply, size_t value_count) {
  const std::span<std::byte> body = get_body<ReplyHeader>(reply);
  if (body.size() != round_up(value_count * sizeof(Bfloat16), kFrameAlignment)) return {};
  Buffer result = allocate_frame(get_header<ReplyHeader>(reply), value_count * sizeof(float));
  decode_bfloat16({reinterpret_cast<Bfloat16*>(body.data()), value_count},
                  reinterpret_cast<float*>(get_body<ReplyHeader>(result).data()));
  return result;
}

}  // namespace chainps
