#pragma once

#include "metrics/metric_writer.h"
#include "server/server_metrics.h"

namespace chainps {

/// Writes what the workers have reported to this server.
void add_worker_metrics(MetricWriter& writer, const std::vector<ServerThreadSample>& threads);

}  // namespace chainps
