#pragma once

#include "chainps/client.h"
#include "safetensors/import_plan.h"
#include "wire/admin_messages.h"

// Predicts whether the rows of an import fit the servers' memory limits. Both checks throw kResourceExhausted.
namespace chainps {

/// Refuses an import that would not fit even an empty cluster. It reads only the headers.
void check_cluster_capacity(const TensorReader& reader, const ImportPlan& plan, const StatusResponse& status);

/// Refuses an import unless each server has free memory for its share of the rows that do not exist yet. After it,
/// no server refuses a row of an existing table, unless other workers create rows or ranges move meanwhile.
/// Unless memory is ample, it takes 8 bytes per row of one table.
/// The rows of a new table are counted exactly only with `are_tables_created`.
void check_free_memory(Client& client, const TensorReader& reader, const ImportPlan& plan, const StatusResponse& status,
                       bool are_tables_created);

}  // namespace chainps
