#pragma once

#include <functional>
#include <string>

#include "manager/etcd_connection.h"

namespace chainps {

/// Under a cluster's key prefix. Describes the etcd cluster that the other keys were written to, as the text
/// "CLUSTER_ID OFFSET", where OFFSET is a lower bound of etcd's Raft index minus its revision. That difference never
/// falls, because a log entry adds at most one revision, unless a snapshot restore starts a new log for the old keys.
inline constexpr const char* kEtcdIdentityKey = "etcd-identity";

/// Detects that the keys under `key_prefix` have been restored into another etcd cluster, and so may lack writes. It
/// then applies `mark_value` to the value of `marked_key`, atomically with recording the new identity.
/// Call it first on every new connection, because a restore closes all of them. Throws kUnavailable.
void check_etcd_identity(EtcdConnection& connection, const std::string& key_prefix, const std::string& marked_key,
                         const std::function<std::string(std::string_view)>& mark_value, Duration timeout);

}  // namespace chainps
