#pragma once

#include "wire/chain_messages.h"
#include "wire/codec.h"
#include "wire/transport.h"

namespace chainps {

/// Answers a LinkPing on a connection that is no chain link. Any queued frame answers it as well.
inline void answer_ping(Transport& transport, ConnectionId connection) {
  if (transport.get_queued_bytes(connection) == 0)
    transport.send_frame(connection, encode_message(LinkPing{.is_answer = true}));
}

}  // namespace chainps
