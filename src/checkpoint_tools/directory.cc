#include "checkpoint_tools/directory.h"

#include <atomic>

#include "checkpoint_tools/blocking_store.h"
#include "os/location.h"
#include "os/parallel.h"

namespace chainps {

CheckpointDirectory::CheckpointDirectory(const std::filesystem::path& location, std::optional<Manifest> manifest)
    : path_(resolve_location(location.native())),
      chain_(std::make_shared<CheckpointChain>(
          path_, [](const StoredFile& file) { return open_stored_file(file); }, std::move(manifest))) {}

void CheckpointDirectory::verify_ranges() const {
  process_ranges([this](const IndexSource& take_index) {
    while (const auto index = take_index()) std::ignore = open_range(*index);
  });
}

void CheckpointDirectory::process_ranges(const std::function<void(const IndexSource&)>& task) const {
  constexpr size_t kMaxThreadCount = 8;
  const size_t range_count = get_manifest().ranges.size();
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
