#pragma once

#include <filesystem>
#include <optional>

#include "net/cluster_file.h"

// The life cycle of an etcd member that chainps runs. journal/etcd-rejoin.md has the reasons.
namespace chainps {

/// Waits until etcd member `member_index` can start safely, then replaces this process with it.
///
/// Its data may be old, so it never forms a quorum on trust:
///  - After an orderly stop that the other managers confirm, it resumes from its data: see etcd/stop_token.h.
///  - If the other members have a quorum, it joins them, usually without its data and under a new id.
///  - Otherwise decide_etcd_start() compares the data of all members.
[[noreturn]] void run_etcd_member(const ClusterFile& cluster, size_t member_index,
                                  const std::filesystem::path& data_directory);

/// Whether etcd runs as that member, and takes itself for a voter. It need not have a quorum.
bool is_running_voter(const ClusterFile& cluster, size_t member_index);

/// Returns a member other than `member_index` that has begun to start or to join, but does not vote yet.
std::optional<size_t> find_joining_member(const ClusterFile& cluster, size_t member_index);

/// Lets the stopped member `member_index` start without the unreachable ones, at the cost of the writes that only they
/// hold. Throws kConflict if another member runs, or waits with more advanced data.
void recover_etcd_member(const ClusterFile& cluster, size_t member_index, const std::filesystem::path& data_directory);

}  // namespace chainps
