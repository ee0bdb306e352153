#pragma once

#include <mutex>
#include <vector>

#include "chainps/client.h"
#include "session/pull_call.h"
#include "session/push_builder.h"

// Checks the arguments of the public API, and translates them for the session. Errors are kInvalidArgument.
namespace chainps {

struct TableHandle {
  ClusterId cluster_id{};
  TableRecord record;
  // The ids of all blocks of a tensor. Filled on first use, because a tensor may be far larger than a worker's memory.
  mutable std::once_flag block_ids_flag;
  mutable std::vector<uint64_t> block_ids;
};

Table make_table(ClusterId cluster_id, const TableRecord& record);
const TableRecord& get_table_record(ClusterId cluster_id, const Table& table);
/// Returns the dim of the table that stores a tensor. It depends on nothing else, so that creation is idempotent.
uint32_t select_block_size(const std::vector<uint64_t>& shape);

// The results refer to the arguments' tables and arrays.
std::vector<PullPart> make_pull_parts(ClusterId cluster_id, const std::vector<TablePull>& pulls, SectionKind kind);
std::vector<PushPart> make_push_parts(ClusterId cluster_id, const std::vector<TablePush>& pushes, SectionKind kind);

}  // namespace chainps
