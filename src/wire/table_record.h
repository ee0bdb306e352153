#pragma once

#include <array>
#include <cstdint>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "chainps/table_spec.h"

namespace chainps {

/// The number of times that a table has been altered.
using DefinitionVersion = uint16_t;
inline constexpr DefinitionVersion kMaxDefinitionVersion = 10000;

/// The part of a definition that alter_table() replaces. The optimizer's kind and initial_accumulator never change.
struct TableSettings {
  Optimizer optimizer;
  RowPolicy row_policy;

  bool operator==(const TableSettings&) const = default;
};

/// Invariant: one push meets one definition. Each section of gradients names a version, which the whole push shares.
/// A range stages it only under that version, but may apply it after an alteration, so it keeps the earlier settings.
struct TableRecord {
  static constexpr std::array kEarlierFieldCounts = {2, 2, 2};
  TableId id{};
  TableSpec spec;                               // The current definition.
  std::vector<TableSettings> earlier_settings;  // By version.

  [[nodiscard]] DefinitionVersion get_version() const { return earlier_settings.size(); }
  [[nodiscard]] const Optimizer& get_optimizer(DefinitionVersion version) const {
    return version < get_version() ? earlier_settings[version].optimizer : spec.optimizer;
  }
  [[nodiscard]] const RowPolicy& get_row_policy(DefinitionVersion version) const {
    return version < get_version() ? earlier_settings[version].row_policy : spec.row_policy;
  }
  [[nodiscard]] TableSpec get_spec(DefinitionVersion version) const;
  /// Whether this is a later version of the table of `other`, with the same layout of rows.
  [[nodiscard]] bool supersedes(const TableRecord& other) const;
  /// Whether `definition` is the table's, with an optimizer and a row policy that it has or has had.
  [[nodiscard]] bool accepts_definition(const TableSpec& definition) const;
  void add_version(const TableSettings& settings);
  /// Keeps the first version and the latest ones, and so renumbers them. That is safe only for another cluster.
  void shorten_history();

  bool operator==(const TableRecord&) const = default;
};

/// Starts the name of the table in which python/chainps/torch/jobs/store.py keeps a job's local state.
inline constexpr std::string_view kJobTablePrefix = "chainps.job/";

/// Whether the table belongs to a job, a queue or an AveragedDense. Such rows refer to the workers of their cluster.
bool is_system_table(std::string_view name);

/// Returns kInvalidArgument unless the table of `spec` can take `settings`.
Status validate_alteration(const TableSpec& spec, const TableSettings& settings);
Status validate_table_record(const TableRecord& record);

}  // namespace chainps
