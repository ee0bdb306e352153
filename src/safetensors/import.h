#pragma once

#include <functional>

#include "chainps/client.h"
#include "safetensors/import_plan.h"
#include "wire/admin_messages.h"

namespace chainps {

/// Assigns the tensors of `reader` to tables, and passes a line to `report` for each one that it imports or skips.
/// `fetch_memory_status` returns the current memory usage of every member. Throws Error.
///
/// It checks every header, id and value, and each server's free memory, before it assigns a row, so a refused input
/// changes nothing. If other workers use up the memory later, it keeps the new tables and changes no value of an
/// existing one; the rows that it has created there keep their initial values.
void import_tensors(Client& client, const TensorReader& reader, const ImportOptions& options,
                    const std::function<StatusResponse()>& fetch_memory_status,
                    const std::function<void(const std::string&)>& report);

}  // namespace chainps
