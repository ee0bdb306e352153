#pragma once

#include <string>
#include <string_view>

#include "bench/history.h"

namespace chainps::bench {

/// A span's times are Unix times, so that they compare with those of other shards, logs and machine samples.
constexpr std::string_view kSpanHeader = "shard,worker,kind,due_s,begin_s,end_s\n";

/// Returns a CSV line for the shard's fill, connection and load, and for each call that a worker submitted.
std::string format_spans(const History& history);

}  // namespace chainps::bench
