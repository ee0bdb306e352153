#pragma once

#include <nlohmann/json.hpp>

#include <optional>
#include <string>

#include "bench/final_check.h"
#include "bench/history.h"

namespace chainps::bench {

/// docs/bench.md describes the fields.
using Report = nlohmann::ordered_json;

/// Without `check`, the report has only the violations that workers can detect.
Report make_report(History history, const std::optional<CheckResult>& check);
/// True if the report has no violation and no error.
bool is_successful(const Report& report);
std::string format_summary(const Report& report);

}  // namespace chainps::bench
