#pragma once

#include "checkpoint/range_reader.h"
#include "checkpoint/store.h"

// Reads from a CheckpointStore for threads that have no event loop. The functions block, and throw Error.
namespace chainps {

/// Each offset must be 0 or the end of the previous result. Use the source on one thread at a time.
ByteSource open_stored_file(StoredFile file);
Buffer read_stored_file(StoredFile file);
/// Returns the sorted names.
std::vector<std::string> list_stored_files(const std::string& location);

}  // namespace chainps
