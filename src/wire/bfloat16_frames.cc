#include "wire/bfloat16_frames.h"

#include "wire/sections.h"

namespace chainps {

size_t count_reply_bytes(const Buffer& request) {
  const bool is_bfloat16 = (get_header<RequestHeader>(request).flags & kBfloat16Reply) != 0;
  return count_read_bytes(request) / sizeof(float) * (is_bfloat16 ? sizeof(Bfloat16) : sizeof(float));
}

Buffer narrow_reply(const Buffer& reply) {
  const std::span<std::byte> body = get_body<ReplyHeader>(reply);
  Buffer result = allocate_frame(get_header<ReplyHeader>(reply), body.size() / 2);
  encode_bfloat16({reinterpret_cast<float*>(body.data()), body.size() / sizeof(float)},
                  reinterpret_cast<Bfloat16*>(get_body<ReplyHeader>(result).data()));
  return result;
}

}  // namespace chainps
