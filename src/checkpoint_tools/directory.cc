#include "checkpoint_tools/directory.h"

#include <fmt/ranges.h>

#include <atomic>

#include "base/error.h"
#include "checkpoint_tools/blocking_store.h"
#include "os/parallel.h"

namespace chainps {

CheckpointDirectory::CheckpointDirectory(const std::filesystem::path& path) : path_(std::filesystem::absolute(path)) {
  const StoredFile file{path_, std::string(kManifestName)};
  manifest_ = decode_manifest_file(read_stored_file(file), file.get_path());
}

RangeReader CheckpointDirectory::open_copy(const RangeFile& file) const {
  const std::filesystem::path path = get_file_path(file);
  try {
    return {manifest_, file, open_stored_file({path_, path.filename()})};
  } catch (const Error& error) {
    if (error.get_code() == StatusCode::kNotFound || error.get_code() == StatusCode::kIoError) throw;  // Has the path.
    throw_error(error.get_code(), "{}: {}", path.native(), error.what());
  }
}

RangeReader CheckpointDirectory::open_range(size_t range_index) const {
  std::vector<std::string> failures;
  for (const RangeFile& file : manifest_.ranges[range_index]) {
    try {
      return open_copy(file);
    } catch (const Error& error) {
      failures.emplace_back(error.what());
    }
  }
  throw_error(StatusCode::kDataLoss, "{}{}", fmt::join(failures, "; "),
              failures.size() > 1 ? " (a checkpoint on the servers' own disks needs 'chainps gather' first)" : "");
}

void CheckpointDirectory::verify_ranges() const {
  process_ranges([this](const IndexSource& take_index) {
    while (const auto index = take_index()) std::ignore = open_range(*index);
  });
}

void CheckpointDirectory::process_ranges(const std::function<void(const IndexSource&)>& task) const {
  constexpr size_t kMaxThreadCount = 8;
  const size_t range_count = manifest_.ranges.size();
  std::atomic<size_t> next_index = 0;
  run_in_parallel(kMaxThreadCount, [&](size_t /*thread_index*/, size_t /*thread_count*/) {
    try {
      task([&] {
        const size_t index = next_index++;
        return index < range_count ? std::optional(index) : std::nullopt;
      });
    } catch (...) {
      next_index = range_count;
      throw;
    }
  });
}

}  // namespace chainps
