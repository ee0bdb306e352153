#pragma once

#include <filesystem>

#include "manager/restore.h"

namespace chainps {

/// Like restore_checkpoint(), but the queues keep the shards that were added since the checkpoint, and their seals.
/// Reports those that it cannot keep, because the replaced cluster is unreadable.
Manifest restore_with_current_shards(const std::filesystem::path& cluster_file, RestoreOptions options);

}  // namespace chainps
