#pragma once

#include <vector>

#include "range/range_log.h"
#include "range/row_scan.h"
#include "wire/chain_messages.h"

// The frames that copy a range's state, to a joiner or to a file.
namespace chainps {

/// Returns a kStreamBegin, then a kStreamFragment for each staged fragment: all but the rows, as of the applied index.
std::vector<Buffer> build_snapshot_messages(const ChainMessageBuilder& messages, const RangeLog& log);
Buffer build_chunk_message(const ChainMessageBuilder& messages, const RowChunk& chunk, uint64_t chunk_number = 0);

/// Applies one message or entry of a stream to the copy `log`, which kStreamBegin creates.
/// Returns false if earlier frames are missing.
[[nodiscard]] bool load_stream_message(const Buffer& frame, MemorySource& memory, std::unique_ptr<RangeLog>& log);

}  // namespace chainps
