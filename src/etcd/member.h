#pragma once

#include <filesystem>

#include "net/cluster_file.h"

// The life cycle of an etcd member that chainps runs. journal/etcd-rejoin.md has the reasons.
namespace chainps {

/// Waits until etcd member `member_index` can start safely, then replaces this process with it.
///
/// Its data may be old, so it never forms a quorum on trust:
///  - If the other members have a quorum, it joins them, usually without its data and under a new id.
///  - Otherwise decide_etcd_start() compares the data of all members.
[[noreturn]] void run_etcd_member(const ClusterFile& cluster, size_t member_index,
                                  const std::filesystem::path& data_directory);

/// Lets the stopped member `member_index` start without the unreachable ones, at the cost of the writes that only they
/// hold. Throws kConflict if another member runs, or waits with more advanced data.
void recover_etcd_member(const ClusterFile& cluster, size_t member_index, const std::filesystem::path& data_directory);

}  // namespace chainps
