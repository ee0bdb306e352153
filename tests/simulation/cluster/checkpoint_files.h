#pragma once

#include "checkpoint/range_reader.h"
#include "runtime/virtual_disk.h"

// Reads those bytes of a checkpoint that would survive any power loss. Throws a Violation if a file is missing.
namespace chainps::simulation {

/// By table and id: values, then optimizer state.
using SavedRows = std::map<std::pair<TableId, uint64_t>, std::vector<float>>;

Manifest read_manifest(const VirtualDisk& disk, const std::string& directory);
RangeReader open_range_file(const VirtualDisk& disk, const std::string& directory, const Manifest& manifest,
                            const RangeFile& file);
/// Throws a Violation if the copies of a range differ.
SavedRows read_saved_rows(const VirtualDisk& disk, const std::string& directory, const Manifest& manifest);

}  // namespace chainps::simulation
