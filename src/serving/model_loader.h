#pragma once

#include <stop_token>

#include "safetensors/table_selection.h"
#include "serving/model.h"

namespace chainps {

// These read on several threads, and throw Error.

Model load_checkpoint(const std::string& location, const TableSelection& selection, const std::stop_token& stop_token);
/// `location` is a path that TensorReader accepts.
Model load_export(const std::string& location, const TableSelection& selection, const std::stop_token& stop_token);

}  // namespace chainps
