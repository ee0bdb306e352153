#pragma once

#include <variant>

#include "wire/codec.h"
#include "wire/listing_messages.h"
#include "wire/request.h"

namespace chainps {

/// The result of a log entry, or the head's refusal of a request. Only the replica that replies encodes it.
struct Outcome {
  ReplyCode code = ReplyCode::kOk;
  std::variant<std::monostate, Ballot, TableId, std::vector<TableId>, MapVersion, std::string, FenceReply, BarrierReply,
               DigestReply, ListRowsReply, ListSessionsReply, TableRecord>
      body;

  [[nodiscard]] bool is_ok() const { return code == ReplyCode::kOk; }
};

inline Buffer encode_reply(const Buffer& request, const Outcome& outcome) {
  const ReplyHeader header = make_reply_header(get_header<RequestHeader>(request), outcome.code);
  return std::visit([&](const auto& body) { return encode_frame(header, body); }, outcome.body);
}

}  // namespace chainps
