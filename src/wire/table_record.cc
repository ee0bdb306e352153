#include "wire/table_record.h"

#include <algorithm>

#include "base/error.h"

namespace chainps {
namespace {

TableSpec replace_settings(TableSpec spec, const TableSettings& settings) {
  spec.optimizer = settings.optimizer;
  spec.row_policy = settings.row_policy;
  return spec;
}

}  // namespace

TableSpec TableRecord::get_spec(DefinitionVersion version) const {
  return replace_settings(spec, {get_optimizer(version), get_row_policy(version)});
}

bool TableRecord::supersedes(const TableRecord& other) const {
  return id == other.id && get_version() > other.get_version() && get_spec(0) == other.get_spec(0);
}

void TableRecord::add_version(const TableSettings& settings) {
  earlier_settings.push_back({spec.optimizer, spec.row_policy});
  spec = replace_settings(std::move(spec), settings);
}

bool TableRecord::accepts_definition(const TableSpec& definition) const {
  const auto has_had = [&](const auto& value, const auto& current_value, auto field) {
    return value == current_value || std::ranges::count(earlier_settings, value, field) > 0;
  };
  return replace_settings(definition, {spec.optimizer, spec.row_policy}) == spec &&
         has_had(definition.optimizer, spec.optimizer, &TableSettings::optimizer) &&
         has_had(definition.row_policy, spec.row_policy, &TableSettings::row_policy);
}

void TableRecord::shorten_history() {
  constexpr ptrdiff_t kRecentVersionCount = 15;
  if (std::ssize(earlier_settings) <= kRecentVersionCount + 1) return;
  earlier_settings.erase(earlier_settings.begin() + 1, earlier_settings.end() - kRecentVersionCount);
}

bool is_system_table(std::string_view name) {
  return name.starts_with(kJobTablePrefix) || name.starts_with("chainps.queue") ||
         name.starts_with("chainps.averaged/");
}

Status validate_alteration(const TableSpec& spec, const TableSettings& settings) {
  const Optimizer& optimizer = settings.optimizer;
  if (optimizer.kind != spec.optimizer.kind) {
    return make_status(StatusCode::kInvalidArgument,
                       "table {:?} stores the state of optimizer {}, which cannot change to {}", spec.name,
                       get_optimizer_name(spec.optimizer.kind), get_optimizer_name(optimizer.kind));
  }
  if (optimizer.initial_accumulator != spec.optimizer.initial_accumulator) {
    return make_status(StatusCode::kInvalidArgument,
                       "table {:?} has initial_accumulator = {}, which defines its absent rows and cannot change to {}",
                       spec.name, spec.optimizer.initial_accumulator, optimizer.initial_accumulator);
  }
  return validate_table_spec(replace_settings(spec, settings));
}

Status validate_table_record(const TableRecord& record) {
  if (record.id == TableId{0}) return {StatusCode::kInvalidArgument, "table id 0 is reserved"};
  if (record.earlier_settings.size() > kMaxDefinitionVersion) {
    return make_status(StatusCode::kInvalidArgument, "table {:?} can be altered at most {} times", record.spec.name,
                       kMaxDefinitionVersion);
  }
  for (const TableSettings& settings : record.earlier_settings) {
    if (Status status = validate_alteration(record.spec, settings); !status.is_ok()) return status;
  }
  return validate_table_spec(record.spec);
}

}  // namespace chainps
