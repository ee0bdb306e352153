#include "checkpoint_tools/blocking_store.h"

#include "base/check.h"
#include "base/error.h"
#include "net/threaded_file_system.h"

namespace chainps {
namespace {

struct BlockingStore {
  /// Runs the operation that `start` begins with a callback, and returns its result.
  template <class Result, class Start>
  Result run_operation(const Start& start) {
    std::optional<Status> outcome;
    Result result;
    start([&](const Status& status, Result value) {
      outcome = status;
      result = std::move(value);
    });
    while (!outcome) loop.run_iteration(Duration::max());
    throw_if_error(*outcome);
    return result;
  }

  EventLoop loop{Credentials{}};  // It opens no connection.
  ThreadedFileSystem files{loop, /*max_thread_count=*/1};
  std::unique_ptr<CheckpointStore> store = make_checkpoint_store(files);
};

class BlockingReader {
 public:
  explicit BlockingReader(StoredFile file) : file_(std::move(file)) {}

  Buffer read_bytes(uint64_t offset) {
    if (offset == 0) input_ = store_.store->read_file(file_);
    CHAINPS_CHECK(offset == 0 || offset == next_offset_);  // A store reads a file sequentially.
    Buffer bytes = store_.run_operation<Buffer>([this](auto callback) { input_->read_bytes(callback); });
    next_offset_ = offset + bytes.size();
    return bytes;
  }

 private:
  StoredFile file_;
  BlockingStore store_;
  std::unique_ptr<InputFile> input_;
  uint64_t next_offset_ = 0;
};

}  // namespace

ByteSource open_stored_file(StoredFile file) {
  return std::bind_front(&BlockingReader::read_bytes, std::make_shared<BlockingReader>(std::move(file)));
}

Buffer read_stored_file(StoredFile file) {
  BlockingReader reader(std::move(file));
  std::vector<std::byte> content;
  for (Buffer bytes; !(bytes = reader.read_bytes(content.size())).empty();)
    content.insert(content.end(), bytes.data(), bytes.data() + bytes.size());
  return Buffer::copy_from(content);
}

std::vector<std::string> list_stored_files(const std::string& location) {
  BlockingStore store;
  return store.run_operation<std::vector<std::string>>(
      [&](auto callback) { store.store->list_files(location, callback); });
}

}  // namespace chainps
