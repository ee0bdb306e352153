#include "checkpoint_tools/directory.h"

#include "checkpoint_tools/blocking_store.h"
#include "os/location.h"

namespace chainps {

CheckpointDirectory::CheckpointDirectory(const std::filesystem::path& location, std::optional<Manifest> manifest)
    : path_(resolve_location(location.native())),
      chain_(std::make_shared<CheckpointChain>(
          path_, [](const StoredFile& file) { return open_stored_file(file); }, std::move(manifest))) {}

void CheckpointDirectory::process_ranges(const std::function<void(const IndexSource&)>& task) const {
  distribute_indexes(get_manifest().ranges.size(), kMaxThreadCount, task);
}

}  // namespace chainps
