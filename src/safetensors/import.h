#pragma once

#include <functional>

#include "chainps/client.h"
#include "safetensors/import_plan.h"

namespace chainps {

/// Assigns the tensors of `reader` to tables, and passes a line to `report` for each one that it imports or skips.
/// `capacity_bytes` is the size of the largest model that the servers could hold. Throws Error.
///
/// It checks every header, id and value before it creates a table or assigns a row, so bad input changes nothing.
/// If the servers run out of memory, it drops the tables that it has created.
void import_tensors(Client& client, const TensorReader& reader, const ImportOptions& options, uint64_t capacity_bytes,
                    const std::function<void(const std::string&)>& report);

}  // namespace chainps
