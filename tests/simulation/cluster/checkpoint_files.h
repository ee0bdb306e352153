#pragma once

#include "checkpoint/chain.h"
#include "runtime/virtual_disk.h"

// Reads those bytes of a checkpoint that would survive any power loss. Throws a Violation if a file is missing.
namespace chainps::simulation {

/// By table and id: values, then optimizer state.
using SavedRows = std::map<std::pair<TableId, uint64_t>, std::vector<float>>;

CheckpointChain open_checkpoint(const VirtualDisk& disk, const std::string& directory);
Manifest read_manifest(const VirtualDisk& disk, const std::string& directory);
/// Throws a Violation if the copies of a range differ, or if the changes of an increment lead from its parent to other
/// rows than it yields.
SavedRows read_saved_rows(const VirtualDisk& disk, const std::string& directory);

}  // namespace chainps::simulation
