#pragma once

#include <functional>

#include "run/run_options.h"

namespace chainps {

/// Runs one task of a job: its share of the cluster, and its worker. Once all workers have ended, or `is_signalled`
/// returns true, it stops its worker, then its servers, and its managers once all servers have exited.
///
/// Returns the worker's exit code. Throws Error if the start or the stop has failed.
int run_task(const RunOptions& options, const std::function<bool()>& is_signalled);

}  // namespace chainps
