#include "session/known_tables.h"

#include <cmath>

#include "base/error.h"
#include "base/value_check.h"
#include "wire/sections.h"

namespace chainps {

void KnownTables::add_table(const TableRecord& table) {
  TableRecord& known = tables_.try_emplace(table.id, table).first->second;
  if (table.get_version() > known.get_version()) known = table;
  has_altered_table_ |= table.get_version() > 0;
  has_norm_limit_ |= table.spec.optimizer.max_gradient_norm > 0;
}

const TableRecord* KnownTables::find_table(TableId table) const {
  const auto entry = tables_.find(table);
  return entry == tables_.end() ? nullptr : &entry->second;
}

void KnownTables::update_fragment(const Buffer& fragment) const {
  if (!has_altered_table_) return;
  for (size_t offset = sizeof(RequestHeader); offset < fragment.size();) {
    auto& section = *reinterpret_cast<SectionHeader*>(fragment.data() + offset);
    offset += section.get_section_bytes();
    const TableRecord* table = find_table(section.table);
    if (table == nullptr || !section.has_gradients()) continue;
    section.definition_version = table->get_version();
    if (section.has_default_learning_rate != 0) section.learning_rate = table->spec.optimizer.learning_rate;
  }
}

Status KnownTables::check_gradient_norms(const Buffer& fragment) const {
  Status status;
  if (!has_norm_limit_) return status;
  for_each_section(fragment, [&](const Section& section) {
    const TableRecord* table = section.header.has_gradients() ? find_table(section.header.table) : nullptr;
    const float limit = table != nullptr ? table->spec.optimizer.max_gradient_norm : 0;
    if (limit == 0) return;
    Buffer storage;
    const std::span<const float> values = section.decode_values(storage);
    const size_t dim = section.header.dim;
    for (size_t index = 0; index < section.ids.size() && status.is_ok(); ++index) {
      const auto norm = static_cast<float>(std::sqrt(sum_squares(values.subspan(index * dim, dim))));
      if (norm <= limit) continue;
      status = make_status(
          StatusCode::kInvalidArgument, "table {:?}: the gradient of {} {} has norm {}, but max_gradient_norm is {}",
          table->spec.name, table->spec.tensor_shape.empty() ? "id" : "block", section.ids[index], norm, limit);
    }
  });
  return status;
}

}  // namespace chainps
