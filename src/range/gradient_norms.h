#pragma once

#include "range/outcome.h"
#include "wire/sections.h"

namespace chainps {

/// Returns kInvalidRequest if a gradient of `section` exceeds the max_gradient_norm of `spec`, which is positive.
Outcome check_gradient_norms(const Section& section, const TableSpec& spec);

}  // namespace chainps
