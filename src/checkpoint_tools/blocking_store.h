#pragma once

#include <stop_token>

#include "checkpoint/range_reader.h"
#include "checkpoint/store.h"

// Reads of checkpoints' files for threads that have no event loop. The functions block, and throw Error.
namespace chainps {

/// Each offset must be 0 or the end of the previous result. Use the source on one thread at a time.
ByteSource open_stored_file(const StoredFile& file, std::stop_token stop_token = {});

}  // namespace chainps
