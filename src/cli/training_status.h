#pragma once

#include <nlohmann/json.hpp>

#include <string>

#include "cli/status_report.h"

// What `chainps status --tables --workers` adds.
namespace chainps {

struct TrainingStatusOptions {
  bool lists_tables = false;
  bool lists_workers = false;
};

/// Returns an object with the selected ones of the keys "tables", and "workers" and "metrics".
nlohmann::ordered_json fetch_training_status(const StatusReport& report, const TrainingStatusOptions& options,
                                             Duration timeout);
std::string format_training_status(const nlohmann::ordered_json& status);

}  // namespace chainps
