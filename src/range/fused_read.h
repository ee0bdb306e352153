#pragma once

#include "range/table_set.h"

namespace chainps {

/// Returns the acknowledgement of a staged `fragment`. It has the rows of the fragment's fused reads, as they would be
/// if the fragment were applied now. It has none if an earlier push of the worker is uncommitted or a read is invalid;
/// the client then sends an ordinary pull.
Buffer answer_fragment(const TableSet& tables, const Buffer& fragment);

}  // namespace chainps
