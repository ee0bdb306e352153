#include "checkpoint_tools/blocking_store.h"

#include "storage/storage.h"

namespace chainps {

ByteSource open_stored_file(const StoredFile& file, std::stop_token stop_token) {
  // Each read of an object is a request.
  const size_t read_bytes = is_object_location(file.location) ? 8 * kMiB : kMiB;
  return [path = file.get_path(), read_bytes, stop_token = std::move(stop_token),
          input = std::shared_ptr<RandomAccessFile>()](uint64_t offset) mutable {
    if (offset == 0) input = std::make_shared<RandomAccessFile>(path, stop_token);
    Buffer bytes = input->read_range(offset, read_bytes);
    if (bytes.empty()) input = nullptr;  // A long chain of increments would use up the descriptors.
    return bytes;
  };
}

}  // namespace chainps
