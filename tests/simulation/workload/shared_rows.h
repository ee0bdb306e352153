#pragma once

#include "workload/workload.h"

namespace chainps::simulation {

/// Pushes to, assigns or deletes a row that all workers write, or creates its table if no worker has yet. A new row
/// follows after a few writes, because only a row's final value is checked.
void write_shared_row(Workload& workload, Worker& worker);

}  // namespace chainps::simulation
