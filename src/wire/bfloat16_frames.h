#pragma once

#include "base/buffer.h"

// Conversions for ClientOptions::bfloat16. The code on either side of them sees only float32 frames.
namespace chainps {

/// Returns a copy of a kStage or kPull request that has its gradients in bfloat16, and asks for rows in bfloat16.
/// Assigned rows and optimizer state keep their precision.
Buffer narrow_request(const Buffer& request);
/// `reply` has the float32 values of rows as its body.
Buffer narrow_reply(const Buffer& reply);
/// The inverse of narrow_reply(). Returns an empty buffer unless `reply` has the size for `value_count` values.
Buffer widen_reply(const Buffer& reply, size_t value_count);

}  // namespace chainps
