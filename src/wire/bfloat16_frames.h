#pragma once

#include "base/buffer.h"

// The replies to requests with kBfloat16Reply.
namespace chainps {

/// Returns the size of the values in the reply to `request`, without padding.
size_t count_reply_bytes(const Buffer& request);
/// `reply` has the float32 values of rows as its body.
Buffer narrow_reply(const Buffer& reply);

}  // namespace chainps
