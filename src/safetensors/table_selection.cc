#include "safetensors/table_selection.h"

#include <fmt/ranges.h>

#include "base/containers.h"
#include "base/error.h"

namespace chainps {
namespace {

bool selects_table(const std::string& name, const TableSpec& spec) {
  // The matrices of an imported `Dense` are sparse tables.
  return !is_system_table(spec.name) && (spec.name == name || spec.name.starts_with(name + "."));
}

}  // namespace

std::optional<std::string> find_job_name(std::string_view table_name) {
  if (!table_name.starts_with(kJobTablePrefix)) return std::nullopt;
  const std::string_view name = table_name.substr(kJobTablePrefix.size());
  return name == ".tables" || name.starts_with(".staging/") ? std::nullopt : std::optional<std::string>(name);
}

bool TableSelection::contains_table(const TableSpec& spec) const {
  if (const auto job_name = find_job_name(spec.name)) return has_all_jobs || contains_value(job_names, *job_name);
  if (table_names.empty()) return !is_system_table(spec.name);
  return std::ranges::any_of(table_names, [&](const std::string& name) { return selects_table(name, spec); });
}

void TableSelection::check_names(const std::vector<TableSpec>& tables, std::string_view location) const {
  std::vector<std::string> existing_tables;
  std::vector<std::string> existing_jobs;
  for (const TableSpec& spec : tables) {
    if (!is_system_table(spec.name)) existing_tables.push_back(spec.name);
    if (const auto job_name = find_job_name(spec.name)) existing_jobs.push_back(*job_name);
  }
  for (const std::string& name : table_names) {
    if (std::ranges::any_of(tables, [&](const TableSpec& spec) { return selects_table(name, spec); })) continue;
    throw_error(StatusCode::kNotFound, "{} has no table {:?}; its tables are {}", location, name, existing_tables);
  }
  for (const std::string& name : job_names) {
    if (contains_value(existing_jobs, name)) continue;
    throw_error(StatusCode::kNotFound, "{} has no job {:?}; its jobs are {}", location, name, existing_jobs);
  }
}

}  // namespace chainps
