#include "checkers/checkers.h"
#include "runtime/trace.h"

namespace chainps::simulation {

void check_private_tables(const History& history, const std::vector<TableRecord>& listed_tables) {
  for (const auto& [name, table] : history.private_tables) {
    if (!table.last_change->is_successful()) continue;  // It may or may not have taken effect.
    const auto listed =
        std::ranges::find(listed_tables, name, [](const TableRecord& other) { return other.spec.name; });
    if (table.record == (listed != listed_tables.end() ? std::optional(*listed) : std::nullopt)) continue;
    throw Violation("table catalog: '{}' has changed since {}", name, describe_call(*table.last_change));
  }
}

}  // namespace chainps::simulation
