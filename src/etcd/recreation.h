#pragma once

#include "etcd/directory.h"
#include "net/cluster_file.h"

namespace chainps {

/// Replaces the data of the stopped member `member_index` by that of a new etcd cluster, which has the same keys and no
/// other member. The previous data moves to the subdirectory "replaced". From the new cluster id, the managers learn
/// that writes may have been lost, and the other members that their logs no longer apply.
void recreate_etcd_cluster(const ClusterFile& cluster, size_t member_index, const EtcdDirectory& directory);

/// Whether the running member `member_index` belongs to an etcd cluster that was recreated from `cluster_id`, directly
/// or not. The members of `cluster_id` must then join it, even if they still have a quorum. False if it does not
/// answer.
bool is_in_successor_cluster(const ClusterFile& cluster, size_t member_index, uint64_t cluster_id);

}  // namespace chainps
