#pragma once

#include <optional>
#include <string>
#include <vector>

#include "wire/table_record.h"

namespace chainps {

/// Returns the name of the job whose state is in the table.
std::optional<std::string> find_job_name(std::string_view table_name);

/// The tables that an export or a snapshot holds.
struct TableSelection {
  /// Names of tables. A name also selects the dense tensors `NAME.*` of a module. Empty selects all but system tables.
  std::vector<std::string> table_names;
  std::vector<std::string> job_names;
  bool has_all_jobs = false;

  [[nodiscard]] bool contains_table(const TableSpec& spec) const;
  /// Throws kNotFound if a name selects none of `tables`, which are those of `location`.
  void check_names(const std::vector<TableSpec>& tables, std::string_view location) const;
};

}  // namespace chainps
