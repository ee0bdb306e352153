#pragma once

#include "checkpoint_tools/save.h"
#include "safetensors/export.h"

namespace chainps {

struct PublishOptions {
  std::string location;
  Duration interval{};       // From the start of one version to that of the next.
  Duration full_interval{};  // The longest between compactions, unless one takes longer.
  uint64_t version_count = UINT64_MAX;
  Duration timeout = kCheckpointTimeout;
  ExportOptions export_options;  // Its `report_progress` also receives a line per version.
};

/// Adds a full version and then deltas to a Publication, each from a temporary checkpoint, until `version_count` or the
/// stop token. Throws Error if the first version fails, or another publisher has the location. It retries otherwise.
void publish_versions(const ClusterFile& cluster, const PublishOptions& options);

}  // namespace chainps
