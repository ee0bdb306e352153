#pragma once

#include <filesystem>

#include "launcher/cluster_record.h"

// With durability = "memory", a recovery outdates and deletes the servers' files range by range. The *recovery backup*
// keeps those files, as hard links, and a copy of etcd, until a checkpoint has the model.
//
// Invariant: while the backup exists, the managers and servers refuse workers (see Credentials). So it has every
// acknowledged push, and no worker has seen a map or an owner number that a return to it would issue again.
//
// The functions need the lock of the record, throw Error, and can be repeated after an interruption.
namespace chainps {

[[nodiscard]] bool has_recovery_backup(const std::filesystem::path& data_directory, const ClusterRecord& record);
/// Call it after roll_back_recovery(), while no node runs.
void create_recovery_backup(const std::filesystem::path& data_directory, const ClusterRecord& record);
/// If there is a backup, kills the nodes and returns their files to the state before the recovery. Then removes the
/// backup, or what is left of one.
void roll_back_recovery(const std::filesystem::path& data_directory, const ClusterRecord& record);
/// Lets the nodes admit workers.
void remove_recovery_backup(const std::filesystem::path& data_directory, const ClusterRecord& record);

// An external server calls these, without the lock of the record. See ExternalServer.

/// Returns the id of the recovery, or an empty string if there is no backup. Needs lock_external_server_starts().
std::string add_to_recovery_backup(const std::filesystem::path& data_directory,
                                   const std::filesystem::path& server_directory);
/// Whether the backup of that recovery still exists.
[[nodiscard]] bool is_recovery_pending(const std::filesystem::path& data_directory, const std::string& recovery_id);

}  // namespace chainps
