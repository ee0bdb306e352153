#pragma once

#include <functional>

#include "etcd/keyspace.h"

namespace chainps {

/// Under a cluster's key prefix. Describes the etcd cluster that the other keys were written to, as the text
/// "CLUSTER_ID OFFSET", where OFFSET is a lower bound of etcd's Raft index minus its revision. That difference never
/// falls, because a log entry adds at most one revision, unless a snapshot restore starts a new log for the old keys.
inline constexpr const char* kEtcdIdentityKey = "etcd-identity";

/// Calls `handle_restore` if the keys have been restored into another etcd cluster, and so may lack writes. Only then
/// does it record the new identity. Call it first on every new connection, because a restore closes all of them.
void check_etcd_identity(EtcdKeyspace& keyspace, const std::function<void()>& handle_restore);

}  // namespace chainps
