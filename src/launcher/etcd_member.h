#pragma once

#include <filesystem>

#include "net/cluster_file.h"

namespace chainps {

/// Waits until etcd member `member_index` can start safely, then replaces this process with it.
///
/// Nothing in a data directory shows that it has been rolled back, so it is used only as a last resort
/// (journal/etcd-rejoin.md):
///  - If the other members have a quorum, the member discards its data, rejoins under a new id as a learner, and
///    becomes a voter once it has caught up.
///  - Otherwise, as after a power loss of all members, it resumes from its data.
///  - Without data it waits. Member 0 creates a new etcd cluster once every member confirms that it has none.
[[noreturn]] void run_etcd_member(const ClusterFile& cluster, size_t member_index,
                                  const std::filesystem::path& data_directory);

}  // namespace chainps
